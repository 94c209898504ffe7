package viewer

import (
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"pollen/internal/hls"
	"pollen/internal/live"
	"pollen/internal/schedule"
	"pollen/internal/trace"
	"pollen/internal/uplink"
	"pollen/internal/wire"
)

// releaseMargin exceeds the resolution of the local clock on every platform, plus
// what NTP can slew a clock between two samples.
const releaseMargin = 100 * time.Millisecond

// session is the state of one period of watching. Viewer.mutex guards all of it,
// and the methods in this file require that mutex.
type session struct {
	viewer   *Viewer
	follower live.Follower
	picker   *schedule.LivePicker
	playout  live.Playout
	// arrivals are stored pieces that the next round will count as held.
	arrivals []live.Holding
	// endedEpoch is the last epoch whose end the feed has signed.
	endedEpoch uint64
	// outbox is nil while there is no connection to an origin.
	outbox chan wire.Message

	packThrottle schedule.PackThrottle
	packLimiter  *rate.Limiter // in blocks; safe for concurrent use

	isTrading     bool
	hasOutcome    bool
	hasMissedLast bool

	// The encoding of the last announcement, which most partners share.
	announcement        *schedule.LiveAnnouncement
	encodedAnnouncement []byte
}

func newSession(v *Viewer) *session {
	return &session{
		viewer:      v,
		picker:      schedule.NewLivePicker(rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))),
		packLimiter: rate.NewLimiter(rate.Inf, packBurst),
	}
}

// hasJoined reports whether s, which may be nil, knows a stream and its clock.
func (s *session) hasJoined() bool { return s != nil && s.follower.Stream.Epoch != 0 }

// isEnded reports whether the origin or the feed has stated the end of the stream.
func (s *session) isEnded() bool {
	return s.hasJoined() && (s.follower.Stream.IsEnded || s.endedEpoch == s.follower.Stream.Epoch)
}

// isFinished reports whether, in addition, every segment has an outcome.
func (s *session) isFinished() bool { return s.isEnded() && s.playout.IsIdle() }

// handleStatus reports whether the status started a new epoch.
func (s *session) handleStatus(now time.Duration, status *wire.LiveStatus) (bool, error) {
	previousEpoch := s.follower.Stream.Epoch
	if isUpdated, err := s.follower.HandleStatus(now, status); !isUpdated {
		return false, err
	}
	stream := s.follower.Stream
	if stream.Epoch != previousEpoch {
		if previousEpoch != 0 && status.PreviousEpoch == previousEpoch {
			s.playout.Expect(min(status.PreviousNextSegment, stream.Epoch), now+stream.Deadline)
		}
		// Older chunks are too far along for a newcomer to catch up.
		s.picker.Join(stream.Parameters(), max(stream.Epoch, stream.NextSequence-1))
		s.playout.Join(stream)
	}
	s.playout.Expect(stream.NextSegment, now+stream.Deadline)
	return stream.Epoch != previousEpoch, nil
}

// runRound does the work of one round.
func (s *session) runRound(now time.Duration) {
	config := &s.viewer.config
	s.picker.SetBacklog(config.Endpoint.Uplink().CountWaiters(uplink.Live))
	s.picker.Advance(now)
	for _, arrival := range s.arrivals {
		s.applyArrival(arrival)
	}
	s.arrivals = nil
	s.applyAnnouncedEnd(now)
	s.packLimiter.SetLimit(rate.Limit(s.packThrottle.UpdateLimit(s.picker)))
	s.releaseChunks()
	s.sendDemand()
	if s.isTrading != s.picker.IsActive() {
		s.isTrading = !s.isTrading
		config.OnTradingChange()
	}
}

func (s *session) applyAnnouncedEnd(now time.Duration) {
	if stream := s.viewer.announced; stream.IsEnded && stream.Epoch == s.follower.Stream.Epoch {
		s.playout.Expect(stream.NextSegment, now+stream.Deadline)
		s.endedEpoch = stream.Epoch
	}
}

