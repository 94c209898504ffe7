package sim

import (
	"context"
	"errors"
	"fmt"
	"math"
	"runtime"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"pollen/internal/origin/superseed"
	"pollen/internal/platform/statistics"
	"pollen/internal/scenario"
	"pollen/internal/testbed/report"
)

// baseScenario has 245 pieces and a bound of 6.4 s for every member.
const baseScenario = `
members = 40
deadline = "60s"
pack = { size = "4MB" }
origin = { budget = "4MB/s" }
links = [{ upload = "5Mbit/s", share = 1.0 }]
`

func expandScenario(t testing.TB, overrides ...string) *scenario.Plan {
	t.Helper()
	parsed, err := scenario.Parse("test.toml", []byte(baseScenario), overrides...)
	if err != nil {
		t.Fatal(err)
	}
	return parsed.Expand()
}

// runSimulation fails the test if the run has a violation.
func runSimulation(t testing.TB, overrides ...string) (*report.Summary, *report.Measurements) {
	t.Helper()
	plan := expandScenario(t, overrides...)
	measurements, err := Run(t.Context(), plan, Options{})
	if err != nil {
		t.Fatal(err)
	}
	if measurements.ViolationCount > 0 {
		t.Fatalf("%q: violations %q", overrides, measurements.Violations)
	}
	return report.Summarize(plan, measurements), measurements
}

// skipInShortMode marks a test whose swarms are too small to run in parallel.
func skipInShortMode(t *testing.T) {
	t.Helper()
	if testing.Short() {
		t.Skip("slow under the race detector, and single-threaded")
	}
}

func assertBetween(t *testing.T, name string, actual statistics.Figure, lower, upper float64) {
	t.Helper()
	if !(lower <= float64(actual) && float64(actual) <= upper) {
		t.Errorf("%s = %.4f, expected %g to %g", name, actual, lower, upper)
	}
}

func TestSwarmCompletesByTrading(t *testing.T) {
	summary, _ := runSimulation(t)
	assertBetween(t, "complete share", summary.CompleteShare, 1, 1)
	assertBetween(t, "stretch p50", summary.StretchP50, 1, 1.4)
	assertBetween(t, "origin copies", summary.OriginCopies, 1, 2)
}

func TestSmallSwarmsComplete(t *testing.T) {
	for memberCount := 1; memberCount <= 3; memberCount++ {
		summary, _ := runSimulation(t, fmt.Sprint("members=", memberCount))
		assertBetween(t, fmt.Sprint("complete share of ", memberCount), summary.CompleteShare, 1, 1)
	}
}

func TestResultDependsOnSeedAndNotOnCoreCount(t *testing.T) {
	run := func(coreCount, seed int) *report.Measurements {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(coreCount))
		_, measurements := runSimulation(t, "members=400", "pack.size=2MB", "crashes.per_member=5", fmt.Sprint("seed=", seed))
		return measurements
	}
	expected := run(1, 1)
	if difference := cmp.Diff(expected, run(8, 1)); difference != "" {
		t.Errorf("1 core and 8 cores differ:\n%s", difference)
	}
	if cmp.Equal(expected, run(8, 2)) {
		t.Error("seeds 1 and 2 gave the same result")
	}
}

func TestFaultsDelayCompletion(t *testing.T) {
	skipInShortMode(t)
	// A member needs about 7 s of trading, so after a fault from 3 s to 23 s it completes after 26 s.
	for rule, minSeconds := range map[string]float64{
		`kind="crash"`: 26, `kind="shutdown"`: 26, `kind="pause"`: 26, `kind="outage"`: 26,
		`kind="disk-full"`: 26, `kind="rollback", age="2s"`: 28, `kind="wipe"`: 28.5,
	} {
		// The second cohort gives the member partners when it returns.
		summary, measurements := runSimulation(t, `arrivals=[{share=0.5, start="22s"}]`, fmt.Sprintf(`faults=[{%s, start="3s", duration="20s"}]`, rule))
		assertBetween(t, rule+": complete share", summary.CompleteShare, 1, 1)
		earliest := math.Inf(1)
		for _, outcome := range measurements.Outcomes {
			earliest = min(earliest, outcome.Completion.Seconds())
		}
		assertBetween(t, rule+": first completion", statistics.Figure(earliest), minSeconds, minSeconds+3)
	}
}

func TestPartitionedMembersWaitForTheOrigin(t *testing.T) {
	_, measurements := runSimulation(t, "regions=2", `faults=[{kind="partition", region=1, start="500ms", duration="20s"}]`)
	for index, outcome := range measurements.Outcomes {
		if isSeparated := index < 20; !outcome.Complete || isSeparated != (outcome.Completion > 20*time.Second) {
			t.Errorf("member %d, separated = %t: outcome %+v", index, isSeparated, outcome)
		}
	}
}

