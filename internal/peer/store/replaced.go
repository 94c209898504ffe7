package store

import (
	"errors"
	"maps"
	"slices"

	"pollen/internal/peer/store/ownership"
	"pollen/internal/peer/store/space"
)

// listLockedOccupants returns the paths of the occupants that wait for a lock to end.
func (p *pack) listLockedOccupants() []string {
	return slices.DeleteFunc(p.occupants.ListLockedPaths(), p.isReplaced)
}

func (p *pack) isReplaced(tablePath string) bool {
	_, exists := p.replaced[tablePath]
	return exists
}

// releaseReplacedFiles vacates the path of each replaced file for which mustLeave, given the index of its successor, is true.
func (s *Store) releaseReplacedFiles(mustLeave func(fileIndex int, file ownership.ReplacedFile) bool) error {
	if s.pack == nil {
		return nil
	}
	count := len(s.pack.replaced)
	maps.DeleteFunc(s.pack.replaced, func(tablePath string, file ownership.ReplacedFile) bool {
		index, exists := s.pack.FindFile(tablePath)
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
	err := s.checkSpace(s.config.Header.PieceOffset(missingCount) + s.version.GetSpaceReserve())
	if err != nil && !errors.Is(err, space.ErrNoSpace) {
		return err
	}
	if err := s.version.FindOutput(); err != nil { // An empty mount point has the free space of another volume.
		return err
	}
	lacksSpace := err != nil || s.config.LacksSpace != nil && s.config.LacksSpace()
	outdatedVersion := selection.Takedowns.Versions[s.version.PackName]
	return s.releaseReplacedFiles(func(fileIndex int, file ownership.ReplacedFile) bool {
		isTakenDown := selection.Takedowns.HasDigest(file.Digest) || selection.Takedowns.HasDigest(file.PublicDigest) || file.Version < outdatedVersion
		isDeleted := len(selection.Takedowns.Digests) > 0 && isTakenDown
		return lacksSpace || s.pack.files[fileIndex].preference.IsSkipped() || isDeleted
	})
}
