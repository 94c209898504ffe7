//go:build unix

package disk

import (
	"errors"
	"math"

	"golang.org/x/sys/unix"
)

// DescriptorLimit returns the soft limit, which the Go runtime has raised to the hard one.
func DescriptorLimit() int {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt32
	}
	return int(min(limit.Cur, math.MaxInt32))
}

// IsOutOfDescriptors reports whether err was caused by a limit on open files.
func IsOutOfDescriptors(err error) bool {
	return errors.Is(err, unix.EMFILE) || errors.Is(err, unix.ENFILE)
}
