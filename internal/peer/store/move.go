package store

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"pollen/internal/platform/disk"
)

// The move file exists while the pack's files may be spread over several directories.
// It is moveMagic and then those directories, each preceded by a NUL byte.
const (
	moveFileName    = "move"
	moveMagic       = "pollen move 1\n"
	maxMoveFileSize = 1 << 20
)

// MoveOutput brings the finished and partial files from the directory that the state was last
// used with into outputDirectory, and deletes there those that Pollen has written. It must precede Open. Every file is whole in
// some directory at all times, and after a crash or an error another call continues,
// with the same or any other outputDirectory. onProgress receives a share from 0 to 1.
func MoveOutput(ctx context.Context, fileSystem disk.FS, stateDirectory, outputDirectory string, onProgress func(share float64)) error {
	target, err := newLocation(fileSystem, stateDirectory, outputDirectory)
	if err != nil {
		return err
	}
	sources, err := target.findMoveSources()
	if err != nil {
		return err
	}
	if len(sources) == 0 {
		return target.removeTargetFile()
	}
	if err := target.checkTargetPresent(); err != nil {
		return err
	}
	move := func() error { return target.moveFrom(ctx, sources, onProgress) }
	if err := WriteWithReserve(fileSystem, stateDirectory, move); err != nil {
		return &MoveError{sources[0].outputDirectory, target.outputDirectory, ExplainNoSpace(err)}
	}
	return nil
}

// MoveError reports that some or all files are still in Source.
type MoveError struct {
	Source, Target string
	Err            error
}

func (e *MoveError) Error() string {
	return fmt.Sprintf("move the files from %s to %s: %v", e.Source, e.Target, e.Err)
}

func (e *MoveError) Unwrap() error { return e.Err }

// findMoveSources returns the directories that a move to l involves, or none if no move is needed.
func (l location) findMoveSources() ([]location, error) {
	sources, err := l.readMoveFile()
	if errors.Is(err, fs.ErrNotExist) {
		return l.findPreviousOutput()
	}
	if err != nil {
		return nil, err
	}
	isMovedHere := func(source location) bool {
		return source.outputDirectory != l.outputDirectory && source.outputDirectory == l.readMarker().outputDirectory && source.findOutput() != nil
	}
	if index := slices.IndexFunc(sources, isMovedHere); index >= 0 {
		sources[index] = l
		if err := l.writeMoveFile(sources); err != nil { // before the marker is rewritten
			return nil, err
		}
	}
	sources = slices.DeleteFunc(sources, func(source location) bool {
		presenceErr := source.checkSourcePresent()
		err = errors.Join(err, presenceErr)
		return presenceErr != nil
	})
	if err != nil && (len(sources) == 0 || !l.hasAllFilesIn(sources, false)) {
		return nil, err
	}
	return sources, nil
}

// checkSourcePresent is checkOutputPresent, except that finished files can also leave a directory
// that another state directory has claimed. That one keeps its claim.
func (l location) checkSourcePresent() error {
	if l.findOtherState() != "" {
		return nil
	}
	return l.checkOutputPresent()
}

// isMovedFrom reports whether the member has moved or copied the directory of previous to l. A
// marker that was written in l, as by a move that has not begun, does not show that.
func (l location) isMovedFrom(previous location) bool {
	if l.findOutput() != nil {
		return false
	}
	writtenIn := l.readMarker().outputDirectory
	layouts, _ := l.listLayouts() // none after an error
	hasStoredFile := slices.ContainsFunc(layouts, (*layout).hasStoredFile)
	hasOtherSize, isTarget := slices.ContainsFunc(layouts, (*layout).hasOwnedFileOfOtherSize), l.isInTargetFile()
	mayBeMoved := !hasOtherSize && (hasStoredFile || !isTarget) || !isTarget && l.hasOutputMarker() && writtenIn != l.outputDirectory
	if writtenIn == previous.outputDirectory || mayBeMoved && l.hasAllFilesIn([]location{l}, !l.hasOutputMarker()) {
		return true
	}
	return writtenIn == "" && l.hasOutputMarker() && hasStoredFile
}

