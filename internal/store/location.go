package store

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"pollen/internal/disk"
	"pollen/internal/manifest"
)

// DefaultStateName is the name that a store reserves in its output directory.
// It holds the partial files, and is the default state directory.
const DefaultStateName = manifest.StateDirectoryName

const (
	outputFileName    = "output"
	maxOutputPathSize = 64 << 10
)

// location is the pair of directories that a store uses.
type location struct {
	disk.FS
	stateDirectory  string
	outputDirectory string
}

// prepareLocation creates both directories and binds the state to the output
// directory. Claims on file names would be false in any other directory.
func prepareLocation(fileSystem disk.FS, stateDirectory, outputDirectory string) (location, error) {
	stateDirectory, stateErr := filepath.Abs(stateDirectory)
	outputDirectory, outputErr := filepath.Abs(outputDirectory)
	if err := errors.Join(stateErr, outputErr); err != nil {
		return location{}, err
	}
	requested := location{fileSystem, stateDirectory, outputDirectory}
	bound, err := readLocation(fileSystem, stateDirectory)
	switch {
	case errors.Is(err, fs.ErrNotExist), err == nil && bound.outputDirectory != outputDirectory:
		return requested, requested.bindDirectories()
	case err != nil:
		return location{}, err
	}
	// A deleted output directory is repaired, but a missing parent is taken for
	// an unplugged drive.
	if err := requested.checkExists(filepath.Dir(outputDirectory)); err != nil {
		return location{}, err
	}
	return requested, disk.MakeDirectories(fileSystem, outputDirectory, 0o777)
}

func readLocation(fileSystem disk.FS, stateDirectory string) (location, error) {
	contents, err := disk.ReadFile(fileSystem, filepath.Join(stateDirectory, outputFileName), maxOutputPathSize)
	outputDirectory := string(contents)
	if !filepath.IsAbs(outputDirectory) {
		outputDirectory = filepath.Join(stateDirectory, outputDirectory)
	}
	return location{fileSystem, stateDirectory, outputDirectory}, err
}

func (l location) bindDirectories() error {
	if err := disk.MakeDirectories(l, l.outputDirectory, 0o777); err != nil {
		return err
	}
	if err := disk.MakeDirectories(l, l.stateDirectory, 0o700); err != nil {
		return err
	}
	if err := l.dropClaims(); err != nil {
		return err
	}
	reference := l.outputDirectory
	if filepath.Dir(l.stateDirectory) == l.outputDirectory {
		reference = ".." // the two can be moved together
	}
	return disk.ReplaceFile(l, filepath.Join(l.stateDirectory, outputFileName), []byte(reference), 0o600)
}

// dropClaims durably gives up every real name. The held pieces remain, so files
// that were moved to the new output directory are hashed and claimed again.
func (l location) dropClaims() error {
	versions, err := l.listVersions()
	if err != nil {
		return err
	}
	for _, version := range versions {
		stored, found, err := version.readRecord()
		if found {
			err = version.createRecord(record{stored.held, version.newRecord().claimed})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkExists follows a symbolic link, which a directory that the user named may be.
func (l location) checkExists(directory string) error {
	if _, err := l.Lstat(directory + string(filepath.Separator)); err != nil {
		return fmt.Errorf("%s is unavailable; reconnect its drive or restore the directory: %w", directory, err)
	}
	return nil
}

// syncParents makes the names of directories durable: a killed process may have
// created them without syncing. A parent that is closed to this user is skipped.
func (l location) syncParents(directories ...string) error {
	for _, directory := range directories {
		if err := l.SyncDirectory(filepath.Dir(directory)); err != nil && !errors.Is(err, fs.ErrPermission) {
			return err
		}
	}
	return nil
}

// getOutputPath returns the real path of a slash-separated path of the table.
func (l location) getOutputPath(tablePath string) string {
	return filepath.Join(l.outputDirectory, tablePath)
}

// removeFlatDirectory removes a directory of the store's own files, if it exists.
func (l location) removeFlatDirectory(directory string) error {
	names, err := l.ListDirectory(directory)
	if err != nil {
		return ignoreNotExist(err)
	}
	// Descending order removes the table first and the header last.
	for _, name := range slices.Backward(names) {
		if err := l.Remove(filepath.Join(directory, name)); err != nil {
			return err
		}
	}
	if err := l.Remove(directory); err != nil {
		return err
	}
	return l.SyncDirectory(filepath.Dir(directory))
}

func (l location) isRegularFile(path string) (bool, error) {
	info, err := l.Lstat(path)
	return err == nil && info.Type.IsRegular(), ignoreNotExist(err)
}
