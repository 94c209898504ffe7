package simnet_test

import (
	"errors"
	"io"
	"math"
	"net"
	"syscall"
	"testing"
	"time"

	"pollen/internal/origin/budget"
	"pollen/internal/testbed/simnet"
)

// homeLink gives a pair a round trip of 40 ms.
var homeLink = simnet.Link{UplinkBytesPerSecond: 625_000, Delay: 10 * time.Millisecond}

func expectBetween[T time.Duration | float64](t *testing.T, name string, actual, minimum, maximum T) {
	t.Helper()
	t.Logf("%s: %v", name, actual)
	if actual < minimum || actual > maximum {
		t.Errorf("%s: actual %v, expected %v to %v", name, actual, minimum, maximum)
	}
}

func measureThroughput(t *testing.T, link simnet.Link) (bytesPerSecond float64) {
	t.Helper()
	const byteCount = 16 << 20
	runWithPair(t, link, func(t *testing.T, client, server node) {
		dialed, accepted := connectNodes(t, client, server)
		start := time.Now()
		expectTransfer(t, dialed, accepted, byteCount)
		bytesPerSecond = byteCount / time.Since(start).Seconds()
		time.Sleep(time.Minute)
		if actual, expected := dialed.(budget.MeasuredSocket).ReadCounters(66).WireBytes, client.host.SentBytes(); actual != expected {
			t.Errorf("the socket counted %d wire bytes, expected the host's %d", actual, expected)
		}
	})
	return bytesPerSecond
}

func TestThroughputIsTheLinkRateWithoutHeaders(t *testing.T) {
	expectBetween(t, "share of the link rate", measureThroughput(t, homeLink)/homeLink.UplinkBytesPerSecond, 0.93, 1448.0/1514)
}

func TestThroughputUnderLossFollowsTheSquareRootLaw(t *testing.T) {
	for _, loss := range []float64{0.005, 0.01, 0.03} {
		expected := 1448 / 0.040 * math.Sqrt(1.5/loss)
		expectBetween(t, "share of the formula's rate", measureThroughput(t, simnet.Link{Delay: homeLink.Delay, Loss: loss})/expected, 0.6, 1.3)
	}
}

func TestSeedDeterminesLossAndJitter(t *testing.T) {
	link := simnet.Link{Delay: homeLink.Delay, Jitter: 20 * time.Millisecond, Loss: 0.1}
	if first, second := measureThroughput(t, link), measureThroughput(t, link); first != second {
		t.Errorf("two runs transferred %f and %f bytes per second", first, second)
	}
}

func TestTransferResumesAfterAFullReceiveWindow(t *testing.T) {
	runWithPair(t, homeLink, func(t *testing.T, client, server node) {
		dialed, accepted := connectNodes(t, client, server)
		written := make(chan error, 1)
		go func() { written <- writeBytes(dialed, 8<<20) }()
		time.Sleep(time.Hour)
		if len(written) > 0 {
			t.Fatalf("Write returned %v without a reader", <-written)
		}
		_, err := io.CopyN(io.Discard, accepted, 8<<20)
		expectError(t, "transfer", errors.Join(err, <-written), nil)
	})
}

func TestRemoteFailureEndsRead(t *testing.T) {
	losePower := func(server node) { server.process.LosePower() }
	for name, test := range map[string]struct {
		injectFault  func(server node)
		pendingBytes int
		expected     error
		delay        time.Duration
	}{
		"crash":                  {func(server node) { server.process.Crash() }, 0, io.EOF, 20 * time.Millisecond},
		"power loss":             {losePower, 0, syscall.ETIMEDOUT, 25 * time.Second},
		"power loss with output": {losePower, 1, syscall.ETIMEDOUT, 20 * time.Minute},
		"reboot":                 {func(server node) { losePower(server); server.host.NewProcess() }, 0, syscall.ECONNRESET, 10 * time.Second},
		"offline":                {func(server node) { server.host.SetOffline(true) }, 0, syscall.ETIMEDOUT, 25 * time.Second},
		"new address":            {func(server node) { server.host.ChangeAddress() }, 0, syscall.ETIMEDOUT, 25 * time.Second},
	} {
		runWithPair(t, homeLink, func(t *testing.T, client, server node) {
			dialed, _ := connectNodes(t, client, server)
			keepAlive := net.KeepAliveConfig{Enable: true, Idle: 10 * time.Second, Interval: 5 * time.Second, Count: 3}
			test.injectFault(server)
			expectError(t, name, errors.Join(dialed.SetKeepAliveConfig(keepAlive), writeBytes(dialed, test.pendingBytes)), nil)
			start := time.Now()
			expectError(t, name, readByte(dialed), test.expected)
			expectBetween(t, name, time.Since(start), test.delay, test.delay*11/10)
		})
	}
}

func TestRebootedHostReplacesItsConnection(t *testing.T) {
	runWithPair(t, homeLink, func(t *testing.T, client, server node) {
		_, stale := connectNodes(t, client, server)
		client.process.LosePower()
		_, err := client.DialTCP(t.Context(), client.address, server.address)
		expectError(t, "DialTCP of the ended process", err, net.ErrClosed)
		dialed, accepted := connectNodes(t, startSimulatedNode(t, client.host), server)
		expectError(t, "Read of the previous connection", readByte(stale), syscall.ECONNRESET)
		expectTransfer(t, dialed, accepted, 1000)
	})
}

func TestConnectionSurvivesAPartition(t *testing.T) {
	runInNetwork(t, func(t *testing.T, network *simnet.Network) {
		client, server := network.AddHost(simnet.HostConfig{Link: homeLink}), network.AddHost(simnet.HostConfig{})
		dialed, accepted := connectNodes(t, startSimulatedNode(t, client), startSimulatedNode(t, server))
		network.Partition(client)
		time.AfterFunc(20*time.Second, network.Heal)
		start := time.Now()
		expectTransfer(t, dialed, accepted, 100_000)
		expectBetween(t, "duration with exponential backoff", time.Since(start), 21*time.Second, 41*time.Second)
	})
}
