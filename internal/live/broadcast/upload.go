package broadcast

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"pollen/internal/live"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

const (
	// maxPieceConnections carry the pieces for one origin. With 2% loss and a round trip of
	// 100 ms, one TCP connection carries about 1 Mbit/s (journal/live-feed.md).
	maxPieceConnections = 32
	// uploadSpeedup times the stream's rate is the pace of the pieces. Without one, all
	// connections would overflow the uplink's queue at once.
	uploadSpeedup = 4
	// queuePollInterval is how soon an overdue piece is replaced.
	queuePollInterval = 20 * time.Millisecond
)

// uploader sends the chunks to one origin for as long as its control connection lasts.
type uploader struct {
	*broadcaster
	address string
	// idleConnections has one channel for each connection that waits for a transfer.
	idleConnections chan chan<- transfer

	queueMutex sync.Mutex
	queue      *uploadQueue
	isBehind   bool
}

// uploadChunks starts with the recent chunks, which a restarted origin has lost. It returns
// once the last chunk is finished or ctx is cancelled.
func (b *broadcaster) uploadChunks(ctx context.Context, address string) {
	var connections sync.WaitGroup
	defer connections.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream := b.getStream()
	u := &uploader{broadcaster: b, address: address, idleConnections: make(chan chan<- transfer), queue: newUploadQueue(stream, b.config.Host.NewRandom())}
	pieceCount, byteCount := 0, 0
	for rendition := range stream.RenditionCount() {
		selected := stream.SelectRendition(rendition)
		count := selected.CountDataPieces(selected.NominalChunkSize())
		pieceCount, byteCount = pieceCount+count, byteCount+count*selected.PieceSize()
	}
	for range min(maxPieceConnections, pieceCount/2) {
		connections.Go(func() { u.maintainPieceConnection(ctx) })
	}
	u.dispatchTransfers(ctx, rate.NewLimiter(rate.Limit(uploadSpeedup*float64(byteCount)/stream.ChunkDuration.Seconds()), 2*live.MaxPieceSize))
}

func (u *uploader) dispatchTransfers(ctx context.Context, pacer *rate.Limiter) {
	var connection chan<- transfer
	for ctx.Err() == nil {
		recent, published := u.getRecentChunks()
		var poll <-chan time.Time
		if u.updateQueue(recent) {
			poll = time.After(queuePollInterval)
		} else if len(recent) > 0 && recent[len(recent)-1].IsLast {
			return
		}
		idleConnections := u.idleConnections
		if connection != nil {
			if next, ok := u.startTransfer(); ok {
				connection <- next
				connection, _ = nil, pacer.WaitN(ctx, next.PieceSize) // It fails only with ctx.
				continue
			}
			idleConnections = nil
		}
		select {
		case <-ctx.Done():
		case <-published:
		case <-poll:
		case connection = <-idleConnections:
		}
	}
}

// updateQueue reports whether any chunk is unfinished.
func (u *uploader) updateQueue(recent []*live.Chunk) bool {
	now, maxLag := u.readStreamTime(), u.getStream().MaxUploadTime()
	u.queueMutex.Lock()
	u.queue.addChunks(now, recent)
	lag, skipped := u.queue.measureLag(now), u.queue.skipLateChunks(now)
	isBusy := len(u.queue.uploads) > 0
	u.queueMutex.Unlock()

	if lag > maxLag && !u.isBehind {
		u.config.Logger.Warn("the upload to an origin is falling behind; lower the bitrate or use a better connection", "origin", u.address, "lag", lag.Round(time.Millisecond))
	} else if !isBusy && u.isBehind {
		u.config.Logger.Info("the upload to an origin has caught up", "origin", u.address)
	}
	u.isBehind = lag > maxLag || isBusy && u.isBehind
	for _, entry := range skipped {
		u.config.Logger.Warn("skipped a chunk that cannot reach an origin in time", "origin", u.address, "index", entry.Segment-entry.Epoch, "rendition", entry.Rendition(), "padding", entry.IsPadding())
	}
	return isBusy
}

func (u *uploader) startTransfer() (transfer, bool) {
	u.queueMutex.Lock()
	defer u.queueMutex.Unlock()
	return u.queue.startTransfer(u.readStreamTime())
}

func (u *uploader) finishTransfer(finished transfer, isReceived bool) {
	u.queueMutex.Lock()
	defer u.queueMutex.Unlock()
	u.queue.finishTransfer(u.readStreamTime(), finished, isReceived)
}

func (u *uploader) maintainPieceConnection(ctx context.Context) {
	backoff := wait.Backoff{Initial: redialDelay, Maximum: 4 * redialDelay, Jitter: 0.5, Entropy: u.config.Host}
	wait.Retry(ctx, backoff.DrawDelay, func(int) wait.Outcome {
		err := u.connectToOrigin(ctx, u.address, func(conn *transport.Conn) error { return u.sendPieces(ctx, conn) })
		u.config.Logger.Debug("a connection for pieces ended", "origin", u.address, "cause", err)
		return wait.Failed
	})
}

// sendPieces has one piece on its way at a time, so that a loss delays no other.
func (u *uploader) sendPieces(ctx context.Context, conn *transport.Conn) (err error) {
	for transfers := make(chan transfer, 1); err == nil; {
		select {
		case <-ctx.Done():
		case u.idleConnections <- transfers:
		}
		select {
		case <-ctx.Done():
			err = ctx.Err()
		case next := <-transfers:
			err = u.sendPiece(conn, next)
			u.finishTransfer(next, err == nil)
		}
	}
	return err
}

func (u *uploader) sendPiece(conn *transport.Conn, next transfer) error {
	piece, err := next.ReadPiece(next.index)
	if err == nil {
		_, err = exchangeMessages[*wire.LiveReceipt](conn, piece, u.config.Deadline/2)
	}
	if err != nil {
		return fmt.Errorf("send piece %d of chunk %d: %w", next.index, next.Sequence, err)
	}
	return nil
}
