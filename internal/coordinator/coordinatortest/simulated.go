package coordinatortest

import (
	"net/netip"
	"testing"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/simnet"
	"pollen/internal/transport"
)

const simulatedPort = 7400

// pageCounter adds to Cluster.DevicePageBytes.
type pageCounter struct {
	next    transport.Sender
	cluster *Cluster
}

func (c pageCounter) Send(messages ...wire.Message) error {
	for _, message := range messages {
		if _, isPage := message.(*wire.DevicePage); isPage {
			frame, _ := wire.Append(nil, message) // Send reports the same error.
			c.cluster.DevicePageBytes.Add(int64(len(frame)))
		}
	}
	return c.next.Send(messages...)
}

// NewSimulatedCluster is NewCluster for a synctest bubble, on a network that is closed when the test ends.
// A test needs it if its result depends on a coordinator's timeouts, which a loaded machine can exceed.
func NewSimulatedCluster(t testing.TB, count int) *Cluster {
	t.Helper()
	c := NewCluster(t, 0)
	c.Network, c.catalogs, c.stops = simnet.New(1), make([]*catalog.Holder, count), make([]func(), count)
	t.Cleanup(c.Network.Close)
	for index := range count {
		machine := c.Network.AddHost(simnet.HostConfig{})
		c.Machines, c.StateDirectories = append(c.Machines, machine), append(c.StateDirectories, t.TempDir())
		c.Addresses = append(c.Addresses, netip.AddrPortFrom(machine.Address(), simulatedPort).String())
		c.endpoints = append(c.endpoints, c.openEndpoint(index))
	}
	return c
}

// StartSimulatedCluster returns a simulated Cluster of count running coordinators, and its Network.
func StartSimulatedCluster(t testing.TB, count int) (*Cluster, *simnet.Network) {
	t.Helper()
	c := NewSimulatedCluster(t, count)
	for index := range count {
		c.Start(index, nil)
	}
	return c, c.Network
}
