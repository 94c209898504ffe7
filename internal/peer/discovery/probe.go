package discovery

import (
	"context"
	"time"

	"pollen/internal/protocol/wire"
)

// distantRoundTrip is the round-trip time above which a probe takes about a second and ends
// within TCP slow start. The member then connects to its first partners meanwhile.
const distantRoundTrip = 75 * time.Millisecond

func (s *session) isDistant() bool { return s.conn.HandshakeDuration() > distantRoundTrip }

// measureUploadRate probes the uplink with up to byteLimit bytes and adopts the result, if any.
func (s *Service) measureUploadRate(ctx context.Context, session *session, byteLimit int) {
	bytesPerSecond := session.probeUplink(ctx, byteLimit)
	if bytesPerSecond <= 0 {
		return
	}
	s.config.Logger.Debug("probed the uplink", "bytes_per_second", bytesPerSecond)
	s.mutex.Lock()
	s.self.UploadRate = bytesPerSecond
	s.mutex.Unlock()
	if s.config.OnRateEstimate != nil {
		s.config.OnRateEstimate(bytesPerSecond)
	}
}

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
