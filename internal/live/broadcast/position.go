package broadcast

import (
	"cmp"
	"math"
	"slices"
	"time"

	"pollen/internal/live"
	"pollen/internal/protocol/wire"
)

const (
	// alignmentTolerance is the overlap or gap between two encoders, in segments, that is taken for jitter.
	alignmentTolerance = 0.25
	// maxEncoderOffset is the delay in segments up to which two encoders may number the same segments alike.
	// An encoder that was started that much later looks the same, so it is also what a takeover can lose.
	maxEncoderOffset = 2 + alignmentTolerance
	// unknownSequence is a media sequence that no encoder's numbers follow.
	unknownSequence = math.MaxInt64
)

// position is a live.SourcePosition on the local clock, which replaces its Age and IsAgeEstimated.
type position struct {
	live.SourcePosition
	writtenAt time.Duration
	// isMeasured is false if writtenAt depends on a wall clock, or on the uptime across a restart.
	isMeasured bool
	// isEncoderRunning reports that its encoder has kept writing, so that all time since then is owed.
	isEncoderRunning bool
}

// estimatePosition returns the position of a release that recorded only its epochs, and published
// its last chunk at local time publishedAt.
func estimatePosition(epochs []wire.SegmentRange, publishedAt time.Duration) position {
	if len(epochs) == 0 {
		return position{}
	}
	return position{SourcePosition: live.SourcePosition{NextSegment: epochs[len(epochs)-1].NextSegment, Sequence: unknownSequence}, writtenAt: publishedAt}
}

// describe returns the position with its age at now.
func (p position) describe(now time.Duration) live.SourcePosition {
	if p.NextSegment != 0 {
		p.Age, p.IsAgeEstimated = now-p.writtenAt, !p.isMeasured
	}
	return p.SourcePosition
}

// merge returns the later of two positions.
func (p position) merge(other position) position {
	if other.NextSegment == p.NextSegment {
		p.IsEnded, p.IsExpired = p.IsEnded || other.IsEnded, p.IsExpired || other.IsExpired
		other.IsEnded, other.IsExpired = p.IsEnded, p.IsExpired
	}
	if other.NextSegment > p.NextSegment || other.NextSegment == p.NextSegment && other.isMeasured && !p.isMeasured {
		return other
	}
	return p
}

// isRunning reports whether the stream has had a segment, and owes the viewers those that follow.
func (p position) isRunning() bool { return p.NextSegment != 0 && !p.IsEnded && !p.IsExpired }

func (p position) hasPublished(segment queuedSegment) bool {
	return slices.Contains(p.Fingerprints, segment.Fingerprint)
}

// isFromEncoderRun reports whether seen shows that p belongs to the given run of this feed's encoder.
func (p position) isFromEncoderRun(run int, seen []queuedSegment) bool {
	return slices.ContainsFunc(seen, func(segment queuedSegment) bool { return segment.Run == run && p.hasPublished(segment) })
}

// findGap reports whether the stream can continue from p with segment, and how many segments
// between the two are then missed. seen has the segments that this feed has read.
//
// With the same encoder that is exact. Another encoder may be delayed or may cut elsewhere, so a
// segment follows p only if neither its time nor its number shows a repetition, and the larger
// of the two gaps counts.
func (p position) findGap(segment queuedSegment, seen []queuedSegment) (missedCount int, canContinue bool) {
	isPlayable, sequenceGap := len(segment.Renditions) > 0, int64(segment.Sequence-p.Sequence-1)
	switch {
	case p.NextSegment == 0:
		return 0, isPlayable
	case p.isFromEncoderRun(segment.Run, seen):
		missedCount, canContinue = int(sequenceGap), sequenceGap >= 0 && (isPlayable || p.isRunning())
	case isPlayable:
		timeGap, stepped := p.measureTimeGap(segment), p
		stepped.writtenAt += p.PossibleClockStep
		matchesSequence := func(gap float64) bool {
			return segment.Sequence > 0 && math.Abs(float64(sequenceGap)-gap) <= maxEncoderOffset
		}
		if gap := stepped.measureTimeGap(segment); !matchesSequence(timeGap) && matchesSequence(gap) {
			timeGap = gap
		}
		if interval, isKnown := p.measureSourceInterval(segment); isKnown && p.IsAgeUnverified && !matchesSequence(timeGap) {
			if gap := p.convertToGap(interval, segment); matchesSequence(gap) {
				timeGap = gap
			}
		}
		missedCount, canContinue = p.countMissedSegments(timeGap, segment), timeGap >= -alignmentTolerance
		if matchesSequence(timeGap) {
			missedCount, canContinue = max(missedCount, int(sequenceGap)), canContinue && sequenceGap >= 0
			if !p.isMeasured { // The difference may be a step of the wall clock.
				missedCount = int(sequenceGap)
			}
		}
	}
	if !canContinue || !p.isRunning() {
		missedCount = 0
	}
	if canContinue && isPlayable && p.mayHideGap(segment, sequenceGap) {
		missedCount = max(missedCount, int(sequenceGap))
	}
	return missedCount, canContinue
}

