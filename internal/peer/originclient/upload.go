package originclient

import (
	"context"
	"sync"
	"time"

	"pollen/internal/platform/wait"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/trace"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

// uploadBlockTimeout ends a connection that has died during an upload, which also blocks the writes of demands.
const uploadBlockTimeout = 2 * minReplyTimeout

// uploadQueue divides what an origin has requested among the connections of a session. It is safe for concurrent use.
type uploadQueue struct {
	changed wait.Signal

	mutex                      sync.Mutex
	requestedBytes, takenBytes int64
	// isNeeded is false while the member's demand needs no upload, which would only delay its swaps.
	isNeeded bool
	// emptyCount counts the times that a connection has found nothing to send.
	emptyCount int
}

func (q *uploadQueue) setRequest(request *wire.PackUploadRequest) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.requestedBytes = request.TotalBytes
	q.changed.Notify()
}

func (q *uploadQueue) setDemand(next *wire.PackDemand) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if isNeeded := next.Lag > 0 || next.IsStarved || next.IsEmpty; isNeeded != q.isNeeded {
		q.isNeeded = isNeeded
		q.changed.Notify()
	}
}

// takeBlock waits for a block to send. Its byteCount is zero once ctx is done.
func (q *uploadQueue) takeBlock(ctx context.Context) (byteCount int64, emptyCount int) {
	for ctx.Err() == nil {
		if byteCount, emptyCount = q.tryTakeBlock(); byteCount > 0 {
			q.changed.Notify() // Another connection may be waiting.
			return byteCount, emptyCount
		}
		select {
		case <-ctx.Done():
		case <-q.changed:
		}
	}
	return 0, 0
}

func (q *uploadQueue) tryTakeBlock() (byteCount int64, emptyCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.isNeeded || q.requestedBytes <= q.takenBytes {
		q.emptyCount++
		return 0, q.emptyCount
	}
	byteCount = min(q.requestedBytes-q.takenBytes, wire.BlockSize)
	q.takenBytes += byteCount
	return byteCount, q.emptyCount
}

// sendUploads sends the data that matches the origin's pieces until ctx is done, over further connections if one
// cannot fill the uplink. A failure closes the session's connection, whose receiver reports why it has ended.
func (s *session) sendUploads(ctx context.Context) {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	pacer, gauge := s.Endpoint.Uplink(), newUploadGauge()
	s.sendBlocks(ctx, s.conn, func(emptyCount int) {
		formerCount := gauge.connectionCount
		if rate := gauge.addSample(time.Now(), pacer.CountSentBytes(), emptyCount); rate > pacer.Rate() {
			pacer.SetEstimate(rate)
		}
		if gauge.isSettled {
			s.hasMeasuredUpload.Store(true)
		}
		for range gauge.connectionCount - formerCount {
			goroutines.Go(func() { s.runUploadConnection(ctx) })
		}
	})
}

func (s *session) runUploadConnection(ctx context.Context) {
	conn, err := s.Endpoint.DialServer(ctx, s.origin.Address, identity.RoleOrigin)
	if err != nil {
		return // The other connections send its part.
	}
	var receiver sync.WaitGroup
	defer receiver.Wait()
	receiver.Go(func() { _, _ = conn.Receive(); _ = conn.Close() }) // It passes the origin's delay feedback to the pacer, and expects nothing else.
	defer func() { _ = conn.Close() }()                             // Nothing waits for its data any more.
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()     // It ends a blocked write.
	if conn.Send(&wire.PackUpload{Content: wire.ContentID(s.header.ContentID())}) == nil {
		s.sendBlocks(ctx, conn, func(int) {})
	}
}

// sendBlocks calls onBlock before each block, with uploadQueue.emptyCount.
func (s *session) sendBlocks(ctx context.Context, conn *transport.Conn, onBlock func(emptyCount int)) {
	getFiller := sync.OnceValue(func() []byte { return make([]byte, wire.BlockSize) })
	for {
		byteCount, emptyCount := s.uploads.takeBlock(ctx)
		if byteCount == 0 {
			return
		}
		onBlock(emptyCount)
		if s.AwaitUplink != nil {
			s.AwaitUplink(ctx.Done())
		}
		s.Trace.Record(trace.Event{Kind: trace.UploadSent, Content: s.header.ContentID(), Length: uint32(byteCount)})
		timeout := time.AfterFunc(uploadBlockTimeout, func() { _ = conn.Close() }) // Send reports it.
		err := conn.Send(&wire.Block{Data: getFiller()[:byteCount]})
		if timeout.Stop(); err != nil {
			if conn != s.conn { // Its blocks are lost, so the counts start anew.
				_ = s.conn.Close()
			}
			return
		}
		s.hasReceived.Store(true) // The origin is silent until the upload has arrived.
	}
}
