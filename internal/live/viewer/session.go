package viewer

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"pollen/internal/live"
	"pollen/internal/live/policy"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/trace"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport/uplink"
)

// session is the state of one period of watching.
type session struct {
	viewer *Viewer
	// pieceStored wakes runSyncer.
	pieceStored wait.Signal
	// audienceSize is the highest that an origin has stated, because one that has just restarted states too few.
	audienceSize atomic.Int64
	// needsMoreSeeds holds in a small audience from when too little arrives and no partner has more, until nothing is traded.
	needsMoreSeeds atomic.Bool

	// Owned by the engine.
	picker     *policy.Picker
	parameters policy.Parameters
	// The encoding of the last announcement, which most partners share.
	announcement        *policy.Announcement
	encodedAnnouncement []byte

	// Guarded by Viewer.mutex.
	pickerEvents  []func(*policy.Picker)
	trading       tradingSnapshot
	follower      live.Follower
	playout       live.Playout
	pauseDetector live.PauseDetector
	// openedAt is the local time at which the player was opened.
	openedAt time.Duration
	// firstOwed is the first segment that was published after openedAt, or zero before the first join.
	firstOwed uint64
	// unpublishedFrom, unless zero, exceeds every segment that was known when an origin last had no stream and none was announced.
	unpublishedFrom uint64
	// lastRunningAt is the local time of the last check for a suspend.
	lastRunningAt time.Duration
	// idleTime is the time since the player's last request. It omits any suspend, during
	// which an open player makes no request either.
	idleTime time.Duration
	// unsyncedArrivals are stored pieces. Once synced they are arrivals, which the next round counts as held.
	unsyncedArrivals, arrivals []live.Holding
	// endedEpoch is the last epoch whose end the feed has signed.
	endedEpoch uint64
	// newest is the highest chunk of which a piece has arrived, at local time newestAt.
	newest   live.Header
	newestAt time.Duration
	// isFeedLost reports that the origin has had no chunk for live.FeedTimeout, and that none has arrived since.
	isFeedLost bool
	// advancedAt is the local time of the last status that stated a new chunk.
	advancedAt time.Duration
	// outbox is nil while there is no connection to an origin.
	outbox chan wire.Message

	packThrottle policy.PackThrottle
	packLimiter  *rate.Limiter // in blocks; safe for concurrent use

	arrivalPeriod arrivalPeriod
	hasOutcome    bool
	hasMissedLast bool
	// playedRendition is that of the last segment that was ready in time.
	playedRendition int
}

// tradingSnapshot describes the picker as of the last round.
type tradingSnapshot struct {
	isActive       bool
	partnerCount   int
	oldestSequence uint64
	oldestOffered  uint64
	rendition      int
}

func newSession(v *Viewer) *session {
	return &session{
		viewer:        v,
		pieceStored:   wait.NewSignal(),
		lastRunningAt: v.config.Host.LocalTime(),
		openedAt:      v.config.Host.LocalTime(),
		playout:       live.ResumePlayout(v.tally.NextSegment()),
		picker:        policy.NewPicker(v.config.Random),
		packLimiter:   rate.NewLimiter(rate.Inf, packBurst),
	}
}

// hasJoinedLocked reports whether s, which may be nil, knows a stream and its clock.
func (s *session) hasJoinedLocked() bool { return s != nil && s.follower.Stream.Epoch != 0 }

// isEndedLocked reports whether the feed has signed the end of the stream.
func (s *session) isEndedLocked() bool {
	return s.hasJoinedLocked() && (s.follower.Stream.IsEnded || s.endedEpoch >= s.follower.Stream.Epoch)
}

// isOffAirLocked also holds while no origin has had a feed for live.FeedTimeout. That ends nothing.
func (s *session) isOffAirLocked() bool {
	return s.isEndedLocked() || s.hasJoinedLocked() && (s.isFeedLost || s.follower.LacksStream && s.isSilentLocked())
}

// isSilentLocked reports whether no piece and no status has shown a new chunk for live.FeedTimeout.
func (s *session) isSilentLocked() bool {
	return s.viewer.config.Host.LocalTime()-max(s.openedAt, s.newestAt, s.advancedAt) > live.FeedTimeout
}

