package viewer

import (
	"cmp"
	"context"
	"time"

	"pollen/internal/live"
	"pollen/internal/live/hls"
	"pollen/internal/platform/trace"
	"pollen/internal/platform/wait"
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
	if header.Epoch == stream.Epoch {
		s.playout.AddHeader(header, s.follower.Clock.ToLocalTime(header.Published)+stream.Deadline-releaseMargin)
		if header.IsLast {
			s.endedEpoch = max(s.endedEpoch, header.Epoch)
		}
	}
	if header.Rendition() == 0 && header.Sequence > s.newest.Sequence {
		s.newest, s.newestAt = *header, v.config.Host.LocalTime()
	}
	s.arrivalPeriod.addPieces(v.config.Host.LocalTime(), stream.ChunkDuration, len(arrival.Indexes)*header.PieceSize)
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
	now, previousCounts := v.config.Host.LocalTime(), v.counts
	s.applyAnnouncementLocked(now)
	if v.announced.Stream.Epoch > s.follower.Stream.Epoch && v.isOnAirLocked() {
		s.follower.CheckConnection() // The origin should have reported this stream.
	}
	if v.counts.NextSegment == 0 {
		v.counts.FirstSegment = cmp.Or(s.playout.NextOutcome(), s.waiting.firstUnknown)
	}
	s.playout.SetRendition(s.trading.rendition)
	for _, outcome := range s.playout.Advance(now, s.follower.IsDeadlineReliable) {
		v.counts.FirstSegment = min(v.counts.FirstSegment, outcome.Segment)
		s.hasOutcome, s.hasMissedLast = true, outcome.Chunk == nil || s.isRepetitionLocked(outcome) || !s.playSegmentLocked(outcome)
		if s.hasMissedLast {
			v.counts.MissedCount++
			v.config.Trace.Record(newSegmentEvent(trace.ChunkMissed, outcome.Segment, 0))
		} else {
			v.counts.OnTimeCount++
			s.arrivalPeriod = arrivalPeriod{}
			s.playedRendition, s.playedEpoch, s.playedDeadline = outcome.Chunk.Rendition(), outcome.Chunk.Epoch, outcome.Deadline
		}
	}
	v.counts.NextSegment = s.playout.NextOutcome()
	v.counts = v.counts.addUnknownAsMissed(s.epochs)
	if v.counts != previousCounts {
		v.countsChanged.Notify()
	}
	if s.isFinishedLocked() {
		v.window.End()
	}
	delay := wait.UntilTick(maxPlayoutInterval)
	if deadline, ok := s.playout.NextDeadline(now); ok {
		return min(deadline-now+time.Millisecond, delay)
	}
	return delay
}

// applyAnnouncementLocked needs no origin, so it also serves a viewer that restarts after
// the origins have been shut down.
func (s *session) applyAnnouncementLocked(now time.Duration) {
	announced := s.viewer.announced
	s.expectEpochsLocked(now, announced.ListEpochs())
	if announced.Stream.IsEnded {
		s.endedEpoch = max(s.endedEpoch, announced.Stream.Epoch)
	}
}

// expectEpochsLocked records segments that were published at some time before now.
func (s *session) expectEpochsLocked(now time.Duration, epochs []wire.SegmentRange) {
	deadline := now + s.follower.Stream.Deadline
	if announced := s.viewer.announced.Stream; !announced.IsEnded {
		deadline = max(deadline, now+announced.Deadline)
	}
	s.epochs = live.MergeEpochs(s.epochs, epochs...)
	s.playout.ExpectEpochs(epochs, deadline)
}

// isRepetitionLocked reports whether the previous broadcaster has already supplied the time of outcome. Two
// are on air at once while each reaches only origins that the other does not.
func (s *session) isRepetitionLocked(outcome live.Outcome) bool {
	return s.playedEpoch != 0 && outcome.Chunk.Epoch != s.playedEpoch && outcome.Deadline < s.playedDeadline+outcome.Chunk.Duration/2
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
	v.window.SetEarlierSegmentCount(v.counts.OnTimeCount + v.counts.MissedCount)
	event.Time = v.config.Trace.ReadTime() // The process may be descheduled after the release.
	if !v.window.Add(outcome.Segment, segment, outcome.Deadline) {
		return false
	}
	v.config.Trace.Record(event)
	return true
}
