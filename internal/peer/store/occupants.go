package store

import (
	"cmp"
	"errors"
	"maps"
	"path"
	"slices"
	"sync"
	"time"

	"pollen/internal/peer/store/correction"
	"pollen/internal/peer/store/edits"
	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/ownership"
	"pollen/internal/peer/store/selection"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
)

// badSectorTimeout is how long I/O errors must hide the contents of an occupant before it is kept as an edit.
const badSectorTimeout = 5 * time.Minute

func (p *pack) hasLockedOccupant() bool { return len(p.occupants.ListLockedPaths()) > 0 }

// isLockedAtFormerPath reports whether a locked occupant may be a delivered file that a correction has renamed.
func (p *pack) isLockedAtFormerPath(fileIndex int) bool {
	hasFileSize := func(tablePath string) bool {
		return p.HasSizeOf(tablePath, p.Table.Files[fileIndex].Size)
	}
	return slices.ContainsFunc(p.occupants.ListLockedPaths(), hasFileSize) && slices.Contains(p.changes.Delivered, fileIndex)
}

// setOccupants durably replaces occupants.
func (p *pack) setOccupants(occupants ownership.OccupantList) error {
	p.occupants, p.occupiedPaths = occupants, map[string]bool{}
	for _, ancestor := range layout.AddAncestors(slices.Collect(maps.Keys(occupants))) {
		p.occupiedPaths[manifest.FoldPath(ancestor)] = false
	}
	for tablePath := range occupants {
		p.occupiedPaths[manifest.FoldPath(tablePath)] = true
	}
	return ownership.WriteOccupants(p.Location, occupants)
}

// isDirectoryOccupied reports whether an occupant has the path of directory or of an ancestor.
func (p *pack) isDirectoryOccupied(directory string) bool {
	return len(p.occupants) > 0 && slices.ContainsFunc(layout.AddAncestors([]string{directory}), func(name string) bool { return p.occupiedPaths[manifest.FoldPath(name)] })
}

// isOccupied reports whether an occupant is at, above or below a final path.
func (p *pack) isOccupied(fileIndex int) bool {
	if len(p.occupants) == 0 {
		return false
	}
	tablePath := p.Table.Files[fileIndex].Path
	_, isOccupied := p.occupiedPaths[manifest.FoldPath(tablePath)]
	return isOccupied || p.isDirectoryOccupied(path.Dir(tablePath))
}

// releaseOccupants vacates the paths of those occupants that can now leave them.
func (s *Store) releaseOccupants() (isChanged bool, err error) {
	p, remaining := s.pack, ownership.OccupantList{}
	if p == nil {
		return false, nil
	}
	release := occupantRelease{p, sync.OnceValues(func() (ownership.WrittenList, error) { return ownership.ReadWrittenList(p.Location) }), sync.OnceValue(p.ListDirectories)}
	for _, tablePath := range slices.Backward(slices.Sorted(maps.Keys(p.occupants))) { // children first
		if p.isSkippedEdit(tablePath) || p.isReplaced(tablePath) {
			remaining[tablePath] = p.occupants[tablePath]
		} else if err := p.addOccupantAfter(release.vacateOccupiedPath(tablePath), tablePath, remaining); err != nil {
			return false, err
		}
	}
	maps.DeleteFunc(p.readFailureTimes, func(tablePath string, _ time.Time) bool { return !remaining.IsLocked(tablePath) })
	if maps.Equal(remaining, p.occupants) {
		return false, nil
	}
	p.isWrittenListStale = true
	s.trimmedSelection = nil // A removed file may now be retained.
	return true, p.setOccupants(remaining)
}

// isSkippedEdit reports whether an edit has the path of a file with selection.PreferSkip. It stays there, because
// the partial file would not replace it.
func (p *pack) isSkippedEdit(tablePath string) bool {
	index, exists := p.FindFile(tablePath)
	return exists && p.occupants.IsEdit(tablePath) && p.files[index].preference == selection.PreferSkip
}

// addOccupantAfter adds tablePath to occupants if err, from vacating it, makes it one. Otherwise it returns err.
func (p *pack) addOccupantAfter(err error, tablePath string, occupants ownership.OccupantList) error {
	if errors.Is(err, edits.ErrNoEditedName) {
		occupants[tablePath], err = p.Lstat(p.GetOutputPath(tablePath))
	}
	return occupants.AddIfLocked(tablePath, err)
}

// occupantRelease is one pass over the occupants. It computes at most once what takes time in proportion to the pack's files.
type occupantRelease struct {
	*pack
	readWrittenList func() (ownership.WrittenList, error)
	listDirectories func() []string
}

func (p occupantRelease) vacateOccupiedPath(tablePath string) error {
	isFile, err := p.IsFileAt(tablePath)
	if isFile {
		err = p.moveOccupant(tablePath)
	}
	if err != nil {
		return err
	}
	for _, directory := range slices.Backward(layout.AddAncestors([]string{tablePath})) {
		if err := correction.ReleaseDirectory(p.Layout, directory, p.listDirectories(), p.occupants); err != nil {
			return err
		}
	}
	return p.SyncDirectory(p.OutputDirectory)
}

// moveOccupant retains a file, or keeps it as an edit. It reads the file only if that can succeed.
func (p occupantRelease) moveOccupant(tablePath string) error {
	outputPath := p.GetOutputPath(tablePath)
	if info, _ := p.Lstat(outputPath); info == p.occupants[tablePath] && !edits.HasFreeEditedName(p.Layout, tablePath, info.Size) {
		return edits.ErrNoEditedName
	}
	if err := fileio.CheckUnlocked(p.FS, outputPath); err != nil {
		return err
	}
	outdated, err := p.findSupersededFile(tablePath)
	isCurrent := false
	if outdated == nil && err == nil {
		isCurrent, err = p.hasCurrentContents(tablePath)
	}
	if errors.Is(err, fileio.ErrMediumFailure) {
		return p.keepUnreadableOccupant(tablePath)
	}
	switch {
	case err != nil:
		return err
	case isCurrent:
		return nil // The member has undone the edit.
	case outdated == nil:
		if isDeleted, err := p.deleteIfWritten(tablePath); isDeleted || err != nil {
			return err
		}
	}
	written, err := p.readWrittenList()
	if err != nil {
		return err
	}
	return p.moveDisplacedFile(tablePath, outdated, written)
}

// deleteIfWritten deletes an unedited written file, since no stored version can retain it.
func (p occupantRelease) deleteIfWritten(tablePath string) (isDeleted bool, err error) {
	written, err := p.readWrittenList()
	entry, exists := written.FindEntry(tablePath)
	if !exists {
		return false, err
	}
	file, err := ownership.FindUneditedFile(p.Location, entry)
	if file == nil {
		return false, cmp.Or(fileio.FilterMediumError(err), err)
	}
	return true, file.Remove(p.FS)
}

// keepUnreadableOccupant fails with fileio.ErrMediumFailure until badSectorTimeout after its first call for
// tablePath.
func (p *pack) keepUnreadableOccupant(tablePath string) error {
	p.readFailureTimes[tablePath] = cmp.Or(p.readFailureTimes[tablePath], time.Now())
	if time.Since(p.readFailureTimes[tablePath]) < badSectorTimeout {
		return fileio.ErrMediumFailure
	}
	if err := edits.KeepEdit(p.Layout, tablePath, 1); !errors.Is(err, edits.ErrNoEditedName) && !disk.IsMediumError(err) {
		return err
	}
	return fileio.ErrMediumFailure
}
