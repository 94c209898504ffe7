package scenario

import (
	"maps"
	"slices"
	"testing"
	"time"
)

func TestRouterClassesAndIPv6HaveExactShares(t *testing.T) {
	type group struct {
		class   int
		natType NATType
		hasIPv6 bool
	}
	actual := make(map[group]int)
	for _, member := range parseScenario(t, "", "nat.symmetric=0.2", "nat.ipv6_share=0.25", "nat.members_per_router=2",
		`nat.routers=[{share=0.4, port_allocation="sequential"}, {share=0.2, port_allocation="random", mapping="endpoint-independent"}]`).Expand().Members {
		actual[group{member.RouterClass, member.NAT, member.HasIPv6}]++
	}
	expected := map[group]int{
		{0, NATNone, false}:      40,
		{1, NATSymmetric, false}: 30, {1, NATSymmetric, true}: 10,
		{3, NATSymmetric, false}: 60, {3, NATSymmetric, true}: 20,
		{4, NATPortPreserving, false}: 30, {4, NATPortPreserving, true}: 10,
	}
	if !maps.Equal(actual, expected) {
		t.Errorf("actual %v, expected %v", actual, expected)
	}
}

func TestLowestFactorOfOverlappingSlowUploadsApplies(t *testing.T) {
	plan := parseScenario(t, "", `arrivals=[{share=1, start="15s"}]`, `faults=[
		{kind="slow-upload", indexes=[0], factor=0.1, start="10s", duration="20s"},
		{kind="slow-upload", indexes=[0], factor=0.5, start="20s", duration="20s"},
		{kind="outage", indexes=[0], start="40s", duration="20s"}]`).Expand()
	for seconds, expected := range map[time.Duration]float64{15: 0.1, 20: 0.1, 30: 0.5, 40: 1} {
		if actual := ComputeUploadFactor(plan.Faults, seconds*1e9); actual != expected {
			t.Errorf("at %d s: actual %v, expected %v", seconds, actual, expected)
		}
	}
}

func TestListEmulationKeysNamesOnlyKeysInUse(t *testing.T) {
	if actual := parseScenario(t, "", "network.round_trip=40ms", "nat.symmetric=0.1").ListEmulationKeys(); len(actual) > 0 {
		t.Errorf("actual %q, expected none", actual)
	}
	actual := parseScenario(t, "", "network.loss=0.01", "network.loss_burst=2", `links=[{upload="1MB/s", share=1, jitter="5ms"}]`,
		"nat={routers=[{share=1}], table_size=10, ipv6_share=1}", "disk.flush_delay=20ms", `live={bitrate="1Mbit/s", duration="8s"}`,
		"broadcaster.loss=0.1", `faults=[{kind="slow-upload", factor=0.5, permanent=true}]`).ListEmulationKeys()
	expected := []string{
		"broadcaster", "disk.flush_delay", "faults[0].factor", "links[0].jitter",
		"nat.ipv6_share", "nat.routers", "nat.table_size", "network.loss", "network.loss_burst",
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("actual %q, expected %q", actual, expected)
	}
}