// countMissedSegments returns how many segments either encoder wrote during timeGap. One that has just started has no earlier segments.
func (p position) countMissedSegments(timeGap float64, segment queuedSegment) int {
	count := math.Ceil(timeGap - alignmentTolerance)
	if p.isEncoderRunning {
		return int(count)
	}
	return int(min(count, float64(segment.Sequence)))
}

// mayHideGap reports whether only a wall clock dates p, while the encoder shows an outage of at most
// live.FeedTimeout. The source's clock excludes an encoder whose numbers follow those of an old stream by chance.
func (p position) mayHideGap(segment queuedSegment, sequenceGap int64) bool {
	interval, _ := p.measureSourceInterval(segment)
	maxInterval := live.FeedTimeout + 2*segment.Duration // An outage starts and ends between two segments.
	isShortOutage := interval <= maxInterval && sequenceGap > 0 && float64(sequenceGap) <= p.convertToGap(maxInterval, segment)
	return (p.IsAgeUnverified || p.IsExpired) && !p.IsEnded && isShortOutage
}

// measureSourceInterval returns the time from the end of p to the end of segment on the source's clock, or zero if unknown.
func (p position) measureSourceInterval(segment queuedSegment) (interval time.Duration, isKnown bool) {
	if p.SourceTime == 0 || segment.ModifiedAt.IsZero() {
		return 0, false
	}
	return segment.ModifiedAt.Sub(time.UnixMilli(p.SourceTime)), true
}

// measureTimeGap returns the time from the end of p to the start of segment, in segment durations.
func (p position) measureTimeGap(segment queuedSegment) float64 {
	return p.convertToGap(segment.writtenAt-p.writtenAt, segment)
}

// convertToGap returns the number of segments between p and segment, whose ends are interval apart.
func (p position) convertToGap(interval time.Duration, segment queuedSegment) float64 {
	return float64(interval-segment.Duration) / float64(cmp.Or(max(segment.Duration, p.Duration), time.Second))
}

// hasWorkingEncoder reports whether seen has a segment to publish, or shows another encoder that has
// run since p. The wait for that one's next number needs padding, or the viewers run out of pieces to swap.
func (p position) hasWorkingEncoder(seen []queuedSegment) bool {
	return p.hasSegmentToPublish(seen) || slices.ContainsFunc(seen, func(segment queuedSegment) bool {
		return len(segment.Renditions) > 0 && !p.isFromEncoderRun(segment.Run, seen) && p.measureTimeGap(segment) >= -alignmentTolerance
	})
}

// hasSegmentToPublish reports whether one of seen is playable and can continue p.
func (p position) hasSegmentToPublish(seen []queuedSegment) bool {
	return slices.ContainsFunc(seen, func(segment queuedSegment) bool {
		if len(segment.Renditions) == 0 {
			return false
		}
		_, canContinue := p.findGap(segment, seen)
		return canContinue
	})
}

// advance returns the position after segment, which got the number before nextSegment.
func (p position) advance(segment queuedSegment, nextSegment uint64, isSameRun bool) position {
	var fingerprints []uint32
	if isSameRun {
		fingerprints = slices.Clone(p.Fingerprints)
	}
	if len(segment.Renditions) > 0 && segment.Fingerprint != 0 {
		fingerprints = append(fingerprints[max(0, len(fingerprints)+1-live.MaxFingerprintCount):], segment.Fingerprint)
	}
	source := live.SourcePosition{NextSegment: nextSegment, Sequence: segment.Sequence, Duration: segment.Duration, Fingerprints: fingerprints}
	source.SourceTime = max(0, segment.ModifiedAt.UnixMilli())
	return position{SourcePosition: source, writtenAt: segment.writtenAt, isMeasured: true}
}
