package autostart

import (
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

func statEntry() error {
	return useRunKey(func(key registry.Key) error {
		_, _, err := key.GetStringValue(valueName)
		return err
	})
}

func useRunKey(use func(registry.Key) error) error {
	key, _, err := registry.CreateKey(registry.CURRENT_USER, runKeyPath, registry.QUERY_VALUE|registry.SET_VALUE)
	if err != nil {
		return err
	}
	defer key.Close()
	return use(key)
}
