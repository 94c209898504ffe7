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
	f.directory.Config.AssistLimit.Copies = 100 // Claims without a ticket get an eighth of what is due.
	f.checkError(f.directory.Apply())
	servers := f.startOrigins(2, 0)
	f.waitUntil("the pack is out", f.startMember(10, nil, originclient.Demand{}).isComplete)
	conn, err := f.openEndpoint(1).Dial(t.Context(), servers[1].Endpoint().Address().String())
	f.checkError(err)
	f.checkError(conn.SetReadDeadline(time.Now().Add(time.Minute)))
	demand := f.newDemand()
	for remainingCount := shortfall; remainingCount > 0; remainingCount-- {
		demand.MissingCount, demand.Shortfall, demand.Candidates = 5, remainingCount, []int{remainingCount} // One candidate allows one grant.
		f.checkError(conn.Send(demand))
		var grant *wire.PackGrant
		for grant == nil {
			message, err := conn.Receive()
			f.checkError(err)
			grant, _ = message.(*wire.PackGrant)
		}
		if charged := servers[0].Status().AssistBytes / int64(f.source.Header().PieceSize); remainingCount == shortfall && charged == shortfall {
			t.Errorf("actual %d pieces charged at the first grant, expected only a batch, since a correction would lose them", charged)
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
		claim.Shortfall, claim.ConfirmedShortfall, claim.BatchCount = tenth, 2*tenth, tenth
		return d.superSeeder.ChargeClaim(time.Now().Add(time.Hour-time.Minute), claim)
	}
	if chargeTenth(superseed.Claim{Member: 1}) || !chargeTenth(superseed.Claim{Member: 2}) || chargeTenth(superseed.Claim{Member: 2}) || f.claimAssist(first, 2) {
		t.Error("expected one tenth for each member, relayed or not")
	}
	if replies := f.exchangeMessages(3, &wire.AssistClaims{Content: d.content}); len(replies) > 0 {
		t.Errorf("a member's own relayed claim got the replies %+v, expected none", replies)
	}
}

func TestNamedMemberIsReferredToTheOriginThatAssists(t *testing.T) {
	t.Parallel()
	f := newFixture(t, smallPackSize, "100MB/s", 2)
	_, err := roster.SetPriority(f.directory, roster.Reference("1"), true)
	f.checkError(err)
	server, _ := f.startOrigin(Config{Index: 1})
	conn, err := f.openEndpoint(1).Dial(t.Context(), server.Endpoint().Address().String())
	f.checkError(err)
	f.checkError(conn.SetReadDeadline(time.Now().Add(time.Minute)))
	for _, shortfall := range []int{0, 1} {
		demand := f.newDemand()
		demand.MissingCount, demand.Shortfall = 1, shortfall
		f.checkError(conn.Send(demand))
		var status *wire.PackStatus
		for status == nil {
			message, err := conn.Receive()
			f.checkError(err)
			status, _ = message.(*wire.PackStatus)
		}
		if claims := f.findDistribution(server).listClaims(time.Second).Claims; status.IsDamaged != (shortfall > 0) || len(claims) > 0 {
			t.Errorf("shortfall %d: actual %+v and claims %v, expected IsDamaged only with a shortfall, and no claim", shortfall, status, claims)
		}
	}
}
