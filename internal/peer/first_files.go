package peer

import (
	"time"

	"pollen/internal/peer/store/selection"
)

// markFirstFiles sets lacksFirstFile of each pack. It takes time in proportion to the files, so selectCurrentPack does not.
func (p *Peer) markFirstFiles() {
	_, states := p.getPackStates()
	if len(states) < 2 {
		return
	}
	for _, state := range states {
		if lacksFile := state.hasMissingFirstFile(); lacksFile != state.lacksFirstFile {
			p.mutex.Lock()
			if pack := p.findPackLocked(state.published.Name); pack != nil {
				pack.lacksFirstFile = lacksFile
			}
			p.mutex.Unlock()
			p.packsChanged.Notify()
		}
	}
}

func (s packState) hasMissingFirstFile() bool {
	if s.download == nil || s.lacksTable() {
		return false
	}
	selected, held := s.download.Store().Selection(), s.download.Store().Held()
	for index, preference := range selected.Preferences {
		if preference == selection.PreferFirst {
			if first, end := s.published.Manifest.PieceRange(selected.Files[index]); held.CountRange(first, end) < end-first {
				return true
			}
		}
	}
	return false
}

// findFirstFileLocked returns the index of the earliest pack that can fetch a file which the member has put first, or -1.
// A full pack does not overtake its preferred edition.
func (p *Peer) findFirstFileLocked(needsPieces func(*memberPack) bool) int {
	return p.findTurnLocked(func(pack *memberPack) bool {
		return pack.lacksFirstFile && !pack.editionPlan.isPreferred && !time.Now().Before(pack.deferredUntil) && needsPieces(pack)
	})
}
