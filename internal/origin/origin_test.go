package origin

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"go.uber.org/goleak"

	"pollen/internal/operator/roster"
	"pollen/internal/origin/superseed"
	"pollen/internal/peer/demand"
	"pollen/internal/peer/originclient"
	"pollen/internal/platform/host/hosttest"
	"pollen/internal/platform/units"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

const smallPackSize = 4 << 20

func TestMain(m *testing.M) { goleak.VerifyTestMain(hosttest.PrivateMarkers{M: m}) }

func TestLoneMemberAndLateJoinerCostOneCopyEachWithinBudget(t *testing.T) {
	f := newFixture(t, smallPackSize, "20MB/s", 1)
	start := time.Now()
	server, _ := f.startOrigin(Config{})
	for member := identity.MemberID(1); member <= 2; member++ {
		f.waitUntil("the member is complete", f.startMember(member, nil, originclient.Demand{IsStarved: true}).isComplete)
		f.checkCopies(float64(member), 1.02*float64(member), server)
	}
	if actual, limit := server.Status().WireBytes, int64(20e6*time.Since(start).Seconds()); actual < 2*smallPackSize || actual > limit {
		t.Errorf("wire bytes: actual %d, expected %d to %d", actual, 2*smallPackSize, limit)
	}
}

func TestRestartsContinueTheFirstCopy(t *testing.T) {
	t.Parallel()
	// Each restart repeats the pieces without a receipt, up to 0.5 s of budget.
	f := newFixture(t, smallPackSize, "750kB/s", 1)
	member := f.startMember(1, nil, originclient.Demand{})
	var servers []*Origin
	for step := 1; step <= 3; step++ {
		server, stop := f.startOrigin(Config{})
		f.waitUntil("another third is held", func() bool { return member.Demand().HeldCount >= step*f.source.Header().PieceCount()/3 })
		stop()
		servers = append(servers, server)
	}
	f.checkCopies(1, 1.2, servers...)
}

func TestCorrectionIsSeededAtTheSizeOfTheChange(t *testing.T) {
	f := newFixture(t, smallPackSize, "100MB/s", 1)
	server, _ := f.startOrigin(Config{})
	f.waitUntil("version 1 is complete", f.startMember(1, nil, originclient.Demand{}).isComplete)
	f.waitUntil("the member has left", func() bool { return server.Status().SessionCount == 0 })
	f.writeFile("film1.srt", 100_001)
	f.publishPack()
	f.waitUntil("version 2 is served", func() bool { return server.Status().UnassignedCount > 0 })
	changedCount := server.Status().UnassignedCount
	member := f.startMember(2, nil, originclient.Demand{})
	f.waitUntil("the change has arrived", func() bool { return member.Demand().HeldCount == changedCount })
	f.checkCopies(0.99, 1.05, server)
}

func TestDamagedSourceIsReportedAndNeverSent(t *testing.T) {
	t.Parallel()
	f := newFixture(t, smallPackSize, "100MB/s", 1)
	server, _ := f.startOrigin(Config{})
	path := filepath.Join(f.sourcePath, "film2")
	flipBit := func() {
		info, err := os.Stat(path)
		f.checkError(err)
		data, err := os.ReadFile(path)
		f.checkError(err)
		data[500_000] ^= 1
		f.checkError(os.WriteFile(path, data, 0o600))
		f.checkError(os.Chtimes(path, info.ModTime(), info.ModTime()))
	}
	flipBit()
	member := f.startMember(1, nil, originclient.Demand{IsStarved: true})
	f.waitUntil("the operator is alerted", func() bool { return strings.Contains(server.Status().SourceError, "film2") })
	f.waitUntil("every other piece has arrived", func() bool { return member.Demand().MissingCount == 1 })
	flipBit()
	f.waitUntil("the repaired piece has arrived", member.isComplete)
	f.waitUntil("the alert is cleared", func() bool { return server.Status().SourceError == "" })
	f.checkCopies(1, 1.02, server)
}

func TestOriginsShareTheFirstCopyAndCoverForADeadOne(t *testing.T) {
	f := newFixture(t, smallPackSize, "60MB/s", 2)
	first, _ := f.startOrigin(Config{Index: 0})
	second, stopSecond := f.startOrigin(Config{Index: 1})
	f.waitUntil("member 1 is complete", f.startMember(1, nil, originclient.Demand{}).isComplete)
	f.checkCopies(0.49, 0.51, first)
	f.checkCopies(0.49, 0.51, second)
	stopSecond()
	for member := identity.MemberID(2); member <= 5; member++ {
		f.waitUntil("the member is complete", f.startMember(member, nil, originclient.Demand{IsStarved: true}).isComplete)
	}
	if actual := first.Status().Rate; actual != 30e6 {
		t.Errorf("rate of the remaining origin: actual %d, expected its own share of 30e6", actual)
	}
}

func TestIdleMemberCostsNoBytesUntilRevoked(t *testing.T) {
	t.Parallel()
	f := newFixture(t, smallPackSize, "100MB/s", 2)
	server, _ := f.startOrigin(Config{})
	member := f.startMember(1, nil, originclient.Demand{UploadRate: 1}) // too slow to stall during the test
	f.waitUntil("this origin's half has arrived", func() bool { return 2*member.Demand().HeldCount >= f.source.Header().PieceCount() })
	f.waitUntil("a connected member costs no byte for 2 s", func() bool {
		before := server.Status().WireBytes
		time.Sleep(2 * time.Second)
		return server.Status().WireBytes == before && server.Status().SessionCount == 1
	})
	_, err := roster.Revoke(f.directory, "1")
	f.checkError(err)
	f.waitUntil("the session is closed", func() bool { return server.Status().SessionCount == 0 })
	if replies := f.exchangeMessages(1, f.newDemand()); len(replies) > 0 {
		t.Errorf("a revoked member was sent %T", replies[0])
	}
}

