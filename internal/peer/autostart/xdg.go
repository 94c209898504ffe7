//go:build unix && !darwin

package autostart

import (
	"os"
	"path/filepath"
	"strings"
)

func getEntryPath() (string, error) {
	directory, err := os.UserConfigDir()
	return filepath.Join(directory, "autostart", "pollen.desktop"), err
}

// formatEntry returns a desktop entry. Its Exec value is unescaped twice, first
// as a string and then as quoted arguments, so each backslash is doubled.
func formatEntry(command []string) string {
	escaper := strings.NewReplacer(`\`, `\\\\`, `"`, `\\"`, "`", "\\\\`", "$", `\\$`, "%", "%%", "\n", `\n`)
	var arguments []string
	for _, argument := range command {
		arguments = append(arguments, `"`+escaper.Replace(argument)+`"`)
	}
	return "[Desktop Entry]\nType=Application\nName=Pollen\nExec=" + strings.Join(arguments, " ") + "\n"
}
