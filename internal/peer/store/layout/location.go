package layout

import (
	"encoding/json"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/space"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
)

// DefaultStateName is the name that a store reserves in its output directory.
// It holds the partial files, and is the default state directory.
const DefaultStateName = manifest.StateDirectoryName

const (
	OutputFileName    = "output"
	maxOutputPathSize = 64 << 10
)

// Location is the pair of directories that a store uses, and one pack in them. Copies are independent, except for Cache.
type Location struct {
	disk.FS
	StateDirectory  string
	OutputDirectory string
	Cache           *Cache            // nil outside a Store
	PackName        string            // empty for the default pack
	Member          identity.MemberID // 0 outside a Store
}

// NewLocation makes both paths absolute, and selects the default pack. It writes nothing.
func NewLocation(fileSystem disk.FS, stateDirectory, outputDirectory string) (Location, error) {
	stateDirectory, stateErr := filepath.Abs(stateDirectory)
	outputDirectory, outputErr := filepath.Abs(outputDirectory)
	return Location{FS: fileSystem, StateDirectory: stateDirectory, OutputDirectory: outputDirectory}, errors.Join(stateErr, outputErr)
}

// ReadOutputDirectory returns the directory that stateDirectory was last used with, or "" if that is unknown.
func ReadOutputDirectory(fileSystem disk.FS, stateDirectory string) string {
	bound, err := ReadLocation(fileSystem, stateDirectory)
	if err != nil {
		return ""
	}
	return bound.OutputDirectory
}

// ReadLocation returns stateDirectory with the output directory that WriteOutputFile stored. It fails with
// fs.ErrNotExist if no store has been opened there.
func ReadLocation(fileSystem disk.FS, stateDirectory string) (Location, error) {
	contents, err := disk.ReadFile(fileSystem, filepath.Join(stateDirectory, OutputFileName), maxOutputPathSize)
	outputDirectory := string(contents)
	if !filepath.IsAbs(outputDirectory) {
		outputDirectory = filepath.Join(stateDirectory, outputDirectory)
	}
	return Location{FS: fileSystem, StateDirectory: stateDirectory, OutputDirectory: outputDirectory}, err
}

// WriteOutputFile durably records the output directory in the state directory.
func (l Location) WriteOutputFile() error {
	reference := l.OutputDirectory
	if l.IsStateInOutput() {
		reference = ".." // the two can be moved together
	}
	return disk.ReplaceFile(l, filepath.Join(l.StateDirectory, OutputFileName), []byte(reference), 0o600)
}

// IsStateInOutput reports whether the state directory is a child of the output directory.
func (l Location) IsStateInOutput() bool { return filepath.Dir(l.StateDirectory) == l.OutputDirectory }

// SelectOutput returns l with another output directory.
func (l Location) SelectOutput(directory string) Location {
	l.OutputDirectory = directory
	return l
}

// IsOutputDirectory reports whether directory is the output directory of l, under any name.
func (l Location) IsOutputDirectory(directory string) bool {
	return directory == l.OutputDirectory || l.IsSameFile(directory, l.OutputDirectory)
}

// GetOutputPath returns the absolute path of a slash-separated path of the table.
func (l Location) GetOutputPath(tablePath string) string {
	return filepath.Join(l.OutputDirectory, tablePath)
}

// GetReservedPath returns the path of one of the store's own names in the output directory.
func (l Location) GetReservedPath(name string) string {
	return filepath.Join(l.OutputDirectory, DefaultStateName, name)
}

// ListPartialDirectories returns those of every pack and version, whether or not it is stored.
func (l Location) ListPartialDirectories() []string {
	return slices.DeleteFunc(fileio.ListEntryPaths(l.FS, l.GetReservedPath(".")), func(path string) bool { return !strings.HasPrefix(filepath.Base(path), PartialPrefix) })
}

// HasPartialFiles reports whether any partial directory, of any pack or version, has an entry.
func (l Location) HasPartialFiles() bool {
	return slices.ContainsFunc(l.ListPartialDirectories(), func(directory string) bool { return len(fileio.ListEntryPaths(l.FS, directory)) > 0 })
}

// MakeOwnDirectory durably creates path and its missing parents, but neither the state directory nor an ancestor of that.
func (l Location) MakeOwnDirectory(path string, permissions fs.FileMode) error {
	return disk.MakeDirectoriesExcept(l.FS, path, permissions, l.StateDirectory)
}

// WriteJSON durably replaces the file at path, also on a full disk.
func (l Location) WriteJSON(path string, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return space.WriteWithReserve(l, l.StateDirectory, func() error { return disk.ReplaceFile(l, path, data, 0o600) })
}

// CheckFreeSpace returns a *space.ShortageError unless requiredBytes are free in the output directory.
func (l Location) CheckFreeSpace(requiredBytes int64) error {
	availableBytes, err := l.FreeSpace(l.OutputDirectory)
	if err == nil && availableBytes < requiredBytes {
		return &space.ShortageError{Directory: l.OutputDirectory, RequiredBytes: requiredBytes, AvailableBytes: availableBytes}
	}
	return err
}

// GetMoveFilePath returns the path of the file that exists while a move of the output directory is unfinished.
func (l Location) GetMoveFilePath() string { return filepath.Join(l.StateDirectory, "move") }
