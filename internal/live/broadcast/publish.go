package broadcast

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"pollen/internal/live"
	"pollen/internal/live/hls"
	"pollen/internal/platform/trace"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/wire"
)

// maxShortPaddingCount short chunks bridge the wait for a late segment. After a whole chunk
// of padding it would have to wait so long that the players stall.
const maxShortPaddingCount = 3

// publisher is the goroutine that decides what the next chunk holds, and when.
type publisher struct {
	*broadcaster
	// earliest is the stream time before which nothing more is published, and
	// paddingDue the time at which padding replaces a segment that has not come.
	earliest, paddingDue time.Duration
	// shortPaddingCount is the number of short padding chunks that may still follow.
	shortPaddingCount int
	hasMedia          bool
	isDiscontinuous   bool
}

// publishStream ends the stream after the last segment. If ctx is cancelled, it only stops.
func (b *broadcaster) publishStream(ctx context.Context, pending []hls.Segment) (err error) {
	// A viewer plays no chunk from before its origin's first clock sample.
	select {
	case <-b.sampled:
		time.Sleep(b.readStreamTime() / 2) // for the other origins
	case <-time.After(b.config.ChunkDuration / 2):
	}
	p := &publisher{broadcaster: b, hasMedia: b.config.IsStandby, isDiscontinuous: true}
	if pending != nil {
		err = p.publishSegment(ctx, pending)
	}
	if err == nil {
		err = p.publishSegments(ctx)
	}
	if ctx.Err() != nil {
		return err
	}
	return errors.Join(err, p.publishChunks(ctx, nil, true))
}

func (p *publisher) publishSegments(ctx context.Context) (err error) {
	for err == nil && ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case segment, ok := <-p.segments:
			if !ok {
				return nil
			}
			err = p.publishSegment(ctx, segment)
		case <-time.After(p.paddingDue - p.readStreamTime()):
			err = p.publishChunks(ctx, nil, false)
		}
	}
	return err
}

// publishSegment refuses a first segment that cannot be seeded. Once the audience is
// watching, it only warns.
func (p *publisher) publishSegment(ctx context.Context, renditions []hls.Segment) error {
	stream := p.getStream()
	err := checkSegment(stream, renditions, p.config.Budget)
	if err != nil && !p.hasMedia {
		return fmt.Errorf("the encoder's first segment: %w", err)
	}
	isSkipped := len(renditions[0].Media) == 0
	if err != nil {
		p.config.Logger.Warn("viewers may miss a segment", "segment", stream.NextSegment, "skipped", isSkipped, "cause", err)
	}
	renditions[0].IsDiscontinuity = renditions[0].IsDiscontinuity || p.isDiscontinuous
	p.hasMedia, p.isDiscontinuous = true, isSkipped
	if isSkipped {
		return nil
	}
	return p.publishChunks(ctx, renditions, false)
}

// checkSegment empties each of renditions that is too large for a chunk.
func checkSegment(stream live.Stream, renditions []hls.Segment, budgetRate int64) error {
	var sizeErr, durationErr error
	duration, rates := renditions[0].Duration, make([]int64, len(renditions))
	for rendition, segment := range renditions {
		size, limit := encodePayload(segment).Size(), live.MaxDataPieceCount*stream.SelectRendition(rendition).PieceSize()
		rates[rendition] = int64(float64(size) / max(duration, stream.ChunkDuration).Seconds())
		if size > limit {
			renditions[rendition], sizeErr = hls.Segment{}, fmt.Errorf("it has %d bytes, but the limit at the stated bitrate is %d", size, limit)
		}
	}
	if duration > getMaxSegmentDuration(stream) {
		durationErr = fmt.Errorf("it lasts %v, expected %v; set the encoder's segment duration and keyframe interval", duration, stream.ChunkDuration)
	}
	return cmp.Or(sizeErr, durationErr, checkBudget(stream, rates, budgetRate))
}

func encodePayload(segment hls.Segment) live.Payload {
	return live.Payload{InitSection: segment.InitSection, Media: segment.Media, Tracks: hls.EncodeTracks(segment.Tracks)}
}

func getMaxSegmentDuration(stream live.Stream) time.Duration { return stream.ChunkDuration * 3 / 2 }

// publishChunks publishes one chunk of each rendition, which is padding if it has no segment.
func (p *publisher) publishChunks(ctx context.Context, segments []hls.Segment, isLast bool) (err error) {
	stream := p.getStream()
	renditions := make([]hls.Segment, stream.RenditionCount())
	hasMedia := copy(renditions, segments) > 0
	advanced := stream
	advanced.NextSequence, advanced.IsEnded = stream.NextSequence+uint64(len(renditions)), isLast
	if hasMedia {
		advanced.NextSegment++
	}
	history := feedHistory{epochs: p.describeAnnouncement().EarlierEpochs}
	if err := history.saveWithStream(p.config.Host.FS(), p.config.StateDirectory, advanced); err != nil {
		return err
	}
	if !wait.Sleep(ctx, p.earliest-p.readStreamTime()) { // No origin would take the chunks.
		return history.saveWithStream(p.config.Host.FS(), p.config.StateDirectory, stream)
	}
	base := renditions[0]
	if hasMedia {
		p.shortPaddingCount = maxShortPaddingCount
	} else if p.shortPaddingCount > 0 && !isLast {
		p.shortPaddingCount--
		base.Duration = stream.MinChunkSpacing()
	}
	header := live.Header{
		Epoch: stream.Epoch, Segment: stream.NextSegment, Published: p.readStreamTime(),
		Duration: base.Duration, IsDiscontinuity: base.IsDiscontinuity, IsLast: isLast,
		TargetDuration: min(max(base.TargetDuration, stream.ChunkDuration), getMaxSegmentDuration(stream)).Round(time.Second),
	}
	p.planNextChunk(stream, header, hasMedia)
	if hasMedia {
		p.config.Trace.Record(trace.Event{
			Kind: trace.ChunkPublished, Content: uint64(wire.LiveContent), Sequence: header.Segment, Piece: header.Epoch, Length: uint32(stream.Deadline.Milliseconds()),
		})
		p.config.Logger.Info("published a segment", "index", header.Segment-header.Epoch, "bytes", len(base.Media), "discontinuity", header.IsDiscontinuity)
	}
	chunks := make([]*live.Chunk, len(renditions))
	for rendition, segment := range renditions {
		header.Sequence = stream.NextSequence + uint64(rendition)
		if chunks[rendition], err = live.SignChunk(p.config.Feed, stream, header, encodePayload(segment)); err != nil {
			return err
		}
	}
	p.addChunks(chunks, advanced)
	return nil
}

// planNextChunk lets a backlog of segments drain only slightly faster than real
// time, because neither the budget nor the uplinks can carry a burst.
func (p *publisher) planNextChunk(stream live.Stream, header live.Header, hasMedia bool) {
	duration := min(cmp.Or(header.Duration, stream.ChunkDuration), 2*stream.ChunkDuration)
	p.earliest = header.Published + max(duration*19/20, stream.MinChunkSpacing())
	p.paddingDue = header.Published + duration
	if hasMedia {
		p.paddingDue = header.Published + max(duration, stream.ChunkDuration) + stream.ChunkDuration/4
	}
}

func (b *broadcaster) addChunks(chunks []*live.Chunk, advanced live.Stream) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for len(b.recent) > 0 && chunks[0].Published-b.recent[0].Published > b.stream.Deadline {
		b.recent = b.recent[1:]
	}
	b.recent, b.stream = append(b.recent, chunks...), advanced
	b.published.Notify()
}