// hasUnknownEndLocked reports whether s, which may be nil, has watched a stream that stopped without a signed end.
// Nobody can then state how many segments followed the last known one.
func (s *session) hasUnknownEndLocked() bool {
	if s == nil || s.viewer.tally.PeriodCount() == 0 && s.newest.Sequence == 0 {
		return false
	}
	announced := s.viewer.announced.Stream
	isOpen := s.hasJoinedLocked() && !s.isEndedLocked() || !s.hasJoinedLocked() && announced.Epoch != 0 && !announced.IsEnded
	return isOpen && (s.isFeedLost || s.isSilentLocked())
}

// isFinishedLocked reports whether the stream is off air, and every segment has an outcome.
func (s *session) isFinishedLocked() bool { return s.isOffAirLocked() && s.playout.IsIdle() }

// isStarvedLocked reports whether the next chunk is overdue.
func (s *session) isStarvedLocked() bool {
	stream := s.follower.Stream
	return s.viewer.config.Host.LocalTime()-s.newestAt > min(stream.Deadline, 5*stream.ChunkDuration/2)
}

// handleStatusLocked reports whether the status started a new epoch.
func (s *session) handleStatusLocked(now time.Duration, status *wire.LiveStatus) (bool, error) {
	previous := s.follower.Stream
	effect, err := s.follower.HandleStatus(now, status)
	if !effect.IsUpdated {
		s.recordAbsenceLocked(status)
		s.expectRangesLocked(now, status.Ranges)
		return false, err
	}
	stream := s.follower.Stream
	// A pending segment must not be late, and a released one, which counts as on time, must not be withdrawn early.
	s.playout.ShortenDeadlines(effect.MaxLostTime)
	s.withdrawStaleLocked(now, effect.MinLostTime, true)
	s.viewer.window.ShortenDeadlines(effect.MinLostTime)
	s.isFeedLost = status.FeedIdleTime > live.FeedTimeout
	if stream.NextSequence > previous.NextSequence {
		s.advancedAt = now
	}
	if s.firstOwed == 0 {
		s.openStreamLocked(now, stream, status.Ranges)
	}
	s.expectRangesLocked(now, status.Ranges)
	if effect.IsNewEpoch {
		dialSpread := 2 * s.follower.MinCheckInterval // computeRetrySpread
		s.submitLocked(func(picker *policy.Picker) {
			s.parameters = policy.NewParameters(stream)
			s.parameters.DialSpread = dialSpread
			picker.Join(s.parameters, findFirstTraded(stream))
		})
		s.playout.Join(stream, now)
		s.newestAt = now
	}
	s.playout.Expect(stream.NextSegment, now+stream.Deadline)
	s.viewer.playoutChanged.Notify()
	return effect.IsNewEpoch, nil
}

// recordAbsenceLocked notes a status which shows that no stream has started.
func (s *session) recordAbsenceLocked(status *wire.LiveStatus) {
	if v := s.viewer; len(status.Stream) == 0 && status.FeedIdleTime == 0 && !v.isAnnouncedLocked() {
		s.unpublishedFrom = max(s.unpublishedFrom, v.announced.Stream.NextSequence, 1)
		for _, segments := range status.Ranges {
			s.unpublishedFrom = max(s.unpublishedFrom, segments.NextSegment)
		}
	}
}

// findFirstAwaited returns the first number of the epochs in ranges that started while the viewer was waiting for a stream. An origin
// that has lost its checkpoint also states none, so it returns zero if they are too long for the time since openedAt.
func (s *session) findFirstAwaited(now time.Duration, stream live.Stream, ranges []wire.SegmentRange) (first uint64) {
	var chunkCount uint64
	for _, segments := range ranges {
		if s.unpublishedFrom != 0 && segments.Epoch() >= max(s.unpublishedFrom, stream.ID) {
			first, chunkCount = cmp.Or(first, segments.Epoch()), chunkCount+segments.NextSegment-segments.FirstSegment
		}
	}
	if chunkCount > uint64((now-s.openedAt+stream.Deadline)/stream.ChunkDuration) {
		return 0
	}
	return first
}

// openStreamLocked must precede the first join. A viewer that was asleep or cut off when the stream or the epoch
// started owes all of it. Anything earlier may precede the opening of its player.
func (s *session) openStreamLocked(now time.Duration, stream live.Stream, ranges []wire.SegmentRange) {
	if s.firstOwed = stream.NextSegment; s.follower.Clock.ToLocalTime(0) >= s.openedAt {
		s.firstOwed = min(stream.Epoch, cmp.Or(s.findFirstAwaited(now, stream, ranges), stream.Epoch))
	}
	if s.playout.NextOutcome() == 0 && s.firstOwed < stream.NextSegment {
		s.playout = live.ResumePlayout(s.firstOwed)
	}
}