func TestMembersBeyondTheSessionLimitReturnForTheirFirstPiece(t *testing.T) {
	t.Parallel()
	const maxSessions = 4
	f := newFixture(t, smallPackSize, "300kB/s", 1)
	server, _ := f.startOrigin(Config{MaxSessions: maxSessions})
	var members []*memoryConsumer
	for member := range identity.MemberID(30) {
		members = append(members, f.startMember(member+1, nil, originclient.Demand{}))
	}
	for _, member := range members {
		f.waitUntil("the member has a piece", func() bool { return member.Demand().HeldCount > 0 })
	}
	f.waitUntil("the sessions are within the limit", func() bool { return server.Status().SessionCount <= maxSessions })
}

func TestPiecesReservedByStalledSwapsAreRescued(t *testing.T) {
	t.Parallel()
	for name, state := range map[string]originclient.Demand{
		"connected partners":                {PartnerCount: 8},
		"sessions too short to be observed": {},
		"draining sessions":                 {IsStarved: true, HasOpenSwaps: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, smallPackSize, "100MB/s", 1)
			member := f.startMember(1, nil, state)
			for piece := range 10 {
				member.Reserve(piece)
			}
			f.startOrigin(Config{})
			f.waitUntil("the member is complete", member.isComplete)
		})
	}
}

func TestAssistServesANarrowMissOnly(t *testing.T) {
	f := newFixture(t, smallPackSize, "100MB/s", 1)
	server, _ := f.startOrigin(Config{})
	f.waitUntil("the first copy is out", f.startMember(1, nil, originclient.Demand{}).isComplete)
	late := originclient.Demand{PartnerCount: 8, UploadRate: 1000, SwapRate: demand.SwapRate{BytesPerSecond: 0.01, MeasuredTime: 24 * time.Hour}}
	almostAll, one := bitmap.NewFull(f.source.Header().PieceCount()), bitmap.New(f.source.Header().PieceCount())
	for piece := range 4 {
		almostAll.Clear(piece)
	}
	one.Set(0)
	f.startMember(2, one, late)
	f.waitUntil("the narrow miss is complete", f.startMember(3, almostAll, late).isComplete)
	if actual, expected := server.Status().GrantedBytes[superseed.GrantAssist], int64(4*f.source.Header().PieceSize); actual != expected {
		t.Errorf("assist bytes: actual %d, expected %d", actual, expected)
	}
}

func (f *fixture) newDemand() *wire.PackDemand {
	return &wire.PackDemand{Content: wire.ContentID(f.source.Header().ContentID())}
}

// exchangeMessages sends messages as member and returns the replies up to the origin's close.
func (f *fixture) exchangeMessages(member identity.MemberID, messages ...wire.Message) (replies []wire.Message) {
	f.Helper()
	conn, err := f.openEndpoint(member).Dial(f.Context(), f.directory.Catalog().Origins[0].Address)
	f.checkError(err)
	defer conn.Close()
	f.checkError(conn.SetReadDeadline(time.Now().Add(30 * time.Second)))
	for err = conn.Send(messages...); err == nil; {
		var reply wire.Message
		reply, err = conn.Receive()
		if err == nil {
			replies = append(replies, reply)
		}
	}
	if os.IsTimeout(err) {
		f.Errorf("the origin kept the connection open after %T", messages[len(messages)-1])
	}
	return replies
}

func TestPiecesWithoutAReceiptGoToAnotherMember(t *testing.T) {
	t.Parallel()
	f := newFixture(t, smallPackSize, "100MB/s", 1)
	server, _ := f.startOrigin(Config{})
	f.exchangeMessages(1, f.newDemand())
	d := server.listDistributions()[0]
	d.mutex.Lock()
	if actual := d.sessionLimit.CountAbsent(time.Now()); actual != 1 {
		t.Errorf("%d members count as active without a session, expected the one whose receipt is late", actual)
	}
	d.mutex.Unlock()
	f.waitUntil("the other member is complete", f.startMember(2, nil, originclient.Demand{}).isComplete)
	f.checkCopies(1.001, 1.02, server)
}

func TestNewRefusesInvalidConfigurations(t *testing.T) {
	f := newFixture(t, 4096, "1MB/s", 1)
	f.startOrigin(Config{})
	for expected, config := range map[string]Config{
		"origin index 1":   {Index: 1},
		"must be at least": {Budget: units.Budget{BytesPerSecond: 1}},
	} {
		config.Directory, config.Catalogs = f.directory, f.directory.Catalogs
		if _, err := New(config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error: actual %v, expected one with %q", err, expected)
		}
	}
}

// The first iteration is the first copy, and the others are rescue.
func BenchmarkLoneMember(b *testing.B) {
	const packSize = 2 << 30
	f := newFixture(b, packSize, "10GB/s", 1)
	f.startOrigin(Config{})
	b.SetBytes(packSize)
	for member := identity.MemberID(1); b.Loop(); member++ {
		f.waitUntil("the member is complete", f.startMember(member, nil, originclient.Demand{IsStarved: true}).isComplete)
	}
}
