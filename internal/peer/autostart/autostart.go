// Package autostart registers a command to run when the current user logs in.
// It uses the desktop's own mechanism and needs no privileges.
package autostart

import (
	"errors"
	"fmt"
	"io/fs"
)

// Enable registers command, an absolute path followed by its arguments,
// replacing any earlier registration.
func Enable(command []string) error {
	if err := writeEntry(command); err != nil {
		return fmt.Errorf("enable start at login: %w", err)
	}
	return nil
}

// Disable removes the registration, if there is one.
func Disable() error {
	if err := removeEntry(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("disable start at login: %w", err)
	}
	return nil
}

// IsEnabled reports whether a command is registered.
func IsEnabled() bool {
	_, err := readEntry()
	return err == nil
}

// HasArgument reports whether a command with argument is registered.
func HasArgument(argument string) bool {
	entry, err := readEntry()
	return err == nil && containsArgument(entry, argument)
}
