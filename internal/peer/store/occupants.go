package store

import (
	"cmp"
	"errors"
	"maps"
	"path"
	"path/filepath"
	"slices"
	"time"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
)

// An occupant is a file or directory that must leave its path, but is locked or has no free edited
// name. No version owns it, so corrections go on without it. Only a file that needs its path waits.

const (
	occupantsFileName    = "occupants.json"
	occupantsFormat      = 1
	maxOccupantsFileSize = 64 << 20
	// badSectorTimeout is how long I/O errors must hide the contents of an occupant before it is kept as an edit.
	badSectorTimeout = 5 * time.Minute
)

// occupantList maps the table path of each occupant to the zero value if it is locked, and
// otherwise to the metadata with which it was found to be an edit.
type occupantList map[string]disk.Info

type occupantsFile struct {
	Format    int          `json:"format"`
	Occupants occupantList `json:"occupants"`
}

func (l location) getOccupantsPath() string {
	return filepath.Join(l.getPackDirectory(), occupantsFileName)
}

// readOccupants returns an empty list if the file is absent or damaged. Any occupants are then the member's own files.
func (l location) readOccupants() occupantList {
	var file occupantsFile
	if !l.readJSON(l.getOccupantsPath(), maxOccupantsFileSize, &file) || file.Format != occupantsFormat || file.Occupants == nil {
		return occupantList{}
	}
	return file.Occupants
}

func (l location) writeOccupants(occupants occupantList) error {
	if maps.Equal(occupants, l.readOccupants()) {
		return nil
	}
	return l.writeJSON(l.getOccupantsPath(), occupantsFile{occupantsFormat, occupants})
}

// addIfLocked returns nil if err makes tablePath an occupant, and otherwise err.
func (o occupantList) addIfLocked(tablePath string, err error) error {
	if !disk.IsInaccessible(err) {
		return err
	}
	o[tablePath] = disk.Info{}
	return nil
}

func (o occupantList) isEdit(tablePath string) bool { return o[tablePath] != disk.Info{} }

func (o occupantList) isLocked(tablePath string) bool {
	_, exists := o[tablePath]
	return exists && !o.isEdit(tablePath)
}

func (o occupantList) listLockedPaths() []string {
	return slices.DeleteFunc(slices.Collect(maps.Keys(o)), o.isEdit)
}

func (p *pack) hasLockedOccupant() bool { return len(p.occupants.listLockedPaths()) > 0 }

// isLockedAtFormerPath reports whether a locked occupant may be a delivered file that a correction has renamed.
func (p *pack) isLockedAtFormerPath(fileIndex int) bool {
	hasFileSize := func(tablePath string) bool {
		return p.hasSizeOf(tablePath, p.table.Files[fileIndex].Size)
	}
	return slices.ContainsFunc(p.occupants.listLockedPaths(), hasFileSize) && slices.Contains(p.changes.Delivered, fileIndex)
}

// setOccupants durably replaces occupants.
func (p *pack) setOccupants(occupants occupantList) error {
	p.occupants, p.occupiedPaths = occupants, map[string]bool{}
	for _, ancestor := range addAncestors(slices.Collect(maps.Keys(occupants))) {
		p.occupiedPaths[manifest.FoldPath(ancestor)] = false
	}
	for tablePath := range occupants {
		p.occupiedPaths[manifest.FoldPath(tablePath)] = true
	}
	return p.writeOccupants(occupants)
}

// isDirectoryOccupied reports whether an occupant has the path of directory or of an ancestor.
func (p *pack) isDirectoryOccupied(directory string) bool {
	return len(p.occupants) > 0 && slices.ContainsFunc(addAncestors([]string{directory}), func(name string) bool { return p.occupiedPaths[manifest.FoldPath(name)] })
}

// isOccupied reports whether an occupant is at, above or below a final path.
func (p *pack) isOccupied(fileIndex int) bool {
	if len(p.occupants) == 0 {
		return false
	}
	tablePath := p.table.Files[fileIndex].Path
	_, isOccupied := p.occupiedPaths[manifest.FoldPath(tablePath)]
	return isOccupied || p.isDirectoryOccupied(path.Dir(tablePath))
}

