package peer

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"pollen/internal/peer/download"
	"pollen/internal/peer/playback"
	"pollen/internal/peer/store"
	"pollen/internal/peer/store/layout"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
)

// Playback returns Config.Playback or its default, which reads this peer's files during Run.
func (p *Peer) Playback() *playback.Library { return p.config.Playback }

// isPlayedLocked reports whether a player needs pieces of the pack, and somebody may supply them.
func (m *memberPack) isPlayedLocked() bool {
	status := m.readProgress((*download.Download).Status)
	return status.IsPlaying && status.NeedsPieces && !time.Now().Before(m.deferredUntil)
}

// storedFilesLifetime bounds how long a removal or a returned drive goes unnoticed in a pack without an open file table.
const storedFilesLifetime = 2 * time.Second

// storedFilesCache has the latest result of store.ReadStoredFiles for one pack. Its mutex is held during I/O, so that readers share that.
type storedFilesCache struct {
	mutex   sync.Mutex
	files   *store.StoredFiles // nil after a failure
	layouts *layout.Cache
	expiry  time.Time
}

// findStoredFiles returns nil if the pack's store has its file table, or if nothing on disk can stand in for that.
func (p *Peer) findStoredFiles(state packState) *store.StoredFiles {
	cache := state.storedFiles
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if state.download != nil && !state.lacksTable() {
		cache.files, cache.layouts, cache.expiry = nil, nil, time.Time{}
		return nil
	}
	if time.Now().Before(cache.expiry) {
		return cache.files
	}
	cache.files, cache.layouts = nil, cmp.Or(cache.layouts, new(layout.Cache))
	if target, err := layout.NewLocation(p.config.Host.FS(), p.config.StateDirectory, p.config.OutputDirectory); err == nil {
		target.PackName, target.Cache = state.published.Name, cache.layouts
		cache.files, _ = store.ReadStoredFiles(target) // The status names any fault.
	}
	cache.expiry = time.Now().Add(storedFilesLifetime)
	return cache.files
}

// AttachStoredFiles makes Playback serve the finished files of a peer whose Run has returned, until detach is called.
func (p *Peer) AttachStoredFiles() (detach func()) {
	return p.config.Playback.Attach(stoppedMember{playbackMember{p}})
}

// stoppedMember is a playbackMember whose stores are closed.
type stoppedMember struct{ playbackMember }

func (m stoppedMember) ListPacks() (packs []playback.Pack, isKnown bool) {
	current, states := m.getPackStates()
	for index := range states {
		states[index].download = nil
	}
	return m.describePacks(states), current != nil
}

// playbackMember implements playback.Member.
type playbackMember struct{ *Peer }

func (m playbackMember) ListPacks() (packs []playback.Pack, isKnown bool) {
	current, states := m.getPackStates()
	return m.describePacks(states), current != nil
}

func (m playbackMember) describePacks(states []packState) (packs []playback.Pack) {
	var rate float64 // of the current pack, which a played one becomes
	for _, state := range states {
		if state.isCurrent && state.download != nil {
			rate = state.download.EstimatePlayRate()
		}
	}
	for _, state := range states {
		pack := playback.Pack{Name: state.published.Name, Header: state.published.Manifest, Rate: rate, IsPaused: m.isPausedByMember.Load(), IsRestricted: state.published.Group != ""}
		if state.download != nil {
			pack.Store = state.download.Store()
		}
		if stored := m.findStoredFiles(state); stored != nil {
			pack.Header, pack.Store, pack.IsStandIn = stored.Header(), stored, true
		}
		packs = append(packs, pack)
	}
	return packs
}

func (m playbackMember) IsTakenDown(file manifest.File) bool {
	current, now := m.getCatalog(), m.config.Host.WallTime()
	return current != nil && slices.ContainsFunc(current.Takedowns, func(takedown catalog.Takedown) bool {
		return takedown.IsDue(now) && file.IsListedIn(takedown.Digests)
	})
}

func (m playbackMember) NotifyPositions() { m.engine.Wake() }
