package peer

import (
	"os"
	"testing"
	"time"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
)

func TestRevokedMemberGetsNoAnswerToItsHandshake(t *testing.T) {
	const revokedMember, validMember = 2, 3
	cluster := coordinatortest.StartCluster(t, 1)
	cluster.PublishCatalog(0, catalog.Catalog{Sequence: 2, MemberCount: 3, Revoked: []identity.MemberID{revokedMember}})
	device := startDevice(t, cluster, t.TempDir())
	coordinatortest.WaitUntil(t, "the revocation arrives", func() bool { return device.getCatalog().IsRevoked(revokedMember) })
	for member, expected := range map[identity.MemberID]bool{revokedMember: false, validMember: true} {
		endpoint := coordinatortest.Listen(t, identitytest.NewMember(t, cluster.Authority, member), "127.0.0.1:0")
		conn, err := endpoint.Dial(t.Context(), device.endpoint.Address().String())
		if err == nil {
			err = conn.SetReadDeadline(time.Now().Add(coordinatortest.Timeout))
		}
		if err != nil {
			t.Fatal(err)
		}
		_ = conn.Send(&wire.Handshake{}) // The device may have closed the connection already.
		if answer, err := conn.Receive(); (err == nil) != expected || os.IsTimeout(err) {
			t.Errorf("member %d: actual answer %T and error %v, expected an answer: %t", member, answer, err, expected)
		}
	}
}

func TestOpenMemberKnowsADependentPartnerBeforeItsHandshake(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1)
	device := startDevice(t, cluster, t.TempDir())
	for member, class := range map[identity.MemberID]wire.Reachability{2: wire.Symmetric, 3: wire.Punchable} {
		endpoint := coordinatortest.Listen(t, identitytest.NewMember(t, cluster.Authority, member), "127.0.0.1:0")
		conn, err := endpoint.Dial(t.Context(), device.endpoint.Address().String())
		if err == nil {
			err = conn.Send(&wire.PeerInfo{Contact: wire.Contact{Member: member, Route: wire.Route{Reachability: class}}}, &wire.Handshake{})
		}
		if err == nil {
			_, err = conn.Receive()
		}
		if actual := device.discovery.HasScarcePath(member); err != nil || actual != (class == wire.Symmetric) {
			t.Errorf("%s partner: HasScarcePath() = %t, error %v", class, actual, err)
		}
	}
}
