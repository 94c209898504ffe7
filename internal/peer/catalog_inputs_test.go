package peer

import (
	"context"
	"slices"
	"testing"
	"time"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
)

func TestRunningDownloadFollowsANewDeadline(t *testing.T) {
	t.Parallel()
	cluster, now := coordinatortest.StartCluster(t, 1), time.Now().Truncate(time.Second)
	device := startRegisteredDevice(t, cluster, t.TempDir())
	for index, deadline := range []time.Time{now.Add(2 * time.Hour), now.Add(time.Hour)} {
		header := manifest.Header{Version: 1, PieceSize: 64 << 10, TotalSize: 1 << 20, TableSize: 100, FileCount: 1, Published: now, Deadline: deadline}
		cluster.PublishCatalog(0, catalog.Catalog{Sequence: uint64(2 + index), MemberCount: 100, Budget: 1e6, Manifest: &header})
		coordinatortest.WaitUntil(t, "the download has the deadline", func() bool {
			_, states := device.getPackStates()
			return len(states) == 1 && states[0].download != nil && states[0].download.GetHeader().Deadline.Equal(deadline)
		})
	}
}

func TestInvitationThatIsIssuedAgainAddsItsAddresses(t *testing.T) {
	t.Parallel()
	cluster, stateDirectory := coordinatortest.StartCluster(t, 2), t.TempDir()
	expected := cluster.Addresses
	for _, addresses := range [][]string{expected[1:], expected[:1], nil} {
		config := Config{StateDirectory: stateDirectory, OutputDirectory: stateDirectory, ListenAddress: "127.0.0.1:0"}
		if addresses != nil {
			config.Invitation = cluster.Authority.Invite(1, addresses)
		}
		p, err := New(config)
		if err != nil {
			t.Fatal(err)
		}
		if actual := p.identity.Coordinators(); addresses == nil && !slices.Equal(actual, expected) {
			t.Errorf("actual coordinators %v, expected %v", actual, expected)
		}
		if err := p.closeResources(); err != nil {
			t.Fatal(err)
		}
	}
}

func TestValidInvitationReplacesOneOfARevokedShopKey(t *testing.T) {
	t.Parallel()
	cluster, stateDirectory := coordinatortest.StartCluster(t, 1), t.TempDir()
	leaked, current := cluster.Authority.NewIssuer(1), cluster.Authority.NewIssuer(2)
	startPeer := func(issuer *identity.Issuer) *Peer {
		p, err := New(Config{Invitation: issuer.Invite(1, cluster.Addresses), OutputDirectory: stateDirectory, ListenAddress: "127.0.0.1:0"})
		if err != nil {
			t.Fatal(err)
		}
		return p
	}
	cluster.PublishCatalog(0, catalog.Catalog{Sequence: 2, MemberCount: 100, Budget: 1e6, RevokedKeys: []identity.DeviceKey{leaked.PublicKey()}})
	p := startPeer(current)
	stop := wait.StartTask(t.Context(), func(ctx context.Context) { _ = p.Run(ctx) })
	coordinatortest.WaitUntil(t, "the member has the revocation", func() bool { return p.Catalog().IsKeyRevoked(leaked.PublicKey()) })
	stop()
	later := cluster.Authority.NewIssuer(3)
	for _, test := range []struct{ entered, expected *identity.Issuer }{{leaked, current}, {later, later}} {
		p := startPeer(test.entered)
		if actual := p.identity.Issuer(); actual != test.expected.PublicKey() {
			t.Errorf("after an invitation of %x: actual issuer %x, expected %x", test.entered.PublicKey(), actual, test.expected.PublicKey())
		}
		if err := p.closeResources(); err != nil {
			t.Fatal(err)
		}
	}
}
