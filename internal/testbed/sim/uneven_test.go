package sim

import (
	"runtime"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"pollen/internal/platform/statistics"
	"pollen/internal/testbed/report"
)

// In unevenScenario a tenth of the members can upload 90% of the pack's 366 pieces.
var unevenScenario = []string{
	"members=200", "deadline=400s", "pack.size=96MB", "pack.piece_size=256KiB", "origin.budget=20MB/s",
	`links=[{upload="1.9Mbit/s", share=0.1}, {upload="10Mbit/s", share=0.9}]`, "nat={port_preserving=0.6, punch_success=0.8}",
}

func runUnevenScenario(t *testing.T, overrides ...string) (*report.Summary, *report.Measurements) {
	t.Helper()
	return runSimulation(t, slices.Concat(unevenScenario, overrides)...)
}

func TestUnevenSwapsCompleteSlowMembersWithinTheCap(t *testing.T) {
	t.Parallel()
	skipInShortMode(t)
	// A cap of 1% allows each of 180 donors 2 extra pieces, and each of 20 slow members lacks about 37, so at most 9 of those complete.
	for _, test := range []struct {
		setting                       string
		minShare, maxShare, maxUpload float64
	}{{"uneven_swaps_percent=0", 0.9, 0.9, 0}, {"uneven_swaps_percent=1", 0.9, 0.94, 0.01}, {"uneven_swaps_percent=10", 0.95, 1, 0.1}} {
		summary, measurements := runUnevenScenario(t, test.setting)
		assertBetween(t, test.setting+": complete share", summary.CompleteShare, test.minShare, test.maxShare)
		assertBetween(t, test.setting+": extra upload", statistics.Figure(measurements.Details["donor_extra_upload_max"]), test.maxUpload/10, test.maxUpload)
	}
}

func TestUnevenSwapsUnderFaultsDoNotDependOnCoreCount(t *testing.T) {
	run := func(coreCount int) *report.Measurements {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(coreCount))
		_, measurements := runUnevenScenario(t, "uneven_swaps_percent=10", "crashes.per_member=2", "coordinators=2",
			`misbehavior=[{kind="need-liar", share=0.1}]`, `faults=[{kind="crash", role="coordinator", indexes=[0], start="20s", duration="5s"}]`)
		return measurements
	}
	expected := run(1)
	if difference := cmp.Diff(expected, run(8)); difference != "" || expected.Details["uneven_swaps_per_member"] == 0 {
		t.Errorf("%v uneven swaps per member, and 1 core and 8 cores differ by:\n%s", expected.Details["uneven_swaps_per_member"], difference)
	}
}

func TestLossRaisesThePartnerCount(t *testing.T) {
	t.Parallel()
	skipInShortMode(t)
	job := []string{"members=80", "deadline=200s", "pack.size=400MB", "origin.budget=20MB/s", `links=[{upload="40Mbit/s", share=1.0}]`, "network.round_trip=40ms"}
	_, clean := runSimulation(t, job...)
	summary, lossy := runSimulation(t, append(job, "network.loss=0.03")...)
	assertBetween(t, "partners under loss, relative", statistics.Figure(lossy.Details["mean_partners"]/clean.Details["mean_partners"]), 1.5, 4)
	assertBetween(t, "stretch p50 under loss", summary.StretchP50, 1.08, 1.4)
}

func TestScaleOverrides(t *testing.T) {
	full := expandScenario(t, "members=120000", "pack.size=48GB", "origin.assist=true", "origin.assist_limit=32GB").Scenario
	actual, err := ListScaleOverrides(full, 16, 16)
	if expected := []string{"members=7500", "pack.piece_size=4194304B", "origin.assist_limit=2000000000B"}; err != nil || !slices.Equal(actual, expected) {
		t.Errorf("actual %q and error %v, expected %q", actual, err, expected)
	}
	for _, scale := range []int{0, -1, 1024} {
		if _, err := ListScaleOverrides(full, scale, scale); err == nil {
			t.Errorf("scale %d: no error", scale)
		}
	}
}

func TestFastNeedLiarsGainNothing(t *testing.T) {
	skipInShortMode(t)
	summary, measurements := runUnevenScenario(t, "uneven_swaps_percent=10", `misbehavior=[{kind="need-liar", share=0.1}]`)
	assertBetween(t, "complete share", summary.CompleteShare, 0.95, 1)
	assertBetween(t, "the median liar's gain", statistics.Figure(measurements.Details["liar_extra_download_p50"]), 0, 0.01)
}
