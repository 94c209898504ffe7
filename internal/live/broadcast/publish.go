package broadcast

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"pollen/internal/live"
	"pollen/internal/live/hls"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/trace"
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
	isDiscontinuous   bool
	// ageTolerance extends the backlog's maxAge for the next segment.
	ageTolerance time.Duration

	// hasResumed is false until a segment has continued the position of the previous run.
	hasResumed bool
	// Once hasResumed is set, position is that of the last segment taken, and ranges has this run's latest numbers.
	position position
	ranges   []wire.SegmentRange
	// skipped is the last segment that was taken before hasResumed.
	skipped queuedSegment
	// missedCount is the number of segments taken since the last chunk that will get none.
	missedCount int
}

// publishStream ends the stream after the last segment. If ctx is cancelled or it fails, it only stops.
func (b *broadcaster) publishStream(ctx context.Context) (err error) {
	// A viewer plays no chunk from before its origin's first clock sample.
	select {
	case <-b.sampled:
		time.Sleep(b.readStreamTime() / 2) // for the other origins
	case <-time.After(b.config.ChunkDuration / 2):
	}
	p := &publisher{broadcaster: b, isDiscontinuous: true}
	for err == nil && ctx.Err() == nil && !p.getStream().IsEnded {
		changed, isSourceEnded := p.backlog.changed.Changed(), p.backlog.isSourceEnded()
		if segment := p.takeSegment(ctx); len(segment.Renditions) > 0 || isSourceEnded || p.readStreamTime() >= p.paddingDue {
			err = p.publishChunks(ctx, segment, isSourceEnded && len(segment.Renditions) == 0)
			continue
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-time.After(p.paddingDue - p.readStreamTime()):
		}
	}
	if err != nil {
		wait.Sleep(ctx, p.earliest-p.readStreamTime()) // The previous chunk may be on its way.
	}
	return err
}

// takeSegment returns the next segment to publish, or else one without renditions. It counts
// those before it as missed, except for what an earlier run has accounted for.
func (p *publisher) takeSegment(ctx context.Context) queuedSegment {
	for {
		segment, isFound := p.backlog.takeSegment(max(p.config.Host.LocalTime(), p.startedAt+p.earliest) - p.ageTolerance)
		if !isFound {
			return queuedSegment{}
		}
		isSameRun := p.encoder.isSourceOf(p.position, segment)
		if !p.hasResumed {
			streamID := p.getStream().ID
			p.position = p.getHistory().position
			p.recognizeEncoder(p.position, streamID)
			p.searchPlaylist(ctx, p.position, streamID, segment)
			isSameRun = p.encoder.isSourceOf(p.position, segment) && p.position.NextSegment > streamID
			p.hasResumed = p.canFollow(p.position, segment) && (isSameRun || segment.hadMedia)
		}
		if isSameRun && segment.IsLast {
			p.backlog.close()
		}
		if !p.hasResumed {
			p.skipped = segment
			continue
		}
		encoderRun := p.identifyEncoder(ctx, segment, p.getStream().ID, slices.Concat(p.getHistory().ranges, p.ranges))
		if first := p.position.MediaSequence + 1; isSameRun && first < segment.Sequence {
			p.numberSegments(encoderRun, first, segment.Sequence-first, true)
		}
		nextSegment := p.numberSegments(encoderRun, segment.Sequence, 1, len(segment.Renditions) == 0)
		if p.position = p.position.advance(segment, encoderRun, nextSegment); len(segment.Renditions) > 0 {
			return segment
		}
	}
}

