package budget_test

import (
	"context"
	"io"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/origin/budget"
	"pollen/internal/platform/host"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/simnet"
	"pollen/internal/transport"
)

// crowd is a metered server on a simulated network, with one connection from each of its members.
type crowd struct {
	*testing.T
	authority                *identity.Authority
	limiter                  *budget.Limiter
	serverHost, memberHost   *simnet.Host
	serverProcess            *simnet.Process
	server                   *transport.Endpoint
	serverConns, memberConns []*transport.Conn
}

func (c *crowd) checkError(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

// connectCrowd sets the budget to bytesPerSecond once the members are connected.
func connectCrowd(t *testing.T, memberCount int, bytesPerSecond int64) *crowd {
	network, authority := simnet.New(1), identitytest.NewAuthority(t)
	t.Cleanup(network.Close)
	c := &crowd{T: t, authority: authority, limiter: budget.NewLimiter(1e9, nil), serverHost: network.AddHost(simnet.HostConfig{})}
	c.memberHost, c.serverProcess = network.AddHost(simnet.HostConfig{Link: simnet.Link{Delay: time.Millisecond}}), c.serverHost.NewProcess()
	t.Cleanup(wait.StartTask(context.WithoutCancel(t.Context()), c.limiter.Run))
	listen := func(config transport.Config) *transport.Endpoint {
		endpoint, err := transport.Listen(config)
		c.checkError(err)
		t.Cleanup(func() { _ = endpoint.Close() })
		return endpoint
	}
	c.server = listen(transport.Config{Identity: identitytest.NewServer(t, authority, identity.RoleOrigin), Host: host.Host{Network: c.serverProcess}, Address: ":7401", Meter: c.limiter})
	for index := range memberCount {
		member := listen(transport.Config{Identity: identitytest.NewMember(t, authority, identity.MemberID(index+1)), Host: host.Host{Network: c.memberHost.NewProcess()}})
		dialed, err := member.Dial(t.Context(), netip.AddrPortFrom(c.serverHost.Address(), 7401).String())
		c.checkError(err)
		accepted, err := c.server.Accept(t.Context())
		c.checkError(err)
		c.memberConns, c.serverConns = append(c.memberConns, dialed), append(c.serverConns, accepted)
	}
	c.limiter.SetRate(bytesPerSecond)
	return c
}

// sendToAll returns a function that waits for the messages, and returns the time that each member has waited.
func (c *crowd) sendToAll(message wire.Message, priority budget.Priority) (waitForAll func() []time.Duration) {
	var tasks sync.WaitGroup
	start, durations := time.Now(), make([]time.Duration, len(c.serverConns))
	for index, conn := range c.serverConns {
		budget.SetPriority(conn.NetConn(), priority)
		tasks.Go(func() { _ = conn.Send(message) }) // Receive fails too.
		tasks.Go(func() {
			if _, err := c.memberConns[index].Receive(); err != nil {
				c.Error(err)
			}
			durations[index] = time.Since(start)
		})
	}
	return func() []time.Duration { tasks.Wait(); return slices.Sorted(slices.Values(durations)) }
}

// startBulkTransfer sends at priority on the first connection until that fails.
func (c *crowd) startBulkTransfer(priority budget.Priority) {
	sender, receiver := c.serverConns[0], c.memberConns[0]
	budget.SetPriority(sender.NetConn(), priority)
	go func() {
		for block := (&wire.Block{Data: make([]byte, wire.BlockSize)}); sender.Send(block) == nil; {
		}
	}()
	go func() {
		for err := error(nil); err == nil; _, err = receiver.Receive() {
		}
	}()
}

// measurePeakShare runs action, and returns the highest share of the budget that the server's host has sent in one window.
func (c *crowd) measurePeakShare(action func()) float64 {
	const samplesPerWindow = 2000
	window, samples := c.limiter.Limits().Window, []int64{}
	stop := wait.StartTask(c.Context(), func(ctx context.Context) {
		for wait.Sleep(ctx, window/samplesPerWindow) {
			samples = append(samples, c.serverHost.SentBytes())
		}
	})
	action()
	time.Sleep(window)
	stop()
	var peakBytes int64
	for index, sentBytes := range samples {
		peakBytes = max(peakBytes, sentBytes-samples[max(index-samplesPerWindow, 0)])
	}
	return float64(peakBytes) / (float64(c.limiter.Portion().Rate) * window.Seconds())
}

func readHeapBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The second empties the pools.
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestWaitingPatchesAndDocumentsHoldNoBufferAndLeaveInTurn(t *testing.T) {
	const maxStartedBytes, maxBytesPerMember = 2_000_000, 10_000 // A few writes have started, whatever the number of members.
	data := make([]byte, 80_000)
	for priority, message := range map[budget.Priority]wire.Message{budget.Patch: &wire.Patch{Data: data}, budget.Control: &wire.Document{Data: data}} {
		for _, memberCount := range []int{50, 200} {
			synctest.Test(t, func(t *testing.T) {
				c := connectCrowd(t, memberCount, 1e6)
				formerBytes := readHeapBytes()
				waitForAll := c.sendToAll(message, priority)
				time.Sleep(200 * time.Millisecond)
				if actual := (readHeapBytes() - formerBytes - maxStartedBytes) / int64(memberCount); actual > maxBytesPerMember {
					t.Errorf("%T for %d members: actual %d bytes of heap for each, expected at most %d", message, memberCount, actual, maxBytesPerMember)
				}
				durations, copyTime := waitForAll(), time.Duration(memberCount*len(data))*time.Microsecond
				if median, last := durations[memberCount/2], durations[memberCount-1]; median > copyTime*65/100 || last > copyTime*115/100 {
					t.Errorf("%T for %d members: actual median %v and maximum %v, expected 65%% and 115%% of %v at most", message, memberCount, median, last, copyTime)
				}
			})
		}
	}
}

func TestPatchesAndPiecesShareTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const memberCount, patchBytes = 50, 80_000
		c := connectCrowd(t, memberCount+1, 1e6)
		c.startBulkTransfer(budget.Pack)
		c.serverConns, c.memberConns = c.serverConns[1:], c.memberConns[1:]
		formerBytes := c.serverHost.SentBytes()
		c.sendToAll(&wire.Patch{Data: make([]byte, patchBytes)}, budget.Patch)()
		if share := memberCount * patchBytes / float64(c.serverHost.SentBytes()-formerBytes); share < 0.6 || share > 0.8 {
			t.Errorf("the patches had %.2f of the bytes, expected 0.6 to 0.8", share)
		}
	})
}

