package layout

import (
	"errors"
	"fmt"
	"slices"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/platform/disk"
)

// MarkerFileName is the name of the Marker's file, for GetReservedPath.
const MarkerFileName = "marker"

// ErrOutputUnavailable reports that the directory with the downloaded data was moved,
// deleted or unplugged. The store keeps its state until the directory is back, or
// until output.Reset.
var ErrOutputUnavailable = errors.New("is unavailable")

// newUnavailableError mentions cause, which may be nil, unless it is plain absence.
func newUnavailableError(directory string, cause error) error {
	err := fmt.Errorf("%s %w; connect its drive, or give the location that it was moved to", directory, ErrOutputUnavailable)
	if fileio.IgnoreNotExist(cause) != nil {
		return fmt.Errorf("%w (%w)", err, cause)
	}
	return err
}

// IsOutputDirectory reports whether directory is the output directory of some store,
// or has a file of a pack that stateDirectory knows.
func IsOutputDirectory(fileSystem disk.FS, stateDirectory, directory string) bool {
	return Location{FS: fileSystem, StateDirectory: stateDirectory, OutputDirectory: directory}.recognizeOutput() == nil
}

// HasOutputMarker reports whether the Marker's file exists, with any contents.
func (l Location) HasOutputMarker() bool {
	exists, _ := fileio.IsRegularFile(l.FS, l.GetReservedPath(MarkerFileName)) // false after an error
	return exists
}

// recognizeOutput fails unless the output directory has its marker or, since a member
// may delete that, any stored file. It writes nothing.
func (l Location) recognizeOutput() error {
	if l.HasOutputMarker() {
		return nil
	}
	if names, err := l.ListDirectory(l.OutputDirectory); len(names) == 0 {
		return newUnavailableError(l.OutputDirectory, err)
	}
	layouts, err := l.ListLayouts()
	if err != nil || slices.ContainsFunc(layouts, (*Layout).HasStoredFile) {
		return err
	}
	return newUnavailableError(l.OutputDirectory, nil)
}

// HasStoredFile reports whether any file of l is at its partial path, or with the right size at its final path.
func (l *Layout) HasStoredFile() bool {
	for index, file := range l.Table.Files {
		isPartial, _ := fileio.IsRegularFile(l.FS, l.GetPartialPath(index))
		if info, err := l.Lstat(l.GetFinalPath(index)); isPartial || err == nil && info.Size == file.Size {
			return true
		}
	}
	return false
}

// FindOutput fails with ErrOutputUnavailable unless the output directory is recognized, or has the state directory.
func (l Location) FindOutput() error {
	if _, err := l.Lstat(l.StateDirectory); err == nil && l.IsStateInOutput() {
		return nil
	}
	return l.recognizeOutput()
}

// CheckStatePresent fails with ErrOutputUnavailable if the state directory is absent. The
// caller created it to lock it, so it has been moved or unplugged since.
func (l Location) CheckStatePresent() error {
	_, err := l.Lstat(l.StateDirectory)
	switch {
	case err == nil:
		return nil
	case l.IsStateInOutput():
		return newUnavailableError(l.OutputDirectory, err)
	}
	return newUnavailableError(l.StateDirectory, err)
}