func (s *session) applyArrival(arrival live.Holding) {
	header, stream := arrival.Header, s.follower.Stream
	if header.Epoch > stream.Epoch {
		// The deadline is unknown. Joining that epoch reads the spool again.
		for _, index := range arrival.Indexes {
			s.picker.Release(schedule.LivePiece{Sequence: header.Sequence, Index: index})
		}
		s.follower.CheckConnection()
		return
	}
	s.viewer.traceHolding(arrival)
	// The picker adds no chunk of an earlier epoch, so it ignores that chunk's time.
	info := s.follower.DescribeChunk(header)
	for _, index := range arrival.Indexes {
		s.picker.MarkHeld(info, index)
	}
	if header.Epoch == stream.Epoch {
		s.playout.Expect(header.NextSegment(), info.Published+stream.Deadline-releaseMargin)
		if header.IsLast {
			s.endedEpoch = header.Epoch
		}
	}
	if arrival.Chunk != nil {
		s.picker.MarkDecoded(header.Sequence)
		// Only a chunk that the picker holds has had its own deadline expected.
		if s.picker.Holds(schedule.LivePiece{Sequence: header.Sequence}) {
			s.playout.MarkReady(arrival.Chunk)
		}
	}
}

func (s *session) releaseChunks() {
	v := s.viewer
	for _, outcome := range s.playout.Advance(v.config.Now()) {
		s.hasOutcome, s.hasMissedLast = true, outcome.Chunk == nil || !v.playSegment(outcome)
		if s.hasMissedLast {
			v.missedCount++
			v.config.Trace.Record(newSegmentEvent(trace.ChunkMissed, outcome.Segment, 0))
		}
	}
	if s.isFinished() {
		v.window.End()
	}
}

// playSegment returns false if the deadline has passed since outcome was decided.
func (v *Viewer) playSegment(outcome live.Outcome) bool {
	chunk := outcome.Chunk
	// The copies let the parity pieces be freed.
	segment := hls.Segment{
		InitSection:     slices.Clone(chunk.InitSection()),
		Media:           slices.Clone(chunk.Media()),
		Duration:        chunk.Duration,
		IsDiscontinuity: chunk.IsDiscontinuity,
	}
	event := newSegmentEvent(trace.ChunkPlayed, outcome.Segment, chunk.Epoch)
	event.Time = v.config.Trace.ReadTime() // The process may be descheduled after the release.
	if !v.window.Add(outcome.Segment, segment, outcome.Deadline) {
		return false
	}
	v.onTimeCount++
	v.config.Trace.Record(event)
	return true
}

func (s *session) sendDemand() {
	if s.outbox == nil || s.isFinished() {
		return
	}
	demand, isDue := s.picker.PollDemand()
	if !isDue || demand.Sequence != 0 && s.isUplinkTooSlow() {
		return
	}
	message := &wire.LiveDemand{Count: demand.Count, Sequence: demand.Sequence}
	if demand.Claimed != nil {
		message.Claimed = demand.Claimed.Encode()
	} else if demand.Count > 0 {
		s.follower.CheckConnection() // Starvation may mean that the network has changed.
	}
	s.postMessage(message)
}

// postMessage queues a message for the origin. It drops the message if the connection has
// stalled, which the next probe detects.
func (s *session) postMessage(message wire.Message) {
	select {
	case s.outbox <- message:
	default:
	}
}

// isUplinkTooSlow requires a missed segment as well, because in a small swarm the
// origin supplies most pieces.
func (s *session) isUplinkTooSlow() bool {
	capacity := s.viewer.config.Endpoint.Uplink().Rate()
	return s.hasMissedLast && capacity > 0 && capacity < s.follower.Stream.RequiredUploadRate()
}

// newSegmentEvent states the epoch, or zero if it is unknown, as Event.Piece.
func newSegmentEvent(kind trace.Kind, segment, epoch uint64) trace.Event {
	return trace.Event{Kind: kind, Content: uint64(wire.LiveContent), Sequence: segment, Piece: epoch}
}

func (v *Viewer) tracePiece(kind trace.Kind, piece wire.PieceID) {
	v.config.Trace.Record(trace.Event{Kind: kind, Content: uint64(wire.LiveContent), Piece: uint64(piece)})
}

func (v *Viewer) traceHolding(holding live.Holding) {
	header := holding.Header
	isDecodable := holding.Chunk != nil || len(holding.Indexes) >= header.DataPieceCount
	for index := range header.PieceCount() {
		if isDecodable || slices.Contains(holding.Indexes, index) {
			v.tracePiece(trace.PieceHeld, live.EncodePieceID(schedule.LivePiece{Sequence: header.Sequence, Index: index}))
		}
	}
	if holding.Chunk != nil && !header.IsPadding() {
		v.config.Trace.Record(newSegmentEvent(trace.ChunkReady, header.Segment, header.Epoch))
	}
}
