package peer

import (
	"slices"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/edition"
	"pollen/internal/protocol/wire"
)

// The values of EditionStatus.State.
const (
	// EditionOffered means that the member does not fetch the edition, and lacks some of it.
	EditionOffered = "offered"
	// EditionDownloading means that the edition goes before the full pack.
	EditionDownloading = "downloading"
	// EditionHeld means that the member has each of its files, or the original of that.
	EditionHeld = "held"
)

// EditionStatus describes the smaller edition of a pack that the member has yet to finish. No other field of a Status counts its files.
type EditionStatus struct {
	// Name is that of its directory, and FullName the PackStatus.Name of its full pack.
	Name     string         `json:"name"`
	FullName string         `json:"full_pack"`
	State    string         `json:"state"`
	Choice   edition.Choice `json:"choice"`
	// Cause is a fault of the storage that keeps the member from fetching it.
	Cause        string `json:"cause,omitempty"`
	TotalBytes   int64  `json:"total_bytes"`
	MissingBytes int64  `json:"missing_bytes"`
	// IsSuspended means that its files may stand for an earlier version of the full pack.
	IsSuspended bool `json:"suspended,omitempty"`
}

// attachEditions returns the full ones of packs, each with its edition. While that is the current pack, the full pack is too, and shows its activity.
func attachEditions(packs []packProgress) []packProgress {
	for index, small := range packs {
		if !small.IsEdition() {
			continue
		}
		full := &packs[index+1]
		if full.edition = &small; !small.isCurrent {
			continue
		}
		if full.isCurrent = true; full.Stall != wire.StallUserPaused {
			continue
		}
		full.State, full.Stall = wire.StateDownloading, wire.StallNone
		if small.lacksPieces() {
			full.State, full.Stall, full.StorageError = small.State, small.Stall, small.StorageError
		}
		full.PartnerCount, full.IsReceiving, full.IsOriginLost = small.PartnerCount, small.IsReceiving, small.IsOriginLost
		full.DownloadRate, full.SwapRate, full.GuessedUploadRate = small.DownloadRate, small.SwapRate, small.GuessedUploadRate
	}
	return slices.DeleteFunc(packs, packProgress.IsEdition)
}

// appendEditions returns packs and their open editions.
func appendEditions(packs []packProgress) []packProgress {
	for _, pack := range packs {
		if pack.edition != nil {
			packs = append(slices.Clip(packs), *pack.edition)
		}
	}
	return packs
}

func (p packProgress) getEditionState() wire.EditionState {
	switch {
	case p.hasSelectedFiles():
		return wire.EditionUnused
	case p.editionPlan.isHeld:
		return wire.EditionHeld
	case p.editionPlan.isPreferred && (p.edition == nil || !p.edition.hasSelectedFiles()):
		return wire.EditionDownloading
	}
	return wire.EditionUnused
}

// describeEditions returns Status.Editions.
func describeEditions(current *catalog.Catalog, packs []packProgress) (editions []EditionStatus) {
	for _, pack := range packs {
		published, exists := current.FindEdition(pack.Name)
		if !exists || pack.hasSelectedFiles() || current.IsSuspended(published) && !pack.editionPlan.isHeld {
			continue
		}
		states := [...]string{wire.EditionUnused: EditionOffered, wire.EditionDownloading: EditionDownloading, wire.EditionHeld: EditionHeld}
		size := published.Manifest.TotalSize
		status := EditionStatus{published.Name, pack.Name, states[pack.getEditionState()], pack.editionPlan.choice, "", size, size, current.IsSuspended(published)}
		if pack.edition != nil {
			status.MissingBytes = pack.edition.countMissingBytes()
			if err := pack.edition.StorageError; err != nil {
				status.Cause = err.Error()
			}
		}
		editions = append(editions, status)
	}
	return editions
}

// countEditionBytes returns what the member fetches of editions before it goes on with their full packs.
func (s Status) countEditionBytes() (total int64) {
	for _, entry := range s.Editions {
		if entry.State == EditionDownloading {
			total += entry.MissingBytes
		}
	}
	return total
}

// hasReplacedFiles reports whether a file of an edition has yet to be deleted for its original.
func (p *Peer) hasReplacedFiles() bool {
	_, states := p.getPackStates()
	return slices.ContainsFunc(states, func(state packState) bool { return state.editionPlan.hasReplacedFiles })
}
