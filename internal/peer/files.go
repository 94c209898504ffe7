package peer

import (
	"errors"
	"slices"

	"pollen/internal/peer/store/inventory"
	"pollen/internal/peer/store/selection"
	"pollen/internal/peer/store/space"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

// ListFiles returns the files of each pack whose file table is whole, ascending by path.
func (p *Peer) ListFiles() (all []inventory.FileProgress, err error) {
	_, states := p.getPackStates()
	var previous []inventory.FileProgress
	for index, state := range states {
		if state.download == nil {
			all, _ = inventory.ListFiles(p.config.Host.FS(), p.config.StateDirectory) // The status names any fault.
			return all, nil
		}
		files, listErr := state.download.Store().ListFiles()
		if index > 0 && states[index-1].published.IsEdition() { // It precedes its full pack.
			inventory.LinkOriginals(all[len(all)-len(previous):], states[index-1].published.Name, files, state.published.Name)
		}
		all, previous, err = append(all, files...), files, errors.Join(err, listErr)
	}
	return all, err
}

// SetPreference is selection.SetPreference, with immediate effect.
func (p *Peer) SetPreference(preference selection.Preference, paths ...string) error {
	if err := selection.SetPreference(p.config.Host.FS(), p.config.StateDirectory, preference, paths...); err != nil {
		return err
	}
	_, states := p.getPackStates()
	for _, state := range states {
		if state.download != nil {
			state.download.Store().ReloadPreferences()
		}
	}
	return nil
}

// findOwedPieces is a purge.OwedPieceFinder.
func (p *Peer) findOwedPieces(header manifest.Header) (owed *bitmap.Bitmap, awaitsAnswer bool) {
	// A partner's request may cross the announcement of a withdrawal, and be agreed.
	hasPartners := p.CachedStatus().PartnerCount > 0
	open, owed := p.engine.FindOpenSwaps(wire.ContentID(header.ContentID())), bitmap.New(header.PieceCount())
	for _, piece := range open.Unacknowledged {
		if index := piece.PackIndex(); index >= 0 && index < owed.Len() {
			owed.Set(index)
		}
	}
	return owed, hasPartners || len(open.Unanswered) > 0
}

// hasUnansweredRequest is store.Config.HasUnansweredRequest.
func (p *Peer) hasUnansweredRequest(header manifest.Header) bool {
	return len(p.engine.FindOpenSwaps(wire.ContentID(header.ContentID())).Unanswered) > 0
}

// lacksSpace is store.Config.LacksSpace.
func (p *Peer) lacksSpace() bool {
	_, states := p.getPackStates()
	return slices.ContainsFunc(states, func(state packState) bool {
		if state.download == nil {
			return state.openStatus.Stall == wire.StallDiskFull
		}
		return errors.Is(state.download.Store().Status().Cause, space.ErrNoSpace)
	})
}
