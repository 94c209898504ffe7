package audit

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"pollen/internal/platform/trace"
	"pollen/internal/protocol/identity"
)

// LiveEvidence is what the traces say about each segment, by segment number. Only
// the feed's machine knows the deadlines, so they are checked after the merge.
type LiveEvidence map[uint64]SegmentEvidence

// SegmentEvidence summarizes one segment over all viewers. Times are in nanoseconds
// since the Unix epoch.
type SegmentEvidence struct {
	// Deadline comes from the feed's trace. It is zero for an unpublished segment.
	Deadline int64 `json:"deadline,omitempty"`
	// IsUnconfirmed reports that no origin acknowledged the segment's number to the feed.
	IsUnconfirmed bool `json:"unconfirmed,omitempty"`
	// MayBeReplaced reports that, in addition, the run had a standby, which cannot know of it.
	MayBeReplaced bool `json:"may_be_replaced,omitempty"`
	// LastPlayed is the latest release to a player, by LastViewer.
	LastPlayed int64             `json:"last_played,omitempty"`
	LastViewer identity.MemberID `json:"last_viewer,omitempty"`
	// SkippedBy is a viewer that went past the segment without an outcome.
	SkippedBy identity.MemberID `json:"skipped_by,omitempty"`
}

// FeedDirectory returns the --trace directory for the broadcaster of the run whose
// records are in directory.
func FeedDirectory(directory string) string { return filepath.Join(directory, "feed") }

// StandbyDirectory is FeedDirectory for a standby broadcaster.
func StandbyDirectory(directory string) string { return filepath.Join(directory, "standby") }

// ReadPublications returns the evidence of the broadcasters that ran on this machine.
func ReadPublications(directory string) (LiveEvidence, error) { return readPublications(directory) }

func readPublications(directory string) (LiveEvidence, error) {
	evidence, confirmedBelow, epochs := LiveEvidence{}, map[uint64]uint64{}, map[uint64]uint64{}
	var failures []error
	hasStandby := false
	for index, traceDirectory := range []string{FeedDirectory(directory), StandbyDirectory(directory)} {
		err := trace.ReadDirectory(traceDirectory, func(event trace.Event) {
			// Piece is the epoch. A feed traces ChunkReady at each receipt of an origin.
			if event.Kind == trace.ChunkReady {
				confirmedBelow[event.Piece], hasStandby = max(confirmedBelow[event.Piece], event.Sequence+1), index > 0
			}
			if event.Kind != trace.ChunkPublished {
				return
			}
			if _, isRepeated := evidence[event.Sequence]; isRepeated {
				failures = append(failures, fmt.Errorf("the feed published segment %d twice", event.Sequence))
			}
			evidence[event.Sequence], epochs[event.Sequence] = SegmentEvidence{Deadline: event.Time + int64(event.Length)*int64(time.Millisecond)}, event.Piece
		})
		if !errors.Is(err, fs.ErrNotExist) {
			failures = append(failures, err)
		}
	}
	for segment, published := range evidence {
		published.IsUnconfirmed = segment >= confirmedBelow[epochs[segment]]
		published.MayBeReplaced = published.IsUnconfirmed && hasStandby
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
	total.Deadline, total.SkippedBy = max(total.Deadline, added.Deadline), max(total.SkippedBy, added.SkippedBy)
	total.IsUnconfirmed, total.MayBeReplaced = total.IsUnconfirmed || added.IsUnconfirmed, total.MayBeReplaced || added.MayBeReplaced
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
		case evidence.Deadline != 0 && evidence.SkippedBy != 0 && !evidence.MayBeReplaced:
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
	gaps                        []outcomeGap
}

// outcomeGap is the numbers from first to below end, which have no outcome in this process.
type outcomeGap struct{ first, end uint64 }

// applyLiveEvent checks the order of one member's outcomes, and collects the rest of
// the evidence in h.result.Live.
func (h *history) applyLiveEvent(event trace.Event) {
	state, segment := &h.playback, event.Sequence
	switch event.Kind {
	case trace.ProcessStarted:
		state.lastSegment, state.ready, state.gaps = 0, nil, nil
	case trace.ChunkReady:
		state.ready = append(state.ready, segment)
	case trace.ChunkPlayed:
		if !slices.Contains(state.ready, segment) {
			h.addViolation(Integrity, "played segment %d, which was never verified", segment)
		}
		h.result.Live.addSegment(segment, SegmentEvidence{LastPlayed: h.checkRelease(event), LastViewer: h.member.ID})
		h.checkOutcomeOrder(segment)
	case trace.ChunkMissed:
		if !h.narrowGap(segment) {
			h.checkOutcomeOrder(segment)
		}
	default:
	}
}

// narrowGap reports whether the missed segment lies in a gap. After a takeover, a
// viewer may learn of the previous epoch's last segments late.
func (h *history) narrowGap(segment uint64) bool {
	gaps := h.playback.gaps
	index := slices.IndexFunc(gaps, func(gap outcomeGap) bool { return gap.first <= segment && segment < gap.end })
	if index < 0 {
		return false
	}
	gaps[index].first = segment + 1
	if evidence := h.result.Live[segment]; evidence.SkippedBy != 0 {
		evidence.SkippedBy = 0
		h.result.Live[segment] = evidence
		if segment+1 < gaps[index].end {
			h.result.Live.addSegment(segment+1, SegmentEvidence{SkippedBy: h.member.ID})
		}
	}
	return true
}

func (h *history) checkOutcomeOrder(segment uint64) {
	state := &h.playback
	if segment <= state.lastSegment {
		h.addViolation(LiveOrder, "segment %d had its outcome after segment %d", segment, state.lastSegment)
		return
	}
	// A restart of the feed also leaves a gap, but of numbers that it never published.
	if segment > state.lastSegment+1 {
		state.gaps = append(state.gaps, outcomeGap{state.lastSegment + 1, segment})
	}
	if state.highestSegment != 0 && segment > state.highestSegment+1 {
		h.result.Live.addSegment(state.highestSegment+1, SegmentEvidence{SkippedBy: h.member.ID})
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
