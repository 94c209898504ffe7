package peer

import (
	"time"

	"pollen/internal/live/viewer"
)

// ceremonyMargin, before and after an announced start, is when viewers open their players and connect.
const ceremonyMargin = 15 * time.Minute

// HasAudience reports whether stopping the peer would interrupt a film or the stream, on any screen.
func (p *Peer) HasAudience() bool {
	live := p.viewer.Status()
	isWatching := live.IsOnAir && live.State != viewer.StateIdle
	isCeremonyNear := live.Ceremony.Start != 0 && p.config.Host.WallTime().Sub(time.Unix(live.Ceremony.Start, 0)).Abs() < ceremonyMargin
	return p.config.Playback.HasPlayer() || isWatching || isCeremonyNear
}
