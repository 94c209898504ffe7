package peer

import (
	"pollen/internal/peer/store"
	"pollen/internal/protocol/catalog"
)

// PackListing is one of the member's packs, for a library.
type PackListing struct {
	catalog.Pack
	// IsQueued means that the pack waits for another.
	IsQueued bool
	// ListFiles returns nothing until the file table is whole, and while the store is closed or has a fault.
	ListFiles func() []store.FileProgress
}

// ListPacks returns the member's packs, earliest deadline first. It does no I/O.
func (p *Peer) ListPacks() (packs []PackListing) {
	_, states := p.getPackStates()
	for _, state := range states {
		packs = append(packs, PackListing{state.published, !state.isCurrent, func() (files []store.FileProgress) {
			if state.download != nil {
				files, _ = state.download.Store().ListFiles() // The status names any fault.
			}
			return files
		}})
	}
	return packs
}

// RequestFileTables gives each queued pack that lacks its file table one turn to fetch it. That happens only on
// request, because a table is 1/8192 of its pack: the origin must not send it to members that never look.
func (p *Peer) RequestFileTables() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, pack := range p.packs {
		if !pack.isTableRequested {
			pack.isTableRequested = true
			p.packsChanged.Notify()
		}
	}
}
