package viewer

import (
	"context"
	"time"

	"pollen/internal/live"
	"pollen/internal/live/hls"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/trace"
	"pollen/internal/protocol/wire"
)

const (
	// releaseMargin exceeds the resolution of the local clock on every platform, plus
	// what NTP can slew a clock between two samples.
	releaseMargin = 100 * time.Millisecond
	// maxPlayoutInterval bounds the wait after a suspend, during which timers stop. It is
	// far below minSuspendDuration, so that a busy machine is not taken for a suspended one.
	maxPlayoutInterval = 500 * time.Millisecond
)

// runPlayout decides each segment's outcome as soon as it is final, until ctx is cancelled.
func (s *session) runPlayout(ctx context.Context) {
	v := s.viewer
	for ctx.Err() == nil {
		v.mutex.Lock()
		s.detectSuspendLocked()
		delay := s.advancePlayoutLocked()
		_ = s.postProbeIfDueLocked() // sendMessages reports a timeout.
		v.mutex.Unlock()
		select {
		case <-ctx.Done():
		case <-v.playoutChanged:
		case <-time.After(delay):
		}
	}
}

// supplyPlayoutLocked passes on what stored pieces say about the clock and their segment.
func (s *session) supplyPlayoutLocked(arrival live.Holding) {
	v, header, stream := s.viewer, arrival.Header, s.follower.Stream
	if now := v.config.Host.LocalTime(); header.Epoch == stream.Epoch {
		s.withdrawStaleLocked(now, max(0, header.Published-s.follower.Clock.ToStreamTime(now)), true)
		s.playout.AddHeader(header, s.follower.Clock.ToLocalTime(header.Published)+stream.Deadline-releaseMargin)
		if header.IsLast {
			s.endedEpoch = max(s.endedEpoch, header.Epoch)
		}
	}
	if header.Rendition() == 0 && header.Sequence > s.newest.Sequence {
		s.newest, s.newestAt = *header, v.config.Host.LocalTime()
		s.isFeedLost = false
	}
	if v.tally.AddHeader(header) {
		v.countsChanged.Notify()
	}
	s.arrivalPeriod.addPieces(v.config.Host.LocalTime(), s.getMaxArrivalPauseLocked(), len(arrival.Indexes)*header.PieceSize)
	if arrival.Chunk != nil && header.IsPadding() {
		s.arrivalPeriod = arrivalPeriod{}
	}
	isNewest := s.follower.AddHeader(v.config.Host.LocalTime(), header)
	isReady := arrival.Chunk != nil && !header.IsPadding()
	if isReady {
		v.config.Trace.Record(newSegmentEvent(trace.ChunkReady, header.Segment, header.Epoch))
		s.playout.MarkReady(arrival.Chunk)
	}
	if isNewest || isReady {
		v.playoutChanged.Notify()
	}
}

// advancePlayoutLocked returns the time after which it must be called again.
func (s *session) advancePlayoutLocked() time.Duration {
	v := s.viewer
	now, previousNext := v.config.Host.LocalTime(), v.tally.NextSegment()
	s.applyAnnouncementLocked(now)
	if v.announced.Stream.Epoch > s.follower.Stream.Epoch && v.isOnAirLocked() {
		s.follower.CheckConnection() // The origin should have reported this stream.
	}
	if previousNext == 0 {
		s.selectStreamLocked(s.playout.NextOutcome())
		v.tally.Advance(s.playout.NextOutcome())
	}
	if previousNext == 0 && v.tally.NextSegment() != 0 {
		v.config.Trace.Record(newSegmentEvent(trace.CountsOpened, v.tally.NextSegment(), 0))
		if v.isSaving {
			v.openingSaveDeadline = now + maxPlayoutInterval
			v.countsChanged.Notify()
		}
	}
	if v.openingSaveDeadline != 0 && now < v.openingSaveDeadline {
		return min(v.openingSaveDeadline-now, maxPlayoutInterval)
	}
	s.playout.SetRendition(s.trading.rendition)
	for _, outcome := range s.playout.Advance(now, s.follower.IsDeadlineReliable) {
		s.selectStreamLocked(outcome.Segment)
		s.recordOutcomeLocked(outcome)
	}
	s.selectStreamLocked(s.playout.NextOutcome())
	if v.tally.Advance(s.playout.NextOutcome()); v.tally.NextSegment() != previousNext {
		v.countsChanged.Notify()
	}
	if s.isEndedLocked() && s.playout.IsIdle() {
		v.window.End()
	}
	delay := wait.UntilTick(maxPlayoutInterval)
	if deadline, ok := s.playout.NextDeadline(now); ok {
		return min(deadline-now+time.Millisecond, delay)
	}
	return delay
}

