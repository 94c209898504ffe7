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
	v.announcedAt = v.config.Host.LocalTime()
	if v.announced.Epoch == 0 {
		// The first one may have any age. Later ones are timed from their arrival, so a
		// wrong wall clock has no lasting effect.
		v.announcedAt -= min(max(0, v.config.Host.WallTime().Sub(announcement.IssuedAt)), live.AnnouncementLifetime)
	}
	v.announced = announcement.Stream
	v.playoutChanged.Notify()
}

func (v *Viewer) isOnAirLocked() bool {
	if s := v.session; s.hasJoinedLocked() && s.follower.Stream.Epoch >= v.announced.Epoch && (s.isEndedLocked() || s.trading.isActive) {
		return !s.isEndedLocked()
	}
	return v.announced.Epoch != 0 && !v.announced.IsEnded && v.config.Host.LocalTime()-v.announcedAt < live.AnnouncementLifetime
}
