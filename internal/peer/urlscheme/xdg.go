//go:build unix && !darwin

package urlscheme

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"pollen/internal/peer/autostart"
	"pollen/internal/platform/disk"
)

const (
	// entryName is also that of the Debian package's entry, which the user's overrides.
	entryName     = "pollen-link.desktop"
	mimeType      = "x-scheme-handler/" + scheme
	entryTemplate = "[Desktop Entry]\nType=Application\nName=Pollen\nNoDisplay=true\nMimeType=" + mimeType + ";\nExec=%s %%u\n"
)

// plainArgument needs no quotation marks, which xdg-open does not remove unless it knows the desktop.
var plainArgument = regexp.MustCompile(`^[\pL\pN/=:.,_+@\[\]-]+$`)

func writeHandler(ctx context.Context, command []string) error {
	dataDirectory := os.Getenv("XDG_DATA_HOME")
	if !filepath.IsAbs(dataDirectory) {
		home, err := os.UserHomeDir()
		if err != nil {
			return err
		}
		dataDirectory = filepath.Join(home, ".local", "share")
	}
	directory := filepath.Join(dataDirectory, "applications")
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	var arguments []string
	for _, argument := range autostart.AdaptDesktopCommand(command) {
		if !plainArgument.MatchString(argument) {
			argument = autostart.QuoteDesktopArgument(argument)
		}
		arguments = append(arguments, argument)
	}
	if err := disk.WriteFile(filepath.Join(directory, entryName), fmt.Appendf(nil, entryTemplate, strings.Join(arguments, " ")), 0o644); err != nil {
		return err
	}
	return runTool(ctx, "xdg-mime", "default", entryName, mimeType)
}
