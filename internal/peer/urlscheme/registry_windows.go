package urlscheme

import (
	"context"
	"errors"

	"golang.org/x/sys/windows"
	"golang.org/x/sys/windows/registry"
)

const (
	classKeyPath   = `Software\Classes\` + scheme
	commandKeyPath = classKeyPath + `\shell\open\command`
)

func writeHandler(_ context.Context, command []string) error {
	return errors.Join(
		setValue(classKeyPath, "", "URL:Pollen invitation"),
		setValue(classKeyPath, "URL Protocol", ""),
		setValue(commandKeyPath, "", windows.ComposeCommandLine(command)+` "%1"`),
	)
}

func setValue(keyPath, name, value string) error {
	key, _, err := registry.CreateKey(registry.CURRENT_USER, keyPath, registry.SET_VALUE)
	if err != nil {
		return err
	}
	defer key.Close()
	return key.SetStringValue(name, value)
}
