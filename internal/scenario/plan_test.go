package scenario

import (
	"maps"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"
)

const timelineScenario = `
[[arrivals]]
share = 0.5
start = "10s"
over = "40s"
[[offline]]
share = 0.3
start = "20s"
duration = "10s"
period = "50s"
[crashes]
per_member = 5
permanent_share = 0.1
[[faults]]
kind = "pause"
share = 0.5
over = "90s"
duration = "5s"
[[faults]]
kind = "partition"
region = 2
start = "5s"
duration = "60s"
`

// checkTimeline asserts the invariants that the Fault type documents.
func checkTimeline(t *testing.T, plan *Plan) {
	t.Helper()
	if !slices.IsSortedFunc(plan.Faults, compareStart) {
		t.Error("faults are not ordered by Start")
	}
	runningFrom := make(map[Node]time.Duration)
	for _, fault := range plan.Faults {
		isEarly := fault.Node.Role == RoleMember && fault.Start < plan.Members[fault.Node.Index].Arrival
		if isEarly || fault.Start >= plan.Deadline() || fault.End < fault.Start {
			t.Errorf("%+v is outside its node's lifetime", fault)
		}
		if fault.Kind.StopsProcess() || fault.Kind == FaultPause {
			if fault.Start < runningFrom[fault.Node] {
				t.Errorf("%+v begins while its node is not running", fault)
			}
			runningFrom[fault.Node] = fault.End
		}
	}
}

func countBy[T any, K comparable](items []T, getKey func(T) K) map[K]int {
	counts := make(map[K]int)
	for _, item := range items {
		counts[getKey(item)]++
	}
	return counts
}

func assertCounts[K comparable](t *testing.T, actual, expected map[K]int) {
	t.Helper()
	if !maps.Equal(actual, expected) {
		t.Errorf("actual counts %v, expected %v", actual, expected)
	}
}

func TestSharesAreExact(t *testing.T) {
	members := parseScenario(t, "[[misbehavior]]\nkind = 'staller'\nshare = 0.25",
		"nat.port_preserving=0.02", "nat.symmetric=0.01", "nat.members_per_router=3").Expand().Members
	assertCounts(t, countBy(members, func(m Member) float64 { return m.Upload * 8 / 1e6 }), map[float64]int{5: 30, 10: 50, 20: 70, 50: 34, 200: 16})
	assertCounts(t, countBy(members, func(m Member) Behavior { return m.Behavior }), map[Behavior]int{Honest: 150, Staller: 50})
	assertCounts(t, countBy(members, func(m Member) int { return m.Region }), map[int]int{1: 50, 2: 50, 3: 50, 4: 50})
	assertCounts(t, countBy(members, func(m Member) int { return m.Router }), map[int]int{0: 194, 1: 3, 2: 1, 3: 2})
}

func TestExpansionDependsOnlyOnTheSeed(t *testing.T) {
	first := parseScenario(t, timelineScenario).Expand()
	if !reflect.DeepEqual(first, parseScenario(t, timelineScenario).Expand()) {
		t.Error("the same seed gave different plans")
	}
	if slices.Equal(first.Faults, parseScenario(t, timelineScenario, "seed=2").Expand().Faults) {
		t.Error("another seed gave the same faults")
	}
	hasSameLink := func(a, b Member) bool { return a.Upload == b.Upload }
	if !slices.EqualFunc(first.Members, parseScenario(t, "").Expand().Members, hasSameLink) {
		t.Error("adding faults changed the members' links")
	}
}

func TestTimeline(t *testing.T) {
	plan := parseScenario(t, timelineScenario).Expand()
	checkTimeline(t, plan)
	counts := countBy(plan.Faults, func(fault Fault) FaultKind { return fault.Kind })
	if counts[FaultPartition] != 50 || counts[FaultCrash] == 0 || counts[FaultShutdown] == 0 || counts[FaultPause] == 0 {
		t.Errorf("actual %v, expected every kind and 50 partitioned members, late arrivals included", counts)
	}
}

func TestCrashRate(t *testing.T) {
	plan := parseScenario(t, "", "members=20000", "crashes.per_member=0.72", "crashes.downtime=0s").Expand()
	if actual := float64(len(plan.Faults)) / 20000; math.Abs(actual-0.72) > 0.02 {
		t.Errorf("actual %v crashes per member, expected 0.72", actual)
	}
}

func TestRepeatedServerFault(t *testing.T) {
	plan := parseScenario(t, "[[faults]]\nkind = 'crash'\nrole = 'origin'\nstart = '10s'\nduration = '1s'\nrepeat = 3\nperiod = '50s'").Expand()
	origin := Node{Role: RoleOrigin}
	expected := []Fault{
		{Interval: Interval{10 * time.Second, 11 * time.Second}, Kind: FaultCrash, Node: origin, Group: 1},
		{Interval: Interval{60 * time.Second, 61 * time.Second}, Kind: FaultCrash, Node: origin, Group: 2},
	}
	if !slices.Equal(plan.Faults, expected) {
		t.Errorf("actual %+v, expected %+v", plan.Faults, expected)
	}
}

func TestOnlineTime(t *testing.T) {
	member := Member{Arrival: 10, Downtime: []Interval{{20, 30}, {25, 28}, {90, Never}}}
	for _, test := range []struct {
		end, expected time.Duration
		unplanned     []Interval
	}{
		{end: 5, expected: 0},
		{end: 26, expected: 10},
		{end: 50, expected: 30},
		{end: 200, expected: 70},
		{end: 50, expected: 18, unplanned: []Interval{{29, 40}, {0, 12}}},
	} {
		if actual := member.OnlineTime(test.end, test.unplanned...); actual != test.expected {
			t.Errorf("%+v: actual %v", test, actual)
		}
	}
}

func TestBoundUsesTheSlowestLimit(t *testing.T) {
	plan := parseScenario(t, "", "origin.budget=2MB/s").Expand()
	for expected, member := range map[time.Duration]*Member{
		10 * time.Second: {Upload: 1e6, Download: math.Inf(1)},
		20 * time.Second: {Upload: 1e6, Download: 5e5},
		5 * time.Second:  {Upload: 9e6, Download: 9e6},
	} {
		if actual := plan.Bound(member); actual != expected {
			t.Errorf("%+v: actual %v, expected %v", member, actual, expected)
		}
	}
}
