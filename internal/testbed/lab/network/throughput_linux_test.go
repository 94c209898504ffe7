package network

import (
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// BenchmarkTCPFlows measures the goodput of saturated TCP flows, each from a member of its own,
// and the CPU that they and the delay line use. It needs a new network namespace:
//
//	go test -exec "unshare --map-root-user --net" -run '^$' -bench TCPFlows/reno,40ms,0.01,1$
func BenchmarkTCPFlows(b *testing.B) {
	const warmUpDuration, measuredDuration = 6 * time.Second, 20 * time.Second
	for _, test := range []struct {
		congestionControl, roundTrip string
		loss                         float64
		flowCount                    int
	}{
		{"reno", "40ms", 0.01, 1}, {"reno", "40ms", 0.01, 8}, {"reno", "150ms", 0.01, 8}, {"reno", "40ms", 0.001, 8},
		{"cubic", "40ms", 0.01, 8}, {"cubic", "40ms", 0, 80}, {"bbr", "40ms", 0.01, 80},
	} {
		b.Run(fmt.Sprintf("%s,%s,%v,%d", test.congestionControl, test.roundTrip, test.loss, test.flowCount), func(b *testing.B) {
			if device, err := net.InterfaceByName(loopbackDevice); err != nil || device.Flags&net.FlagUp != 0 {
				b.Skip("each case needs a new network namespace")
			}
			network := startNetwork(b, fmt.Sprint("members=", 2*test.flowCount), "network.round_trip="+test.roundTrip,
				fmt.Sprint("network.loss=", test.loss), `links=[{share=1, upload="40Mbit/s"}]`)
			var receivedBytes atomic.Int64
			for index := range test.flowCount {
				if err := startFlow(b, network, 2*index, test.congestionControl, &receivedBytes); err != nil {
					b.Fatal(err)
				}
			}
			time.Sleep(warmUpDuration)
			receivedBytes.Store(0)
			cpuTime := readCPUTime(b)
			time.Sleep(measuredDuration)
			b.ReportMetric(8e-6*float64(receivedBytes.Load())/measuredDuration.Seconds()/float64(test.flowCount), "Mbit/s/flow")
			b.ReportMetric(float64(readCPUTime(b)-cpuTime)/float64(measuredDuration), "cores")
		})
	}
}

func readCPUTime(b *testing.B) time.Duration {
	b.Helper()
	var value unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &value); err != nil {
		b.Fatal(err)
	}
	return time.Duration(value.Nano())
}

// startFlow sends from the member at index sender to the next one until the benchmark ends.
func startFlow(b *testing.B, network *Network, sender int, congestionControl string, receivedBytes *atomic.Int64) error {
	b.Helper()
	outbound, inbound, err := connectMembers(b.Context(), network, sender, sender+1)
	if err != nil {
		return err
	}
	var loops sync.WaitGroup
	b.Cleanup(func() { outbound.Close(); inbound.Close(); loops.Wait() })
	repeatUntilClosed := func(transfer func([]byte) (int, error), byteCount *atomic.Int64) {
		buffer := make([]byte, 64<<10)
		for length, err := transfer(buffer); err == nil; length, err = transfer(buffer) {
			byteCount.Add(int64(length))
		}
	}
	err = controlSocket(outbound.(*net.TCPConn), func(descriptor int) error {
		return unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, congestionControl)
	})
	loops.Go(func() { repeatUntilClosed(outbound.Write, new(atomic.Int64)) })
	loops.Go(func() { repeatUntilClosed(inbound.Read, receivedBytes) })
	return err
}
