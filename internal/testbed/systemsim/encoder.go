package systemsim

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"pollen/internal/live/hls"
	"pollen/internal/platform/wait"
)

// segmentIdentity is the ground truth about one segment.
type segmentIdentity struct {
	encoder  *encoder
	run      int
	sequence uint64
}

func (i segmentIdentity) hasRunOf(other segmentIdentity) bool {
	return i.encoder == other.encoder && i.run == other.run
}

// encodedSegment has no renditions if the encoder was restarting.
type encodedSegment struct {
	segmentIdentity
	renditions []hls.Segment
}

// computeFingerprints takes the index in the media for a modification time.
func (s encodedSegment) computeFingerprints() hls.Fingerprints {
	media := s.renditions[0].Media
	return hls.ComputeFingerprints(s.sequence, time.Unix(int64(binary.BigEndian.Uint32(media)), 0), sha256.Sum256(media))
}

// encoder is a feed's broadcast.Source. It outlives the feed's processes, and is safe
// for concurrent use. Each segment starts with its index, which counts chunk durations.
type encoder struct {
	EncoderPlan
	plan  *StreamPlan
	start time.Time

	mutex    sync.Mutex
	random   *rand.Rand
	segments []encodedSegment // by index
	next     segmentIdentity
}

// ReadSegment returns a segment at each multiple of the chunk duration after the pre-roll.
func (e *encoder) ReadSegment(ctx context.Context) (hls.SourceSegment, bool, error) {
	for duration := e.plan.ChunkDuration; ; {
		offset := max(time.Since(e.start), e.plan.PreRoll).Truncate(duration) + duration
		if !wait.Sleep(ctx, time.Until(e.start.Add(offset))) {
			return hls.SourceSegment{}, false, ctx.Err()
		}
		if segment := e.writeSegments(int((offset - e.plan.PreRoll.Truncate(duration)) / duration)); segment.renditions != nil {
			return hls.SourceSegment{
				Renditions: slices.Clone(segment.renditions), Duration: duration, Run: segment.run, Sequence: segment.sequence, Fingerprints: segment.computeFingerprints(),
			}, true, nil
		}
	}
}

// writeSegments returns the last of count segments. The encoder also writes while no feed reads.
func (e *encoder) writeSegments(count int) encodedSegment {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for index := len(e.segments); index < count; index++ {
		e.next.encoder = e
		if slices.Contains(e.RestartIndexes, index) {
			e.segments, e.next = append(e.segments, encodedSegment{}), segmentIdentity{run: e.next.run + 1}
			continue
		}
		segment := encodedSegment{segmentIdentity: e.next}
		for _, rate := range e.plan.Rates {
			media := drawBytes(e.random, int(float64(rate)*e.plan.ChunkDuration.Seconds()*e.drawSizeFactor()))
			binary.BigEndian.PutUint32(media, uint32(index))
			segment.renditions = append(segment.renditions, hls.Segment{Media: media, Duration: e.plan.ChunkDuration})
		}
		e.segments = append(e.segments, segment)
		e.next.sequence++
	}
	return e.segments[count-1]
}

// FindFingerprints implements broadcast.Source.
func (e *encoder) FindFingerprints(_ context.Context, run int, sequence uint64) hls.Fingerprints {
	listed := e.listSegments()
	if e.ListSize != 0 {
		listed = listed[max(0, len(listed)-e.ListSize):]
	}
	for _, segment := range listed {
		if segment.segmentIdentity == (segmentIdentity{e, run, sequence}) {
			return segment.computeFingerprints()
		}
	}
	return hls.Fingerprints{}
}

// drawSizeFactor returns the ratio of a segment's size to its nominal size.
func (e *encoder) drawSizeFactor() float64 {
	if e.plan.SizeSpread == 0 {
		return drawLogUniform(e.random, 0.7, 1.3)
	}
	return 1 + e.plan.SizeSpread*(2*e.random.Float64()-1)
}

func (e *encoder) listSegments() []encodedSegment {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.segments
}

// findSegment returns the index and the identity of the segment of which media is a rendition. The index is -1 for none.
func (s *swarm) findSegment(media []byte) (int, segmentIdentity) {
	for _, e := range s.encoders {
		for index, segment := range e.listSegments() {
			if slices.ContainsFunc(segment.renditions, func(rendition hls.Segment) bool { return bytes.Equal(rendition.Media, media) }) {
				return index, segment.segmentIdentity
			}
		}
	}
	return -1, segmentIdentity{}
}

// countEncodedIndexes returns the index that follows the newest segment of any encoder.
func (s *swarm) countEncodedIndexes() (count int) {
	for _, e := range s.encoders {
		count = max(count, len(e.listSegments()))
	}
	return count
}
