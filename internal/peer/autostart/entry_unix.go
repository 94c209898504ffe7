//go:build unix

package autostart

import (
	"os"
	"path/filepath"

	"pollen/internal/platform/disk"
)

func writeEntry(command []string) error {
	path, err := getEntryPath()
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return disk.WriteFile(path, []byte(formatEntry(command)), 0o644)
}

func removeEntry() error {
	path, err := getEntryPath()
	if err != nil {
		return err
	}
	return os.Remove(path)
}

func statEntry() error {
	path, err := getEntryPath()
	if err == nil {
		_, err = os.Stat(path)
	}
	return err
}