// hasOwnedFileOfOtherSize reports whether the final path of an owned file has a file whose size differs from the table's.
func (l *layout) hasOwnedFileOfOtherSize() bool {
	stored, _, err := l.decodeRecordFile()
	return err == nil && slices.ContainsFunc(slices.Collect(stored.owned.All()), func(index int) bool {
		info, err := l.Lstat(l.getFinalPath(index))
		return err == nil && info.Size != l.table.Files[index].Size
	})
}

// hasAllFilesIn reports whether directories have every file that is owned or has a held piece, so that a move
// needs no other directory. Retained and removed files do not count, nor unfinished skipped ones if ignoresSkipped.
func (l location) hasAllFilesIn(directories []location, ignoresSkipped bool) bool {
	packs, err := l.listPacks()
	return err == nil && !slices.ContainsFunc(packs, func(pack location) bool { return !pack.hasPackIn(directories, ignoresSkipped) })
}

func (l location) hasPackIn(directories []location, ignoresSkipped bool) bool {
	layout, err := l.readActiveLayout()
	if err != nil {
		return errors.Is(err, errNoTable)
	}
	stored, _, err := layout.decodeRecordFile()
	present, preferences := layout.listFilesIn(directories), layout.readPreferences()
	files := slices.AppendSeq(layout.listFiles(slices.Collect(stored.held.All())), stored.owned.All())
	return err == nil && !slices.ContainsFunc(files, func(index int) bool {
		_, isPresent := slices.BinarySearch(present, index)
		isRemoved := preferences[index] == PreferRemove && stored.held.CountRange(layout.header.PieceRange(layout.table.Files[index])) <= edgePieceCount
		isIgnored := isRemoved || ignoresSkipped && preferences[index].IsSkipped()
		return !isPresent && (stored.owned.Has(index) || !isIgnored)
	})
}

func (l location) findPreviousOutput() ([]location, error) {
	previous, err := readLocation(l.FS, l.stateDirectory)
	if err != nil {
		return nil, ignoreNotExist(err)
	}
	presenceErr := previous.checkSourcePresent()
	if presenceErr == nil && previous.outputDirectory == l.outputDirectory {
		return nil, nil
	}
	if layouts, err := l.listLayouts(); len(layouts) == 0 {
		return nil, err
	}
	if errors.Is(presenceErr, ErrOutputUnavailable) && l.isMovedFrom(previous) {
		return nil, nil
	}
	return []location{previous}, presenceErr
}

func (l location) moveFrom(ctx context.Context, involved []location, onProgress func(share float64)) error {
	if err := l.prepareTarget(l.checkTargetPresent); err != nil {
		return err
	}
	sources, err := l.excludeAliases(involved)
	if err != nil {
		return err
	}
	isNew := len(sources) == len(involved)
	if isNew {
		if err := l.checkDisjoint(sources); err != nil {
			return err
		}
	}
	// The name of a file that no longer exists may be the member's own in the target.
	err = involved[0].restrictOwnership(func(stored *layout) ([]int, error) {
		return stored.listFilesIn(involved), checkAllPresent(involved)
	})
	if err != nil {
		return err
	}
	if isNew {
		if err := l.prepareNewTarget(sources); err != nil {
			return err
		}
	}
	transfer, err := planTransfer(sources, l, l.getReservedPath(incomingFileName))
	// The files of a drive that was unplugged meanwhile are missing from the plan.
	if err := cmp.Or(checkAllPresent(append(sources, l)), err); err != nil {
		return err
	}
	// Once l is in the move file, the records own its files at the pack's paths.
	if err := transfer.checkConflicts(ctx); err != nil {
		return err
	}
	if err := transfer.makeDirectories(); err != nil {
		return err
	}
	if err := l.writeMoveFile(append(sources, l)); err != nil {
		return err
	}
	if err := transfer.saveFormerOutputs(sources); err != nil {
		return err
	}
	err = transfer.moveFiles(ctx, onProgress)
	for _, directory := range append(sources, l) { // The member may save files at the free paths before the next call.
		_ = directory.endAbsentFiles(selectEveryEntry) // After an error the entries end later.
	}
	if err != nil {
		return err
	}
	for _, source := range sources {
		setLeftovers := func(former *formerOutput) {
			former.LeftoverDigests = sortUnique(listDigests(transfer.leftovers, source))
		}
		if err := l.updateFormerOutput(source.outputDirectory, setLeftovers); err != nil {
			return err
		}
	}
	if err := l.writeOutputFile(); err != nil {
		return err
	}
	if err := errors.Join(l.Remove(l.getMoveFilePath()), l.removeTargetFile(), l.SyncDirectory(l.stateDirectory)); err != nil {
		return err
	}
	l.removeLeftovers()
	return nil
}

