package coordinator_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

func TestFallbackHasListeningPortsAndNoMemberBehindNAT(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1)
	register := func(member identity.MemberID) (client, []wire.Contact) {
		c := dialCoordinator(t, cluster, 0, member)
		c.sendMessages(&wire.Register{ListenPort: uint16(100 + member)})
		return c, receiveNext[*wire.RegisterResponse](c).Fallback
	}
	observer, _ := register(4)
	cluster.PublishCatalog(0, catalog.Catalog{Sequence: 2, Manifest: &manifest.Header{
		Version: 1, PieceSize: 64 << 10, TotalSize: 1e6, TableSize: 100, FileCount: 1, Published: time.Unix(1e9, 0), Deadline: time.Unix(1e9+60, 0),
	}})
	receiveNext[*wire.Document](observer)

	register(1)
	restricted, _ := register(2)
	restricted.sendMessages(&wire.RouteUpdate{Route: wire.Route{Reachability: wire.Restricted}})
	restricted.requestCandidates(packContent)
	_, actual := register(3)
	expected := []wire.Contact{{Member: 1, Route: wire.Route{Public: netip.MustParseAddrPort("127.0.0.1:101")}}}
	if !slices.Equal(actual, expected) {
		t.Errorf("fallback contacts = %v, expected %v", actual, expected)
	}
}
