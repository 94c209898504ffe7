package store

import (
	"crypto/rand"
	"errors"

	"pollen/internal/platform/disk"
)

// CheckOutput reports what would keep the existing outputDirectory from taking the files that
// stateDirectory knows, if any: it is not writable, or its volume is too small for them.
func CheckOutput(fileSystem disk.FS, stateDirectory, outputDirectory string) error {
	target, probeName := location{fileSystem, stateDirectory, outputDirectory}, ".probe-"+rand.Text()
	probePath := target.getOutputPath(probeName)
	if err := target.createEmptyFile(probePath); err != nil {
		return err
	}
	layout, err := readActiveLayout(fileSystem, stateDirectory)
	if err != nil {
		return target.Remove(probePath)
	}
	if movedPath := layout.getReservedPath(probeName); target.Rename(probePath, movedPath) == nil {
		return target.Remove(movedPath) // A move within a volume needs no space.
	}
	return errors.Join(target.Remove(probePath), layout.checkFitsIn(target))
}

func (l *layout) checkFitsIn(target location) error {
	files, err := l.readFileProgress()
	if err != nil {
		return err
	}
	limit, requiredBytes := target.MaxFileSize(target.outputDirectory), int64(0)
	for _, file := range files {
		if file.Size > limit {
			return &FileSizeError{file.Path, file.Size, limit}
		}
		requiredBytes += file.HeldBytes
	}
	if target.recognizeOutput() == nil {
		return nil // The files may already be there.
	}
	return target.checkFreeSpace(requiredBytes)
}
