package ui

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"syscall"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/output"
	"pollen/internal/peer/store/space"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/units"
	"pollen/internal/protocol/ledger"
)

// describeError returns the text of err for a member, in which no error of the system appears.
func describeError(err error) string {
	switch {
	case errors.Is(err, space.ErrNoSpace) || findErrorPath(err) != "":
		return describeStorageError(err)
	case errors.As(err, new(*net.OpError)):
		return "Pollen cannot use the network; check that no firewall blocks it and no other program has its port"
	}
	return err.Error()
}

// describeStorageError returns the fault and its remedy.
func describeStorageError(err error) string {
	fault := describeStorageFault(err)
	if failure, ok := errors.AsType[*ledger.SyncError](err); ok {
		return fmt.Sprintf("Pollen cannot record its swaps in %s, because %s; check that drive and its free space", filepath.Dir(failure.Path), fault)
	}
	switch {
	case errors.Is(space.ExplainNoSpace(err), space.ErrNoSpace):
		return fault + "; free some space, skip or remove files, or choose another location"
	case errors.As(err, new(*fileio.ConflictError)):
		return fault + "; move it away, or skip it"
	case errors.As(err, new(*space.FileSizeError)):
		return fault + "; choose a location on a drive that is not formatted as FAT32"
	case findErrorPath(err) == "":
		return err.Error()
	case disk.IsInaccessible(err):
		return fmt.Sprintf("Pollen cannot use %s, because %s; close that program, or check the permissions", findErrorPath(err), fault)
	}
	return fmt.Sprintf("Pollen cannot use %s, because %s; check the drive, or choose another location", findErrorPath(err), fault)
}

func describeStorageFault(err error) string {
	if shortage, ok := errors.AsType[*space.ShortageError](err); ok {
		return fmt.Sprintf("there is not enough disk space: %s is needed and %s is free", units.FormatSize(shortage.RequiredBytes), units.FormatSize(shortage.AvailableBytes))
	}
	if conflict, ok := errors.AsType[*fileio.ConflictError](err); ok {
		return conflict.Path + " already exists and was not created by Pollen"
	}
	if excess, ok := errors.AsType[*space.FileSizeError](err); ok {
		return fmt.Sprintf("%s has %s, and the drive allows only %s in one file", excess.Path, units.FormatSize(excess.Size), units.FormatSize(excess.Limit))
	}
	if nested, ok := errors.AsType[*output.NestedError](err); ok {
		return nested.Directory + " has the name of a directory of the pack"
	}
	switch {
	case errors.As(err, new(*output.InUseError)):
		return "the download of another invitation is using that location"
	case errors.Is(space.ExplainNoSpace(err), space.ErrNoSpace):
		return "there is not enough disk space"
	case errors.Is(err, syscall.ENOTDIR) && !errors.Is(err, fs.ErrNotExist): // On Windows the two are one error.
		return "a file has the name of a directory"
	case disk.IsReadOnly(err):
		return "the drive is read-only"
	case disk.IsInaccessible(err):
		return "it " + inaccessibleFault
	}
	return "the drive reports a fault"
}

const inaccessibleFault = "is protected, or open in another program"

// describeMoveFault names an inaccessible file, which can be in the source or the target.
func describeMoveFault(err error) string {
	fault, path := describeStorageFault(err), findErrorPath(err)
	if path != "" && fault == "it "+inaccessibleFault {
		return path + " " + inaccessibleFault
	}
	return fault
}

// findErrorPath returns the path that a failed file operation names, or "".
func findErrorPath(err error) string {
	if pathError, ok := errors.AsType[*fs.PathError](err); ok {
		return pathError.Path
	}
	if linkError, ok := errors.AsType[*os.LinkError](err); ok {
		return linkError.Old
	}
	return ""
}
