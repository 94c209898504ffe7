package store

import (
	"crypto/rand"
	"errors"
	"slices"

	"pollen/internal/platform/disk"
)

// CheckOutput reports what would keep the existing outputDirectory from taking the files that
// stateDirectory knows, if any: it is not writable, it is in use or a directory of the pack, or
// its volume is too small for them.
func CheckOutput(fileSystem disk.FS, stateDirectory, outputDirectory string) error {
	if err := CheckOutputIsFree(fileSystem, stateDirectory, outputDirectory); err != nil {
		return err
	}
	target, probeName := location{FS: fileSystem, stateDirectory: stateDirectory, outputDirectory: outputDirectory}, ".probe-"+rand.Text()
	probePath := target.getOutputPath(probeName)
	if err := target.createEmptyFile(probePath); err != nil {
		return err
	}
	previous, err := readLocation(fileSystem, stateDirectory)
	if err != nil {
		return target.Remove(probePath)
	}
	sources, _ := target.readMoveFile() // none without a move
	if sources == nil {
		sources = []location{previous}
	}
	isTarget := func(source location) bool { return target.IsSameFile(source.outputDirectory, outputDirectory) }
	if !slices.ContainsFunc(sources, isTarget) {
		if err := target.checkDisjoint(sources); err != nil {
			return errors.Join(err, target.Remove(probePath))
		}
	}
	sources = slices.DeleteFunc(sources, func(source location) bool {
		movedPath := source.getReservedPath(probeName)
		isSameVolume := target.Rename(probePath, movedPath) == nil // A move within a volume needs no space.
		if isSameVolume {
			err = errors.Join(err, target.Rename(movedPath, probePath))
		}
		return isSameVolume
	})
	if err := errors.Join(err, target.Remove(probePath)); err != nil || len(sources) == 0 {
		return err
	}
	return target.checkFilesFit(sources, probePath)
}

func (l location) checkFilesFit(sources []location, probePath string) error {
	files, _ := ListFiles(l, l.stateDirectory) // none before the first file table
	limit := l.MaxFileSize(l.outputDirectory)
	for _, file := range files {
		if file.Size > limit && (file.HeldBytes > 0 || !file.Preference.IsSkipped()) {
			return &FileSizeError{file.Path, file.Size, limit}
		}
	}
	planned, err := planTransfer(slices.DeleteFunc(sources, func(source location) bool { return source.findOutput() != nil }), l, probePath)
	if err := errors.Join(err, l.SyncDirectory(l.outputDirectory)); err != nil { // A power loss must not restore the probe.
		return err
	}
	return l.checkFreeSpace(planned.remainingSpace)
}
