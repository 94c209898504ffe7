package fileio

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"syscall"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/merkle"
)

// ConflictError reports that a name of the pack is taken by something that the
// store did not create.
type ConflictError struct {
	Path string
	Info disk.Info
}

func (e *ConflictError) Error() string {
	return fmt.Sprintf("%q already exists and was not created by Pollen; move it away or choose another output directory", e.Path)
}

// ErrMediumFailure makes a file count as locked while an I/O error hides whether it is an edit.
var ErrMediumFailure = fmt.Errorf("an I/O error prevents reading the file: %w", fs.ErrPermission)

// FilterMediumError returns ErrMediumFailure if err is an I/O error, and otherwise nil.
func FilterMediumError(err error) error {
	if isStorageFault(err) {
		return ErrMediumFailure
	}
	return nil
}

// FilterTransientError returns err if a later read may succeed, and otherwise nil.
func FilterTransientError(err error) error {
	if isStorageFault(err) || disk.IsSharingViolation(err) {
		return err
	}
	return nil
}

// isStorageFault reports whether err is an error of the system that says nothing about the file, such as EIO, EMFILE or ESTALE.
func isStorageFault(err error) bool {
	code, isSystemError := errors.AsType[syscall.Errno](err)
	describesFile := errors.Is(err, fs.ErrNotExist) || disk.IsInaccessible(err) || slices.Contains([]syscall.Errno{syscall.ENOTDIR, syscall.EISDIR, syscall.ELOOP}, code)
	return disk.IsMediumError(err) || isSystemError && !describesFile
}

// ErrBadSector is an I/O error that layout.Location.RetryRead has found to recur on a working drive.
var ErrBadSector = fmt.Errorf("the data is unreadable: %w", disk.ErrMedium)

// IsDamage reports whether a read failed because the bytes are wrong, missing or in a bad sector.
func IsDamage(err error) bool { return IsDataLoss(err) || errors.Is(err, ErrBadSector) }

// IsDataLoss reports whether err shows that the bytes are wrong or missing. An I/O error may be transient.
func IsDataLoss(err error) bool {
	isMissing := errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF)
	return (isMissing || errors.Is(err, merkle.ErrMismatch)) && !disk.IsMediumError(err)
}

// IgnoreNotExist returns nil for fs.ErrNotExist, and otherwise err.
func IgnoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// IgnoreAbsence is IgnoreNotExist, and also ignores a refused name, which no file can have.
func IgnoreAbsence(err error) error {
	if disk.IsNameRefused(err) {
		return nil
	}
	return IgnoreNotExist(err)
}

// IgnoreInaccessible returns nil if disk.IsInaccessible holds for err, and otherwise err.
func IgnoreInaccessible(err error) error {
	if disk.IsInaccessible(err) {
		return nil
	}
	return err
}
