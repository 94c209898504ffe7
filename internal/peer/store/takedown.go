package store

import (
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/trace"
)

const (
	takedownsFileName        = "takedowns.json"
	takedownVersionsFileName = "takedown-versions.json"
	takedownsFormat          = 1
	maxTakedownsFileSize     = 8 << 20
)

// Takedowns lists the contents that the operator has taken down. They have PreferRemove in every
// pack and version, whatever the member prefers.
type Takedowns struct {
	// ID is reported in Status.TakedownsID once the files are deleted.
	ID      uint64            `json:"id"`
	Digests []manifest.Digest `json:"digests"`
	// Sizes has the size of each of Digests, in any order, or is empty if any is unknown.
	Sizes []int64 `json:"sizes,omitempty"`
	// Keys are the released ones, under which Digests lists the files that have had an embargo.
	Keys []embargo.Key `json:"keys,omitempty"`
	// CatalogIDs has the catalog.Takedown.ID of each takedown. Earlier releases stored none.
	CatalogIDs []uint32 `json:"catalog_ids,omitempty"`
}

type takedownsFile struct {
	Format int `json:"format"`
	Takedowns
}

type takedownVersionsFile struct {
	Format   int               `json:"format"`
	Versions map[string]uint64 `json:"versions"` // by pack name
}

// Covers reports whether Digests, which must be ascending, has all of digests.
func (t Takedowns) Covers(digests []manifest.Digest) bool {
	return !slices.ContainsFunc(digests, func(digest manifest.Digest) bool { return !t.hasDigest(digest) })
}

func (t Takedowns) hasDigest(digest manifest.Digest) bool {
	_, isListed := slices.BinarySearch(t.Digests, digest)
	return isListed
}

// selectDigests returns those of digests that are taken down.
func (t Takedowns) selectDigests(digests []manifest.Digest) []manifest.Digest {
	return slices.DeleteFunc(slices.Clone(digests), func(digest manifest.Digest) bool { return !t.hasDigest(digest) })
}

func (t Takedowns) hasSameEntries(other Takedowns) bool {
	return slices.Equal(t.Digests, other.Digests) && slices.Equal(t.CatalogIDs, other.CatalogIDs)
}

func (t Takedowns) isEqual(other Takedowns) bool {
	hasSameDetails := slices.Equal(t.Sizes, other.Sizes) && slices.Equal(t.Keys, other.Keys)
	return t.ID == other.ID && t.hasSameEntries(other) && hasSameDetails
}

// contains requires ascending Digests.
func (t Takedowns) contains(file manifest.File) bool {
	return file.IsListedIn(t.Digests)
}

func (l location) getTakedownsPath() string {
	return filepath.Join(l.stateDirectory, takedownsFileName)
}

// readTakedowns returns none if the file is absent or damaged. SetTakedowns then writes it again.
func (l location) readTakedowns() Takedowns {
	takedowns, _ := l.loadTakedowns()
	return takedowns
}

// loadTakedowns is readTakedowns, and also returns the error of loadJSON.
func (l location) loadTakedowns() (Takedowns, error) {
	var file takedownsFile
	if isIntact, err := l.loadJSON(l.getTakedownsPath(), maxTakedownsFileSize, &file); !isIntact || file.Format != takedownsFormat {
		return Takedowns{}, err
	}
	return file.Takedowns, nil
}

func (l location) writeTakedowns(takedowns Takedowns) error {
	return l.writeJSON(l.getTakedownsPath(), takedownsFile{takedownsFormat, takedowns})
}

// RepairTakedowns stores previous, the last argument of SetTakedowns, again if reading it fails with a medium error.
func RepairTakedowns(fileSystem disk.FS, stateDirectory string, previous Takedowns) error {
	root := location{FS: fileSystem, stateDirectory: stateDirectory}
	if _, err := root.loadTakedowns(); !disk.IsMediumError(err) {
		return nil
	}
	return root.writeTakedowns(previous)
}

// PrepareTakedowns returns the argument of SetTakedowns for digests and catalogIDs. Its ID is new unless those are
// the stored ones. If any of them is new, it first stores packVersions, the published version of
// each pack by name, so that selectTakenDownFiles applies to the earlier ones.
func PrepareTakedowns(fileSystem disk.FS, stateDirectory string, digests []manifest.Digest, packVersions map[string]uint64, catalogIDs ...uint32) (Takedowns, error) {
	root := location{FS: fileSystem, stateDirectory: stateDirectory}
	stored, err := root.loadTakedowns()
	if err != nil { // An ID must not be used again.
		return stored, err
	}
	next := Takedowns{ID: stored.ID + 1, Digests: sortUnique(slices.Clone(digests)), CatalogIDs: catalogIDs}
	hasNewID := stored.CatalogIDs != nil && slices.ContainsFunc(catalogIDs, func(id uint32) bool { return !slices.Contains(stored.CatalogIDs, id) })
	if len(digests) > 0 && (hasNewID || !stored.Covers(digests) || root.readTakedownVersions() == nil) {
		return next, root.writeJSON(filepath.Join(stateDirectory, takedownVersionsFileName), takedownVersionsFile{takedownsFormat, packVersions})
	}
	if stored.hasSameEntries(next) {
		return stored, nil
	}
	return next, nil
}

