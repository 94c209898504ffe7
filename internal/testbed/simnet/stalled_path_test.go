package simnet_test

import (
	"errors"
	"testing"
	"time"

	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/simnet"
	"pollen/internal/transport"
)

// startHouseholdsWithLateFilter applies filter to member 1 after its registration, as if only the path between members had it.
func startHouseholdsWithLateFilter(t *testing.T, network *simnet.Network, filter simnet.Filter, homes [2]household) []*transport.Endpoint {
	t.Helper()
	homes[0].afterDiscovery = func(machine *simnet.Host) {
		link := homeLink
		link.Filter, link.Filter.DropsUDP = filter, homes[0].filter.DropsUDP
		machine.SetLink(link)
	}
	_, members := startHouseholds(t, network, homes[:]...)
	return members
}

// tryExchange returns a connection that has carried blocks in both directions, or nil.
func tryExchange(t *testing.T, members []*transport.Endpoint) *transport.Conn {
	t.Helper()
	const minBlockCount = 20
	dialed, accepted, err := connectMembers(t, members)
	if err != nil {
		return nil
	}
	counts := make(chan int)
	for _, conn := range []*transport.Conn{dialed, accepted} {
		defer time.AfterFunc(5*time.Second, func() { conn.Close() }).Stop()
		go func() {
			// Like a swap, it sends the next block only after the partner's.
			count := 0
			for ; count < minBlockCount && conn.Send(&wire.Block{Data: make([]byte, wire.BlockSize)}) == nil; count++ {
				if _, err := conn.Receive(); err != nil {
					break
				}
			}
			counts <- count
		}()
	}
	count := min(<-counts, <-counts)
	expectError(t, "Close", errors.Join(dialed.Close(), accepted.Close()), nil)
	if count < minBlockCount {
		return nil
	}
	return dialed
}

func TestNextConnectionAvoidsAStalledPath(t *testing.T) {
	public, preserving := household{nat: simnet.NoNAT}, household{nat: simnet.PortPreserving}
	for name, test := range map[string]struct {
		filter      simnet.Filter
		homes       [2]household
		expectsQUIC bool
	}{
		"no filter":                     {simnet.Filter{}, [2]household{preserving, preserving}, false},
		"uplink MTU":                    {simnet.Filter{UplinkMTU: 1280}, [2]household{withoutUDP, public}, false},
		"downlink MTU":                  {simnet.Filter{DownlinkMTU: 1280}, [2]household{withoutUDP, public}, false},
		"MTU of a public member":        {simnet.Filter{UplinkMTU: 1400, DownlinkMTU: 1400}, [2]household{public, withoutUDP}, false},
		"MTU in a TCP punch":            {simnet.Filter{UplinkMTU: 1400, DownlinkMTU: 1400}, [2]household{withoutUDP, withoutUDP}, false},
		"MTU of 1,280 over QUIC":        {simnet.Filter{UplinkMTU: 1280, DownlinkMTU: 1280}, [2]household{{nat: simnet.PortTranslating}, preserving}, true},
		"TCP stalls in a punch":         {simnet.Filter{DropsTCPData: true}, [2]household{preserving, preserving}, true},
		"TCP stalls to a public member": {simnet.Filter{DropsTCPData: true}, [2]household{preserving, public}, true},
	} {
		t.Run(name, func(t *testing.T) {
			runInNetwork(t, func(t *testing.T, network *simnet.Network) {
				members := startHouseholdsWithLateFilter(t, network, test.filter, test.homes)
				conn := tryExchange(t, members)
				if conn == nil {
					time.Sleep(time.Minute)
					conn = tryExchange(t, members)
				}
				if conn == nil {
					t.Fatal("the second connection has stalled too")
				}
				if isQUIC := conn.NetConn() == nil; isQUIC != test.expectsQUIC {
					t.Errorf("uses QUIC = %t, expected %t", isQUIC, test.expectsQUIC)
				}
			})
		})
	}
}
