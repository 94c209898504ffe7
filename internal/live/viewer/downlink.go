package viewer

import "time"

// arrivalPeriod measures the pieces that have arrived since the last played segment or complete padding.
type arrivalPeriod struct {
	startedAt, lastPieceAt time.Duration
	// longestPause between two pieces may be an outage, so it is not part of the measurement.
	longestPause time.Duration
	byteCount    int
	// hasCompletePartner reports that a partner had a chunk which the viewer lacked, so the swarm was supplied.
	hasCompletePartner bool
}

// addPieces starts a new period after maxPause without a piece.
func (p *arrivalPeriod) addPieces(now, maxPause time.Duration, byteCount int) {
	if p.byteCount == 0 || now-p.lastPieceAt > maxPause {
		*p = arrivalPeriod{startedAt: now, lastPieceAt: now}
	}
	p.longestPause = max(p.longestPause, now-p.lastPieceAt)
	p.lastPieceAt, p.byteCount = now, p.byteCount+byteCount
}

// getMaxArrivalPauseLocked allows for a link so slow that most transfers time out.
func (s *session) getMaxArrivalPauseLocked() time.Duration { return 3 * s.follower.Stream.Deadline }

// measureSlowDownloadLocked returns the bytes per second that arrive, if pieces have come for the whole
// life of a chunk, but too slowly to complete one.
func (s *session) measureSlowDownloadLocked() (bytesPerSecond float64, isTooSlow bool) {
	stream, period := s.follower.Stream, s.arrivalPeriod
	duration := period.lastPieceAt - period.startedAt - period.longestPause
	if !s.hasMissedLast || duration <= stream.Deadline+stream.ChunkDuration || s.viewer.config.Host.LocalTime()-period.lastPieceAt > s.getMaxArrivalPauseLocked() {
		return 0, false
	}
	bytesPerSecond = float64(period.byteCount) / duration.Seconds()
	return bytesPerSecond, bytesPerSecond < float64(stream.Rate)
}
