package store

import (
	"crypto/rand"
	"errors"

	"pollen/internal/platform/disk"
)

// CheckOutput reports what would keep the existing outputDirectory from taking the files that
// stateDirectory knows, if any: it is not writable, or its volume is too small for them.
func CheckOutput(fileSystem disk.FS, stateDirectory, outputDirectory string) error {
	target, probeName := location{FS: fileSystem, stateDirectory: stateDirectory, outputDirectory: outputDirectory}, ".probe-"+rand.Text()
	probePath := target.getOutputPath(probeName)
	if err := target.createEmptyFile(probePath); err != nil {
		return err
	}
	layouts, err := readActiveLayouts(fileSystem, stateDirectory)
	if err != nil {
		return target.Remove(probePath)
	}
	if movedPath := layouts[0].getReservedPath(probeName); target.Rename(probePath, movedPath) == nil {
		return target.Remove(movedPath) // A move within a volume needs no space.
	}
	return errors.Join(target.Remove(probePath), target.checkFilesFit())
}

func (l location) checkFilesFit() error {
	files, err := ListFiles(l, l.stateDirectory)
	if err != nil {
		return err
	}
	limit, requiredBytes := l.MaxFileSize(l.outputDirectory), int64(0)
	for _, file := range files {
		if file.Size > limit {
			return &FileSizeError{file.Path, file.Size, limit}
		}
		requiredBytes += file.HeldBytes
	}
	if l.recognizeOutput() == nil {
		return nil // The files may already be there.
	}
	return l.checkFreeSpace(requiredBytes)
}
