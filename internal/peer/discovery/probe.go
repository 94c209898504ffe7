package discovery

import (
	"context"
	"time"

	"pollen/internal/platform/wait"
	"pollen/internal/protocol/match"
	"pollen/internal/protocol/wire"
)

const (
	// distantRoundTrip is the round-trip time above which a probe takes about a second and ends
	// within TCP slow start. The member then connects to its first partners meanwhile.
	distantRoundTrip = 75 * time.Millisecond
	// minPaddingCount gives the coordinator two arrivals in the second half of the probe.
	minPaddingCount = 4
	// initialProbeWindow, in bytes, is about the initial congestion window at an MTU of 1,500.
	initialProbeWindow = 2 * wire.ProbePaddingBytes
	// A poll for acknowledgements pauses for 1/probePollDivisor of the probe's time so far, and at least minProbePause.
	probePollDivisor = 16
	minProbePause    = time.Millisecond
)

func (s *session) isDistant() bool { return s.conn.InitialRoundTrip() > distantRoundTrip }

// AwaitProbe blocks while a probe fills the uplink, or until ctx is done.
func (s *Service) AwaitProbe(ctx context.Context) {
	if ended := s.probeEnded.Load(); ended != nil {
		select {
		case <-*ended:
		case <-ctx.Done():
		}
	}
}

// measureUploadRate probes the uplink with up to byteLimit bytes and adopts the result, if any.
func (s *Service) measureUploadRate(ctx context.Context, session *session, byteLimit int) {
	if byteLimit <= 0 {
		return
	}
	ended := make(chan struct{})
	defer close(ended)
	s.probeEnded.Store(&ended)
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

// probeUplink sends up to byteLimit bytes of padding, until the coordinator has measured the rate, and
// waits for the router's queue to drain. It returns bytes per second, or 0 without a measurement.
func (s *session) probeUplink(ctx context.Context, byteLimit int) (bytesPerSecond int64) {
	ctx, cancel := s.conn.BindContext(ctx)
	defer cancel()
	defer time.AfterFunc(answerTimeout, func() { s.conn.Close() }).Stop()
	start := time.Now()
	if s.sendPadding(ctx, start, byteLimit/wire.ProbePaddingBytes); s.conn.Send(&wire.Probe{}) != nil {
		return 0
	}
	select {
	case bytesPerSecond = <-s.estimates:
	case <-s.closed:
	case <-ctx.Done():
	}
	for bytesPerSecond > 0 && s.conn.CountUnacknowledged() > initialProbeWindow && pauseProbe(ctx, start) {
	}
	return bytesPerSecond
}

// sendPadding sends up to maxCount messages, and keeps the unacknowledged bytes within initialProbeWindow of the acknowledged
// ones. A socket would otherwise take many seconds of a slow uplink at once (journal/where-the-time-goes.md).
func (s *session) sendPadding(ctx context.Context, start time.Time, maxCount int) {
	padding, duration := &wire.Probe{Padding: make([]byte, wire.ProbePaddingBytes)}, match.MaxProbeDuration+2*s.conn.InitialRoundTrip()
	for sentCount := 0; sentCount < maxCount && len(s.estimates) == 0; {
		unacknowledgedBytes := s.conn.CountUnacknowledged()
		acknowledgedBytes := sentCount*wire.ProbePaddingBytes - unacknowledgedBytes
		switch {
		case sentCount >= minPaddingCount && time.Since(start) >= duration:
			return
		case unacknowledgedBytes > initialProbeWindow+acknowledgedBytes:
			if !pauseProbe(ctx, start) {
				return
			}
		case s.conn.Send(padding) != nil:
			return
		default:
			sentCount++
		}
	}
}

func pauseProbe(ctx context.Context, start time.Time) bool {
	return wait.Sleep(ctx, max(time.Since(start)/probePollDivisor, minProbePause))
}
