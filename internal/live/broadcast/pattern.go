package broadcast

import (
	"context"
	"crypto/sha256"
	_ "embed"
	"math/rand/v2"
	"time"

	"pollen/internal/live/hls"
	"pollen/internal/platform/wait"
)

// patternClip is four seconds of video, made with:
//
//	ffmpeg -f lavfi -i testsrc=size=256x144:rate=10 -t 4 -pix_fmt yuv420p -c:v libx264 -profile:v baseline \
//	  -preset veryslow -crf 34 -f mpegts -pat_period 10 -sdt_period 10 pattern.mpegts
//
//go:embed pattern.mpegts
var patternClip string

const (
	transportPacketSize = 188
	// nullPacketHeader starts an MPEG-TS packet that players discard.
	nullPacketHeader = "\x47\x1f\xff\x10"
)

// TestPattern is a Source that needs no encoder. Every segment is the same clip,
// filled to its size with null packets of pseudorandom bytes, so a rehearsal moves as
// much data as the real stream. It plays smoothly if SegmentDuration is four seconds.
type TestPattern struct {
	// Start is when the first segment is ready.
	Start           time.Time
	SegmentCount    int
	SegmentDuration time.Duration
	// Rates has the rate of each rendition in bytes per second, in ascending order.
	Rates []int64
	// SizeSpread varies each segment's size uniformly by that fraction.
	SizeSpread float64

	nextIndex int
}

// ReadSegment implements Source.
func (t *TestPattern) ReadSegment(ctx context.Context) (hls.SourceSegment, bool, error) {
	if t.nextIndex >= t.SegmentCount {
		return hls.SourceSegment{}, false, nil
	}
	segment := hls.SourceSegment{Renditions: t.BuildSegment(t.nextIndex), Duration: t.SegmentDuration, Sequence: uint64(t.nextIndex)}
	readyAt := t.Start.Add(time.Duration(t.nextIndex) * t.SegmentDuration)
	segment.Fingerprints = t.computeFingerprints(segment.Sequence, segment.Renditions)
	if !wait.Sleep(ctx, time.Until(readyAt)) {
		return hls.SourceSegment{}, false, ctx.Err()
	}
	t.nextIndex++
	segment.Age = time.Since(readyAt)
	return segment, true, nil
}

// FindFingerprints implements Source.
func (t *TestPattern) FindFingerprints(_ context.Context, _ int, sequence uint64) hls.Fingerprints {
	if sequence >= uint64(t.SegmentCount) {
		return hls.Fingerprints{}
	}
	return t.computeFingerprints(sequence, t.BuildSegment(int(sequence)))
}

// computeFingerprints states no equal content for two patterns, because neither is a copy of the other.
func (t *TestPattern) computeFingerprints(sequence uint64, renditions []hls.Segment) hls.Fingerprints {
	dated := hls.ComputeFingerprints(sequence, t.Start.Add(time.Duration(sequence)*t.SegmentDuration), sha256.Sum256(renditions[0].Media)).Dated
	return hls.Fingerprints{Content: dated, Dated: dated}
}

// BuildSegment returns segment index in each rendition. It is the same at every call.
func (t *TestPattern) BuildSegment(index int) (renditions []hls.Segment) {
	for _, rate := range t.Rates {
		renditions = append(renditions, t.buildRendition(index, rate))
	}
	return renditions
}

func (t *TestPattern) buildRendition(index int, rate int64) hls.Segment {
	generator := rand.NewChaCha8([32]byte{byte(index), byte(index >> 8), byte(index >> 16)})
	size := int(float64(rate) * t.SegmentDuration.Seconds() * (1 + t.SizeSpread*(2*rand.New(generator).Float64()-1)))
	media := make([]byte, max(size-size%transportPacketSize, len(patternClip)))
	filler := media[copy(media, patternClip):]
	_, _ = generator.Read(filler) // It never fails.
	for offset := 0; offset < len(filler); offset += transportPacketSize {
		copy(filler[offset:], nullPacketHeader)
	}
	// The clip's timestamps start again in each segment.
	return hls.Segment{Media: media, Duration: t.SegmentDuration, IsDiscontinuity: true}
}
