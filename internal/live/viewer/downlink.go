package viewer

import "time"

// arrivalPeriod measures the pieces that have arrived without a pause since the last played segment.
type arrivalPeriod struct {
	startedAt, lastPieceAt time.Duration
	byteCount              int
}

// addPieces starts a new period after maxPause without a piece, which is an outage and no slow link.
func (p *arrivalPeriod) addPieces(now, maxPause time.Duration, byteCount int) {
	if p.byteCount == 0 || now-p.lastPieceAt > maxPause {
		*p = arrivalPeriod{startedAt: now}
	}
	p.lastPieceAt, p.byteCount = now, p.byteCount+byteCount
}

// measureSlowDownloadLocked returns the bytes per second that arrive, if pieces have come for the whole
// life of a chunk, but too slowly to complete one.
func (s *session) measureSlowDownloadLocked() (bytesPerSecond float64, isTooSlow bool) {
	stream, duration := s.follower.Stream, s.arrivalPeriod.lastPieceAt-s.arrivalPeriod.startedAt
	if !s.hasMissedLast || duration < stream.Deadline+stream.ChunkDuration {
		return 0, false
	}
	bytesPerSecond = float64(s.arrivalPeriod.byteCount) / duration.Seconds()
	return bytesPerSecond, bytesPerSecond < float64(stream.Rate)
}