func TestCorruptPiecesAreFetchedAgain(t *testing.T) {
	_, measurements := runSimulation(t, `faults=[{kind="corrupt", indexes=[0], start="2s", repeat=3, period="1s"}]`)
	damaged, intact := measurements.Outcomes[0], measurements.Outcomes[1]
	if extra := damaged.PeerBytes + damaged.OriginBytes - intact.PeerBytes - intact.OriginBytes; !damaged.Complete || extra != 3*16<<10 {
		t.Errorf("complete = %t with %d extra bytes, expected true with three pieces", damaged.Complete, extra)
	}
}

func TestServerFaultsCostNoSecondCopy(t *testing.T) {
	for _, rule := range []string{
		`kind="crash", role="origin", start="500ms", duration="2s"`,
		`kind="corrupt", role="origin", duration="3s"`,
		`kind="crash", role="coordinator", start="1s", permanent=true`,
	} {
		summary, _ := runSimulation(t, "origin.count=2", "faults=[{"+rule+"}]")
		assertBetween(t, rule+": complete share", summary.CompleteShare, 1, 1)
		assertBetween(t, rule+": origin copies", summary.OriginCopies, 1, 2)
	}
}

func TestMembersOfALargeSwarmConnectToOneOrigin(t *testing.T) {
	_, small := runSimulation(t, "origin.count=2")
	assertBetween(t, "handshakes per member of 40", statistics.Figure(small.Details["origin_handshakes_per_member"]), 2, 2)
	_, large := runSimulation(t, "origin.count=2", "members=1500", "pack.size=200kB", "origin.budget=100MB/s")
	assertBetween(t, "handshakes per member of 1500", statistics.Figure(large.Details["origin_handshakes_per_member"]), 1, 1.2)
}

func TestReleasedMembersReturnForTheirFirstPiece(t *testing.T) {
	plan := expandScenario(t, "members=200", "pack.size=1MB", "origin.budget=500kB/s")
	measurements, err := Run(t.Context(), plan, Options{MaxSessions: 64})
	if err != nil {
		t.Fatal(err)
	}
	assertBetween(t, "complete share", report.Summarize(plan, measurements).CompleteShare, 1, 1)
	// At least the 136 members beyond the limit connect twice.
	assertBetween(t, "handshakes per member", statistics.Figure(measurements.Details["origin_handshakes_per_member"]), 1.68, 3)
}

func TestDemandExpiresWhileTheOriginIsUnreachable(t *testing.T) {
	s := newSwarm(expandScenario(t), time.Second, superseed.DefaultMaxSessions, 1, 1)
	s.applyEvents()
	m := s.active[0]
	s.observeProgress(m, 0)
	s.prepareDemands(m)
	m.storeGrant(superseed.Grant{})
	s.observeProgress(m, 0)
	s.prepareDemands(m)
	if actual := m.client.sessions[0].demand; actual.HasNeed() {
		t.Errorf("demand %+v of a member with a piece, expected no need", actual)
	}
}

func TestOpenSwapsStayWithinTheBacklogLimit(t *testing.T) {
	s := newSwarm(expandScenario(t, "network.rate_scale=0.04"), 500*time.Millisecond, superseed.DefaultMaxSessions, 1, 1)
	mostOpen := 0
	for range 100 {
		s.runStep()
		mostOpen = max(mostOpen, s.active[0].countOpenSwaps())
	}
	// At 25 kB/s the limits are 4 and 6 pieces, and a step carries one more.
	assertBetween(t, "most open swaps", statistics.Figure(mostOpen), 4, 7)
}

func TestStalledMemberTakesAReservedPieceFromTheOrigin(t *testing.T) {
	s := newSwarm(expandScenario(t), time.Second, superseed.DefaultMaxSessions, 1, 1)
	s.applyEvents()
	m, grant := s.active[0], superseed.Grant{Piece: 7}
	s.connectPair(m, s.active[1], 0)
	m.heldOrReserved.Set(grant.Piece)
	m.links[0].queue = []int32{int32(grant.Piece)}
	if actual := m.storeGrant(grant); actual != superseed.GrantDuplicate {
		t.Errorf("outcome %d without a stall, expected GrantDuplicate", actual)
	}
	m.client.isStalled = true
	actual := m.storeGrant(grant)
	m.links[0].deliverPieces(1)
	if actual != superseed.GrantDelivered || m.swappedCount != 0 {
		t.Errorf("outcome %d and %d swapped pieces, expected GrantDelivered and 0", actual, m.swappedCount)
	}
}

