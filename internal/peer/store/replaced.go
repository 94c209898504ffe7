package store

import (
	"cmp"
	"maps"
	"path/filepath"
	"slices"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
)

// A replaced file is an occupant by choice: it keeps its path, so that the member can use it, until its successor
// has been read back. It leaves sooner, and is retained, if the successor is skipped, any pack lacks space or a takedown needs that.

const (
	replacedFileName = "replaced.json"
	replacedFormat   = 1
	// maxReplacedCount limits them to the largest files of a correction, since each leaves its path with several syncs.
	maxReplacedCount = 256
)

// replacedFile has the facts by which a takedown applies to a replaced file.
type replacedFile struct {
	Version      uint64          `json:"version"` // the last that had it
	Digest       manifest.Digest `json:"digest"`
	PublicDigest manifest.Digest `json:"public_digest"`
}

type replacedListFile struct {
	Format int                     `json:"format"`
	Files  map[string]replacedFile `json:"files"` // by table path
}

func (l location) getReplacedPath() string {
	return filepath.Join(l.getPackDirectory(), replacedFileName)
}

// readReplacedFiles returns those that are among occupants. If their list is damaged, they leave their paths like any other.
func (l location) readReplacedFiles(occupants occupantList) map[string]replacedFile {
	var file replacedListFile
	if len(occupants) == 0 || !l.readJSON(l.getReplacedPath(), maxOccupantsFileSize, &file) || file.Format != replacedFormat || file.Files == nil {
		return map[string]replacedFile{}
	}
	maps.DeleteFunc(file.Files, func(tablePath string, _ replacedFile) bool { return !occupants.isLocked(tablePath) })
	return file.Files
}

// keepReplacedFiles makes occupants of the files whose successors have their paths and start empty.
func (m *migration) keepReplacedFiles() error {
	type candidate struct {
		tableFile
		from *source
	}
	var candidates []candidate
	for _, from := range m.sources {
		for oldIndex, file := range from.table.Files {
			index, exists := m.findFile(file.Path)
			if exists && from.states[oldIndex].isFinalized() && file.Digest != 0 && file.Size > 0 && m.sourceVersions[index] == nil {
				candidates = append(candidates, candidate{from.getFile(oldIndex), from})
			}
		}
	}
	if len(candidates) == 0 || m.checkFreeSpace(m.getSpaceReserve()) != nil {
		return nil
	}
	slices.SortStableFunc(candidates, func(left, right candidate) int { return cmp.Compare(right.Size, left.Size) })
	replaced := m.readReplacedFiles(m.occupants)
	for _, file := range candidates[:min(len(candidates), max(maxReplacedCount-len(replaced), 0))] {
		replaced[file.Path] = replacedFile{file.layout.header.Version, file.Digest, file.PublicDigest()}
		m.occupants[file.Path] = disk.Info{}
		file.from.applyEvent(file.index, eventKeptAsEdit)
	}
	return m.writeJSON(m.getReplacedPath(), replacedListFile{replacedFormat, replaced})
}

// listLockedOccupants returns the paths of the occupants that wait for a lock to end.
func (p *pack) listLockedOccupants() []string {
	return slices.DeleteFunc(p.occupants.listLockedPaths(), p.isReplaced)
}

func (p *pack) isReplaced(tablePath string) bool {
	_, exists := p.replaced[tablePath]
	return exists
}

// releaseReplacedFiles vacates the path of each replaced file for which mustLeave, given the index of its successor, is true.
func (s *Store) releaseReplacedFiles(mustLeave func(fileIndex int, file replacedFile) bool) error {
	if s.pack == nil {
		return nil
	}
	count := len(s.pack.replaced)
	maps.DeleteFunc(s.pack.replaced, func(tablePath string, file replacedFile) bool {
		index, exists := s.pack.findFile(tablePath)
		return !exists || mustLeave(index, file)
	})
	if len(s.pack.replaced) == count {
		return nil
	}
	_, err := s.releaseOccupants()
	return err
}

// reviewReplacedFiles applies the selection, the takedowns and the free space.
func (s *Store) reviewReplacedFiles() error {
	if s.pack == nil || len(s.pack.replaced) == 0 {
		return nil
	}
	selection := s.Selection()
	missingCount := s.held.Len() - s.Held().Union(selection.Skipped).Count()
	lacksSpace := s.checkSpace(s.config.Header.PieceOffset(missingCount)+s.version.getSpaceReserve()) != nil || s.config.LacksSpace != nil && s.config.LacksSpace()
	outdatedVersion := s.version.readTakedownVersions()[s.version.packName]
	return s.releaseReplacedFiles(func(fileIndex int, file replacedFile) bool {
		isTakenDown := selection.takedowns.hasDigest(file.Digest) || selection.takedowns.hasDigest(file.PublicDigest) || file.Version < outdatedVersion
		return lacksSpace || s.pack.files[fileIndex].preference.IsSkipped() || len(selection.takedowns.Digests) > 0 && isTakenDown
	})
}
