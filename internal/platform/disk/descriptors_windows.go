package disk

import (
	"errors"

	"golang.org/x/sys/windows"
)

// DescriptorLimit returns the number of kernel handles that a process can have.
func DescriptorLimit() int { return 1 << 24 }

// IsOutOfDescriptors reports whether err was caused by a limit on open files.
func IsOutOfDescriptors(err error) bool { return errors.Is(err, windows.ERROR_TOO_MANY_OPEN_FILES) }