func checkAllPresent(directories []location) (err error) {
	for _, directory := range directories {
		err = errors.Join(err, directory.findOutput())
	}
	return err
}

// listFilesIn returns the files that are at their final or partial path in one of directories.
// In the directory of another download, a file with other contents belongs to that one.
func (l *layout) listFilesIn(directories []location) (files []int) {
	for _, directory := range directories {
		moved, isForeign := l.relocate(directory), func(string) bool { return false }
		if directory.findOtherState() != "" {
			isForeign = newEditDetector([]*layout{moved}, moved).isEdited
		}
		for index, file := range l.table.Files {
			isPartial, _ := l.isRegularFile(moved.getPartialPath(index)) // false after an error
			if isFinalized, _ := l.isRegularFile(moved.getOutputPath(file.Path)); isPartial || isFinalized && !isForeign(file.Path) {
				files = append(files, index)
			}
		}
	}
	return sortUnique(files)
}

// excludeAliases returns those of candidates that are not l's output directory under
// some name, as through a symbolic link or in another letter case.
func (l location) excludeAliases(candidates []location) (others []location, err error) {
	probeName := "probe-" + rand.Text()
	if err := l.createEmptyFile(l.getReservedPath(probeName)); err != nil {
		return nil, err
	}
	for _, candidate := range candidates {
		isAlias, probeErr := l.isRegularFile(candidate.getReservedPath(probeName))
		err = errors.Join(err, probeErr)
		if !isAlias {
			others = append(others, candidate)
		}
	}
	return others, errors.Join(err, l.Remove(l.getReservedPath(probeName)))
}

// removeEmptyDirectories cleans up a former output directory. It ignores errors,
// because a directory with the member's own files must stay.
func (l location) removeEmptyDirectories() {
	layouts, _ := l.listLayouts()
	for _, layout := range layouts {
		for _, directory := range slices.Backward(layout.listDirectories()) {
			if layout.checkDirectory(directory) == nil {
				l.removeUnusedDirectory(directory)
			}
		}
	}
	for _, directory := range l.listPartialDirectories() {
		_ = l.Remove(directory)
	}
	if listPath, err := l.readWrittenListPath(); err == nil {
		earlierPaths, _ := l.listFormat1Lists()
		_ = l.removeFiles(l.getReservedPath("."), append(earlierPaths, listPath))
	}
	for _, name := range []string{markerFileName, "."} {
		_ = l.Remove(l.getReservedPath(name))
	}
	_ = l.syncParents(l.getReservedPath("."))
	_ = l.syncParents(l.getReservedPath(markerFileName))
}

func (l location) getMoveFilePath() string { return filepath.Join(l.stateDirectory, moveFileName) }

func (l location) readMoveFile() ([]location, error) {
	contents, err := disk.ReadFile(l, l.getMoveFilePath(), maxMoveFileSize)
	if err != nil {
		return nil, err
	}
	fields := strings.Split(string(contents), "\x00")
	if fields[0] != moveMagic {
		return nil, fmt.Errorf("the format of %s is not %q; update Pollen, or delete the file", l.getMoveFilePath(), moveMagic)
	}
	var involved []location
	for _, directory := range fields[1:] {
		involved = append(involved, location{FS: l.FS, stateDirectory: l.stateDirectory, outputDirectory: directory})
	}
	return involved, nil
}

func (l location) writeMoveFile(involved []location) error {
	fields := []string{moveMagic}
	for _, directory := range involved {
		fields = append(fields, directory.outputDirectory)
	}
	return disk.ReplaceFile(l, l.getMoveFilePath(), []byte(strings.Join(fields, "\x00")), 0o600)
}
