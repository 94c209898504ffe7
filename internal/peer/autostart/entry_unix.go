//go:build unix

package autostart

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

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
	return disk.WriteFile(path, fmt.Appendf(nil, entryTemplate, formatArguments(command)), 0o644)
}

func removeEntry() error {
	path, err := getEntryPath()
	if err != nil {
		return err
	}
	return os.Remove(path)
}

func readEntry() (string, error) {
	path, err := getEntryPath()
	if err != nil {
		return "", err
	}
	entry, err := os.ReadFile(path)
	return string(entry), err
}

func containsArgument(entry, argument string) bool {
	return strings.Contains(entry, formatArgument(argument))
}

func formatArguments(command []string) string {
	var arguments []string
	for _, argument := range adaptCommand(command) {
		arguments = append(arguments, formatArgument(argument))
	}
	return strings.Join(arguments, " ")
}
