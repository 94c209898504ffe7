package budget

import (
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// modelKernel records what its sockets put on the wire.
type modelKernel struct {
	mutex     sync.Mutex
	isPartial bool
	sockets   []*modelSocket
	emissions []emission
}

// modelSocket sends each write at once, and has it acknowledged after roundTrip unless its link is down.
type modelSocket struct {
	MeasuredSocket
	kernel                          *modelKernel
	roundTrip                       time.Duration
	isDown, isClosed                bool
	unacknowledged                  []emission // of payload
	wireBytes, retransmittedCount   int64
	writtenBytes, acknowledgedBytes int64
}

func (*modelSocket) RemoteAddr() net.Addr                         { return nil }
func (*modelSocket) SetKeepAliveConfig(net.KeepAliveConfig) error { return nil }
func (*modelSocket) SetLinger(int) error                          { return nil }
func (*modelSocket) LimitUnsentBytes(int) error                   { return nil }
func (*modelSocket) SetWriteDeadline(time.Time) error             { return nil }

func (s *modelSocket) Close() error {
	s.kernel.mutex.Lock()
	defer s.kernel.mutex.Unlock()
	s.isClosed = true
	return nil
}

func (s *modelSocket) Write(data []byte) (int, error) {
	s.kernel.mutex.Lock()
	defer s.kernel.mutex.Unlock()
	if s.isClosed {
		return 0, net.ErrClosed
	}
	s.unacknowledged, s.writtenBytes = append(s.unacknowledged, emission{time.Now(), len(data)}), s.writtenBytes+int64(len(data))
	s.emitLocked(len(data))
	return len(data), nil
}

func (s *modelSocket) emitLocked(payloadBytes int) {
	wireBytes := payloadBytes + divideRoundingUp(payloadBytes, assumedSegmentSize)*ipv6HeaderBytes
	s.wireBytes += int64(wireBytes)
	s.kernel.emissions = append(s.kernel.emissions, emission{time.Now(), wireBytes})
}

func (s *modelSocket) ReadCounters(int) SocketCounters {
	s.kernel.mutex.Lock()
	defer s.kernel.mutex.Unlock()
	for ; !s.isDown && len(s.unacknowledged) > 0 && time.Since(s.unacknowledged[0].time) >= s.roundTrip; s.unacknowledged = s.unacknowledged[1:] {
		s.acknowledgedBytes += int64(s.unacknowledged[0].byteCount)
	}
	counters := SocketCounters{RetransmittedCount: s.retransmittedCount, HasUnacknowledged: len(s.unacknowledged) > 0, SegmentSize: assumedSegmentSize}
	if s.kernel.isPartial {
		counters.IsPartial, counters.BufferedBytes = true, int(s.writtenBytes-s.acknowledgedBytes)
	} else {
		counters.WireBytes, counters.AcknowledgedBytes = s.wireBytes, s.acknowledgedBytes
	}
	return counters
}

// failLinks takes downShare of the links down and the others up. With isStorm, those that were down first retransmit all their data.
func (k *modelKernel) failLinks(random *rand.Rand, downShare float64, isStorm bool) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for _, s := range k.sockets {
		if payloadBytes := int(s.writtenBytes - s.acknowledgedBytes); s.isDown && !s.isClosed && isStorm {
			s.retransmittedCount += int64(divideRoundingUp(payloadBytes, assumedSegmentSize))
			s.emitLocked(payloadBytes)
		}
		s.isDown = random.Float64() < downShare
	}
}

// saturateLimiter writes on connCount connections for duration, and replaces those that are reset.
func (k *modelKernel) saturateLimiter(limiter *Limiter, connCount int, roundTrip, duration time.Duration) *sync.WaitGroup {
	var writers sync.WaitGroup
	end := time.Now().Add(duration)
	for range connCount {
		writers.Go(func() {
			for time.Now().Before(end) {
				socket := &modelSocket{kernel: k, roundTrip: roundTrip}
				k.mutex.Lock()
				k.sockets = append(k.sockets, socket)
				k.mutex.Unlock()
				conn := limiter.WrapTCP(socket)
				for err := conn.SetWriteDeadline(end); err == nil; {
					_, err = conn.Write(make([]byte, 50_000))
				}
			}
		})
	}
	return &writers
}

// The kernel retransmits everything at the worst instants that it can draw, as often as once in each poll.
func TestEveryWindowHoldsWithRetransmissions(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const rate, duration = 1_000_000, 30 * time.Second
				random, kernel := rand.New(rand.NewPCG(seed, 0)), &modelKernel{isPartial: seed%2 == 1}
				limiter, roundTrip := startLimiter(t, rate), time.Duration(1+random.IntN(600))*time.Millisecond
				writers := kernel.saturateLimiter(limiter, 1+random.IntN(8), roundTrip, duration)
				for end := time.Now().Add(duration); time.Now().Before(end); {
					time.Sleep(time.Duration(random.IntN(4000)) * time.Millisecond)
					downShare := random.Float64()
					kernel.failLinks(random, downShare, false)
					for range 1 + random.IntN(6) {
						time.Sleep(2*pollInterval + time.Duration(random.IntN(1<<random.IntN(11)))*time.Millisecond)
						kernel.failLinks(random, downShare, true)
					}
					kernel.failLinks(random, 0, false)
				}
				writers.Wait()
				if share := findWorstShare(kernel.emissions, rate, limiter.Limits().Window); share > 1 || share < 0.9 {
					t.Errorf("round trip %v: the worst interval used %.4f of the budget, expected 0.9 to 1", roundTrip, share)
				}
			})
		})
	}
}

func TestReserveCostsOneRoundTripOfEachWindow(t *testing.T) {
	t.Parallel()
	for roundTrip, expectedShare := range map[time.Duration]float64{30 * time.Millisecond: 0.975, 300 * time.Millisecond: 0.95, time.Second: 0.88} {
		synctest.Test(t, func(t *testing.T) {
			const rate, duration = 1_000_000, time.Minute
			kernel, limiter := &modelKernel{}, startLimiter(t, rate)
			kernel.saturateLimiter(limiter, 4, roundTrip, duration).Wait()
			if actual := float64(limiter.SpentBytes()) / rate / duration.Seconds(); actual < expectedShare || len(kernel.sockets) != 4 {
				t.Errorf("round trip %v: actual %.4f of the budget on %d sockets, expected at least %v on 4", roundTrip, actual, len(kernel.sockets), expectedShare)
			}
		})
	}
}