// readTakedownVersions returns nil if the file is absent or damaged. PrepareTakedowns then writes it again.
func (l location) readTakedownVersions() map[string]uint64 {
	var file takedownVersionsFile
	if !l.readJSON(filepath.Join(l.stateDirectory, takedownVersionsFileName), maxTakedownsFileSize, &file) || file.Format != takedownsFormat {
		return nil
	}
	return file.Versions
}

// SetTakedowns durably replaces the takedowns, which an open Store applies within seconds. It
// applies them itself to the packs that SetActivePacks has left out, so it must not run during MoveOutput. recorder may be nil.
func SetTakedowns(fileSystem disk.FS, stateDirectory string, takedowns Takedowns, recorder *trace.Recorder) error {
	root := location{FS: fileSystem, stateDirectory: stateDirectory}
	takedowns.Digests = sortUnique(slices.Clone(takedowns.Digests))
	if stored := root.readTakedowns(); !stored.isEqual(takedowns) {
		if err := root.writeTakedowns(takedowns); err != nil {
			return fmt.Errorf("save the takedowns: %w", err)
		}
	}
	return purgeClosedPacks(fileSystem, stateDirectory, location.isInactive, findNoOwedPieces, recorder)
}

// isOutdatedByTakedown reports whether the version was already replaced when a takedown arrived. It may
// then retain contents that the operator cannot name: of a table without digests, or of a lost version.
func (v *version) isOutdatedByTakedown() bool {
	return v.isRetired() && v.header.Version < v.readTakedownVersions()[v.packName]
}

// selectTakenDownFiles returns the indexes of the files of l that takedowns delete. Of an outdated
// version those are all that newest lacks. newest is nil while a version may yet import from them.
func (l *layout) selectTakenDownFiles(takedowns Takedowns, newest *layout) (files []int) {
	isOutdated, isPublished := len(takedowns.Digests) > 0 && newest != nil && l.isOutdatedByTakedown(), map[manifest.Digest]bool{}
	if isOutdated {
		for _, file := range newest.table.Files {
			isPublished[file.Digest] = file.Digest != 0
		}
	}
	for index, file := range l.table.Files {
		if takedowns.contains(file) || isOutdated && !isPublished[file.Digest] {
			files = append(files, index)
		}
	}
	return files
}

// findSettledLayout returns the current layout if it is no older than the takedowns and has imported
// all that it can from retained files, and otherwise nil.
func (s *Store) findSettledLayout() *layout {
	if s.mayUseRetainedFiles() || s.version.header.Version < s.version.readTakedownVersions()[s.version.packName] {
		return nil
	}
	return s.pack.layout
}

// hasOutdatedFiles reports whether an outdated version retains any file.
func (s *Store) hasOutdatedFiles() bool {
	return slices.ContainsFunc(s.superseded, func(older *version) bool { return older.isOutdatedByTakedown() && len(older.listRetainedFiles()) > 0 })
}

// appendTakedownRules appends a rule for each file that is taken down.
func (l *layout) appendTakedownRules(rules []rule, takedowns Takedowns) []rule {
	for _, file := range l.table.Files {
		if takedowns.contains(file) {
			rules = append(rules, rule{Path: file.Path, choice: choice{Preference: PreferRemove}})
		}
	}
	return rules
}

// hasPendingTakedown reports whether a file that is taken down may still have its final path, and
// is not known to be the member's edit.
func (p *pack) hasPendingTakedown(takedowns Takedowns) bool {
	for index, file := range p.table.Files {
		if p.files[index].isFinalized() && p.files[index].editInfo == (disk.Info{}) && takedowns.contains(file) {
			return true
		}
	}
	return len(p.listLockedOccupants()) > 0
}

// confirmTakedowns sets takedownsID once the pack has no written or hidden file of selection's takedowns. It must follow their removal.
func (s *Store) confirmTakedowns(selection *Selection) error {
	isDeleted := s.trimmedSelection == selection && s.deletedSelection == selection && !s.pack.hasPendingTakedown(selection.takedowns)
	if len(selection.takedowns.Digests) == 0 || !isDeleted {
		return nil
	}
	if s.version.removeOrphanedFiles() != nil || s.isTrimDeferred && s.hasOutdatedFiles() {
		return nil // The next scan repeats it.
	}
	if err := s.version.checkPresent(); err != nil { // The files of an unplugged drive are missing, but not deleted.
		return err
	}
	s.purgedInputs, s.purgeStart, s.takedownsID = purgeInputs{selection.takedowns.ID, true}, time.Time{}, selection.takedowns.ID
	return nil
}
