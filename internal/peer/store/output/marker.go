package output

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"pollen/internal/migrations"
	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/platform/disk"
)

// InUseError reports an output directory that another state directory uses. Partial files
// are named by version and file index, so the two would overwrite each other's pieces.
type InUseError struct{ OutputDirectory, StateDirectory string }

func (e *InUseError) Error() string {
	return fmt.Sprintf("%s is in use by another download, whose state is in %s; choose another output directory", e.OutputDirectory, e.StateDirectory)
}

// CheckIsFree returns an *InUseError if outputDirectory has the partial files of a
// state directory other than stateDirectory.
func CheckIsFree(fileSystem disk.FS, stateDirectory, outputDirectory string) error {
	l := layout.Location{FS: fileSystem, StateDirectory: stateDirectory, OutputDirectory: outputDirectory}
	if other := FindOtherState(l); other != "" && l.HasPartialFiles() {
		return &InUseError{outputDirectory, other}
	}
	return nil
}

// FindStateDirectory returns the state directory that uses outputDirectory, or else the default one.
func FindStateDirectory(fileSystem disk.FS, outputDirectory string) string {
	l := layout.Location{FS: fileSystem, StateDirectory: filepath.Join(outputDirectory, layout.DefaultStateName), OutputDirectory: outputDirectory}
	return cmp.Or(FindOtherState(l), l.StateDirectory)
}

// checkOutputIsUnused is CheckIsFree, and also fails while a peer runs with the other state directory.
func checkOutputIsUnused(l layout.Location) error {
	other := FindOtherState(l)
	if other == "" {
		return nil
	}
	if !l.HasPartialFiles() {
		if lock, err := disk.LockExistingDirectory(l, other); err == nil {
			return lock.Close()
		}
	}
	return &InUseError{l.OutputDirectory, other}
}

// FindOtherState returns the state directory that the marker names, or "" if that is l's, is lost,
// has since been given another output directory, or has the original of this copy. An empty marker
// names the default state directory, unless l's already uses the output directory.
func FindOtherState(l layout.Location) string {
	stored := l.ReadMarker()
	other := cmp.Or(stored.StateDirectory, layout.DefaultStateName)
	if !filepath.IsAbs(other) {
		other = l.GetOutputPath(other)
	}
	if other == l.StateDirectory || l.IsSameFile(other, l.StateDirectory) {
		return ""
	}
	if stored == (layout.Marker{}) && l.IsSameFile(layout.ReadOutputDirectory(l.FS, l.StateDirectory), l.OutputDirectory) {
		return ""
	}
	isCopy := stored != (layout.Marker{}) && !l.IsSameFile(stored.OutputDirectory, l.OutputDirectory)
	if original := (layout.Location{FS: l.FS, OutputDirectory: stored.OutputDirectory}); isCopy && original.ReadMarker() == stored {
		return ""
	}
	bound, err := layout.ReadLocation(l.FS, other)
	if errors.Is(err, fs.ErrPermission) && !isCopy { // It belongs to another user.
		return other
	}
	involved, _ := ReadMoveFile(bound) // none without a move
	isOutput := func(used layout.Location) bool {
		_, statErr := l.Lstat(used.OutputDirectory)
		return l.IsSameFile(used.OutputDirectory, l.OutputDirectory) || used.OutputDirectory == stored.OutputDirectory && statErr != nil
	}
	if err == nil && slices.ContainsFunc(append(involved, bound), isOutput) {
		return other
	}
	return ""
}

// writeMarker durably creates the output directory and claims it for the state directory, unless
// checkOutputIsUnused fails. The stores of several packs may call it at once.
func writeMarker(l layout.Location) error { return writeMarkerIf(l, func() error { return nil }) }

// writeMarkerIf is writeMarker, but fails with the error of check. It calls that only if the marker
// must be written, and last, so that a drive that is unplugged meanwhile is not created again.
func writeMarkerIf(l layout.Location, check func() error) error {
	if l.ReadMarker() == l.NewMarker() {
		return nil
	}
	hadMarker := l.HasOutputMarker() // If it is missing later, its drive has been unplugged since.
	if err := cmp.Or(checkOutputIsUnused(l), check()); err != nil {
		return err
	}
	removeConvertedFiles, err := migrations.ConvertOutputDirectory(l)
	if disk.IsFull(err) || disk.IsReadOnly(err) || disk.IsInaccessible(err) {
		return nil // Each scan repeats it.
	}
	if err := cmp.Or(err, check()); err != nil {
		return err
	}
	if !hadMarker {
		if err := createMarkerFile(l); err != nil {
			return err
		}
	}
	if l.OverwriteMarker() == nil { // A full or read-only disk must not stop a removal or a move. Each scan repeats the write.
		removeConvertedFiles()
	}
	return nil
}

func createMarkerFile(l layout.Location) error {
	if hasMarker, err := fileio.IsRegularFile(l.FS, l.GetReservedPath(layout.MarkerFileName)); hasMarker || err != nil {
		return err
	}
	if err := l.MakeOwnDirectory(l.GetReservedPath("."), 0o777); err != nil {
		return err
	}
	if err := fileio.CreateEmptyFile(l.FS, l.GetReservedPath(layout.MarkerFileName)); err != nil {
		return err
	}
	return syncMarker(l)
}

func syncMarker(l layout.Location) error {
	return fileio.SyncParents(l.FS, l.GetReservedPath(layout.MarkerFileName), l.GetReservedPath("."), l.OutputDirectory)
}

// CheckPresent is FindOutput, and then writeMarker.
func CheckPresent(l layout.Location) error { return writeMarkerIf(l, l.FindOutput) }

// CheckVersionPresent is CheckPresent, and also fails if the version's state is missing.
func CheckVersionPresent(v *layout.Version) error {
	if err := CheckPresent(v.Location); err != nil {
		return err
	}
	_, err := v.Lstat(v.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("the state in %s is missing; connect its drive, or start Pollen again", v.Directory)
	}
	return err
}
