package systemsim

import (
	"maps"
	"slices"
	"strings"

	"pollen/internal/protocol/manifest"
)

// withdrawTakenDownFiles follows the advice of "pollen takedown": it publishes each pack
// without its taken-down files if one of them shares a piece. Members confirm only then.
func (s *swarm) withdrawTakenDownFiles() (hasPublished bool) {
	corrections := s.planWithdrawals()
	for _, packName := range slices.Sorted(maps.Keys(corrections)) {
		s.publishVersion(packName, corrections[packName])
	}
	s.withdrawTakenDownEncodings()
	return len(corrections) > 0
}

// withdrawTakenDownEncodings does the same for each edition, after the correction of its full pack.
func (s *swarm) withdrawTakenDownEncodings() {
	s.operatorMutex.Lock()
	defer s.operatorMutex.Unlock()
	digests := s.listTakenDownDigestsLocked()
	for _, published := range s.publications {
		pack, _ := s.operator.Catalog().FindPack(published.packName)
		if !pack.IsEdition() || pack.Manifest.Version != published.Header().Version || !published.sharesPieceOf(digests) {
			continue
		}
		versions, remaining := s.packVersions[pack.Edition.FullName], fileSet{}
		for _, file := range published.Table().Files {
			original := versions[len(versions)-1][strings.TrimSuffix(file.Path, encodingExtension)]
			if encodings := listEncodings(original); encodings != nil && !file.IsListedIn(digests) {
				remaining[file.Path] = encodings[0]
			}
		}
		s.publishEditionLocked(pack.Edition.FullName, remaining)
	}
}

// listTakenDownDigestsLocked returns those of every takedown, sorted.
func (s *swarm) listTakenDownDigestsLocked() (digests []manifest.Digest) {
	for _, signed := range s.operator.Catalog().Takedowns {
		digests = append(digests, signed.Digests...)
	}
	slices.Sort(digests)
	return digests
}

// sharesPieceOf reports whether a file with one of the sorted digests shares a piece with another.
func (p publication) sharesPieceOf(digests []manifest.Digest) bool {
	for fileIndex, file := range p.Table().Files {
		if file.IsListedIn(digests) && p.Table().MeasureSharedSize(p.Header(), fileIndex) > 0 {
			return true
		}
	}
	return false
}

// planWithdrawals returns the remaining files by the name of their pack.
func (s *swarm) planWithdrawals() map[string]fileSet {
	s.operatorMutex.Lock()
	defer s.operatorMutex.Unlock()
	current, corrections, digests := s.operator.Catalog(), map[string]fileSet{}, s.listTakenDownDigestsLocked()
	for _, published := range s.publications {
		versions := s.packVersions[published.packName] // An edition has no versions there.
		if pack, _ := current.FindPack(published.packName); len(versions) == 0 || pack.Manifest.Version != published.Header().Version {
			continue
		}
		remaining := maps.Clone(versions[len(versions)-1])
		for _, file := range published.Table().Files {
			if file.IsListedIn(digests) {
				delete(remaining, file.Path)
			}
		}
		if published.sharesPieceOf(digests) && len(remaining) > 0 {
			corrections[published.packName] = remaining
		}
	}
	return corrections
}
