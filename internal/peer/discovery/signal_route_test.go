package discovery

import (
	"net"
	"testing"
	"time"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/platform/host"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
)

// This is an expected failure: journal/bug-signal-names-a-local-address.md.
func TestKnownIssueSignalMakesAMemberDialALocalService(t *testing.T) {
	t.Parallel()
	service, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer service.Close()
	cluster := coordinatortest.StartCluster(t, 1)
	target := startMembers(t, cluster, 1)[0]
	sender := coordinatortest.Listen(t, identitytest.NewMember(t, cluster.Authority, 2), "127.0.0.1:0")
	route := wire.Route{Reachability: wire.Public, Public: host.ConvertAddress(service.Addr())}
	conn, err := sender.Dial(t.Context(), target.config.Endpoint.Address().String())
	if err == nil {
		defer conn.Close()
		err = conn.Send(&wire.Signal{Target: 1, Source: wire.Contact{Member: 3, Route: route}})
	}
	if err == nil {
		err = service.SetDeadline(time.Now().Add(coordinatortest.Timeout))
	}
	if err != nil {
		t.Fatal(err)
	}
	accepted, err := service.Accept()
	if err != nil {
		t.Fatalf("Accept: %v, expected the known issue's connection from the target", err)
	}
	accepted.Close()
}
