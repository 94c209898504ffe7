package peer

import (
	"time"

	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/trace"
)

// EmbargoStatus is the part of a Status that concerns encrypted files.
type EmbargoStatus struct {
	// FileCount counts the selected files whose key has not arrived.
	FileCount int `json:"files,omitempty"`
	// UnlockingCount counts the whole files that have their key, and are not yet finished.
	UnlockingCount int `json:"unlocking_files,omitempty"`
	// NextRelease is the earliest time for which the operator has scheduled a key that the member lacks.
	NextRelease time.Time `json:"next_release,omitzero"`
}

func (p *Peer) setReleasedKeys(released embargo.KeySet) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, key := range released.Keys() {
		if !p.releasedKeys.Contains(key.ID()) {
			p.trace.Record(trace.Event{Kind: trace.KeyReceived, Content: uint64(key.ID())})
		}
	}
	p.releasedKeys = released
	p.notifyProgress()
}

// passKeysToStores must follow the takedowns of any catalog that came before released, so that their files are not decrypted.
func (p *Peer) passKeysToStores(released embargo.KeySet) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	hasNewKeys := released.Len() != len(p.storeKeys)
	if hasNewKeys {
		p.storeKeys = released.Keys()
	}
	for _, pack := range p.packs {
		mayHaveResumed := pack.isEdition && released.Len() > 0
		if pack.download != nil && (hasNewKeys || mayHaveResumed) {
			pack.download.Store().SetEmbargoKeys(pack.getKeysLocked())
		}
	}
}

func (p *Peer) getReleasedKeys() embargo.KeySet {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.releasedKeys
}

// findReceivedKeys returns a bit for each of the catalog's embargoes whose key the member has.
func (p *Peer) findReceivedKeys(current *catalog.Catalog) bitmap.Mask {
	released := p.getReleasedKeys()
	if current == nil {
		return bitmap.Mask{}
	}
	return bitmap.SelectIndexes(current.Embargoes, func(entry catalog.Embargo) bool { return released.Contains(entry.ID) })
}

// getKeysFor returns no keys for a replaced version, which may have a film that was withdrawn before its release.
func (m *memberPack) getKeysFor(header *manifest.Header) []embargo.Key {
	m.peer.mutex.Lock()
	defer m.peer.mutex.Unlock()
	if !m.hasVersion(header) {
		return nil
	}
	return m.getKeysLocked()
}

// getKeysLocked returns none for a suspended edition, which may have such a film too.
func (m *memberPack) getKeysLocked() []embargo.Key {
	if m.isSuspended {
		return nil
	}
	return m.peer.storeKeys
}
