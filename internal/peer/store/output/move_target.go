package output

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/pieces"
	"pollen/internal/peer/store/selection"
	"pollen/internal/peer/store/space"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/sorted"
)

// The target file is targetMagic and the directory that has been prepared for a move. It keeps
// that directory from being created again in the mount point of an unplugged drive.
const (
	targetFileName = "move-target"
	targetMagic    = "pollen move target 1\n"
)

// PrepareMove marks the existing outputDirectory as the target of the next MoveFiles, which then
// waits while it is absent. It does nothing if no file is to be moved. It can run beside a peer.
func PrepareMove(fileSystem disk.FS, stateDirectory, outputDirectory string) error {
	previous, err := layout.ReadLocation(fileSystem, stateDirectory)
	if err != nil || previous.FindOutput() != nil || previous.IsSameFile(previous.OutputDirectory, outputDirectory) {
		return fileio.IgnoreNotExist(err)
	}
	target := layout.Location{FS: fileSystem, StateDirectory: stateDirectory, OutputDirectory: outputDirectory}
	if isInMoveFile(target) { // The move already uses it, and creating it could hide an unplugged drive.
		return nil
	}
	return space.WriteWithReserve(fileSystem, stateDirectory, func() error { return prepareTarget(target, func() error { return nil }) })
}

// HasDownload reports whether directory is one that stateDirectory uses, or one to which the
// member has moved such a directory's files. It writes nothing, and can run beside a peer.
func HasDownload(fileSystem disk.FS, stateDirectory, directory string) bool {
	l := layout.Location{FS: fileSystem, StateDirectory: stateDirectory, OutputDirectory: directory}
	previous, err := layout.ReadLocation(fileSystem, stateDirectory)
	if err != nil || l.FindOutput() != nil {
		return false
	}
	original := layout.Location{FS: fileSystem, StateDirectory: stateDirectory, OutputDirectory: l.ReadMarker().OutputDirectory}
	isMovedTarget := isInTargetFile(original) && previous.FindOutput() == nil
	isInMove := isInMoveFile(l) || isInMoveFile(original) || isMovedTarget
	return isInMove || l.IsSameFile(previous.OutputDirectory, directory) || isMovedFrom(l, previous)
}

func getTargetFilePath(l layout.Location) string {
	return filepath.Join(l.StateDirectory, targetFileName)
}

func isInTargetFile(l layout.Location) bool {
	contents, _ := disk.ReadFile(l, getTargetFilePath(l), maxMoveFileSize) // none after an error
	return string(contents) == targetMagic+l.OutputDirectory
}

func isInMoveFile(l layout.Location) bool {
	involved, _ := ReadMoveFile(l) // none after an error
	return slices.ContainsFunc(involved, func(other layout.Location) bool { return other.OutputDirectory == l.OutputDirectory })
}

// checkTargetPresent is FindOutput if an unfinished move has already used the output directory.
func checkTargetPresent(l layout.Location) error {
	if isInTargetFile(l) || isInMoveFile(l) {
		return l.FindOutput()
	}
	return nil
}

// prepareTarget durably claims the output directory, and then records it in the target file. check is that of writeMarkerIf.
func prepareTarget(l layout.Location, check func() error) error {
	if err := writeMarkerIf(l, check); err != nil {
		return err
	}
	if err := syncMarker(l); err != nil || isInTargetFile(l) { // A killed process may have written the marker without syncing its name.
		return err
	}
	return disk.ReplaceFile(l, getTargetFilePath(l), []byte(targetMagic+l.OutputDirectory), 0o600)
}

func removeTargetFile(l layout.Location) error {
	if exists, _ := fileio.IsRegularFile(l.FS, getTargetFilePath(l)); !exists {
		return nil
	}
	return errors.Join(l.Remove(getTargetFilePath(l)), l.SyncDirectory(l.StateDirectory))
}

// prepareNewTarget precedes the first move of a file to l.
func prepareNewTarget(l layout.Location, sources []layout.Location) error {
	own := slices.DeleteFunc(slices.Clone(sources), func(source layout.Location) bool { return FindOtherState(source) != "" })
	if err := reconcilePartialFiles(l, sources); err != nil || len(own) != 1 || fileio.SupportsHoles(l.FS, l.GetReservedPath(incomingFileName)) {
		return err
	}
	layouts, err := own[0].ListLayouts()
	for _, packLayout := range layouts {
		err = errors.Join(err, spoolRemovedFiles(packLayout))
	}
	return err
}

// spoolRemovedFiles replaces the partial files of the removed files by their pieces in the spool,
// since a volume without sparse files would allocate their whole length.
func spoolRemovedFiles(l *layout.Layout) error {
	stored, _, err := pieces.DecodeRecordFile(l.Version)
	files := listSparseRemovedFiles(l, stored)
	if err != nil || len(files) == 0 {
		return fileio.IgnoreNotExist(err)
	}
	var pieceIndexes []int
	for _, index := range files {
		pieceIndexes = l.AppendPieces(pieceIndexes, index)
	}
	if err := pieces.SpoolPieces(l, slices.DeleteFunc(sorted.Unique(pieceIndexes), func(piece int) bool { return !stored.Held.Has(piece) })); disk.IsFull(err) {
		return nil // The move then copies the partial files instead.
	} else if err != nil {
		return err
	}
	for _, index := range files {
		err = errors.Join(err, fileio.IgnoreNotExist(l.Remove(l.GetPartialPath(index))))
	}
	return errors.Join(err, fileio.IgnoreNotExist(l.SyncDirectory(l.PartialDirectory)))
}

// listSparseRemovedFiles returns the removed files that are far longer than the pieces which they keep.
func listSparseRemovedFiles(l *layout.Layout, stored pieces.Record) (files []int) {
	if l.IsRetired() {
		return nil
	}
	for index, preference := range selection.ReadPreferences(l) {
		file := l.Table.Files[index]
		if preference == selection.PreferRemove && file.Size > pieces.GetMaxGap(l) && stored.Held.CountRange(l.Header.PieceRange(file)) <= pieces.MaxGapPieceCount {
			files = append(files, index)
		}
	}
	return files
}

// NestedError reports a move in which some files would take the paths of others that have yet to move.
type NestedError struct{ Directory string }

func (e *NestedError) Error() string {
	return fmt.Sprintf("%s would be both an output directory and a directory of the pack; choose another output directory", e.Directory)
}

// checkDisjoint fails if l is a directory of the pack in one of sources, or the reverse.
func checkDisjoint(l layout.Location, sources []layout.Location) error {
	layouts, err := l.ListLayouts()
	var directories []string
	for _, packLayout := range layouts {
		directories = append(directories, packLayout.ListDirectories()...)
	}
	for _, directory := range sorted.Unique(directories) {
		for _, source := range sources {
			for _, pair := range [][2]layout.Location{{source, l}, {l, source}} {
				if l.IsSameFile(pair[0].GetOutputPath(directory), pair[1].OutputDirectory) {
					return &NestedError{pair[1].OutputDirectory}
				}
			}
		}
	}
	return err
}
