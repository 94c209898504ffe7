package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"pollen/internal/platform/disk"
)

// ErrOutputUnavailable reports that the directory with the downloaded data was moved,
// deleted or unplugged. The store keeps its state until the directory is back, or
// until ResetOutput.
var ErrOutputUnavailable = errors.New("is unavailable")

// newUnavailableError mentions cause, which may be nil, unless it is plain absence.
func newUnavailableError(directory string, cause error) error {
	err := fmt.Errorf("%s %w; connect its drive, or give the location that it was moved to", directory, ErrOutputUnavailable)
	if ignoreNotExist(cause) != nil {
		return fmt.Errorf("%w (%w)", err, cause)
	}
	return err
}

// ResetOutput gives up the data in every unavailable directory, and lets the download
// continue in outputDirectory. A paused store then resumes.
func ResetOutput(fileSystem disk.FS, stateDirectory, outputDirectory string) error {
	requested, err := newLocation(fileSystem, stateDirectory, outputDirectory)
	if err != nil {
		return err
	}
	if err := requested.writeMarker(); err != nil {
		return err
	}
	isUnavailable := func(l location) bool { return errors.Is(l.findOutput(), ErrOutputUnavailable) }
	involved, err := requested.readMoveFile()
	if err == nil {
		return requested.writeMoveFile(append(slices.DeleteFunc(involved, isUnavailable), requested))
	}
	if previous, readErr := readLocation(fileSystem, requested.stateDirectory); readErr == nil && errors.Is(err, fs.ErrNotExist) && isUnavailable(previous) {
		return requested.bindDirectories()
	}
	return ignoreNotExist(err)
}

// IsOutputDirectory reports whether directory is the output directory of some store,
// or has a file of a pack that stateDirectory knows.
func IsOutputDirectory(fileSystem disk.FS, stateDirectory, directory string) bool {
	return location{FS: fileSystem, stateDirectory: stateDirectory, outputDirectory: directory}.recognizeOutput() == nil
}

// getReservedPath returns the path of one of the store's own names in the output directory.
func (l location) getReservedPath(name string) string {
	return filepath.Join(l.outputDirectory, DefaultStateName, name)
}

func (l location) createEmptyFile(path string) error {
	return l.useFileAt(path, os.O_WRONLY|os.O_CREATE, 0o666, func(disk.File) error { return nil })
}

// recognizeOutput fails unless the output directory has its marker or, since format 1 has
// none and a member may delete it, any stored file. It writes nothing.
func (l location) recognizeOutput() error {
	if l.hasOutputMarker() {
		return nil
	}
	if names, err := l.ListDirectory(l.outputDirectory); len(names) == 0 {
		return newUnavailableError(l.outputDirectory, err)
	}
	layouts, err := l.listLayouts()
	if err != nil || slices.ContainsFunc(layouts, (*layout).hasStoredFile) {
		return err
	}
	return newUnavailableError(l.outputDirectory, nil)
}

func (l *layout) hasStoredFile() bool {
	for index, file := range l.table.Files {
		isPartial, _ := l.isRegularFile(l.getPartialPath(index))
		if info, err := l.Lstat(l.getFinalPath(index)); isPartial || err == nil && info.Size == file.Size {
			return true
		}
	}
	return false
}

// listLayouts returns the versions of all packs that have their file table.
func (l location) listLayouts() ([]*layout, error) {
	versions, err := l.listAllVersions()
	if err != nil {
		return nil, ignoreNotExist(err)
	}
	return readLayouts(versions)
}

// checkOutputPresent is findOutput, and then writeMarker.
func (l location) checkOutputPresent() error { return l.writeMarkerIf(l.findOutput) }

// findOutput fails with ErrOutputUnavailable unless the output directory is recognized, or has the state directory.
func (l location) findOutput() error {
	if _, err := l.Lstat(l.stateDirectory); err == nil && l.isStateInOutput() {
		return nil
	}
	return l.recognizeOutput()
}

// checkStatePresent fails with ErrOutputUnavailable if the state directory is absent. The
// caller created it to lock it, so it has been moved or unplugged since.
func (l location) checkStatePresent() error {
	_, err := l.Lstat(l.stateDirectory)
	switch {
	case err == nil:
		return nil
	case l.isStateInOutput():
		return newUnavailableError(l.outputDirectory, err)
	}
	return newUnavailableError(l.stateDirectory, err)
}

func (v *version) checkPresent() error {
	if err := v.checkOutputPresent(); err != nil {
		return err
	}
	_, err := v.Lstat(v.directory)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("the state in %s is missing; connect its drive, or start Pollen again", v.directory)
	}
	return err
}
