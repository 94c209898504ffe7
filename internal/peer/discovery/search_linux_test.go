package discovery

import (
	"net/netip"
	"testing"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/namespacetest"
)

// Probes go to random loopback ports, so the test needs a network of its own.
func TestPortSearchIsRelayedByACoordinatorOrAPartner(t *testing.T) {
	if !namespacetest.Enter(t) {
		return
	}
	for _, isOutage := range []bool{false, true} {
		cluster := coordinatortest.StartCluster(t, 1)
		members := startMembers(t, cluster, 3)
		if isOutage {
			cluster.Stop(0)
			coordinatortest.WaitUntil(t, "the sessions end", func() bool { return !members[0].IsRegistered() && !members[1].IsRegistered() })
		}
		for index, class := range []wire.Reachability{wire.Punchable, wire.Symmetric} {
			member := members[index]
			route := wire.Route{Reachability: class, Public: member.config.Endpoint.Address(), UDP: member.config.Endpoint.Address()}
			member.config.Endpoint.SetRoute(route)
			member.updateSources(func() { member.self.Route = route })
			member.dialPartner(members[2])
		}
		coordinatortest.WaitUntil(t, "member 2 knows member 1", func() bool { return members[1].hasContact(members[0]) })
		_, target := members[0].describeSelf()
		// One search in 100 fails by chance.
		for attempt := 1; !members[1].HasScarcePath(1); attempt++ {
			_, err := members[1].connectCandidate(t.Context(), target)
			if attempt > 3 {
				t.Fatalf("outage %t: no searched connection: %v", isOutage, err)
			}
		}
		coordinatortest.WaitUntil(t, "member 1 has the searched connection", func() bool { return members[0].HasScarcePath(2) })
	}
}

func TestSearchTargetNeedsTheCoordinatorsProofForThatMember(t *testing.T) {
	authority, address := identitytest.NewAuthority(t), netip.MustParseAddr("127.0.0.9")
	coordinator := identitytest.NewServer(t, authority, identity.RoleCoordinator)
	service := New(Config{Identity: identitytest.NewMember(t, authority, 1)})
	for name, proof := range map[string]wire.AddressProof{
		"valid":            wire.SignAddress(coordinator, 2, address),
		"missing":          nil,
		"no address":       wire.SignAddress(coordinator, 2, netip.Addr{}),
		"another member":   wire.SignAddress(coordinator, 3, address),
		"self-signed":      wire.SignAddress(identitytest.NewMember(t, authority, 2), 2, address),
		"another operator": wire.SignAddress(identitytest.NewServer(t, identitytest.NewAuthority(t), identity.RoleCoordinator), 2, address),
	} {
		if actual, err := service.verifySearchTarget(2, &wire.PortSearch{Proof: proof}); (err == nil) != (name == "valid") || (err == nil) != (actual.Addr() == address) {
			t.Errorf("%s: actual %v, %v", name, actual, err)
		}
	}
}

func TestRegisteredMemberIgnoresAPartnersSearchRequest(t *testing.T) {
	member := newMember(t, identitytest.NewMember(t, identitytest.NewAuthority(t), 1), "")
	link := member.addLink(2, packContent, func(wire.Message) {})
	for expected, current := range []*session{{}, nil} {
		member.setSession(current)
		link.Handle(&wire.Signal{Target: 1, Source: wire.Contact{Member: 3}, Search: &wire.PortSearch{}})
		if actual := len(member.signals); actual != expected {
			t.Errorf("registered %t: actual queued signals %d, expected %d", current != nil, actual, expected)
		}
	}
}
