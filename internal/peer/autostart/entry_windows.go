package autostart

import (
	"slices"

	"golang.org/x/sys/windows"
	"golang.org/x/sys/windows/registry"
)

const (
	runKeyPath = `Software\Microsoft\Windows\CurrentVersion\Run`
	valueName  = "Pollen"
)

func writeEntry(command []string) error {
	return useRunKey(func(key registry.Key) error {
		return key.SetStringValue(valueName, windows.ComposeCommandLine(command))
	})
}

func removeEntry() error {
	return useRunKey(func(key registry.Key) error { return key.DeleteValue(valueName) })
}

func readEntry() (entry string, err error) {
	err = useRunKey(func(key registry.Key) (err error) {
		entry, _, err = key.GetStringValue(valueName)
		return err
	})
	return entry, err
}

func containsArgument(entry, argument string) bool {
	command, err := windows.DecomposeCommandLine(entry)
	return err == nil && slices.Contains(command, argument)
}

func useRunKey(use func(registry.Key) error) error {
	key, _, err := registry.CreateKey(registry.CURRENT_USER, runKeyPath, registry.QUERY_VALUE|registry.SET_VALUE)
	if err != nil {
		return err
	}
	defer key.Close()
	return use(key)
}