func TestMemberThatDoesNotReadDelaysNoOtherPatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, patch := connectCrowd(t, 2, 10e6), &wire.Patch{Data: make([]byte, 4<<20)}
		stalled := c.serverConns[0]
		budget.SetPriority(stalled.NetConn(), budget.Patch)
		go stalled.Send(patch) //nolint:errcheck // It ends with the test.
		synctest.Wait()
		c.serverConns, c.memberConns = c.serverConns[1:], c.memberConns[1:]
		if actual := c.sendToAll(patch, budget.Patch)()[0]; actual > 2*time.Second {
			t.Errorf("actual %v of simulated time, expected at most 2s", actual)
		}
	})
}

func TestEndOfAllConnectionsStaysWithinTheBudget(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow under the race detector")
	}
	for name, test := range map[string]struct {
		priority budget.Priority
		end      func(*crowd)
	}{
		"stop":  {budget.Control, func(c *crowd) { c.checkError(c.server.Close()) }},
		"crash": {budget.Pack, func(c *crowd) { c.serverProcess.Crash() }},
		"revoked keys": {budget.Control, func(c *crowd) {
			var keys []identity.DeviceKey
			for _, conn := range c.serverConns[1:] {
				keys = append(keys, conn.Remote().DeviceKey)
			}
			c.server.SetRevokedKeys(keys)
		}},
		"reports at one instant": {budget.Pack, func(c *crowd) {
			for _, conn := range c.memberConns[1:] {
				c.checkError(conn.Send(&wire.Report{}))
			}
		}},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := connectCrowd(t, 300, 1e6)
			// A window has 10 s of 50 kB/s, which is 167 B/s for each member, as for 120,000 at 20 MB/s.
			c.limiter.SetPortion(budget.Portion{Budget: 20e6, Rate: 50e3, BurstRate: 50e3})
			for _, conn := range c.memberConns[1:] {
				go func() { _, _ = conn.Receive(); _ = conn.Close() }()
			}
			share := c.measurePeakShare(func() {
				c.startBulkTransfer(test.priority)
				time.Sleep(25 * time.Second)
				test.end(c)
			})
			if share > 1 || share < 0.9 {
				t.Errorf("%s: the fullest window has %.3f of the budget, expected 0.9 to 1", name, share)
			}
		})
	}
}