// findFirstTraded returns the chunk at which a viewer joins stream. Older chunks are too
// far along for a newcomer to catch up.
func findFirstTraded(stream live.Stream) uint64 {
	return stream.NextSequence - min(stream.NextSequence-stream.Epoch, uint64(stream.RenditionCount()))
}

// submitLocked queues event for the next round. Unlike Engine.Submit, it takes effect
// together with the caller's changes to follower and arrivals.
func (s *session) submitLocked(event func(*policy.Picker)) {
	s.pickerEvents = append(s.pickerEvents, event)
}

func (s *session) applyPickerEventsLocked() {
	s.picker.SetUploadRate(s.viewer.config.Endpoint.Uplink().Rate())
	for _, event := range s.pickerEvents {
		event(s.picker)
	}
	s.pickerEvents = nil
}

// runRoundLocked does the trading work of one round.
func (s *session) runRoundLocked(now time.Duration) {
	config := &s.viewer.config
	s.picker.SetBacklog(config.Endpoint.Uplink().CountWaiters(uplink.Live))
	s.picker.Advance(now)
	for _, arrival := range s.arrivals {
		s.applyArrivalLocked(arrival)
	}
	s.arrivals = nil
	if s.hasMissedLast && !s.arrivalPeriod.hasCompletePartner {
		s.arrivalPeriod.hasCompletePartner = s.picker.HasCompletePartner()
	}
	// A large audience loses its partners in an outage, and must not then move to one origin.
	_, isUnsupplied := s.measureSlowDownloadLocked()
	isAudienceSmall := s.audienceSize.Load() <= maxLoneAudienceSize
	isUnderseeded := isUnsupplied && !s.arrivalPeriod.hasCompletePartner
	s.needsMoreSeeds.Store(isAudienceSmall && s.picker.IsActive() && (isUnderseeded || s.needsMoreSeeds.Load()))
	isAlone := s.picker.PartnerCount() == 0 && isAudienceSmall
	s.viewer.isUnsuppliedAlone.Store(isAlone && (isUnsupplied || s.viewer.isUnsuppliedAlone.Load()))
	s.packLimiter.SetLimit(rate.Limit(s.packThrottle.UpdateLimit(s.picker)))
	s.sendDemandLocked()
	wasActive := s.trading.isActive
	s.trading = tradingSnapshot{s.picker.IsActive(), s.picker.PartnerCount(), s.picker.OldestSequence(), s.picker.FindOldestOffered(), s.picker.Rendition()}
	if s.trading.isActive != wasActive {
		config.OnTradingChange()
	}
}

func (s *session) applyArrivalLocked(arrival live.Holding) {
	header := arrival.Header
	if header.Epoch > s.follower.Stream.Epoch {
		// The deadline is unknown. Joining that epoch reads the spool again.
		for _, index := range arrival.Indexes {
			s.picker.Release(live.Piece{Sequence: header.Sequence, Index: index})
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
	if arrival.Chunk != nil {
		s.picker.MarkDecoded(header.Sequence)
	}
}

func (s *session) sendDemandLocked() {
	if s.outbox == nil || s.isFinishedLocked() {
		return
	}
	demand, isDue := s.picker.PollDemand()
	if !isDue || demand.Sequence != 0 && s.isUplinkTooSlowLocked() {
		return
	}
	message := &wire.LiveDemand{Count: demand.Count, Sequence: demand.Sequence, Rendition: uint8(demand.Rendition)}
	if demand.Excluded != nil {
		message.Excluded = demand.Excluded.Encode()
	}
	if demand.Count > 0 {
		s.follower.CheckConnection() // The cause may be a changed network or a wrong clock.
	}
	s.postMessageLocked(message)
}

// postMessageLocked queues a message for the origin. It drops the message if the connection has
// stalled, which the next probe detects.
func (s *session) postMessageLocked(message wire.Message) {
	select {
	case s.outbox <- message:
	default:
	}
}

// isUplinkTooSlowLocked requires a missed segment as well, because in a small swarm the
// origin supplies most pieces.
func (s *session) isUplinkTooSlowLocked() bool {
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
	for index := range header.PieceCount {
		if isDecodable || slices.Contains(holding.Indexes, index) {
			v.tracePiece(trace.PieceHeld, live.EncodePieceID(live.Piece{Sequence: header.Sequence, Index: index}))
		}
	}
}