// numberSegments gives count segments from mediaSequence on the next numbers, and returns the one after those.
func (p *publisher) numberSegments(encoderRun uint32, mediaSequence, count uint64, areLost bool) uint64 {
	stream := p.getStream()
	number, last := stream.NextSegment+uint64(p.missedCount), p.getLastRange()
	isContinuous := last.EncoderRun == encoderRun && last.MediaSequence(number) == mediaSequence
	if !isContinuous || areLost && last.FirstSegment+last.LostCount < number {
		// A viewer from an earlier epoch's pre-roll has missed what the encoder wrote before this feed opened it.
		startsLate := len(p.ranges) == 0 && p.skipped.Duration != 0 && !p.skipped.hadMedia && p.skipped.Run == p.encoder.sourceRun && p.skipped.Sequence+1 == mediaSequence
		if last.EncoderRun != encoderRun && (p.position.NextSegment > stream.ID || startsLate) {
			last.RestartCount++
		}
		last = wire.SegmentRange{
			FirstSegment: number, EncoderRun: encoderRun, FirstMediaSequence: mediaSequence, EarlierCount: number - stream.Epoch, RestartCount: last.RestartCount,
		}
	}
	if last.NextSegment = number + count; areLost {
		last.LostCount, p.missedCount = last.LostCount+count, p.missedCount+int(count)
	}
	p.ranges = live.MergeRanges(p.ranges, last)
	return last.NextSegment
}

func (p *publisher) getLastRange() wire.SegmentRange {
	if len(p.ranges) == 0 {
		return wire.SegmentRange{}
	}
	return p.ranges[len(p.ranges)-1]
}

// checkSegment empties each of renditions that is too large for a chunk.
func checkSegment(stream live.Stream, renditions []hls.Segment, budgetRate int64) error {
	var sizeErr error
	duration, rates := renditions[0].Duration, make([]int64, len(renditions))
	for rendition, segment := range renditions {
		size, limit := encodePayload(segment).Size(), live.MaxDataPieceCount*stream.SelectRendition(rendition).PieceSize()
		rates[rendition] = int64(float64(size) / max(duration, stream.MinChunkSpacing()).Seconds())
		if size > limit {
			renditions[rendition], sizeErr = hls.Segment{}, fmt.Errorf("it has %d bytes, but the limit at the stated bitrate is %d", size, limit)
		}
	}
	return cmp.Or(sizeErr, checkBudget(stream, rates, budgetRate))
}

func encodePayload(segment hls.Segment) live.Payload {
	return live.Payload{InitSection: segment.InitSection, Media: segment.Media, Tracks: hls.EncodeTracks(segment.Tracks)}
}

func getMaxSegmentDuration(stream live.Stream) time.Duration { return stream.ChunkDuration * 3 / 2 }

// reserveNumbers returns stream after one publication, and after segmentCount segments, played or missed.
func reserveNumbers(stream live.Stream, segmentCount int) live.Stream {
	step := uint64(stream.RenditionCount())
	stream.NextSegment += uint64(segmentCount)
	stream.NextSequence += step
	if stream.NextSequence < stream.NextSegment { // The next epoch must exceed every segment number.
		stream.NextSequence += (stream.NextSegment - stream.NextSequence + step - 1) / step * step
	}
	return stream
}

// publishChunks publishes one chunk of each rendition, which is padding if segment has none.
func (p *publisher) publishChunks(ctx context.Context, segment queuedSegment, isLast bool) (err error) {
	if !wait.Sleep(ctx, p.earliest-p.readStreamTime()) {
		return nil
	}
	stream, history, startTime := p.getStream(), p.getHistory(), p.readStreamTime()
	advanced := reserveNumbers(stream, p.missedCount+min(1, len(segment.Renditions)))
	if p.hasResumed {
		history.position, history.ranges = p.position, live.MergeRanges(history.ranges, p.ranges...)
	}
	advanced.IsEnded = isLast
	p.traceNumbers(trace.SegmentNumbered, stream)
	if err := history.saveWithStream(p.config.Host, p.config.StateDirectory, advanced); err != nil {
		return err
	}
	published := p.readStreamTime()
	if len(segment.Renditions) > 0 && p.backlog.isStale(p.startedAt+published-p.ageTolerance, segment) { // The process or its disk has paused.
		segment.Renditions = nil
		p.missedCount++
	}
	renditions := make([]hls.Segment, stream.RenditionCount())
	hasMedia := copy(renditions, segment.Renditions) > 0
	base := renditions[0]
	if hasMedia {
		p.shortPaddingCount = maxShortPaddingCount
	} else if p.shortPaddingCount > 0 && !isLast {
		p.shortPaddingCount--
		base.Duration = stream.MinChunkSpacing()
	}
	header := live.Header{
		Epoch: stream.Epoch, Segment: stream.NextSegment + uint64(p.missedCount), Range: p.getLastRange(), Fingerprint: segment.Dated, Published: published,
		Duration: base.Duration, IsDiscontinuity: hasMedia && (base.IsDiscontinuity || p.isDiscontinuous || p.missedCount > 0), IsLast: isLast,
		TargetDuration: min(max(base.TargetDuration, stream.ChunkDuration), getMaxSegmentDuration(stream)).Round(time.Second),
	}
	if !p.hasPublishedSegment {
		header.PieceSize = live.EntryPieceSize
	}
	p.planNextChunk(stream, header, startTime, hasMedia)
	p.ageTolerance = p.computeAgeTolerance(segment, published, history.position)
	p.traceNumbers(trace.ChunkPublished, stream)
	if p.missedCount > 0 {
		p.config.Logger.Warn("segments of the encoder were lost or are too old; viewers count them as missed", "index", stream.NextSegment-stream.Epoch, "count", p.missedCount)
	}
	if hasMedia {
		p.hasPublishedSegment = true
		p.config.Logger.Info("published a segment", "index", header.Segment-header.Epoch, "bytes", len(base.Media), "discontinuity", header.IsDiscontinuity)
	}
	p.missedCount, p.isDiscontinuous = 0, !hasMedia && (p.isDiscontinuous || p.missedCount > 0)
	chunks := make([]*live.Chunk, len(renditions))
	for rendition, segment := range renditions {
		header.Sequence = advanced.NextSequence - uint64(len(renditions)-rendition)
		if chunks[rendition], err = live.SignChunk(p.config.Feed, stream, header, encodePayload(segment)); err != nil {
			return err
		}
	}
	p.addChunks(chunks, advanced, history)
	return nil
}