// selectStreamLocked starts the counts of a new stream, once the earlier one has no outcome below nextOutcome left.
func (s *session) selectStreamLocked(nextOutcome uint64) {
	if streamID := s.follower.Stream.ID; nextOutcome >= streamID {
		s.viewer.tally.SelectStream(streamID, max(streamID, s.firstOwed))
	}
}

func (s *session) recordOutcomeLocked(outcome live.Outcome) {
	v, chunk := s.viewer, outcome.Chunk
	v.countsChanged.Notify()
	s.hasOutcome = true
	if chunk == nil || v.tally.IsRepetition(chunk.Header) || !s.playSegmentLocked(outcome) {
		missedCount := v.tally.Counts().MissedCount
		v.tally.AddMissed(outcome.Segment)
		s.hasMissedLast = s.hasMissedLast || v.tally.Counts().MissedCount > missedCount
		v.config.Trace.Record(newSegmentEvent(trace.ChunkMissed, outcome.Segment, 0))
		return
	}
	v.tally.AddPlayed(chunk.Header)
	s.hasMissedLast, s.arrivalPeriod, s.playedRendition = false, arrivalPeriod{}, chunk.Rendition()
}

// applyAnnouncementLocked needs no origin, so it also serves a viewer that restarts after
// the origins have been shut down.
func (s *session) applyAnnouncementLocked(now time.Duration) {
	announced := s.viewer.announced
	s.expectRangesLocked(now, announced.Ranges)
	if announced.Stream.IsEnded {
		s.endedEpoch = max(s.endedEpoch, announced.Stream.Epoch)
	}
}

// expectRangesLocked records segments that were published at some time before now.
func (s *session) expectRangesLocked(now time.Duration, ranges []wire.SegmentRange) {
	deadline := now + s.follower.Stream.Deadline
	if announced := s.viewer.announced.Stream; !announced.IsEnded {
		deadline = max(deadline, now+announced.Deadline)
	}
	if s.viewer.tally.AddRanges(ranges...) {
		s.viewer.countsChanged.Notify()
	}
	s.playout.ExpectRanges(ranges, deadline)
}

// playSegmentLocked returns false if the deadline has passed since outcome was decided.
func (s *session) playSegmentLocked(outcome live.Outcome) bool {
	v, chunk := s.viewer, outcome.Chunk
	payload := chunk.CopyPayload()
	tracks, err := hls.DecodeTracks(payload.Tracks)
	if err != nil {
		v.config.Logger.Warn("cannot play a segment", "segment", outcome.Segment, "error", err)
		return false
	}
	segment := hls.Segment{
		InitSection:     payload.InitSection,
		Media:           payload.Media,
		Tracks:          tracks,
		Duration:        chunk.Duration,
		TargetDuration:  chunk.TargetDuration,
		IsDiscontinuity: chunk.IsDiscontinuity,
	}
	// Offset is the rendition, and Length an upper bound on the age in milliseconds.
	event := newSegmentEvent(trace.ChunkPlayed, outcome.Segment, chunk.Epoch)
	age := s.follower.Stream.Deadline - releaseMargin - (outcome.Deadline - v.config.Host.LocalTime())
	event.Offset, event.Length = uint32(chunk.Rendition()), uint32(max(0, age.Milliseconds()))
	v.window.SetEarlierSegmentCount(v.tally.PeriodCount())
	event.Time = v.config.Trace.ReadTime() // The process may be descheduled after the release.
	if !v.window.Add(outcome.Segment, segment, outcome.Deadline) {
		return false
	}
	v.config.Trace.Record(event)
	return true
}
