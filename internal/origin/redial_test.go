package origin

import (
	"context"
	"net/netip"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/peer/originclient"
	"pollen/internal/platform/host"
	"pollen/internal/testbed/simnet"
)

// refusingNetwork counts and refuses every dial.
type refusingNetwork struct {
	host.Network
	dialCount atomic.Int64
}

func (n *refusingNetwork) DialTCP(context.Context, netip.AddrPort, netip.AddrPort) (host.TCPSocket, error) {
	n.dialCount.Add(1)
	return nil, syscall.ECONNREFUSED
}

func TestRedialsOfADeadOriginAreSpreadByMembersAndBudget(t *testing.T) {
	f := newFixture(t, 1<<18, "50B/s", 1)
	synctest.Test(t, func(t *testing.T) {
		simulated := simnet.New(1)
		t.Cleanup(simulated.Close)
		network, spread := &refusingNetwork{Network: simulated.AddHost(simnet.HostConfig{}).NewProcess()}, f.directory.Catalog().ComputeRetrySpread()
		f.TB, f.memberHost = t, host.Host{Network: network}
		f.startMember(1, nil, originclient.Demand{})
		time.Sleep(3 * spread)
		network.dialCount.Store(0)
		time.Sleep(10 * spread)
		if actual := network.dialCount.Load(); actual < 5 || actual > 21 {
			t.Errorf("actual %d dials in 10 times %v, expected 5 to 21", actual, spread)
		}
	})
}
