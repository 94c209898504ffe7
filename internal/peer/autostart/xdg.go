//go:build unix && !darwin

package autostart

import (
	"os"
	"path/filepath"
	"strings"
)

const entryTemplate = "[Desktop Entry]\nType=Application\nName=Pollen\nExec=%s\n"

func getEntryPath() (string, error) {
	directory, err := os.UserConfigDir()
	return filepath.Join(directory, "autostart", "pollen.desktop"), err
}

func formatArgument(argument string) string { return QuoteDesktopArgument(argument) }

// QuoteDesktopArgument returns a part of the Exec value of a desktop entry, which is unescaped
// twice, first as a string and then as quoted arguments, so each backslash is doubled.
func QuoteDesktopArgument(argument string) string {
	escaper := strings.NewReplacer(`\`, `\\\\`, `"`, `\\"`, "`", "\\\\`", "$", `\\$`, "%", "%%", "\n", `\n`)
	return `"` + escaper.Replace(argument) + `"`
}