func TestAcknowledgementsOfADownloadStayWithinTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const downloadBytes = 200 << 20
		c := connectCrowd(t, 1, 1e6)
		c.limiter.SetPortion(budget.Portion{Budget: 1e6, Rate: 10e3, BurstRate: 10e3})
		listener, err := c.memberHost.NewProcess().ListenTCP(":9000")
		c.checkError(err)
		socket, err := c.serverProcess.DialTCP(t.Context(), netip.AddrPort{}, netip.AddrPortFrom(c.memberHost.Address(), 9000))
		c.checkError(err)
		bucket, err := listener.Accept()
		c.checkError(err)
		go func() {
			for chunk, err := make([]byte, 1<<20), error(nil); err == nil; _, err = bucket.Write(chunk) {
			}
		}()
		conn := c.limiter.WrapTCP(socket)
		budget.PaceReads(conn)
		share := c.measurePeakShare(func() {
			_, err := io.CopyN(io.Discard, conn, downloadBytes)
			c.checkError(err)
		})
		if _, _ = conn.Close(), bucket.Close(); share > 1 || share < 0.5 {
			t.Errorf("the fullest window has %.3f of the budget, expected 0.5 to 1", share)
		}
	})
}

func TestLinksBetweenServersAndAnswersToMembersShareTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := connectCrowd(t, 200, 1e9)
		other, err := transport.Listen(transport.Config{Identity: identitytest.NewServer(t, c.authority, identity.RoleCoordinator), Host: host.Host{Network: c.memberHost.NewProcess()}})
		c.checkError(err)
		defer other.Close()
		dialed, err := other.Dial(t.Context(), netip.AddrPortFrom(c.serverHost.Address(), 7401).String())
		c.checkError(err)
		link, err := c.server.Accept(t.Context())
		c.checkError(err)
		c.limiter.SetRate(20e3)
		waitForAll := c.sendToAll(&wire.Document{Data: make([]byte, 2000)}, budget.Control) // That takes 22 s.
		time.Sleep(time.Second)
		start := time.Now()
		c.checkError(link.Send(&wire.ShardUpdate{}))
		if _, err = dialed.Receive(); err != nil || time.Since(start) > time.Second {
			t.Errorf("the heartbeat took %v of simulated time and has the error %v, expected at most 1s and none", time.Since(start), err)
		}
		go func() {
			for link.Send(&wire.Document{Data: make([]byte, 2000)}) == nil {
				_, _ = dialed.Receive() // Send fails too.
			}
		}()
		if last := slices.Max(waitForAll()); last > 50*time.Second {
			t.Errorf("beside a saturated link, the last member waited %v of simulated time, expected at most 50s", last)
		}
	})
}

func TestWaitingClosesFollowARaisedRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := connectCrowd(t, 100, 1e6)
		c.limiter.SetPortion(budget.Portion{Budget: 1e6, Rate: 1e3, BurstRate: 1e3})
		time.AfterFunc(5*time.Second, func() { c.limiter.SetRate(1e6) })
		start := time.Now()
		c.checkError(c.server.Close())
		if actual := time.Since(start); actual < 5*time.Second || actual > 10*time.Second {
			t.Errorf("the stop took %v of simulated time, expected 5s to 10s", actual)
		}
	})
}
