package origin

import (
	"testing"
	"time"

	"pollen/internal/operator/roster"
	"pollen/internal/origin/superseed"
	"pollen/internal/peer/originclient"
	"pollen/internal/protocol/wire"
)

// A member of release 0.5.0 sends such demands.
func TestShortfallAtAnotherOriginIsServedAndChargedOnce(t *testing.T) {
	t.Parallel()
	const shortfall = 3
	f := newFixture(t, smallPackSize, "100MB/s", 2)
	_, err := roster.SetPriority(f.directory, roster.Reference("1"), true)
	f.checkError(err)
	servers := f.startOrigins(2, 0)
	f.waitUntil("the pack is out", f.startMember(10, nil, originclient.Demand{}).isComplete)
	conn, err := f.openEndpoint(1).Dial(t.Context(), servers[1].Endpoint().Address().String())
	f.checkError(err)
	f.checkError(conn.SetReadDeadline(time.Now().Add(time.Minute)))
	demand := f.newDemand()
	demand.MissingCount, demand.Candidates = 5, []int{1, 2, 3, 4, 5}
	for remainingCount := shortfall; remainingCount > 0; remainingCount-- {
		demand.Shortfall = remainingCount
		f.checkError(conn.Send(demand))
		var grant *wire.PackGrant
		for grant == nil {
			message, err := conn.Receive()
			f.checkError(err)
			grant, _ = message.(*wire.PackGrant)
		}
		f.checkError(conn.Send(&wire.PackReceipt{Piece: grant.Piece}))
	}
	expected := int64(shortfall * f.source.Header().PieceSize)
	if first, second := servers[0].Status(), servers[1].Status(); first.AssistBytes != expected || second.AssistBytes != 0 || second.GrantedBytes[superseed.GrantAssist] != expected {
		t.Errorf("actual %+v and %+v, expected that the first origin counts %d bytes, and the second sends them", first, second, expected)
	}
}

func TestRelayedClaimsShareTheTenthOfTheirMember(t *testing.T) {
	f, first, _ := newAssistFixture(t)
	d, tenth := f.findDistribution(first), f.source.Header().PieceCount()/10
	chargeTenth := func(claim superseed.Claim) bool {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		claim.Shortfall, claim.ConfirmedShortfall = tenth, 2*tenth
		return d.superSeeder.ChargeClaim(time.Now().Add(time.Hour-time.Minute), claim)
	}
	if chargeTenth(superseed.Claim{Member: 1}) || !chargeTenth(superseed.Claim{Member: 2}) || chargeTenth(superseed.Claim{Member: 2}) || f.claimAssist(first, 2) {
		t.Error("expected one tenth for each member, relayed or not")
	}
	if replies := f.exchangeMessages(3, &wire.AssistClaims{Content: d.content}); len(replies) > 0 {
		t.Errorf("a member's own relayed claim got the replies %+v, expected none", replies)
	}
}
