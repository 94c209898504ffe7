package viewer

import "time"

const (
	// minSuspendDuration separates a suspend from a delay in scheduling.
	minSuspendDuration = 1500 * time.Millisecond
	// maxStandbyDuration bounds the time without chunks in which a silent player still counts as open.
	maxStandbyDuration = time.Hour
)

// detectSuspendLocked must precede each release and each answer to a player. A suspend
// shows as a gap between two calls or, if local time stopped too, as a gain of the wall clock.
func (s *session) detectSuspendLocked() {
	clock := s.viewer.config.Host
	wallClockGain := s.pauseDetector.MeasurePause(clock)
	if wallClockGain > 0 {
		s.follower.DoubtClock()
		s.openedAt -= wallClockGain
	}
	s.withdrawStaleLocked(clock.LocalTime(), wallClockGain, false)
}

// withdrawStaleLocked keeps the player from fetching segments that expired during a
// suspend, of which local time omits lostTime. A user can set the wall clock, so its gain is not proved.
func (s *session) withdrawStaleLocked(now, lostTime time.Duration, isProved bool) {
	v := s.viewer
	if now-s.lastRunningAt+lostTime >= minSuspendDuration {
		for _, segment := range v.window.WithdrawExpired(now+lostTime, isProved) {
			v.tally.RecountAsMissed(segment)
			v.countsChanged.Notify()
		}
	}
	s.lastRunningAt = now
}

// mayBeInStandbyLocked reports whether the viewer was cut off from a running stream within
// maxStandbyDuration. Some standby modes stop the network and the player, but not every process.
func (s *session) mayBeInStandbyLocked() bool {
	return s.hasJoinedLocked() && !s.isOffAirLocked() && s.isStarvedLocked() && s.viewer.config.Host.LocalTime()-s.newestAt < maxStandbyDuration
}
