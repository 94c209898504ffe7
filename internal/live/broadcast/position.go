package broadcast

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"pollen/internal/live"
	"pollen/internal/protocol/wire"
)

// position is a live.SourcePosition on the local clock, which replaces its Age.
type position struct {
	live.SourcePosition
	// writtenAt is valid only if isDated is set.
	writtenAt time.Duration
	isDated   bool
}

// describe returns the position with its age at now.
func (p position) describe(now time.Duration) live.SourcePosition {
	if p.Age = 0; p.isDated {
		p.Age = max(1, now-p.writtenAt)
	}
	return p.SourcePosition
}

// merge returns the later of two positions.
func (p position) merge(other position) position {
	if other.NextSegment > p.NextSegment || other.NextSegment == p.NextSegment && !p.isDated {
		return other
	}
	return p
}

func (p position) hasFingerprintOf(segment queuedSegment) bool {
	return slices.Contains(p.Fingerprints, segment.Fingerprint)
}

// advance returns the position after segment of encoderRun, which got the number before nextSegment.
func (p position) advance(segment queuedSegment, encoderRun uint32, nextSegment uint64) position {
	if p.EncoderRun != encoderRun {
		p = position{}
	}
	if segment.Fingerprint != 0 {
		kept := p.Fingerprints[max(0, len(p.Fingerprints)+1-live.MaxFingerprintCount):]
		p.Fingerprints, p.FingerprintSequence = append(slices.Clone(kept), segment.Fingerprint), segment.Sequence
	}
	p.NextSegment, p.EncoderRun, p.MediaSequence, p.Duration = nextSegment, encoderRun, segment.Sequence, segment.Duration
	p.writtenAt, p.isDated = segment.writtenAt, true
	return p
}

// encoderIdentity links the Run of this feed's source to the encoder run that viewers know.
type encoderIdentity struct {
	sourceRun  int
	encoderRun uint32
	isKnown    bool
}

// isSourceOf reports whether segment is known to be of the encoder run of last.
func (e encoderIdentity) isSourceOf(last position, segment queuedSegment) bool {
	return e.isKnown && e.sourceRun == segment.Run && e.encoderRun == last.EncoderRun
}

// recognizeEncoder identifies the source's run if this feed has read a segment that last lists.
func (f *feed) recognizeEncoder(last position) {
	for _, segment := range f.backlog.listSegments(f.config.Host.LocalTime()) {
		if segment.Run >= f.encoder.sourceRun && last.hasFingerprintOf(segment) {
			f.encoder = encoderIdentity{segment.Run, last.EncoderRun, true}
		}
	}
}

// searchPlaylist identifies the run of segment if its playlist still has the segment of last.
func (f *feed) searchPlaylist(ctx context.Context, last position, segment queuedSegment) {
	if f.encoder.isSourceOf(last, segment) || len(last.Fingerprints) == 0 {
		return
	}
	if f.findFingerprint(ctx, segment.Run, last.FingerprintSequence) == last.Fingerprints[len(last.Fingerprints)-1] {
		f.encoder = encoderIdentity{segment.Run, last.EncoderRun, true}
	}
}

func (f *feed) findFingerprint(ctx context.Context, run int, sequence uint64) uint32 {
	ctx, cancel := context.WithTimeout(ctx, f.config.ChunkDuration/4)
	defer cancel()
	return f.config.Source.FindFingerprint(ctx, run, sequence)
}

// identifyEncoder returns the encoder run of segment. A new one is named after media sequence zero if that is listed, and else after
// the first that was read, so that broadcasters without contact agree. An encoder that restarts can repeat that segment, so the name must not be among ranges.
func (f *feed) identifyEncoder(ctx context.Context, segment queuedSegment, streamID uint64, ranges []wire.SegmentRange) uint32 {
	if f.encoder.encoderRun == 0 || f.encoder.sourceRun != segment.Run {
		if segment.Sequence > 0 {
			segment.firstFingerprint = cmp.Or(f.findFingerprint(ctx, segment.Run, 0), segment.firstFingerprint)
		}
		run := segment.firstFingerprint
		if !segment.IsDated { // The encoder of a later stream can have the same output.
			run += uint32(streamID)
		}
		if segment.firstFingerprint == 0 || run == 0 || slices.ContainsFunc(ranges, func(segments wire.SegmentRange) bool { return segments.EncoderRun == run }) {
			run = 1 + f.config.Host.NewRandom().Uint32N(math.MaxUint32)
		}
		f.encoder = encoderIdentity{segment.Run, run, true}
	}
	return f.encoder.encoderRun
}

// canFollow reports whether segment comes after last. Within one encoder run that is exact.
func (f *feed) canFollow(last position, segment queuedSegment) bool {
	if f.encoder.isSourceOf(last, segment) {
		return segment.Sequence > last.MediaSequence
	}
	return segment.Run >= f.encoder.sourceRun && f.backlog.isOwed(segment)
}

// hasSegmentToPublish reports whether the backlog has a live segment that can follow the known position.
func (f *feed) hasSegmentToPublish() bool {
	return slices.ContainsFunc(f.backlog.listSegments(f.config.Host.LocalTime()), func(segment queuedSegment) bool {
		return len(segment.Renditions) > 0 && f.canFollow(f.history.position, segment)
	})
}

// mergeObservation adds observed to the history. Another broadcaster's new segment covers the time up to its end, so
// a segment of a different encoder follows it only if at most a sixth of it is earlier. No count depends on that.
func (f *feed) mergeObservation(observed observation) {
	previous := f.history.position
	f.history = f.history.mergeObservation(observed)
	if last := f.history.position; last.NextSegment > previous.NextSegment && (last.isDated || f.config.IsStandby) {
		f.backlog.raiseOwedSince(last.writtenAt + last.Duration*5/6)
	}
}
