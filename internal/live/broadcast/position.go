package broadcast

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"pollen/internal/live"
	"pollen/internal/live/hls"
	"pollen/internal/protocol/wire"
)

// maxCopyLag is how far a source with equal bytes may be behind and still count as a copy. A second encoder
// with the same title card looks the same, and a takeover would wait for it in silence.
const maxCopyLag = 10 * time.Second

// position is a live.SourcePosition on the local clock, which replaces its Age.
type position struct {
	live.SourcePosition
	// writtenAt is valid only if isDated is set.
	writtenAt time.Duration
	isDated   bool
	// learnedAt is the local time at which this feed first had the position.
	learnedAt time.Duration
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
	if other.NextSegment == p.NextSegment {
		other.learnedAt = p.learnedAt
	}
	if other.NextSegment > p.NextSegment || other.NextSegment == p.NextSegment && !p.isDated {
		return other
	}
	return p
}

// overlapsRunOf reports whether the Run of segment began before the encoder wrote the segment of p. A restarted encoder's cannot.
func (p position) overlapsRunOf(segment queuedSegment) bool {
	writtenBy := p.learnedAt
	if p.isDated {
		writtenBy = p.writtenAt
	}
	return (segment.writtenAt - writtenBy - p.Duration/2).Seconds() < float64(segment.Sequence)*max(p.Duration, segment.Duration).Seconds()
}

// advance returns the position after segment of encoderRun, which got the number before nextSegment.
func (p position) advance(segment queuedSegment, encoderRun uint32, nextSegment uint64) position {
	if p.EncoderRun != encoderRun {
		p = position{}
	}
	if segment.Content != 0 {
		all := slices.Compact(append(slices.Clone(p.Fingerprints), segment.Content, cmp.Or(segment.Dated, segment.Content)))
		p.Fingerprints, p.FingerprintSequence = all[max(0, len(all)-live.MaxFingerprintCount):], segment.Sequence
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
	// isPresumed reports that only equal bytes show the link, which a later segment may refute.
	isPresumed bool
}

// isSourceOf reports whether segment is known to be of the encoder run of last.
func (e encoderIdentity) isSourceOf(last position, segment queuedSegment) bool {
	return e.isKnown && e.sourceRun == segment.Run && e.encoderRun == last.EncoderRun
}

// recognizeEncoder compares the segments that this feed has read with last. streamID is that of the stream to be continued.
func (f *feed) recognizeEncoder(last position, streamID uint64) {
	for _, segment := range f.backlog.listSegments(f.config.Host.LocalTime()) {
		if segment.Sequence <= last.FingerprintSequence {
			lag := float64(last.FingerprintSequence-segment.Sequence) * segment.Duration.Seconds()
			f.compareFingerprints(last, streamID, segment, segment.Fingerprints, lag <= maxCopyLag.Seconds())
		}
	}
}

// searchPlaylist compares the segment of last with its counterpart in the playlist of segment, if that is still listed.
func (f *feed) searchPlaylist(ctx context.Context, last position, streamID uint64, segment queuedSegment) {
	if len(last.Fingerprints) > 0 && (!f.encoder.isSourceOf(last, segment) || f.encoder.isPresumed) {
		f.compareFingerprints(last, streamID, segment, f.findFingerprints(ctx, segment.Run, last.FingerprintSequence), true)
	}
}

// compareFingerprints decides whether the Run of segment, in which found was read, is the encoder run of last. An equal
// modification time proves that. Equal bytes also occur in a later run that opens with the same picture, so
// they count only within one stream, only if isRecent and both runs overlap in time, and only until a later segment differs.
func (f *feed) compareFingerprints(last position, streamID uint64, segment queuedSegment, found hls.Fingerprints, isRecent bool) {
	isLinked := f.encoder.isSourceOf(last, segment)
	switch {
	case found.Content == 0 || segment.Run < f.encoder.sourceRun || isLinked && !f.encoder.isPresumed:
	case found.Dated != 0 && slices.Contains(last.Fingerprints, found.Dated):
		f.encoder = encoderIdentity{sourceRun: segment.Run, encoderRun: last.EncoderRun, isKnown: true}
	case isRecent && slices.Contains(last.Fingerprints, found.Content) && last.NextSegment > streamID && last.overlapsRunOf(segment):
		f.encoder = encoderIdentity{sourceRun: segment.Run, encoderRun: last.EncoderRun, isKnown: true, isPresumed: true}
	case isLinked:
		f.encoder = encoderIdentity{sourceRun: segment.Run}
	}
}

func (f *feed) findFingerprints(ctx context.Context, run int, sequence uint64) hls.Fingerprints {
	ctx, cancel := context.WithTimeout(ctx, f.config.ChunkDuration/4)
	defer cancel()
	return f.config.Source.FindFingerprints(ctx, run, sequence)
}

// identifyEncoder returns the encoder run of segment. A new one is named after media sequence zero if that is listed, and else after
// the first that was read, so that broadcasters without contact agree. An encoder that restarts can repeat that segment, so the name must not be among ranges.
func (f *feed) identifyEncoder(ctx context.Context, segment queuedSegment, streamID uint64, ranges []wire.SegmentRange) uint32 {
	if f.encoder.encoderRun == 0 || f.encoder.sourceRun != segment.Run {
		first := segment.firstFingerprints
		if segment.Sequence > 0 {
			first = cmp.Or(f.findFingerprints(ctx, segment.Run, 0), first)
		}
		run := cmp.Or(first.Dated, first.Content+uint32(streamID)) // The encoder of a later stream can have the same output.
		if first.Content == 0 || run == 0 || slices.ContainsFunc(ranges, func(segments wire.SegmentRange) bool { return segments.EncoderRun == run }) {
			run = 1 + f.config.Host.NewRandom().Uint32N(math.MaxUint32)
		}
		f.encoder = encoderIdentity{sourceRun: segment.Run, encoderRun: run, isKnown: true}
	}
	f.encoder.isPresumed = false // Viewers now know the segment under this run.
	return f.encoder.encoderRun
}

// discardRun forgets the numbers of run, which reached no origin while another broadcaster advanced to other. Viewers would
// otherwise count that time twice.
func (f *feed) discardRun(run live.Stream, other position) {
	f.history.ranges = slices.DeleteFunc(slices.Clone(f.history.ranges), func(segments wire.SegmentRange) bool {
		return run.Epoch <= segments.FirstSegment && segments.FirstSegment < run.NextSegment
	})
	f.history.position = other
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
