package origin

import (
	"testing"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

func TestOriginCountsATicketOnlyForItsMember(t *testing.T) {
	f := newFixture(t, smallPackSize, "100MB/s", 1)
	server, _ := f.startOrigin(Config{})
	coordinator, err := f.directory.LoadIdentity(identity.RoleCoordinator)
	f.checkError(err)
	d, claim := f.findDistribution(server), f.newDemand()
	claim.Shortfall, claim.Ticket = 1, *wire.SignShortfall(coordinator, 1, claim.Content, 5)
	for member, expected := range map[identity.MemberID]int{1: 5, 2: 0} {
		conn, err := f.openEndpoint(member).Dial(t.Context(), server.Endpoint().Address().String())
		f.checkError(err)
		f.checkError(conn.Send(claim))
		var actual wire.PackDemand
		f.waitUntil("the origin has the demand", func() bool {
			d.mutex.Lock()
			defer d.mutex.Unlock()
			if s := d.sessions[member]; s != nil {
				actual = s.demand
			}
			return actual.Shortfall > 0
		})
		if actual.Ticket.PieceCount != expected {
			t.Errorf("member %d: actual ticket for %d pieces, expected %d", member, actual.Ticket.PieceCount, expected)
		}
	}
}