// traceNumbers records the numbers that follow those of stream.
func (p *publisher) traceNumbers(kind trace.Kind, stream live.Stream) {
	for _, segments := range p.ranges {
		for number := max(segments.FirstSegment, stream.NextSegment); number < segments.NextSegment; number++ {
			p.config.Trace.Record(trace.Event{
				Kind: kind, Content: uint64(wire.LiveContent), Sequence: number, Piece: stream.Epoch, Length: uint32(stream.Deadline.Milliseconds()),
				Offset: segments.EncoderRun, OtherPiece: segments.MediaSequence(number),
			})
		}
	}
}

// planNextChunk lets a backlog of segments drain only slightly faster than real
// time, because neither the budget nor the uplinks can carry a burst. startTime precedes the save of header.
func (p *publisher) planNextChunk(stream live.Stream, header live.Header, startTime time.Duration, hasMedia bool) {
	duration := min(cmp.Or(header.Duration, stream.ChunkDuration), 2*stream.ChunkDuration)
	p.earliest = max(startTime+duration*19/20, header.Published+stream.MinChunkSpacing())
	p.paddingDue = header.Published + duration
	if hasMedia {
		p.paddingDue = header.Published + max(duration, stream.ChunkDuration) + stream.ChunkDuration/4
	}
}

// computeAgeTolerance returns the ageTolerance after segment, or padding, was published. The first
// segment may wait behind the pre-roll, and a backlog that drains gets no gap, even from jitter or behind a long segment.
func (p *publisher) computeAgeTolerance(segment queuedSegment, published time.Duration, reached position) time.Duration {
	switch chunkDuration := p.config.ChunkDuration; {
	case len(segment.Renditions) > 0:
		excessAge := p.startedAt + published - segment.writtenAt - p.backlog.maxAge - segment.burstDelay
		return min(max(0, excessAge), chunkDuration) + min(max(0, segment.Duration-chunkDuration), chunkDuration) + chunkDuration/4
	case reached.NextSegment == 0:
		return chunkDuration
	default:
		return 0
	}
}

func (b *broadcaster) addChunks(chunks []*live.Chunk, advanced live.Stream, reached feedHistory) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for len(b.recent) > 0 && chunks[0].Published-b.recent[0].Published > b.stream.Deadline {
		b.recent = b.recent[1:]
	}
	advanced.ID = b.stream.ID
	b.recent, b.stream = append(b.recent, chunks...), advanced
	b.history.position, b.history.ranges = b.history.position.merge(reached.position), live.MergeRanges(b.history.ranges, reached.ranges...)
	b.published.Notify()
}
