package space

import (
	"errors"
	"fmt"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/units"
)

// ErrNoSpace reports that the missing pieces do not fit on the disk.
var ErrNoSpace = errors.New("not enough disk space")

// NoSpaceRemedy ends each message about ErrNoSpace.
const NoSpaceRemedy = "free some space and the download continues"

// ExplainNoSpace wraps the error of a write to a full disk in ErrNoSpace, with the
// remedy. It returns any other error unchanged.
func ExplainNoSpace(err error) error {
	if !disk.IsFull(err) {
		return err
	}
	return fmt.Errorf("%w: %w; %s", ErrNoSpace, err, NoSpaceRemedy)
}

// ShortageError is an ErrNoSpace that was found before any write failed.
type ShortageError struct {
	Directory                     string
	RequiredBytes, AvailableBytes int64
}

func (e *ShortageError) Error() string {
	return fmt.Sprintf("%v: the pack needs another %s in %s, which has %s free; %s", ErrNoSpace,
		units.FormatSize(e.RequiredBytes), e.Directory, units.FormatSize(e.AvailableBytes), NoSpaceRemedy)
}

func (*ShortageError) Unwrap() error { return ErrNoSpace }

// FileSizeError reports a file that is larger than its volume allows.
type FileSizeError struct {
	Path        string // in the table
	Size, Limit int64
}

func (e *FileSizeError) Error() string {
	return fmt.Sprintf("%q has %s, but the file system allows at most %s in one file; choose a drive that is not FAT32",
		e.Path, units.FormatSize(e.Size), units.FormatSize(e.Limit))
}
