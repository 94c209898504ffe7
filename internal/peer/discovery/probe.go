package discovery

import (
	"context"
	"time"

	"pollen/internal/protocol/wire"
)

// probeUplink sends up to byteLimit bytes of padding, until the coordinator has
// measured the rate. It returns bytes per second, or 0 without a measurement.
func (s *session) probeUplink(ctx context.Context, byteLimit int) int64 {
	if byteLimit <= 0 {
		return 0
	}
	defer time.AfterFunc(answerTimeout, func() { s.conn.Close() }).Stop()
	padding := &wire.Probe{Padding: make([]byte, wire.ProbePaddingBytes)}
	for range byteLimit / wire.ProbePaddingBytes {
		if len(s.estimates) > 0 || s.conn.Send(padding) != nil {
			break
		}
	}
	if s.conn.Send(&wire.Probe{}) != nil {
		return 0
	}
	select {
	case bytesPerSecond := <-s.estimates:
		return bytesPerSecond
	case <-s.closed:
	case <-ctx.Done():
	}
	return 0
}
