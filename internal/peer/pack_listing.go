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
	// IsStaleEdition means that the pack is an edition whose listed names may be those of other films in its full pack:
	// it is suspended, or one of the two still lists its previous version.
	IsStaleEdition bool
	// Selection is replaced whenever the file table, an embargo, a takedown or a preference changes. It may be nil.
	Selection *selection.Selection
	// ListFiles returns nothing until the file table is whole, and while the files are unavailable.
	ListFiles func() []inventory.FileProgress
}

// LinkOriginals is inventory.LinkOriginals for the files of an edition and of its full pack. It leaves the originals of a stale one unknown.
func (l PackListing) LinkOriginals(files, fullFiles []inventory.FileProgress) {
	if l.IsStaleEdition {
		fullFiles = nil
	}
	inventory.LinkOriginals(files, l.Name, fullFiles, l.Edition.FullName)
}

// ListPacks returns the member's packs, earliest deadline first, each after any edition of it. It does no I/O.
func (p *Peer) ListPacks() (packs []PackListing) {
	_, states := p.getPackStates()
	for index, state := range states {
		pack := PackListing{Pack: state.published, IsQueued: !state.isCurrent, ListFiles: func() (files []inventory.FileProgress) {
			if stored := p.findStoredFiles(state); stored != nil {
				files, _ = stored.ListFiles() // The status names any fault.
			}
			return files
		}}
		pack.IsPreferredEdition = pack.IsEdition() && states[index+1].editionPlan.isPreferred
		if state.download != nil {
			pack.Selection = state.download.Store().Selection()
			pack.ListFiles = func() []inventory.FileProgress {
				files, _ := state.download.Store().ListFiles() // The status names any fault.
				return files
			}
		}
		if index > 0 && packs[index-1].IsEdition() {
			small := &packs[index-1]
			small.IsStaleEdition = small.Edition.FullRoot != pack.Manifest.Root || small.Selection == nil || pack.Selection == nil
		}
		packs = append(packs, pack)
	}
	return packs
}
