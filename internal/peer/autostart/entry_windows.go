package autostart

import (
	"fmt"
	"slices"
	"unicode/utf16"

	"golang.org/x/sys/windows"
	"golang.org/x/sys/windows/registry"
)

const (
	runKeyPath = `Software\Microsoft\Windows\CurrentVersion\Run`
	valueName  = "Pollen"
	// maxCommandLength is Microsoft's documented limit for a value of runKeyPath, in UTF-16 code units.
	maxCommandLength = 260
)

func writeEntry(command []string) error {
	line := windows.ComposeCommandLine(command)
	if length := len(utf16.Encode([]rune(line))); length > maxCommandLength {
		return fmt.Errorf("the command has %d characters, and Windows allows %d; start Pollen with a --profile directory whose path is shorter", length, maxCommandLength)
	}
	return useRunKey(func(key registry.Key) error { return key.SetStringValue(valueName, line) })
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
