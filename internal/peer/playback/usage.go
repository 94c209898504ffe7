package playback

import (
	"sync/atomic"
	"time"
)

// playTimeout exceeds the time for which players buffer.
const playTimeout = 10 * time.Minute

// usage records whether players depend on this process.
type usage struct {
	lastPlayTime  atomic.Pointer[time.Time] // or nil
	responseCount atomic.Int32              // of ServeFile, in progress
}

// RecordPlayback notes that a player has got bytes of a video.
func (u *usage) RecordPlayback() { u.lastPlayTime.Store(new(time.Now())) }

// IsPlaying reports whether RecordPlayback was called within playTimeout.
func (u *usage) IsPlaying() bool {
	last := u.lastPlayTime.Load()
	return last != nil && time.Since(*last) < playTimeout
}

// HasPlayer is IsPlaying, and also covers a paused player that keeps its connection.
func (u *usage) HasPlayer() bool { return u.IsPlaying() || u.responseCount.Load() > 0 }
