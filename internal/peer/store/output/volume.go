package output

import (
	"crypto/rand"
	"errors"
	"slices"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/inventory"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/space"
	"pollen/internal/platform/disk"
)

// CheckTarget reports what would keep the existing outputDirectory from taking the files that
// stateDirectory knows, if any: it is not writable, it is in use or a directory of the pack, or
// its volume is too small for them.
func CheckTarget(fileSystem disk.FS, stateDirectory, outputDirectory string) error {
	if err := CheckIsFree(fileSystem, stateDirectory, outputDirectory); err != nil {
		return err
	}
	target, probeName := layout.Location{FS: fileSystem, StateDirectory: stateDirectory, OutputDirectory: outputDirectory}, ".probe-"+rand.Text()
	probePath := target.GetOutputPath(probeName)
	if err := fileio.CreateEmptyFile(target.FS, probePath); err != nil {
		return err
	}
	previous, err := layout.ReadLocation(fileSystem, stateDirectory)
	if err != nil {
		return target.Remove(probePath)
	}
	sources, _ := ReadMoveFile(target) // none without a move
	if sources == nil {
		sources = []layout.Location{previous}
	}
	isTarget := func(source layout.Location) bool { return target.IsSameFile(source.OutputDirectory, outputDirectory) }
	if !slices.ContainsFunc(sources, isTarget) {
		if err := checkDisjoint(target, sources); err != nil {
			return errors.Join(err, target.Remove(probePath))
		}
	}
	sources = slices.DeleteFunc(sources, func(source layout.Location) bool {
		movedPath := source.GetReservedPath(probeName)
		isSameVolume := target.Rename(probePath, movedPath) == nil // A move within a volume needs no space.
		if isSameVolume {
			err = errors.Join(err, target.Rename(movedPath, probePath))
		}
		return isSameVolume
	})
	if err := errors.Join(err, target.Remove(probePath)); err != nil || len(sources) == 0 {
		return err
	}
	return checkFilesFit(target, sources, probePath)
}

func checkFilesFit(l layout.Location, sources []layout.Location, probePath string) error {
	files, _ := inventory.ListFiles(l, l.StateDirectory) // none before the first file table
	limit := l.MaxFileSize(l.OutputDirectory)
	for _, file := range files {
		if file.Size > limit && (file.HeldBytes > 0 || !file.Preference.IsSkipped()) {
			return &space.FileSizeError{Path: file.Path, Size: file.Size, Limit: limit}
		}
	}
	planned, err := planTransfer(slices.DeleteFunc(sources, func(source layout.Location) bool { return source.FindOutput() != nil }), l, probePath)
	if err := errors.Join(err, l.SyncDirectory(l.OutputDirectory)); err != nil { // A power loss must not restore the probe.
		return err
	}
	return l.CheckFreeSpace(planned.remainingSpace)
}
