package audit

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/trace"
	"pollen/internal/protocol/wire"
)

// LiveEvidence is what the traces say about each segment, by segment number. Only
// the feed's machine knows the deadlines, so they are checked after the merge.
type LiveEvidence map[uint64]SegmentEvidence

// SegmentEvidence summarizes one segment over all viewers. Times are in nanoseconds
// since the Unix epoch.
type SegmentEvidence struct {
	// Deadline comes from the feed's trace. It is zero for an unpublished segment.
	Deadline int64 `json:"deadline,omitempty"`
	// EncoderRun and MediaSequence are the identity that the feed gave the segment. Only ReadPublications sets them.
	EncoderRun    uint32 `json:"-"`
	MediaSequence uint64 `json:"-"`
	// NumberedAt is when the feed gave the segment its number, even if it was killed before the publication. Only ReadPublications sets it.
	NumberedAt int64 `json:"-"`
	// IsUnconfirmed reports that no origin acknowledged the segment's number to the feed.
	IsUnconfirmed bool `json:"unconfirmed,omitempty"`
	// EpochEnd, if the run had a standby, exceeds the segments of this one's epoch. A viewer
	// may then pass from the epoch to the next before it can know of its last segments.
	EpochEnd uint64 `json:"epoch_end,omitempty"`
	// LastPlayed is the latest release to a player, by LastViewer.
	LastPlayed int64             `json:"last_played,omitempty"`
	LastViewer identity.MemberID `json:"last_viewer,omitempty"`
	// SkippedBy is a viewer that went past the segment without an outcome.
	SkippedBy identity.MemberID `json:"skipped_by,omitempty"`
	// ResumedAt is the segment of that viewer's next outcome.
	ResumedAt uint64 `json:"resumed_at,omitempty"`
}

// FeedDirectory returns the --trace directory for the broadcaster of the run whose
// records are in directory.
func FeedDirectory(directory string) string { return filepath.Join(directory, "feed") }

// StandbyDirectory is FeedDirectory for a standby broadcaster.
func StandbyDirectory(directory string) string { return filepath.Join(directory, "standby") }

// ReadPublications returns the evidence of the broadcasters that ran on this machine.
func ReadPublications(directory string) (LiveEvidence, error) {
	evidence, confirmedBelow, epochs := LiveEvidence{}, map[uint64]uint64{}, map[uint64]uint64{}
	var failures []error
	epochEnds, hasStandby := map[uint64]uint64{}, false
	for index, traceDirectory := range []string{FeedDirectory(directory), StandbyDirectory(directory)} {
		err := trace.ReadDirectory(traceDirectory, func(event trace.Event) {
			// Piece is the epoch. A feed traces ChunkReady at each receipt of an origin.
			if event.Kind == trace.ChunkReady {
				confirmedBelow[event.Piece], hasStandby = max(confirmedBelow[event.Piece], event.Sequence+1), index > 0
			}
			if event.Kind == trace.SegmentNumbered && evidence[event.Sequence].Deadline == 0 {
				evidence[event.Sequence] = SegmentEvidence{EncoderRun: event.Offset, MediaSequence: event.OtherPiece, NumberedAt: event.Time}
			}
			if event.Kind != trace.ChunkPublished {
				return
			}
			epochEnds[event.Piece] = event.Sequence + 1
			if evidence[event.Sequence].Deadline != 0 {
				failures = append(failures, fmt.Errorf("the feed published segment %d twice", event.Sequence))
			}
			evidence[event.Sequence], epochs[event.Sequence] = SegmentEvidence{
				Deadline: event.Time + int64(event.Length)*int64(time.Millisecond), EncoderRun: event.Offset, MediaSequence: event.OtherPiece,
				NumberedAt: evidence[event.Sequence].NumberedAt,
			}, event.Piece
		})
		if !errors.Is(err, fs.ErrNotExist) {
			failures = append(failures, err)
		}
	}
	for segment, published := range evidence {
		published.IsUnconfirmed = segment >= confirmedBelow[epochs[segment]]
		if hasStandby {
			published.EpochEnd = epochEnds[epochs[segment]]
		}
		evidence[segment] = published
	}
	return evidence, errors.Join(failures...)
}

func (e *LiveEvidence) mergeSegments(other LiveEvidence) {
	for segment, evidence := range other {
		e.addSegment(segment, evidence)
	}
}

