package broadcast

import (
	"cmp"
	"math"
	"slices"
	"time"

	"pollen/internal/live"
)

const (
	// alignmentTolerance is the overlap or gap between two encoders, in segments, that is taken for jitter.
	alignmentTolerance = 0.25
	// maxEncoderOffset is the delay in segments up to which two encoders may number the same segments alike.
	// An encoder that was started that much later looks the same, so it is also what a takeover can lose.
	maxEncoderOffset = 2 + alignmentTolerance
)

// position is a live.SourcePosition on the local clock, which replaces its Age and IsAgeEstimated.
type position struct {
	live.SourcePosition
	writtenAt time.Duration
	// isMeasured is false if writtenAt depends on a wall clock, or on the uptime across a restart.
	isMeasured bool
	// possibleClockStep is the time by which writtenAt is too early, unless the machine was paused for that long.
	possibleClockStep time.Duration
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
		p.IsEnded = p.IsEnded || other.IsEnded
		other.IsEnded = p.IsEnded
	}
	if other.NextSegment > p.NextSegment || other.NextSegment == p.NextSegment && other.isMeasured && !p.isMeasured {
		return other
	}
	return p
}

// isRunning reports whether the stream has had a segment, and owes the viewers those that follow.
func (p position) isRunning() bool { return p.NextSegment != 0 && !p.IsEnded }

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
		stepped.writtenAt += p.possibleClockStep
		matchesSequence := func(gap float64) bool {
			return segment.Sequence > 0 && math.Abs(float64(sequenceGap)-gap) <= maxEncoderOffset
		}
		if gap := stepped.measureTimeGap(segment); !matchesSequence(timeGap) && matchesSequence(gap) {
			timeGap = gap
		}
		// An encoder that has just started has no earlier segments, and repeats none by number.
		missedCount, canContinue = int(min(math.Ceil(timeGap-alignmentTolerance), float64(segment.Sequence))), timeGap >= -alignmentTolerance
		if matchesSequence(timeGap) {
			missedCount, canContinue = max(missedCount, int(sequenceGap)), canContinue && sequenceGap >= 0
			if !p.isMeasured { // The difference may be a step of the wall clock.
				missedCount = int(sequenceGap)
			}
		}
	}
	if !canContinue || !p.isRunning() {
		return 0, canContinue
	}
	return missedCount, true
}

// measureTimeGap returns the time from the end of p to the start of segment, in segment durations.
func (p position) measureTimeGap(segment queuedSegment) float64 {
	return float64(segment.writtenAt-segment.Duration-p.writtenAt) / float64(cmp.Or(max(segment.Duration, p.Duration), time.Second))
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
	return position{SourcePosition: source, writtenAt: segment.writtenAt, isMeasured: true}
}
