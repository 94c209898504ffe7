package viewer

import (
	"pollen/internal/live"
)

// SetAnnouncement records the verified payload of the feed's latest announcement.
func (v *Viewer) SetAnnouncement(payload []byte) {
	announcement, err := live.DecodeAnnouncement(payload)
	if err != nil {
		v.config.Logger.Warn("ignored a stream announcement", "error", err)
		return
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	switch now := v.config.Host.LocalTime(); {
	case announcement.IsCheckpoint && v.announced.Stream.Epoch == announcement.Stream.Epoch:
	case announcement.IsCheckpoint:
		// One origin has lost the feed, which may still reach the others.
		v.announcedAt = now - min(max(live.FeedTimeout, v.config.Host.WallTime().Sub(announcement.IssuedAt)), live.AnnouncementLifetime)
	case v.announced.Stream.Epoch == 0:
		// The first one may have any age. Later ones are timed from their arrival, so a
		// wrong wall clock has no lasting effect.
		v.announcedAt = now - min(max(0, v.config.Host.WallTime().Sub(announcement.IssuedAt)), live.AnnouncementLifetime)
	default:
		v.announcedAt = now
	}
	v.announced = announcement
	v.playoutChanged.Notify()
}

func (v *Viewer) isOnAirLocked() bool {
	if s := v.session; s.hasJoinedLocked() && s.follower.Stream.Epoch >= v.announced.Stream.Epoch && (s.isOffAirLocked() || s.trading.isActive) {
		return !s.isOffAirLocked()
	}
	return v.isAnnouncedLocked()
}

// isAnnouncedLocked reports whether an unexpired announcement states that a stream is on air.
func (v *Viewer) isAnnouncedLocked() bool {
	stream := v.announced.Stream
	return stream.Epoch != 0 && !stream.IsEnded && v.config.Host.LocalTime()-v.announcedAt < live.AnnouncementLifetime
}
