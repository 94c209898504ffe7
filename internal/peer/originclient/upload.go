package originclient

import (
	"context"
	"time"

	"pollen/internal/platform/trace"
	"pollen/internal/protocol/wire"
)

// uploadBlockTimeout ends a connection that has died during an upload, which also blocks the writes of demands.
const uploadBlockTimeout = 2 * minReplyTimeout

// allowUpload stops an upload that the member's demand no longer needs, because it would delay swaps.
func (s *session) allowUpload(next *wire.PackDemand) {
	needsUpload := next.Lag > 0 || next.IsStarved || next.IsEmpty
	if s.needsUpload.Swap(needsUpload) != needsUpload {
		s.uploadRequested.Notify()
	}
}

// sendUploads sends the data that the origin requests to match its pieces, until ctx is done or the connection fails.
func (s *session) sendUploads(ctx context.Context) error {
	var filler []byte
	for sentBytes := int64(0); ; {
		dueBytes := s.requestedBytes.Load() - sentBytes
		if dueBytes <= 0 || !s.needsUpload.Load() {
			select {
			case <-ctx.Done():
				return nil
			case <-s.uploadRequested:
				continue
			}
		}
		if filler == nil {
			filler = make([]byte, wire.BlockSize)
		}
		if s.AwaitUplink != nil {
			s.AwaitUplink(ctx.Done())
		}
		block := &wire.Block{Data: filler[:min(dueBytes, wire.BlockSize)]}
		s.Trace.Record(trace.Event{Kind: trace.UploadSent, Content: s.header.ContentID(), Length: uint32(len(block.Data))})
		timeout := time.AfterFunc(uploadBlockTimeout, func() { _ = s.conn.Close() }) // The receiver gets any error.
		err := s.conn.Send(block)
		timeout.Stop()
		if err != nil {
			return err
		}
		sentBytes += int64(len(block.Data))
		s.hasReceived.Store(true) // The origin is silent until the upload has arrived.
	}
}
