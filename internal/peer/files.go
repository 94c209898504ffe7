package peer

import (
	"pollen/internal/peer/store"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

// ListFiles returns the pack's files, ascending by path, or none until the file table is whole.
func (p *Peer) ListFiles() ([]store.FileProgress, error) {
	if active := p.getStore(); active != nil {
		return active.ListFiles()
	}
	files, _ := store.ListFiles(p.config.Host.FS(), p.config.StateDirectory) // The status names any fault.
	return files, nil
}

// SetPreference is store.SetPreference, with immediate effect.
func (p *Peer) SetPreference(preference store.Preference, paths ...string) error {
	if err := store.SetPreference(p.config.Host.FS(), p.config.StateDirectory, preference, paths...); err != nil {
		return err
	}
	if active := p.getStore(); active != nil {
		active.ReloadPreferences()
	}
	return nil
}

// getStore returns nil while no download is open.
func (p *Peer) getStore() *store.Store {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.download == nil {
		return nil
	}
	return p.download.Store()
}

// findOwedPieces is a store.OwedPieceFinder.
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
