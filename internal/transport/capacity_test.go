package transport

import (
	"errors"
	"net"
	"syscall"
	"testing"

	"pollen/internal/platform/wait/waittest"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/testbed/freeport"
)

func TestCoordinatorLeavesDescriptorsToTheOrigin(t *testing.T) {
	for _, descriptorLimit := range []int{1024, 4096, 20_000} {
		limits := Limits{}.applyDefaults(identity.RoleCoordinator, descriptorLimit)
		if actual := newInboundLimits(limits, descriptorLimit).firstReservedDescriptor - limits.Connections; actual != descriptorLimit/8 {
			t.Errorf("of %d descriptors, the members leave %d for other connections, expected an eighth", descriptorLimit, actual)
		}
	}
}

func TestFullServerReportsItsLimitAndAcceptsServers(t *testing.T) {
	authority := identitytest.NewAuthority(t)
	listen := func(self *identity.Identity) *Endpoint {
		endpoint, err := Listen(Config{Identity: self, Address: "127.0.0.1:0", Limits: Limits{Connections: 1}})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = endpoint.Close() })
		return endpoint
	}
	server := listen(identitytest.NewServer(t, authority, identity.RoleCoordinator))
	for index, self := range []*identity.Identity{identitytest.NewMember(t, authority, 1), identitytest.NewServer(t, authority, identity.RoleOrigin)} {
		conn, err := listen(self).Dial(t.Context(), server.Address().String())
		if err != nil {
			t.Fatal(err)
		}
		waittest.Until(t, "the server has the connection, or is full", func() bool {
			return server.CheckCapacity() != nil || len(server.listConns()) == index+1
		})
		if err := server.CheckCapacity(); err != nil {
			t.Fatalf("after a connection of the %v: actual %v, expected no refusal", self.Role(), err)
		}
		defer conn.Close()
	}
	_, _ = listen(identitytest.NewMember(t, authority, 2)).Dial(t.Context(), server.Address().String()) // The refusal may follow the handshake.
	waittest.Until(t, "the server reports the limit", func() bool { return errors.Is(server.CheckCapacity(), ErrConnectionLimit) })
}

func TestPortSearchLeavesABlockThatIsExcludedForTCP(t *testing.T) {
	var isSystemPort bool
	openUDP := func(address *net.UDPAddr) (*net.UDPConn, error) {
		isSystemPort = address.Port == 0
		return net.ListenUDP("udp", address)
	}
	listener, udp, err := listenOnOnePort(net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}, openUDP, func(address string) (net.Listener, error) {
		if isSystemPort {
			return nil, syscall.EACCES
		}
		return ListenSharedTCP(address)
	})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	defer udp.Close()
	if listener.Addr().String() != udp.LocalAddr().String() {
		t.Errorf("actual %v and %v, expected one port", listener.Addr(), udp.LocalAddr())
	}
}

func TestOnlyAClosedPortCountsAsARefusal(t *testing.T) {
	addresses, err := freeport.FindLoopbackAddresses(1)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := net.Dial("tcp", addresses[0]); !IsRefused(err) || IsRefused(syscall.EHOSTUNREACH) {
		t.Errorf("IsRefused is %v for %v and %v for an unreachable host, expected true and false", IsRefused(err), err, IsRefused(syscall.EHOSTUNREACH))
	}
}
