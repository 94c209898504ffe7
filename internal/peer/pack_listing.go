package peer

import (
	"pollen/internal/peer/store/inventory"
	"pollen/internal/peer/store/selection"
	"pollen/internal/protocol/catalog"
)

// PackListing is one of the member's packs, for a library.
type PackListing struct {
	catalog.Pack
	// IsQueued means that the pack waits for another.
	IsQueued bool
	// IsPreferredEdition means that the pack is an edition that goes before its full pack.
	IsPreferredEdition bool
	// Selection is replaced whenever the file table, an embargo, a takedown or a preference changes. It may be nil.
	Selection *selection.Selection
	// ListFiles returns nothing until the file table is whole, and while the store is closed or has a fault.
	ListFiles func() []inventory.FileProgress
}

// ListPacks returns the member's packs, earliest deadline first, each after any edition of it. It does no I/O.
func (p *Peer) ListPacks() (packs []PackListing) {
	_, states := p.getPackStates()
	for index, state := range states {
		pack := PackListing{Pack: state.published, IsQueued: !state.isCurrent, ListFiles: func() []inventory.FileProgress { return nil }}
		pack.IsPreferredEdition = pack.IsEdition() && states[index+1].editionPlan.isPreferred
		if state.download != nil {
			pack.Selection = state.download.Store().Selection()
			pack.ListFiles = func() []inventory.FileProgress {
				files, _ := state.download.Store().ListFiles() // The status names any fault.
				return files
			}
		}
		packs = append(packs, pack)
	}
	return packs
}
