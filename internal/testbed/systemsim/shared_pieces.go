package systemsim

import (
	"slices"

	"pollen/internal/protocol/manifest"
)

// awaitsCorrection reports whether the takedown at index lists a file of over manifest.MaxSharedSize that is still
// published in a piece with another file. A member that holds that piece must not confirm it.
func (s *swarm) awaitsCorrection(index int) bool {
	s.operatorMutex.Lock()
	defer s.operatorMutex.Unlock()
	current := s.operator.Catalog()
	digests := slices.Sorted(slices.Values(current.Takedowns[index].Digests))
	for _, published := range s.publications {
		if pack, _ := current.FindPack(published.packName); pack.Manifest.Version != published.Header().Version {
			continue
		}
		for fileIndex, file := range published.Table().Files {
			if file.Size > manifest.MaxSharedSize && file.IsListedIn(digests) && published.Table().MeasureSharedSize(published.Header(), fileIndex) > 0 {
				return true
			}
		}
	}
	return false
}
