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

func adaptCommand(command []string) []string { return AdaptDesktopCommand(command) }

// AdaptDesktopCommand returns the arguments of a desktop entry that runs command. GLib ignores an entry
// whose program does not exist, and checks that before it unescapes "%%", so env starts such a program.
func AdaptDesktopCommand(command []string) []string {
	if strings.Contains(command[0], "%") {
		return append([]string{"env"}, command...)
	}
	return command
}

// QuoteDesktopArgument returns a part of the Exec value of a desktop entry, which is unescaped
// twice, first as a string and then as quoted arguments, so each backslash is doubled.
func QuoteDesktopArgument(argument string) string {
	escaper := strings.NewReplacer(`\`, `\\\\`, `"`, `\\"`, "`", "\\\\`", "$", `\\$`, "%", "%%", "\n", `\n`)
	return `"` + escaper.Replace(argument) + `"`
}
