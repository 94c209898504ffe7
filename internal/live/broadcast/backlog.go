package broadcast

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"pollen/internal/live"
	"pollen/internal/live/hls"
	"pollen/internal/platform/wait"
)

// maxBacklogLength bounds the segments that a backlog remembers. Only the fresh ones keep their media.
const maxBacklogLength = 2 * live.MaxFingerprintCount

// queuedSegment is a segment of the source that no chunk accounts for yet.
type queuedSegment struct {
	hls.SourceSegment
	// writtenAt is the latest local time at which the encoder can have written it.
	writtenAt time.Duration
	// burstDelay is the part of its age that is due to the source's burst, and does not make it stale.
	burstDelay time.Duration
	// receivedAt is the local time at which it was read, and hadMedia reports that it had renditions then.
	receivedAt time.Duration
	hadMedia   bool
	// firstFingerprints are the first of its Run that this feed has read.
	firstFingerprints hls.Fingerprints
}

// backlog holds the source's segments from when they are read until they are published or
// counted as missed. It is safe for concurrent use.
type backlog struct {
	// maxAge is the age beyond which a segment is no longer live.
	maxAge  time.Duration
	changed wait.Broadcast

	mutex sync.Mutex
	// segments is oldest first. The first takenCount have been taken, and still identify the encoder.
	segments   []queuedSegment
	takenCount int
	isClosed   bool
	// addedAt is the local time at which the last segment was added.
	addedAt time.Duration
	// owedSince is the local time up to which another broadcaster has covered the stream, or zero.
	owedSince time.Duration
}

// getMaxSegmentAge allows for a segment that waits behind a whole chunk of padding, or for a takeover.
func getMaxSegmentAge(stream live.Stream) time.Duration {
	return max(stream.Deadline/2, getMaxSegmentDuration(stream))
}

// addSegment never blocks. An encoder cannot be ahead of real time, so a segment that arrives
// in a burst shows that the earlier ones are older than they seemed.
func (b *backlog) addSegment(now time.Duration, segment hls.SourceSegment) {
	defer b.changed.Notify()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	firstFingerprints := segment.Fingerprints
	if count := len(b.segments); count > 0 && b.segments[count-1].Run == segment.Run {
		firstFingerprints = cmp.Or(b.segments[count-1].firstFingerprints, firstFingerprints)
	}
	b.segments = append(b.segments, queuedSegment{segment, now - segment.Age, b.measureBurstDelay(now, segment.Duration), now, len(segment.Renditions) > 0, firstFingerprints})
	b.addedAt = now
	for index := len(b.segments) - 2; index >= b.takenCount; index-- {
		earlier, later := &b.segments[index], b.segments[index+1]
		distance := uint64(1)
		if later.Run == earlier.Run {
			distance = later.Sequence - earlier.Sequence
		}
		earlier.writtenAt = min(earlier.writtenAt, later.writtenAt-time.Duration(distance)*later.Duration)
		if b.isStale(now-b.maxAge, *earlier) { // No publisher tolerates that age.
			earlier.Renditions = nil
		}
	}
	if len(b.segments) > maxBacklogLength {
		index := 0
		if b.takenCount == 0 && b.isOwedLocked(b.segments[0]) { // The gap after it stands for the removed ones.
			index = 1
		}
		b.segments, b.takenCount = slices.Delete(b.segments, index, index+1), max(0, b.takenCount-1)
	}
}

func (b *backlog) raiseOwedSince(localTime time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.owedSince == 0 || localTime > b.owedSince {
		b.owedSince = localTime
	}
}

// isOwed reports whether the stream can start with segment, or continue with it after another encoder.
func (b *backlog) isOwed(segment queuedSegment) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.isOwedLocked(segment)
}

func (b *backlog) isOwedLocked(segment queuedSegment) bool {
	return segment.hadMedia && (b.owedSince == 0 || segment.writtenAt > b.owedSince)
}

// measureBurstDelay returns the burstDelay of a segment that arrives at now. A source that relays longer
// segments delivers several at a time. After a longer pause there is none, so the stream returns to live.
func (b *backlog) measureBurstDelay(now, duration time.Duration) time.Duration {
	switch interval := now - b.addedAt; {
	case len(b.segments) == 0 || interval > 2*b.maxAge+duration/4:
		return 0
	case interval < duration*3/4:
		return b.segments[len(b.segments)-1].burstDelay
	default:
		return min(max(0, interval-duration), b.maxAge)
	}
}

func (b *backlog) isStale(now time.Duration, segment queuedSegment) bool {
	return now-segment.writtenAt > b.maxAge+segment.burstDelay
}

// close records that the source has ended.
func (b *backlog) close() {
	defer b.changed.Notify()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isClosed = true
}

// isSourceEnded reports whether no segment will be added.
func (b *backlog) isSourceEnded() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.isClosed
}

// takeSegment removes the oldest segment. It has no renditions if it is stale at publishAt.
func (b *backlog) takeSegment(publishAt time.Duration) (segment queuedSegment, isFound bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.takenCount == len(b.segments) {
		return segment, false
	}
	segment, b.segments[b.takenCount].Renditions = b.segments[b.takenCount], nil
	b.takenCount++
	if b.isStale(publishAt, segment) {
		segment.Renditions = nil
	}
	return segment, true
}

// listSegments returns every segment that is remembered. Only those that can be published at now have renditions.
func (b *backlog) listSegments(now time.Duration) []queuedSegment {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	segments := slices.Clone(b.segments)
	for index, segment := range segments {
		if b.isStale(now, segment) {
			segments[index].Renditions = nil
		}
	}
	return segments
}
