package systemsim

import (
	"maps"
	"slices"

	"pollen/internal/protocol/manifest"
)

// withdrawTakenDownFiles follows the advice of "pollen takedown": it publishes each pack
// without its taken-down files if one of them shares a piece. Members confirm only then.
func (s *swarm) withdrawTakenDownFiles() (hasPublished bool) {
	corrections := s.planWithdrawals()
	for _, packName := range slices.Sorted(maps.Keys(corrections)) {
		s.publishVersion(packName, corrections[packName])
	}
	return len(corrections) > 0
}

// planWithdrawals returns the remaining files by the name of their pack.
func (s *swarm) planWithdrawals() map[string]fileSet {
	s.operatorMutex.Lock()
	defer s.operatorMutex.Unlock()
	current, corrections := s.operator.Catalog(), map[string]fileSet{}
	var digests []manifest.Digest
	for _, signed := range current.Takedowns {
		digests = append(digests, signed.Digests...)
	}
	slices.Sort(digests)
	for _, published := range s.publications {
		versions, sharesPiece := s.packVersions[published.packName], false // An edition has no versions there.
		if pack, _ := current.FindPack(published.packName); len(versions) == 0 || pack.Manifest.Version != published.Header().Version {
			continue
		}
		remaining := maps.Clone(versions[len(versions)-1])
		for fileIndex, file := range published.Table().Files {
			if file.IsListedIn(digests) {
				delete(remaining, file.Path)
				sharesPiece = sharesPiece || published.Table().MeasureSharedSize(published.Header(), fileIndex) > 0
			}
		}
		if sharesPiece && len(remaining) > 0 {
			corrections[published.packName] = remaining
		}
	}
	return corrections
}
