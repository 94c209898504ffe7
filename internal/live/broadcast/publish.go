package broadcast

import (
	"context"
	"errors"
	"fmt"
	"time"

	"pollen/internal/live"
	"pollen/internal/live/hls"
	"pollen/internal/platform/trace"
	"pollen/internal/protocol/wire"
)

// publisher is the goroutine that decides what the next chunk holds, and when.
type publisher struct {
	*broadcaster
	// earliest is the stream time before which nothing more is published, and
	// paddingDue the time at which padding replaces a segment that has not come.
	earliest, paddingDue time.Duration
	hasMedia             bool
	isDiscontinuous      bool
}

// publishStream ends the stream after the last segment. If ctx is cancelled, it only stops.
func (b *broadcaster) publishStream(ctx context.Context, pending []hls.Segment) (err error) {
	// A viewer plays no chunk from before its origin's first clock sample.
	select {
	case <-b.sampled:
		time.Sleep(b.readStreamTime() / 2) // for the other origins
	case <-time.After(b.config.ChunkDuration / 2):
	}
	p := &publisher{broadcaster: b, isDiscontinuous: true}
	for _, segment := range pending {
		err = errors.Join(err, p.publishSegment(segment))
	}
	if err == nil {
		err = p.publishSegments(ctx)
	}
	if ctx.Err() != nil {
		return err
	}
	return errors.Join(err, p.publishChunk(hls.Segment{}, true))
}

func (p *publisher) publishSegments(ctx context.Context) (err error) {
	for err == nil && ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case segment, ok := <-p.segments:
			if !ok {
				return nil
			}
			err = p.publishSegment(segment)
		case <-time.After(p.paddingDue - p.readStreamTime()):
			err = p.publishChunk(hls.Segment{}, false)
		}
	}
	return err
}

// publishSegment refuses a first segment that cannot be seeded. Once the audience is
// watching, it only warns.
func (p *publisher) publishSegment(segment hls.Segment) error {
	stream := p.getStream()
	size := len(segment.InitSection) + len(segment.Media)
	err := checkBudget(stream, float64(size)/max(segment.Duration, stream.ChunkDuration).Seconds(), p.config.Budget)
	isTooLarge := stream.CountDataPieces(size) > live.MaxDataPieceCount
	if isTooLarge {
		err = fmt.Errorf("it has %d bytes, but the limit at the stated bitrate is %d", size, live.MaxDataPieceCount*stream.PieceSize())
	} else if segment.Duration > getMaxSegmentDuration(stream) {
		err = fmt.Errorf("it lasts %v, expected %v; set the encoder's segment duration and keyframe interval", segment.Duration, stream.ChunkDuration)
	}
	if err != nil && !p.hasMedia {
		return fmt.Errorf("the encoder's first segment: %w", err)
	}
	if err != nil {
		p.config.Logger.Warn("viewers may miss a segment", "segment", stream.NextSegment, "skipped", isTooLarge, "cause", err)
	}
	segment.IsDiscontinuity = segment.IsDiscontinuity || p.isDiscontinuous
	p.hasMedia, p.isDiscontinuous = true, isTooLarge
	if isTooLarge {
		return nil
	}
	return p.publishChunk(segment, false)
}

func getMaxSegmentDuration(stream live.Stream) time.Duration { return stream.ChunkDuration * 3 / 2 }

// publishChunk publishes segment, or padding if it is empty.
func (p *publisher) publishChunk(segment hls.Segment, isLast bool) error {
	stream := p.getStream()
	advanced := stream
	advanced.NextSequence++
	if len(segment.Media) > 0 {
		advanced.NextSegment++
	}
	history := feedHistory{epochs: p.describeAnnouncement().EarlierEpochs}
	if err := history.saveWithStream(p.config.Host.FS(), p.config.StateDirectory, advanced); err != nil {
		return err
	}
	time.Sleep(p.earliest - p.readStreamTime())
	header := live.Header{
		Epoch: stream.Epoch, Sequence: stream.NextSequence, Segment: stream.NextSegment, Published: p.readStreamTime(),
		Duration: segment.Duration, IsDiscontinuity: segment.IsDiscontinuity, IsLast: isLast,
		TargetDuration: min(max(segment.TargetDuration, stream.ChunkDuration), getMaxSegmentDuration(stream)).Round(time.Second),
	}
	p.planNextChunk(stream, header)
	if len(segment.Media) > 0 {
		p.config.Trace.Record(trace.Event{
			Kind: trace.ChunkPublished, Content: uint64(wire.LiveContent), Sequence: header.Segment, Piece: header.Epoch, Length: uint32(stream.Deadline.Milliseconds()),
		})
		p.config.Logger.Info("published a segment", "index", header.Segment-header.Epoch, "bytes", len(segment.Media), "discontinuity", header.IsDiscontinuity)
	}
	chunk, err := live.SignChunk(p.config.Feed, stream, header, segment.InitSection, segment.Media)
	if err == nil {
		p.addChunk(chunk)
	}
	return err
}

// planNextChunk lets a backlog of segments drain only slightly faster than real
// time, because neither the budget nor the uplinks can carry a burst.
func (p *publisher) planNextChunk(stream live.Stream, header live.Header) {
	duration, tolerance := min(header.Duration, 2*stream.ChunkDuration), stream.ChunkDuration/4
	if duration == 0 {
		duration, tolerance = stream.ChunkDuration, 0
	}
	p.earliest = header.Published + max(duration*19/20, stream.MinChunkSpacing())
	p.paddingDue = header.Published + max(duration, stream.ChunkDuration) + tolerance
}

func (b *broadcaster) addChunk(chunk *live.Chunk) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for len(b.recent) > 0 && chunk.Published-b.recent[0].Published > b.stream.Deadline {
		b.recent = b.recent[1:]
	}
	b.recent = append(b.recent, chunk)
	b.stream.NextSequence, b.stream.NextSegment, b.stream.IsEnded = chunk.Sequence+1, chunk.NextSegment(), chunk.IsLast
	b.published.Notify()
}