func (e *LiveEvidence) addSegment(segment uint64, added SegmentEvidence) {
	if *e == nil {
		*e = LiveEvidence{}
	}
	total := (*e)[segment]
	total.Deadline, total.EpochEnd = max(total.Deadline, added.Deadline), max(total.EpochEnd, added.EpochEnd)
	total.IsUnconfirmed = total.IsUnconfirmed || added.IsUnconfirmed
	if added.SkippedBy != 0 && (total.SkippedBy == 0 || added.ResumedAt < total.ResumedAt) {
		total.SkippedBy, total.ResumedAt = added.SkippedBy, added.ResumedAt
	}
	if added.LastPlayed > total.LastPlayed {
		total.LastPlayed, total.LastViewer = added.LastPlayed, added.LastViewer
	}
	(*e)[segment] = total
}

// checkSegments adds a violation for each segment that was played late or never
// published, or that a viewer neither played nor reported as missed.
func (e LiveEvidence) checkSegments(result *Result) {
	for _, segment := range slices.Sorted(maps.Keys(e)) {
		switch evidence := e[segment]; {
		case evidence.Deadline == 0 && evidence.LastPlayed != 0:
			result.AddViolation(LiveOrder, "member %d played segment %d, which the feed did not publish", evidence.LastViewer, segment)
		case evidence.LastPlayed > evidence.Deadline:
			result.AddViolation(LiveOrder, "member %d played segment %d %v after its deadline",
				evidence.LastViewer, segment, time.Duration(evidence.LastPlayed-evidence.Deadline))
		case evidence.Deadline != 0 && evidence.SkippedBy != 0 && (evidence.EpochEnd == 0 || evidence.ResumedAt < evidence.EpochEnd):
			result.AddViolation(LiveOrder, "member %d neither played segment %d nor reported it missed", evidence.SkippedBy, segment)
		}
	}
}

// playback is the live state of a member.
type playback struct {
	// lastSegment is the last with an outcome in this process, and highestSegment in
	// any process since the last wipe or rollback.
	lastSegment, highestSegment uint64
	ready                       []uint64
	// couldStoreCounts is false while the disk has been full at every outcome, and has taken no live piece.
	couldStoreCounts bool
}

// applyLiveEvent checks the order of one member's outcomes, and collects the rest of
// the evidence in h.result.Live.
func (h *history) applyLiveEvent(event trace.Event) {
	state, segment := &h.playback, event.Sequence
	switch event.Kind {
	case trace.ProcessStarted:
		state.lastSegment, state.ready = 0, nil
		if !state.couldStoreCounts {
			state.highestSegment = 0
		}
	case trace.PieceHeld:
		state.couldStoreCounts = state.couldStoreCounts || event.Content == uint64(wire.LiveContent)
	case trace.ChunkReady:
		state.ready, state.couldStoreCounts = append(state.ready, segment), true
	case trace.ChunkPlayed:
		if !slices.Contains(state.ready, segment) {
			h.addViolation(Integrity, "played segment %d, which was never verified", segment)
		}
		h.result.Live.addSegment(segment, SegmentEvidence{LastPlayed: h.checkRelease(event), LastViewer: h.member.ID})
		h.checkOutcomeOrder(segment)
	case trace.ChunkMissed:
		h.checkOutcomeOrder(segment)
	default:
	}
}

func (h *history) checkOutcomeOrder(segment uint64) {
	state := &h.playback
	state.couldStoreCounts = state.couldStoreCounts || !h.member.isDiskFull(h.now)
	if segment <= state.lastSegment {
		h.addViolation(LiveOrder, "segment %d had its outcome after segment %d", segment, state.lastSegment)
		return
	}
	// A restart of the feed also leaves a gap, but of numbers that it never published.
	if state.highestSegment != 0 && segment > state.highestSegment+1 {
		h.result.Live.addSegment(state.highestSegment+1, SegmentEvidence{SkippedBy: h.member.ID, ResumedAt: segment})
	}
	state.lastSegment, state.highestSegment, h.lastOutcome = segment, max(state.highestSegment, segment), h.now
	state.ready = slices.DeleteFunc(state.ready, func(ready uint64) bool { return ready <= segment })
}

// checkLastOutcome finds a viewer whose outcomes never began or ended before the
// stream did, which leaves no gap for checkOutcomeOrder.
func (h *history) checkLastOutcome() {
	stream, start := h.run.Stream, h.member.WatchingSince
	if start.IsZero() {
		return
	}
	if h.lastOutcome.After(start) {
		start = h.lastOutcome
	}
	if duration := h.run.Deadline.Sub(start); start.Before(stream.LastPublication) && duration > stream.OutcomeTimeout {
		h.addViolationAt(h.run.Deadline, LiveOrder, "neither played nor reported missed any segment in the last %v", duration.Round(time.Second))
	}
}
