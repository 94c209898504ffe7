package store

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"pollen/internal/platform/disk"
)

// The target file is targetMagic and the directory that has been prepared for a move. It keeps
// that directory from being created again in the mount point of an unplugged drive.
const (
	targetFileName = "move-target"
	targetMagic    = "pollen move target 1\n"
)

// PrepareMove marks the existing outputDirectory as the target of the next MoveOutput, which then
// waits while it is absent. It does nothing if no file is to be moved. It can run beside a peer.
func PrepareMove(fileSystem disk.FS, stateDirectory, outputDirectory string) error {
	previous, err := readLocation(fileSystem, stateDirectory)
	if err != nil || previous.findOutput() != nil || previous.IsSameFile(previous.outputDirectory, outputDirectory) {
		return ignoreNotExist(err)
	}
	target := location{FS: fileSystem, stateDirectory: stateDirectory, outputDirectory: outputDirectory}
	if target.isInMoveFile() { // Its files may be on an unplugged drive.
		return nil
	}
	return WriteWithReserve(fileSystem, stateDirectory, func() error { return target.prepareTarget(func() error { return nil }) })
}

// HasDownload reports whether directory is one that stateDirectory uses, or one to which the
// member has moved such a directory's files. It writes nothing, and can run beside a peer.
func HasDownload(fileSystem disk.FS, stateDirectory, directory string) bool {
	l := location{FS: fileSystem, stateDirectory: stateDirectory, outputDirectory: directory}
	previous, err := readLocation(fileSystem, stateDirectory)
	if err != nil || l.findOutput() != nil {
		return false
	}
	original := location{FS: fileSystem, stateDirectory: stateDirectory, outputDirectory: l.readMarker().outputDirectory}
	isInMove := l.isInMoveFile() || original.isInMoveFile() || original.isInTargetFile() && previous.findOutput() == nil
	return isInMove || l.IsSameFile(previous.outputDirectory, directory) || l.isMovedFrom(previous)
}

func (l location) getTargetFilePath() string { return filepath.Join(l.stateDirectory, targetFileName) }

func (l location) isInTargetFile() bool {
	contents, _ := disk.ReadFile(l, l.getTargetFilePath(), maxMoveFileSize) // none after an error
	return string(contents) == targetMagic+l.outputDirectory
}

func (l location) isInMoveFile() bool {
	involved, _ := l.readMoveFile() // none after an error
	return slices.ContainsFunc(involved, func(other location) bool { return other.outputDirectory == l.outputDirectory })
}

// checkTargetPresent is findOutput if an unfinished move has already used the output directory.
func (l location) checkTargetPresent() error {
	if l.isInTargetFile() || l.isInMoveFile() {
		return l.findOutput()
	}
	return nil
}

// prepareTarget durably claims the output directory, and then records it in the target file. check is that of writeMarkerIf.
func (l location) prepareTarget(check func() error) error {
	if err := l.writeMarkerIf(check); err != nil {
		return err
	}
	if err := l.syncMarker(); err != nil || l.isInTargetFile() { // A killed process may have written it.
		return err
	}
	return disk.ReplaceFile(l, l.getTargetFilePath(), []byte(targetMagic+l.outputDirectory), 0o600)
}

func (l location) removeTargetFile() error {
	if exists, _ := l.isRegularFile(l.getTargetFilePath()); !exists {
		return nil
	}
	return errors.Join(l.Remove(l.getTargetFilePath()), l.SyncDirectory(l.stateDirectory))
}

// prepareNewTarget precedes the first move of a file to l.
func (l location) prepareNewTarget(sources []location) error {
	own := slices.DeleteFunc(slices.Clone(sources), func(source location) bool { return source.findOtherState() != "" })
	if err := l.reconcilePartialFiles(sources); err != nil || len(own) != 1 || l.supportsHolesAt(l.getReservedPath(incomingFileName)) {
		return err
	}
	layouts, err := own[0].listLayouts()
	for _, layout := range layouts {
		err = errors.Join(err, layout.spoolRemovedFiles())
	}
	return err
}

// spoolRemovedFiles replaces the partial files of the removed files by their pieces in the spool,
// since a volume without sparse files would allocate their whole length.
func (l *layout) spoolRemovedFiles() error {
	stored, _, err := l.decodeRecordFile()
	files := l.listSparseRemovedFiles(stored)
	if err != nil || len(files) == 0 {
		return ignoreNotExist(err)
	}
	var pieces []int
	for _, index := range files {
		pieces = l.appendPieces(pieces, index)
	}
	if err := l.spoolPieces(slices.DeleteFunc(sortUnique(pieces), func(piece int) bool { return !stored.held.Has(piece) })); disk.IsFull(err) {
		return nil // The files are then copied.
	} else if err != nil {
		return err
	}
	for _, index := range files {
		err = errors.Join(err, ignoreNotExist(l.Remove(l.getPartialPath(index))))
	}
	return errors.Join(err, ignoreNotExist(l.SyncDirectory(l.partialDirectory)))
}

// listSparseRemovedFiles returns the removed files that are far longer than the pieces which they keep.
func (l *layout) listSparseRemovedFiles(stored record) (files []int) {
	if l.isRetired() {
		return nil
	}
	for index, preference := range l.readPreferences() {
		file := l.table.Files[index]
		if preference == PreferRemove && file.Size > l.getMaxGap() && stored.held.CountRange(l.header.PieceRange(file)) <= maxGapPieceCount {
			files = append(files, index)
		}
	}
	return files
}

// NestedOutputError reports a move in which some files would take the paths of others that have yet to move.
type NestedOutputError struct{ Directory string }

func (e *NestedOutputError) Error() string {
	return fmt.Sprintf("%s would be both an output directory and a directory of the pack; choose another output directory", e.Directory)
}

// checkDisjoint fails if l is a directory of the pack in one of sources, or the reverse.
func (l location) checkDisjoint(sources []location) error {
	layouts, err := l.listLayouts()
	var directories []string
	for _, layout := range layouts {
		directories = append(directories, layout.listDirectories()...)
	}
	for _, directory := range sortUnique(directories) {
		for _, source := range sources {
			for _, pair := range [][2]location{{source, l}, {l, source}} {
				if l.IsSameFile(pair[0].getOutputPath(directory), pair[1].outputDirectory) {
					return &NestedOutputError{pair[1].outputDirectory}
				}
			}
		}
	}
	return err
}
