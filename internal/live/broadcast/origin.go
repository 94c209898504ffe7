package broadcast

import (
	"context"
	"slices"
	"time"

	"pollen/internal/live"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

const (
	redialDelay = 250 * time.Millisecond
	dialTimeout = 10 * time.Second
)

// deliverToOrigin delivers every chunk to one origin, reconnecting as needed, until the
// origin has acknowledged the last one or ctx is cancelled.
func (b *broadcaster) deliverToOrigin(ctx context.Context, address string) {
	lastFailure := ""
	wait.Retry(ctx, wait.Backoff{Initial: redialDelay, Maximum: redialDelay}.DrawDelay, func(int) wait.Outcome {
		err := b.deliverChunks(ctx, address)
		if err == nil || ctx.Err() != nil {
			return wait.Done
		}
		if err.Error() != lastFailure {
			lastFailure = err.Error()
			b.config.Logger.Warn("cannot deliver to an origin; retrying", "origin", address, "error", err)
		}
		return wait.Failed
	})
}

// deliverChunks starts with the recent chunks, which a restarted origin has lost.
func (b *broadcaster) deliverChunks(ctx context.Context, address string) error {
	dialContext, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := b.endpoint.DialServer(dialContext, address, identity.RoleOrigin)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if err := b.sendAndConfirm(conn, &wire.LiveStatus{Stream: b.getStream().Encode()}); err != nil {
		return err
	}
	for nextSequence := uint64(0); ; {
		chunk, err := b.waitForChunk(ctx, nextSequence)
		if err == nil {
			err = b.sendAndConfirm(conn, chunk.Message())
		}
		if err != nil || chunk.IsLast {
			return err
		}
		nextSequence = chunk.Sequence + 1
	}
}

// sendAndConfirm sends message, and answers clock probes until its receipt arrives.
func (b *broadcaster) sendAndConfirm(conn *transport.Conn, message wire.Message) error {
	defer time.AfterFunc(b.config.Deadline, func() { _ = conn.Close() }).Stop()
	for {
		if err := conn.Send(message); err != nil {
			return err
		}
		reply, err := conn.Receive()
		if _, isProbe := reply.(*wire.LiveProbe); !isProbe {
			return err
		}
		message = b.answerProbe()
	}
}

func (b *broadcaster) answerProbe() *wire.LiveStatus {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := b.readStreamTime()
	if b.pauseDetector.MeasurePause(b.config.Host) > 0 {
		b.lastJumpTime = now
	}
	return &wire.LiveStatus{Stream: b.stream.Encode(), IsReply: true, Time: now, EarlierEpochs: b.history.epochs, LastJumpTime: b.lastJumpTime}
}

func (b *broadcaster) waitForChunk(ctx context.Context, firstSequence uint64) (*live.Chunk, error) {
	for {
		recent, published := b.getRecentChunks()
		if index := slices.IndexFunc(recent, func(chunk *live.Chunk) bool { return chunk.Sequence >= firstSequence }); index >= 0 {
			return recent[index], nil
		}
		select {
		case <-published:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
