package coordinatortest

import (
	"net/netip"
	"testing"

	"pollen/internal/platform/host"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/simnet"
	"pollen/internal/transport"
)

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

// StartSimulatedCluster is StartCluster for a synctest bubble, on a network that is closed
// when the test ends. Its coordinators cannot be started again.
func StartSimulatedCluster(t testing.TB, count int) (*Cluster, *simnet.Network) {
	t.Helper()
	network := simnet.New(1)
	t.Cleanup(network.Close)
	c := NewCluster(t, 0)
	c.catalogs, c.stops = make([]*catalog.Holder, count), make([]func(), count)
	for range count {
		machine := network.AddHost(simnet.HostConfig{})
		c.Machines = append(c.Machines, machine)
		endpoint, err := transport.Listen(transport.Config{
			Identity: identitytest.NewServer(t, c.Authority, identity.RoleCoordinator), Host: host.Host{Network: machine.NewProcess()}, Address: ":7400",
			WrapSender: func(_ *transport.Conn, next transport.Sender) transport.Sender { return pageCounter{next, c} },
		})
		if err != nil {
			t.Fatal(err)
		}
		c.endpoints, c.StateDirectories = append(c.endpoints, endpoint), append(c.StateDirectories, t.TempDir())
		c.Addresses = append(c.Addresses, netip.AddrPortFrom(machine.Address(), endpoint.Address().Port()).String())
	}
	for index := range count {
		c.Start(index, nil)
	}
	return c, network
}
