package live

import (
	"math"
	"time"

	"pollen/internal/protocol/wire"
)

// maxReportedGap bounds the missed segments that one outage reports.
const maxReportedGap = 1 << 16

// Outcome is the final result for one segment.
type Outcome struct {
	Segment uint64
	// Deadline is in local time.
	Deadline time.Duration
	// Chunk is nil if the segment was missed.
	Chunk *Chunk

	// hasHeader reports that Deadline is the segment's own, and not only an upper bound.
	hasHeader bool
	// bestSequence is the chunk of the highest rendition of which a piece has arrived.
	bestSequence uint64
}

// Playout decides, in segment order, whether each segment is played or missed.
// The zero value has not joined a stream.
type Playout struct {
	pending     []Outcome // ascending
	nextSegment uint64
	spacing     time.Duration
	// rendition is the highest that the viewer trades. A lower one waits for the first piece of it
	// until firstPieceMargin before the deadline.
	rendition        int
	firstPieceMargin time.Duration
	// Segments below firstDue were published before the viewer joined. They are
	// played if they arrive, and otherwise not reported.
	firstDue uint64
}

// ResumePlayout returns a Playout that continues one of an earlier process, whose
// NextOutcome was nextSegment.
func ResumePlayout(nextSegment uint64) Playout {
	return Playout{nextSegment: nextSegment, firstDue: nextSegment}
}

// Join starts a new epoch at local time now. It must precede Expect for the segments of
// that epoch. Of the segments published so far, only the last can still arrive.
func (p *Playout) Join(stream Stream, now time.Duration) {
	p.spacing, p.firstPieceMargin = stream.MinChunkSpacing(), stream.Deadline/2
	if p.firstDue == 0 {
		p.firstDue, p.nextSegment = stream.NextSegment, stream.NextSegment-1
	}
	for index := range p.pending {
		if entry := &p.pending[index]; !entry.hasHeader && entry.Segment < max(stream.Epoch, stream.NextSegment-1) {
			entry.Deadline = min(entry.Deadline, now)
		}
	}
	p.nextSegment = max(p.nextSegment, stream.Epoch)
	p.appendPending(stream.NextSegment-1, now)
}

// SetRendition states the highest rendition that the viewer trades.
func (p *Playout) SetRendition(rendition int) { p.rendition = rendition }

// ExpectRanges records that the segments of ranges, which is ascending, were published.
// Those not yet known are due by deadline. It does nothing before the viewer's first Join.
func (p *Playout) ExpectRanges(ranges []wire.SegmentRange, deadline time.Duration) {
	if p.firstDue == 0 {
		return
	}
	for _, segments := range ranges {
		p.nextSegment = max(p.nextSegment, segments.FirstSegment)
		p.appendPending(segments.NextSegment, deadline)
	}
}

// Expect records that segment nextSegment-1 is due by deadline at the latest. That
// also bounds the deadlines of earlier segments of which nothing has arrived.
func (p *Playout) Expect(nextSegment uint64, deadline time.Duration) {
	p.appendPending(nextSegment, deadline)
	for index := len(p.pending) - 1; index >= 0; index-- {
		if entry := &p.pending[index]; entry.Segment < nextSegment {
			entry.Deadline = min(entry.Deadline, deadline)
			deadline = entry.Deadline - p.spacing
		}
	}
}

func (p *Playout) appendPending(nextSegment uint64, deadline time.Duration) {
	if nextSegment > p.nextSegment+maxReportedGap {
		p.nextSegment = nextSegment - maxReportedGap
	}
	for ; p.nextSegment < nextSegment; p.nextSegment++ {
		p.pending = append(p.pending, Outcome{Segment: p.nextSegment, Deadline: deadline})
	}
}

// AddHeader records the deadline of a chunk of the current epoch.
func (p *Playout) AddHeader(header *Header, deadline time.Duration) {
	p.Expect(header.NextSegment(), deadline)
	if entry := p.findPending(header); entry != nil {
		entry.hasHeader, entry.bestSequence = true, max(entry.bestSequence, header.Sequence)
	}
}

// MarkReady supplies a verified chunk. It is ignored unless its segment is pending and
// its header was added, or if a higher rendition is ready.
func (p *Playout) MarkReady(chunk *Chunk) {
	if entry := p.findPending(chunk.Header); entry != nil && entry.hasHeader && (entry.Chunk == nil || entry.Chunk.Sequence < chunk.Sequence) {
		entry.Chunk = chunk
	}
}

func (p *Playout) findPending(header *Header) *Outcome {
	for index := range p.pending {
		if p.pending[index].Segment == header.Segment && !header.IsPadding() {
			return &p.pending[index]
		}
	}
	return nil
}

// Advance returns the outcomes that are final at local time now. A ready chunk waits
// while isDeadlineReliable is false for it, and until its fallback time for a higher rendition.
func (p *Playout) Advance(now time.Duration, isDeadlineReliable func(*Header) bool) (outcomes []Outcome) {
	for len(p.pending) > 0 {
		first := p.pending[0]
		isDue := first.Segment >= p.firstDue
		isOvertaken := !isDue && first.Chunk == nil && len(p.pending) > 1 && p.pending[1].Chunk != nil
		isPlayable := first.Chunk != nil && now >= p.findReleaseTime(first) && isDeadlineReliable(first.Chunk.Header)
		if now > first.Deadline {
			first.Chunk = nil
		} else if !isPlayable && !isOvertaken {
			break
		}
		if isDue || first.Chunk != nil {
			outcomes = append(outcomes, first)
		}
		p.pending[0] = Outcome{}
		p.pending = p.pending[1:]
	}
	return outcomes
}

// findReleaseTime returns the earliest time at which the ready chunk of entry is played.
func (p *Playout) findReleaseTime(entry Outcome) time.Duration {
	if entry.Chunk.Sequence < entry.bestSequence {
		return entry.Deadline - p.spacing/2
	}
	if entry.Chunk.Rendition() < p.rendition {
		return entry.Deadline - p.firstPieceMargin
	}
	return math.MinInt64
}

// ShortenDeadlines moves every pending deadline earlier by lostTime.
func (p *Playout) ShortenDeadlines(lostTime time.Duration) {
	for index := range p.pending {
		p.pending[index].Deadline -= lostTime
	}
}

// NextDeadline returns the time after now at which the first pending segment, if there is
// one, falls back to a lower rendition or is missed.
func (p *Playout) NextDeadline(now time.Duration) (time.Duration, bool) {
	if p.IsIdle() {
		return 0, false
	}
	if first := p.pending[0]; first.Chunk != nil && now < p.findReleaseTime(first) {
		return p.findReleaseTime(first), true
	}
	return p.pending[0].Deadline, true
}

// NextOutcome returns the lowest segment that is still owed an outcome, or zero before
// the first Join.
func (p *Playout) NextOutcome() uint64 {
	if p.IsIdle() {
		return max(p.firstDue, p.nextSegment)
	}
	return max(p.firstDue, p.pending[0].Segment)
}

// IsIdle reports whether every expected segment has an outcome.
func (p *Playout) IsIdle() bool { return len(p.pending) == 0 }
