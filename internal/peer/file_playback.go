package peer

import (
	"slices"
	"time"

	"pollen/internal/peer/download"
	"pollen/internal/peer/playback"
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

// playbackMember implements playback.Member.
type playbackMember struct{ *Peer }

func (m playbackMember) ListPacks() (packs []playback.Pack, isKnown bool) {
	current, states := m.getPackStates()
	var rate float64 // of the current pack, which a played one becomes
	for _, state := range states {
		if state.isCurrent && state.download != nil {
			rate = state.download.EstimatePlayRate()
		}
	}
	for _, state := range states {
		pack := playback.Pack{Header: state.published.Manifest, Rate: rate, IsPaused: m.isPausedByMember.Load(), IsRestricted: state.published.Group != ""}
		if state.download != nil {
			pack.Store = state.download.Store()
		}
		packs = append(packs, pack)
	}
	return packs, current != nil
}

func (m playbackMember) IsTakenDown(file manifest.File) bool {
	current, now := m.getCatalog(), m.config.Host.WallTime()
	return current != nil && slices.ContainsFunc(current.Takedowns, func(takedown catalog.Takedown) bool {
		return takedown.IsDue(now) && file.IsListedIn(takedown.Digests)
	})
}

func (m playbackMember) NotifyPositions() { m.engine.Wake() }
