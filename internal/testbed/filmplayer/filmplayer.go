// Package filmplayer reads a film as a player does, at a constant bitrate and with seeks, and measures its waits.
//
// It decodes nothing, and runs on the real clock or under testing/synctest.
package filmplayer

import (
	"context"
	"io"
	"math/rand/v2"
	"time"

	"pollen/internal/platform/wait"
)

const (
	// BufferTime is how much of the film a player reads before it starts or resumes, and ahead while it plays.
	BufferTime = 2 * time.Second
	chunkTime  = 250 * time.Millisecond
	// headerSize bytes precede the media of an MP4 file whose index is last.
	headerSize = 48
	// retryInterval follows a failed read, as when the member restarts.
	retryInterval = 250 * time.Millisecond
)

// Config describes one viewing.
type Config struct {
	Size int64
	// Bitrate is in bytes per second.
	Bitrate float64
	// IndexSize bytes at the end of the film are read after its header and before it starts, as in an MP4 file.
	IndexSize int64
	// The film is divided into SeekCount+1 equal parts. SegmentTime of each is played, or all of it if
	// that is zero: the first part first, and the others in random order.
	SeekCount   int
	SegmentTime time.Duration
	Random      *rand.Rand
	// Open returns the film from offset on.
	Open func(ctx context.Context, offset int64) (io.ReadCloser, error)
	// Check receives every byte that is read.
	Check func(offset int64, data []byte)
}

// Result has the waits of one viewing. One that was cut short counts up to that time.
type Result struct {
	// Waits has the time until the film starts, and then that of each seek.
	Waits   []time.Duration `json:"waits"`
	Played  time.Duration   `json:"played"`
	Stalled time.Duration   `json:"stalled"`
}

type player struct {
	Config
	ctx    context.Context
	body   io.ReadCloser // at offset, or nil
	offset int64
	chunk  []byte
	result Result
}

// Play returns when the viewing has ended or ctx is done.
func Play(ctx context.Context, config Config) Result {
	p := &player{Config: config, ctx: ctx, chunk: make([]byte, max(1, int(config.Bitrate*chunkTime.Seconds())))}
	defer p.seekTo(0)
	requested, firstOffset := time.Now(), int64(0)
	if config.IndexSize > 0 {
		firstOffset = headerSize
		p.readUntil(headerSize)
		p.seekTo(config.Size - config.IndexSize)
		p.readUntil(config.Size)
	}
	partSize := config.Size / int64(config.SeekCount+1)
	segmentSize := partSize
	if config.SegmentTime > 0 {
		segmentSize = min(partSize, p.countBytes(config.SegmentTime))
	}
	p.playSegment(requested, firstOffset, segmentSize)
	for _, index := range config.Random.Perm(config.SeekCount) {
		if start := int64(index+1) * partSize; ctx.Err() == nil {
			p.playSegment(time.Now(), start, start+segmentSize)
		}
	}
	return p.result
}

func (p *player) countBytes(duration time.Duration) int64 {
	return int64(p.Bitrate * duration.Seconds())
}

func (p *player) playSegment(requested time.Time, start, end int64) {
	p.seekTo(start)
	p.readUntil(min(start+p.countBytes(BufferTime), end))
	p.result.Waits = append(p.result.Waits, time.Since(requested))
	started, stalled := time.Now(), time.Duration(0)
	findDueTime := func() time.Time {
		return started.Add(stalled + time.Duration(float64(p.offset-start)/p.Bitrate*float64(time.Second)))
	}
	for p.offset < end && wait.Sleep(p.ctx, time.Until(findDueTime())-BufferTime) {
		dueTime, offset := findDueTime(), p.offset
		if p.readUntil(min(offset+int64(len(p.chunk)), end)); time.Now().After(dueTime) {
			p.readUntil(min(offset+p.countBytes(BufferTime), end))
			stalled += time.Since(dueTime)
		}
	}
	wait.Sleep(p.ctx, time.Until(findDueTime()))
	p.result.Played += time.Since(started) - stalled
	p.result.Stalled += stalled
}

func (p *player) seekTo(offset int64) {
	if p.offset = offset; p.body != nil {
		p.body.Close()
		p.body = nil
	}
}

// readUntil reads up to the offset end, and reconnects after an error.
func (p *player) readUntil(end int64) {
	for p.offset < end && p.ctx.Err() == nil {
		if err := p.readChunk(end); err != nil {
			p.seekTo(p.offset)
			wait.Sleep(p.ctx, retryInterval)
		}
	}
}

func (p *player) readChunk(end int64) error {
	if p.body == nil {
		body, err := p.Open(p.ctx, p.offset)
		if err != nil {
			return err
		}
		p.body = body
	}
	count, err := io.ReadFull(p.body, p.chunk[:min(int64(len(p.chunk)), end-p.offset)])
	p.Check(p.offset, p.chunk[:count])
	p.offset += int64(count)
	return err
}
