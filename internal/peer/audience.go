package peer

import (
	"time"

	"pollen/internal/live/viewer"
)

// ceremonyMargin, before and after an announced start, is when viewers open their players and connect.
const ceremonyMargin = 15 * time.Minute

// HasPlayer reports whether stopping the peer would interrupt a film or the stream, on any screen.
func (p *Peer) HasPlayer() bool {
	live := p.viewer.Status()
	return p.config.Playback.HasPlayer() || live.IsOnAir && live.State != viewer.StateIdle
}

// HasAudience reports whether the peer has a player, or a ceremony starts within ceremonyMargin of now.
func (p *Peer) HasAudience() bool {
	start := p.viewer.Status().Ceremony.Start
	return p.HasPlayer() || start != 0 && p.config.Host.WallTime().Sub(time.Unix(start, 0)).Abs() < ceremonyMargin
}
