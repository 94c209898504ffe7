package fileio

import (
	"errors"
	"path/filepath"
	"slices"

	"pollen/internal/platform/disk"
)

// RemoveFiles durably deletes those of paths in directory that exist.
func RemoveFiles(fileSystem disk.FS, directory string, paths []string) (err error) {
	for _, path := range paths {
		if exists, statErr := IsRegularFile(fileSystem, path); exists || statErr != nil {
			err = errors.Join(err, fileSystem.Remove(path))
		}
	}
	return errors.Join(err, IgnoreNotExist(fileSystem.SyncDirectory(directory)))
}

// RemoveFile is removeFiles for one path.
func RemoveFile(fileSystem disk.FS, path string) error {
	return RemoveFiles(fileSystem, filepath.Dir(path), []string{path})
}

// RemoveFlatDirectory removes a directory of the store's own files, if it exists.
func RemoveFlatDirectory(fileSystem disk.FS, directory string) error {
	names, err := fileSystem.ListDirectory(directory)
	if err != nil {
		return IgnoreNotExist(err)
	}
	// Descending order removes the table first and the header last.
	for _, name := range slices.Backward(names) {
		if err := fileSystem.Remove(filepath.Join(directory, name)); err != nil {
			return err
		}
	}
	if err := fileSystem.Remove(directory); err != nil {
		return err
	}
	return fileSystem.SyncDirectory(filepath.Dir(directory))
}