// releaseOccupants vacates the paths of those occupants that can now leave them.
func (s *Store) releaseOccupants() (isChanged bool, err error) {
	p, remaining := s.pack, occupantList{}
	if p == nil {
		return false, nil
	}
	for _, tablePath := range slices.Backward(slices.Sorted(maps.Keys(p.occupants))) { // children first
		if p.isSkippedEdit(tablePath) || p.isReplaced(tablePath) {
			remaining[tablePath] = p.occupants[tablePath]
		} else if err := p.addOccupantAfter(p.vacateOccupiedPath(tablePath), tablePath, remaining); err != nil {
			return false, err
		}
	}
	maps.DeleteFunc(p.readFailureTimes, func(tablePath string, _ time.Time) bool { return !remaining.isLocked(tablePath) })
	if maps.Equal(remaining, p.occupants) {
		return false, nil
	}
	p.isWrittenListStale = true
	s.trimmedSelection = nil // A removed file may now be retained.
	return true, p.setOccupants(remaining)
}

// isSkippedEdit reports whether an edit has the path of a file with PreferSkip. It stays there, because
// the partial file would not replace it.
func (p *pack) isSkippedEdit(tablePath string) bool {
	index, exists := p.findFile(tablePath)
	return exists && p.occupants.isEdit(tablePath) && p.files[index].preference == PreferSkip
}

// addOccupantAfter adds tablePath to occupants if err, from vacating it, makes it one. Otherwise it returns err.
func (p *pack) addOccupantAfter(err error, tablePath string, occupants occupantList) error {
	if errors.Is(err, errNoEditedName) {
		occupants[tablePath], err = p.Lstat(p.getOutputPath(tablePath))
	}
	return occupants.addIfLocked(tablePath, err)
}

func (p *pack) vacateOccupiedPath(tablePath string) error {
	isFile, err := p.isFileAt(tablePath)
	if isFile {
		err = p.moveOccupant(tablePath)
	}
	if err != nil {
		return err
	}
	for _, directory := range slices.Backward(addAncestors([]string{tablePath})) {
		if err := p.releaseDirectory(directory, p.listDirectories(), p.occupants); err != nil {
			return err
		}
	}
	return p.SyncDirectory(p.outputDirectory)
}

// moveOccupant retains a file, or keeps it as an edit. It reads the file only if that can succeed.
func (p *pack) moveOccupant(tablePath string) error {
	outputPath := p.getOutputPath(tablePath)
	if info, _ := p.Lstat(outputPath); info == p.occupants[tablePath] && !p.hasFreeEditedName(tablePath, info.Size) {
		return errNoEditedName
	}
	if err := p.checkUnlocked(outputPath); err != nil {
		return err
	}
	outdated, err := p.findSupersededFile(tablePath)
	isCurrent := false
	if outdated == nil && err == nil {
		isCurrent, err = p.hasCurrentContents(tablePath)
	}
	if errors.Is(err, errMediumFailure) {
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
	return p.moveDisplacedFile(tablePath, outdated)
}

// deleteIfWritten deletes an unedited written file, since no stored version can retain it.
func (p *pack) deleteIfWritten(tablePath string) (isDeleted bool, err error) {
	written, err := p.readWrittenList()
	entry, exists := written.findEntry(tablePath)
	if !exists {
		return false, err
	}
	if isDeleted, err = p.isAsWritten(entry); !isDeleted {
		return false, cmp.Or(filterMediumError(err), err)
	}
	return true, p.Remove(p.getOutputPath(tablePath))
}

// keepUnreadableOccupant fails with errMediumFailure until badSectorTimeout after its first call for
// tablePath.
func (p *pack) keepUnreadableOccupant(tablePath string) error {
	p.readFailureTimes[tablePath] = cmp.Or(p.readFailureTimes[tablePath], time.Now())
	if time.Since(p.readFailureTimes[tablePath]) < badSectorTimeout {
		return errMediumFailure
	}
	if err := p.keepEdit(tablePath, 1); !errors.Is(err, errNoEditedName) && !disk.IsMediumError(err) {
		return err
	}
	return errMediumFailure
}