func TestHonestMembersCompleteAmongMisbehavingOnes(t *testing.T) {
	skipInShortMode(t)
	for _, behavior := range scenario.Misbehaviors() {
		summary, _ := runSimulation(t, fmt.Sprintf(`misbehavior=[{kind=%q, share=0.25}]`, behavior))
		assertBetween(t, string(behavior)+": complete share", summary.CompleteShare, 1, 1)
		if behavior == scenario.FreeRider {
			assertBetween(t, "a free rider's share from peers", summary.Behaviors[0].FromPeersMax, 0, 0)
		}
	}
}

func TestMembersBehindNATTradeOnlyWithPunching(t *testing.T) {
	skipInShortMode(t)
	punched, _ := runSimulation(t, "nat.port_preserving=1.0", "nat.punch_success=0.7")
	assertBetween(t, "share from peers with punching", punched.FromPeersMean, 0.9, 1)
	isolated, _ := runSimulation(t, "nat.port_preserving=1.0", "nat.punching=false")
	assertBetween(t, "share from peers without punching", isolated.FromPeersMean, 0, 0)
}

func TestFixedNeighborsStrandMembers(t *testing.T) {
	summary, _ := runSimulation(t, "members=100", "links=[]", "policy.matching=fixed", "policy.partners=4", "policy.rescue=false")
	assertBetween(t, "complete share", summary.CompleteShare, 0.1, 0.95)
}

func TestAssistCompletesNarrowMisses(t *testing.T) {
	t.Parallel()
	skipInShortMode(t)
	// Trading alone takes about 3% too long.
	const members, pack, budget = "members=100", "pack.size=36MB", "origin.budget=20MB/s"
	unassisted, _ := runSimulation(t, members, pack, budget)
	assertBetween(t, "complete share without assist", unassisted.CompleteShare, 0, 0.05)
	const seedCount = 10 // One run varies by three points either way.
	var meanShare statistics.Figure
	for seed := 1; seed <= seedCount; seed++ {
		assisted, _ := runSimulation(t, members, pack, budget, "origin.assist=true", fmt.Sprint("seed=", seed))
		if seed == 1 {
			assertBetween(t, "complete share with assist", assisted.CompleteShare, 0.9, 1)
		}
		meanShare += assisted.CompleteShare / seedCount
	}
	assertBetween(t, "mean complete share with assist", meanShare, 0.9, 1)
}

func TestChecksReportPlantedViolations(t *testing.T) {
	for name, plant := range map[string]func(*swarm){
		"uplink":        func(s *swarm) { s.active[0].stepBytes = 2 * s.active[0].capacity; s.recordUploads() },
		"piece balance": func(s *swarm) { s.active[0].swappedCount++ },
		"budget":        func(s *swarm) { s.origins[0].stepBytes = 2 * int(s.origins[0].rate); s.origins[0].checkBudget() },
	} {
		s := newSwarm(expandScenario(t), time.Second, superseed.DefaultMaxSessions, 1, 1)
		s.runStep()
		plant(s)
		if actual := s.collectMeasurements().Violations; len(actual) != 1 {
			t.Errorf("%s: violations %q, expected one", name, actual)
		}
	}
}

func TestComputeFairShare(t *testing.T) {
	for expected, grants := range map[float64][]float64{12: nil, 4: {9, 9, 9}, 6: {1, 5, 50}, 11: {1, 2}} {
		var flows []flow
		for _, grant := range grants {
			flows = append(flows, flow{grant: grant, weight: 1})
		}
		if actual := computeFairShare(flows, 12); actual != expected {
			t.Errorf("computeFairShare(%v, 12) = %v, expected %v", grants, actual, expected)
		}
	}
	if actual := computeFairShare([]flow{{grant: 50, weight: 4}, {grant: 50, weight: 1}, {grant: 2, weight: 4}}, 12); actual != 2 {
		t.Errorf("with weights of 4, 1 and 4: actual share %v, expected 2", actual)
	}
}

func TestRunRefusesInvalidStepAndStopsOnCancel(t *testing.T) {
	for _, step := range []time.Duration{-1, time.Nanosecond, time.Hour} {
		if _, err := Run(t.Context(), expandScenario(t), Options{Step: step}); err == nil {
			t.Errorf("step %v: no error", step)
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := Run(ctx, expandScenario(t), Options{}); !errors.Is(err, context.Canceled) {
		t.Errorf("error %v, expected context.Canceled", err)
	}
}
