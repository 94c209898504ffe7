package network

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pollen/internal/origin/budget"
	"pollen/internal/platform/wait"
)

// egressRun has a Limiter send from the first member to all others, over the kernel's TCP.
type egressRun struct {
	rate        int64
	roundTrip   string
	loss        float64
	outageCount int // of the 40 receivers, which lose their links for 3 s, every 6 s
}

// egressResult has shares of the budget, by the kernel's counters.
type egressResult struct {
	meanShare, worstShare float64
	resetCount            int64
}

func (r egressRun) measure(tb testing.TB, duration time.Duration) (result egressResult) {
	const receiverCount, sampleInterval = 40, 20 * time.Millisecond
	overrides := []string{fmt.Sprint("members=", receiverCount+1), "network.round_trip=" + r.roundTrip, fmt.Sprint("network.loss=", r.loss), `links=[{share=1, upload="2Gbit/s"}]`}
	if r.outageCount > 0 {
		indexes := make([]string, r.outageCount)
		for index := range indexes {
			indexes[index] = fmt.Sprint(index + 1)
		}
		overrides = append(overrides, fmt.Sprintf(`faults=[{kind="outage", indexes=[%s], start="8s", duration="3s", repeat=10, period="6s"}]`, strings.Join(indexes, ",")))
	}
	network, limiter := startNetwork(tb, overrides...), budget.NewLimiter(r.rate, nil)
	ctx, cancel := context.WithTimeout(tb.Context(), duration)
	var tasks sync.WaitGroup
	defer func() { cancel(); tasks.Wait() }()
	tasks.Go(func() { limiter.Run(ctx) })
	var resetCount atomic.Int64
	roundTrip, _ := time.ParseDuration(r.roundTrip) // startNetwork has checked it.
	pieceSize := int64(float64(r.rate) * max(4*roundTrip.Seconds(), 0.4) / receiverCount)
	getAddress := func(index int) *net.TCPAddr {
		return net.TCPAddrFromAddrPort(network.topology.Address(network.plan.Members[index].Node()))
	}
	listener, err := net.ListenTCP("tcp", getAddress(0))
	if err != nil {
		tb.Fatal(err)
	}
	defer listener.Close()
	tasks.Go(func() {
		for socket, err := listener.AcceptTCP(); err == nil; socket, err = listener.AcceptTCP() {
			tasks.Go(func() { sendUntilReset(ctx, limiter.WrapTCP(socket), pieceSize); resetCount.Add(1) })
		}
	})
	for receiver := 1; receiver <= receiverCount; receiver++ {
		tasks.Go(func() { receiveUntilDone(ctx, getAddress(receiver), getAddress(0), pieceSize) })
	}
	type sample struct {
		before, after time.Time
		byteCount     int64
	}
	var samples []sample
	for ticks := time.Tick(sampleInterval); ctx.Err() == nil; <-ticks {
		before := time.Now()
		result.resetCount = resetCount.Load()
		counters, err := network.ReadCounters()
		if err != nil {
			tb.Fatal(err)
		}
		samples = append(samples, sample{before, time.Now(), counters[network.plan.Members[0].Node()]})
	}
	computeShare := func(first, last sample) float64 {
		return float64(last.byteCount-first.byteCount) / float64(r.rate) / max(last.after.Sub(first.before), limiter.Limits().Window).Seconds()
	}
	for index, first := range samples {
		for _, last := range samples[index:] {
			result.worstShare = max(result.worstShare, computeShare(first, last))
		}
	}
	result.meanShare = computeShare(samples[len(samples)/3], samples[len(samples)-1])
	return result
}

// sendUntilReset awaits a receipt for each piece, as an origin does.
func sendUntilReset(ctx context.Context, conn net.Conn, pieceSize int64) {
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	for buffer, err := make([]byte, pieceSize), error(nil); err == nil; {
		if _, err = conn.Write(buffer); err == nil {
			_, err = conn.Read(buffer[:1])
		}
	}
}

// receiveUntilDone connects again after a reset, which a probe reveals if it was lost.
func receiveUntilDone(ctx context.Context, local, server *net.TCPAddr, pieceSize int64) {
	dialer := net.Dialer{LocalAddr: local, KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second}}
	for isActive := true; isActive; isActive = wait.Sleep(ctx, 100*time.Millisecond) {
		if conn, err := dialer.DialContext(ctx, "tcp", server.String()); err == nil {
			stop := context.AfterFunc(ctx, func() { conn.Close() })
			for err == nil {
				if _, err = io.CopyN(io.Discard, conn, pieceSize); err == nil {
					_, err = conn.Write([]byte{0})
				}
			}
			_, _ = stop(), conn.Close()
		}
	}
}

// BenchmarkBudget measures what share of its budget a saturated Limiter uses. Each case needs a new network namespace:
//
//	go test -exec "unshare --map-root-user --net" -run '^$' -bench 'Budget/^2000000,300ms,0,24$'
func BenchmarkBudget(b *testing.B) {
	for _, rate := range []int64{2e6, 20e6} {
		for _, roundTrip := range []string{"30ms", "100ms", "300ms", "600ms"} {
			for _, run := range []egressRun{{rate, roundTrip, 0, 0}, {rate, roundTrip, 0.01, 0}, {rate, roundTrip, 0, 12}, {rate, roundTrip, 0, 24}} {
				b.Run(fmt.Sprintf("%d,%s,%v,%d", rate, roundTrip, run.loss, run.outageCount), func(b *testing.B) {
					if device, err := net.InterfaceByName(loopbackDevice); err != nil || device.Flags&net.FlagUp != 0 {
						b.Skip("each case needs a new network namespace")
					}
					result := run.measure(b, 33*time.Second)
					b.ReportMetric(100*result.meanShare, "mean%")
					b.ReportMetric(100*result.worstShare, "worst%")
					b.ReportMetric(float64(result.resetCount), "resets")
				})
			}
		}
	}
}
