package output

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"pollen/internal/migrations"
	"pollen/internal/peer/store/edits"
	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/former"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/ownership"
	"pollen/internal/peer/store/pieces"
	"pollen/internal/peer/store/selection"
	"pollen/internal/peer/store/space"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/sorted"
)

// The move file exists while the pack's files may be spread over several directories.
// It is moveMagic and then those directories, each preceded by a NUL byte.
const (
	moveMagic       = "pollen move 1\n"
	maxMoveFileSize = 1 << 20
)

// MoveFiles brings the finished and partial files from the directory that the state was last
// used with into outputDirectory, and deletes there those that Pollen has written. It must precede Open. Every file is whole in
// some directory at all times, and after a crash or an error another call continues,
// with the same or any other outputDirectory. onProgress receives a share from 0 to 1.
func MoveFiles(ctx context.Context, fileSystem disk.FS, stateDirectory, outputDirectory string, onProgress func(share float64)) error {
	target, err := layout.NewLocation(fileSystem, stateDirectory, outputDirectory)
	if err != nil {
		return err
	}
	sources, err := findMoveSources(target)
	if err != nil {
		return err
	}
	if len(sources) == 0 {
		return removeTargetFile(target)
	}
	if err := checkTargetPresent(target); err != nil {
		return err
	}
	move := func() error { return moveFrom(ctx, target, sources, onProgress) }
	if err := space.WriteWithReserve(fileSystem, stateDirectory, move); err != nil {
		return &MoveError{sources[0].OutputDirectory, target.OutputDirectory, space.ExplainNoSpace(err)}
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

// findMoveSources returns the directories that a move to l involves, or none if no move is needed. It records an absent one that it omits as a former output.
func findMoveSources(l layout.Location) ([]layout.Location, error) {
	sources, err := ReadMoveFile(l)
	if errors.Is(err, fs.ErrNotExist) {
		return findPreviousOutput(l)
	}
	if err != nil {
		return nil, err
	}
	isMovedHere := func(source layout.Location) bool {
		return source.OutputDirectory != l.OutputDirectory && source.OutputDirectory == l.ReadMarker().OutputDirectory && source.FindOutput() != nil
	}
	if index := slices.IndexFunc(sources, isMovedHere); index >= 0 {
		sources[index] = l
		if err := writeMoveFile(l, sources); err != nil { // before the marker is rewritten
			return nil, err
		}
	}
	var absentDirectories []string
	sources = slices.DeleteFunc(sources, func(source layout.Location) bool {
		presenceErr := checkSourcePresent(source)
		if err = errors.Join(err, presenceErr); presenceErr != nil {
			absentDirectories = append(absentDirectories, source.OutputDirectory)
		}
		return presenceErr != nil
	})
	if err != nil && (len(sources) == 0 || !hasAllFilesIn(l, sources, false)) {
		return nil, err
	}
	for _, directory := range absentDirectories { // The move forgets it, and a takedown must search it if its drive is connected again.
		clearIfNew := func(entry *former.Output) { entry.IsCleared = entry.IsCleared || entry.Time == 0 }
		save := func() error { return former.UpdateOutput(l, directory, clearIfNew) }
		if err := space.WriteWithReserve(l.FS, l.StateDirectory, save); err != nil {
			return nil, err
		}
	}
	return sources, nil
}

// checkSourcePresent is checkOutputPresent, except that finished files can also leave a directory
// that another state directory has claimed. That one keeps its claim.
func checkSourcePresent(l layout.Location) error {
	if FindOtherState(l) != "" {
		return nil
	}
	return CheckPresent(l)
}

// isMovedFrom reports whether the member has moved or copied the directory of previous to l. A
// marker that was written in l, as by a move that has not begun, does not show that.
func isMovedFrom(l layout.Location, previous layout.Location) bool {
	if l.FindOutput() != nil {
		return false
	}
	writtenIn := l.ReadMarker().OutputDirectory
	layouts, _ := l.ListLayouts() // none after an error
	hasStoredFile := slices.ContainsFunc(layouts, (*layout.Layout).HasStoredFile)
	isTarget := isInTargetFile(l)
	hasPlausibleFiles := func() bool {
		return (hasStoredFile || !isTarget) && !slices.ContainsFunc(layouts, hasOwnedPathWithOtherFile)
	}
	hasMovedMarker := !isTarget && l.HasOutputMarker() && writtenIn != l.OutputDirectory
	if writtenIn == previous.OutputDirectory || hasAllFilesIn(l, []layout.Location{l}, !l.HasOutputMarker()) && (hasMovedMarker || hasPlausibleFiles()) {
		return true
	}
	return writtenIn == "" && l.HasOutputMarker() && hasStoredFile
}

// hasOwnedPathWithOtherFile reports whether the final path of an owned file has a file that is not the verified one: by
// its size or, if its modification time is another, by its contents.
func hasOwnedPathWithOtherFile(l *layout.Layout) bool {
	stored, _, err := pieces.DecodeRecordFile(l.Version)
	stamps, detector := edits.ReadStamps(l.Version), edits.NewDetector([]*layout.Layout{l}, l)
	return err == nil && slices.ContainsFunc(slices.Collect(stored.Owned.All()), func(index int) bool {
		info, err := l.Lstat(l.GetFinalPath(index))
		if err != nil || edits.IsUnmodified(l, index, stamps[index]) {
			return false
		}
		return info.Size != l.Table.Files[index].Size || stamps[index].WasFinished() && !detector.HasContents(l.GetFile(index))
	})
}

// hasAllFilesIn reports whether directories have every file that is owned or has a held piece, so that a move
// needs no other directory. Retained and removed files do not count, nor unfinished skipped ones if ignoresSkipped.
func hasAllFilesIn(l layout.Location, directories []layout.Location, ignoresSkipped bool) bool {
	packs, err := l.ListPacks()
	return err == nil && !slices.ContainsFunc(packs, func(pack layout.Location) bool { return !hasPackIn(pack, directories, ignoresSkipped) })
}

func hasPackIn(l layout.Location, directories []layout.Location, ignoresSkipped bool) bool {
	packLayout, err := l.ReadActiveLayout()
	if err != nil {
		return errors.Is(err, layout.ErrNoTable)
	}
	stored, _, err := pieces.DecodeRecordFile(packLayout.Version)
	present, preferences := listFilesIn(packLayout, directories), selection.ReadPreferences(packLayout)
	files := slices.AppendSeq(packLayout.ListFiles(slices.Collect(stored.Held.All())), stored.Owned.All())
	return err == nil && !slices.ContainsFunc(files, func(index int) bool {
		_, isPresent := slices.BinarySearch(present, index)
		isRemoved := preferences[index] == selection.PreferRemove && stored.Held.CountRange(packLayout.Header.PieceRange(packLayout.Table.Files[index])) <= layout.EdgePieceCount
		isIgnored := isRemoved || ignoresSkipped && preferences[index].IsSkipped()
		return !isPresent && (stored.Owned.Has(index) || !isIgnored)
	})
}

func findPreviousOutput(l layout.Location) ([]layout.Location, error) {
	previous, err := layout.ReadLocation(l.FS, l.StateDirectory)
	if err != nil {
		return nil, fileio.IgnoreNotExist(err)
	}
	presenceErr := checkSourcePresent(previous)
	if presenceErr == nil && previous.OutputDirectory == l.OutputDirectory {
		return nil, nil
	}
	if layouts, err := l.ListLayouts(); len(layouts) == 0 {
		return nil, err
	}
	if errors.Is(presenceErr, layout.ErrOutputUnavailable) && isMovedFrom(l, previous) {
		return nil, nil
	}
	return []layout.Location{previous}, presenceErr
}

func moveFrom(ctx context.Context, l layout.Location, involved []layout.Location, onProgress func(share float64)) error {
	if err := prepareTarget(l, func() error { return checkTargetPresent(l) }); err != nil {
		return err
	}
	sources, err := excludeAliases(l, involved)
	if err != nil {
		return err
	}
	isNew := len(sources) == len(involved)
	if isNew {
		if err := checkDisjoint(l, sources); err != nil {
			return err
		}
	}
	// A deleted file must lose its Owned bit, or the member's own file at its path in the target would become the pack's.
	err = RestrictOwnership(involved[0], func(stored *layout.Layout) ([]int, error) {
		return listFilesIn(stored, involved), checkAllPresent(involved)
	})
	if err != nil {
		return err
	}
	if isNew {
		if err := prepareNewTarget(l, sources); err != nil {
			return err
		}
	}
	transfer, err := planTransfer(sources, l, l.GetReservedPath(incomingFileName))
	// The files of a drive that was unplugged meanwhile are missing from the plan.
	if err := cmp.Or(checkAllPresent(append(sources, l)), err); err != nil {
		return err
	}
	// Conflicts are checked before l enters the move file, because from then on its files at owned paths count as the pack's.
	if err := transfer.checkConflicts(ctx); err != nil {
		return err
	}
	if err := transfer.makeDirectories(); err != nil {
		return err
	}
	if err := writeMoveFile(l, append(sources, l)); err != nil {
		return err
	}
	if err := transfer.saveFormerOutputs(sources); err != nil {
		return err
	}
	err = transfer.moveFiles(ctx, onProgress)
	for _, directory := range append(sources, l) { // The member may save files at the free paths before the next call.
		_ = ownership.EndAbsentFiles(directory, ownership.SelectEveryEntry) // After an error the entries end later.
	}
	if err != nil {
		return err
	}
	for _, source := range sources {
		setLeftovers := func(previous *former.Output) {
			previous.LeftoverDigests = sorted.Unique(listDigests(transfer.leftovers, source))
		}
		if err := former.UpdateOutput(l, source.OutputDirectory, setLeftovers); err != nil {
			return err
		}
	}
	if err := l.WriteOutputFile(); err != nil {
		return err
	}
	if err := errors.Join(l.Remove(l.GetMoveFilePath()), removeTargetFile(l), l.SyncDirectory(l.StateDirectory)); err != nil {
		return err
	}
	RemoveLeftovers(l)
	return nil
}

func checkAllPresent(directories []layout.Location) (err error) {
	for _, directory := range directories {
		err = errors.Join(err, directory.FindOutput())
	}
	return err
}

// listFilesIn returns the files that are at their final or partial path in one of directories.
// In the directory of another download, a file with other contents belongs to that one.
func listFilesIn(l *layout.Layout, directories []layout.Location) (files []int) {
	for _, directory := range directories {
		moved, isForeign := l.Relocate(directory), func(string) bool { return false }
		if FindOtherState(directory) != "" {
			isForeign = edits.NewDetector([]*layout.Layout{moved}, moved).IsEdited
		}
		for index, file := range l.Table.Files {
			isPartial, _ := fileio.IsRegularFile(l.FS, moved.GetPartialPath(index)) // false after an error
			if isFinalized, _ := fileio.IsRegularFile(l.FS, moved.GetOutputPath(file.Path)); isPartial || isFinalized && !isForeign(file.Path) {
				files = append(files, index)
			}
		}
	}
	return sorted.Unique(files)
}

// excludeAliases returns those of candidates that are not l's output directory under
// some name, as through a symbolic link or in another letter case.
func excludeAliases(l layout.Location, candidates []layout.Location) (others []layout.Location, err error) {
	probeName := "probe-" + rand.Text()
	if err := fileio.CreateEmptyFile(l.FS, l.GetReservedPath(probeName)); err != nil {
		return nil, err
	}
	for _, candidate := range candidates {
		isAlias, probeErr := fileio.IsRegularFile(l.FS, candidate.GetReservedPath(probeName))
		err = errors.Join(err, probeErr)
		if !isAlias {
			others = append(others, candidate)
		}
	}
	return others, errors.Join(err, l.Remove(l.GetReservedPath(probeName)))
}

// removeEmptyDirectories cleans up a former output directory. It ignores errors,
// because a directory with the member's own files must stay.
func removeEmptyDirectories(l layout.Location) {
	layouts, _ := l.ListLayouts()
	for _, packLayout := range layouts {
		for _, directory := range slices.Backward(packLayout.ListDirectories()) {
			if packLayout.CheckDirectory(directory) == nil {
				l.RemoveUnusedDirectory(directory)
			}
		}
	}
	for _, directory := range l.ListPartialDirectories() {
		_ = l.Remove(directory)
	}
	if listPath, err := ownership.ReadWrittenListPath(l); err == nil {
		_ = fileio.RemoveFile(l.FS, listPath)
	}
	migrations.RemoveFileLists(l)
	for _, name := range []string{layout.MarkerFileName, "."} {
		_ = l.Remove(l.GetReservedPath(name))
	}
	_ = fileio.SyncParents(l.FS, l.GetReservedPath("."))
	_ = fileio.SyncParents(l.FS, l.GetReservedPath(layout.MarkerFileName))
}

// ReadMoveFile returns the directories of an unfinished move. Without one it fails with fs.ErrNotExist.
func ReadMoveFile(l layout.Location) ([]layout.Location, error) {
	contents, err := disk.ReadFile(l, l.GetMoveFilePath(), maxMoveFileSize)
	if err != nil {
		return nil, err
	}
	fields := strings.Split(string(contents), "\x00")
	if fields[0] != moveMagic {
		return nil, fmt.Errorf("the format of %s is not %q; update Pollen, or delete the file", l.GetMoveFilePath(), moveMagic)
	}
	var involved []layout.Location
	for _, directory := range fields[1:] {
		involved = append(involved, layout.Location{FS: l.FS, StateDirectory: l.StateDirectory, OutputDirectory: directory})
	}
	return involved, nil
}

func writeMoveFile(l layout.Location, involved []layout.Location) error {
	fields := []string{moveMagic}
	for _, directory := range involved {
		fields = append(fields, directory.OutputDirectory)
	}
	return disk.ReplaceFile(l, l.GetMoveFilePath(), []byte(strings.Join(fields, "\x00")), 0o600)
}
