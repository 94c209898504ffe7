package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"pollen/internal/platform/disk"
)

// The marker tells the output directory from an empty mount point, or from a new directory of the
// same name. It is a line with the format and the two paths of a marker, each preceded by a NUL byte. It is
// empty if the disk was full. It shows nothing about who wrote a file.
const (
	markerFileName = "marker"
	markerLine     = "pollen marker %d\n"
	markerFormat   = 2
)

type marker struct {
	format int
	// stateDirectory owns the partial files. It is relative if it is in the output directory.
	stateDirectory string
	// outputDirectory is where the marker was written. It differs once the member has moved the directory.
	outputDirectory string
}

// OutputInUseError reports an output directory that another state directory uses. Partial files
// are named by version and file index, so the two would overwrite each other's pieces.
type OutputInUseError struct{ OutputDirectory, StateDirectory string }

func (e *OutputInUseError) Error() string {
	return fmt.Sprintf("%s is in use by another download, whose state is in %s; choose another output directory", e.OutputDirectory, e.StateDirectory)
}

// CheckOutputIsFree returns an *OutputInUseError if outputDirectory has the partial files of a
// state directory other than stateDirectory.
func CheckOutputIsFree(fileSystem disk.FS, stateDirectory, outputDirectory string) error {
	l := location{FS: fileSystem, stateDirectory: stateDirectory, outputDirectory: outputDirectory}
	if other := l.findOtherState(); other != "" && l.hasPartialFiles() {
		return &OutputInUseError{outputDirectory, other}
	}
	return nil
}

// FindStateDirectory returns the state directory that uses outputDirectory, or else the default one.
func FindStateDirectory(fileSystem disk.FS, outputDirectory string) string {
	l := location{FS: fileSystem, stateDirectory: filepath.Join(outputDirectory, DefaultStateName), outputDirectory: outputDirectory}
	return cmp.Or(l.findOtherState(), l.stateDirectory)
}

// checkOutputIsFree is CheckOutputIsFree, and also fails while a peer runs with the other state directory.
func (l location) checkOutputIsFree() error {
	other := l.findOtherState()
	if other == "" {
		return nil
	}
	if !l.hasPartialFiles() {
		if lock, err := disk.LockDirectory(l, other); err == nil {
			return lock.Close()
		}
	}
	return &OutputInUseError{l.outputDirectory, other}
}

// findOtherState returns the state directory that the marker names, or "" if that is l's, is lost,
// has since been given another output directory, or has the original of this copy. An empty marker
// names the default state directory, unless l's already uses the output directory.
func (l location) findOtherState() string {
	stored := l.readMarker()
	other := cmp.Or(stored.stateDirectory, DefaultStateName)
	if !filepath.IsAbs(other) {
		other = l.getOutputPath(other)
	}
	if other == l.stateDirectory || l.IsSameFile(other, l.stateDirectory) {
		return ""
	}
	if stored == (marker{}) && l.IsSameFile(ReadOutputDirectory(l.FS, l.stateDirectory), l.outputDirectory) {
		return ""
	}
	isCopy := stored != (marker{}) && !l.IsSameFile(stored.outputDirectory, l.outputDirectory)
	if original := (location{FS: l.FS, outputDirectory: stored.outputDirectory}); isCopy && original.readMarker() == stored {
		return ""
	}
	bound, err := readLocation(l.FS, other)
	if errors.Is(err, fs.ErrPermission) && !isCopy { // It belongs to another user.
		return other
	}
	involved, _ := bound.readMoveFile() // none without a move
	isOutput := func(used location) bool {
		_, statErr := l.Lstat(used.outputDirectory)
		return l.IsSameFile(used.outputDirectory, l.outputDirectory) || used.outputDirectory == stored.outputDirectory && statErr != nil
	}
	if err == nil && slices.ContainsFunc(append(involved, bound), isOutput) {
		return other
	}
	return ""
}

func (l location) hasPartialFiles() bool {
	return slices.ContainsFunc(l.listPartialDirectories(), func(directory string) bool { return len(l.listEntryPaths(directory)) > 0 })
}

// listPartialDirectories returns those of every pack and version, whether or not it is stored.
func (l location) listPartialDirectories() []string {
	return slices.DeleteFunc(l.listEntryPaths(l.getReservedPath(".")), func(path string) bool { return !strings.HasPrefix(filepath.Base(path), partialPrefix) })
}

func (l location) hasOutputMarker() bool {
	exists, _ := l.isRegularFile(l.getReservedPath(markerFileName)) // false after an error
	return exists
}

// readMarker returns the zero value if the file is absent, empty or damaged.
func (l location) readMarker() marker {
	contents, _ := disk.ReadFile(l, l.getReservedPath(markerFileName), 2*maxOutputPathSize)
	var format int
	fields := strings.Split(string(contents), "\x00")
	if _, err := fmt.Sscanf(fields[0], markerLine, &format); err != nil || len(fields) != 3 {
		return marker{}
	}
	return marker{format, fields[1], fields[2]}
}

// writeMarker durably creates the output directory and claims it for the state directory, unless
// checkOutputIsFree fails. The stores of several packs may call it at once.
func (l location) writeMarker() error { return l.writeMarkerIf(func() error { return nil }) }

// writeMarkerIf is writeMarker, but fails with the error of check. It calls that only if the marker
// must be written, and last, so that a drive that is unplugged meanwhile is not created again.
func (l location) writeMarkerIf(check func() error) error {
	expected := marker{markerFormat, l.stateDirectory, l.outputDirectory}
	if l.isStateInOutput() {
		expected.stateDirectory = filepath.Base(l.stateDirectory)
	}
	if l.readMarker() == expected {
		return nil
	}
	if err := cmp.Or(l.checkOutputIsFree(), check()); err != nil {
		return err
	}
	needsConversion := l.readMarker().format == 1
	if err := l.convertFileLists(); disk.IsFull(err) || disk.IsReadOnly(err) || disk.IsInaccessible(err) {
		return nil // Each scan repeats it.
	} else if err := cmp.Or(err, check()); err != nil {
		return err
	}
	if err := l.createMarkerFile(); err != nil {
		return err
	}
	contents := []byte(strings.Join([]string{fmt.Sprintf(markerLine, markerFormat), expected.stateDirectory, expected.outputDirectory}, "\x00"))
	// A full or read-only disk must not stop a removal or a move. Each scan repeats the write.
	err := l.useFileAt(l.getReservedPath(markerFileName), os.O_WRONLY, 0, func(file disk.File) error {
		return errors.Join(file.Truncate(int64(len(contents))), disk.WriteAndSync(file, contents, 0))
	})
	if err == nil && needsConversion {
		l.removeFormat1Lists()
	}
	return nil
}

func (l location) createMarkerFile() error {
	if hasMarker, err := l.isRegularFile(l.getReservedPath(markerFileName)); hasMarker || err != nil {
		return err
	}
	if err := disk.MakeDirectories(l, l.getReservedPath("."), 0o777); err != nil {
		return err
	}
	if err := l.createEmptyFile(l.getReservedPath(markerFileName)); err != nil {
		return err
	}
	return l.syncMarker()
}

func (l location) syncMarker() error {
	return l.syncParents(l.getReservedPath(markerFileName), l.getReservedPath("."), l.outputDirectory)
}
