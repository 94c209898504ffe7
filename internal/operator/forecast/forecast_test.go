package forecast

import (
	"math"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"pollen/internal/platform/statistics"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
	"pollen/internal/scenario"
	"pollen/internal/testbed/longtest"
	"pollen/internal/testbed/report"
	"pollen/internal/testbed/sim"
)

var festival = Release{PackSize: 48e9, MemberCount: 120_000, Deadline: 36 * time.Hour, BudgetRate: 20e6, CostPerGB: 0.05}

func parseAudience(t *testing.T, release Release, text string) *scenario.Scenario {
	t.Helper()
	audience, err := ParseAudience("audience.toml", []byte(text), release.Deadline)
	if err != nil {
		t.Fatal(err)
	}
	return audience
}

// computeForAudience leaves out the remedies, which take most of the time.
func computeForAudience(t *testing.T, release Release, text string) Forecast {
	t.Helper()
	return ComputeForTarget(release, parseAudience(t, release, text), 0)
}

func assertNear(t *testing.T, name string, actual, expected, tolerance statistics.Figure) {
	t.Helper()
	if !(math.Abs(float64(actual-expected)) <= float64(tolerance)) {
		t.Errorf("%s = %.4f, expected %.4f ± %.4f", name, actual, expected, tolerance)
	}
}

func TestForecastAgreesWithSimulation(t *testing.T) {
	longtest.Require(t)
	if testing.Short() {
		t.Skip("the simulation is slow under the race detector")
	}
	const text = `
members = 400
deadline = "200s"
pack = { size = "32MB" }
origin = { budget = "4MB/s" }
links = [{ upload = "0.5Mbit/s", share = 0.1 }, { upload = "3Mbit/s", spread = 0.3, share = 0.9 }]
arrivals = [{ share = 0.5, over = "150s" }]
offline = [{ share = 0.3, start = "50s", duration = "40s" }]
`
	parsed, err := scenario.Parse("test.toml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	plan := parsed.Expand()
	measurements, err := sim.Run(t.Context(), plan, sim.Options{})
	if err != nil {
		t.Fatal(err)
	}
	expected := report.Summarize(plan, measurements)
	actual := computeForAudience(t, Release{PackSize: 32e6, MemberCount: 400, Deadline: 200 * time.Second, BudgetRate: 4e6}, text)
	assertNear(t, "complete share", actual.CompleteShare, expected.CompleteShare, 0.03)
	assertNear(t, "median completion", actual.CompletionSecondsP50/expected.CompletionSecondsP50, 1, 0.1)
	assertNear(t, "origin copies", actual.OriginCopies/expected.OriginCopies, 1, 0.2)
}

func TestRemedyMatchesForecastOfChangedRelease(t *testing.T) {
	t.Parallel()
	const links = `links = [{ upload = "2.8Mbit/s", share = 0.25 }, { upload = "20Mbit/s", share = 0.75 }]`
	baseline := Compute(festival, parseAudience(t, festival, links))
	assertNear(t, "complete share", baseline.CompleteShare, 0.75, 0)
	assertNear(t, "cost", baseline.Cost, statistics.Figure(baseline.EgressBytes)*0.05e-9, 1e-6)
	extended := festival
	extended.Deadline = 45 * time.Hour
	changed := computeForAudience(t, extended, links)
	expected := Remedy{"release 9.0 h earlier, or extend the deadline to 45.0 h", 1, changed.EgressBytes, changed.Cost}
	if len(baseline.Remedies) != 3 || baseline.Remedies[0] != expected {
		t.Errorf("remedies %+v, expected %+v, a smaller pack and uneven swaps", baseline.Remedies, expected)
	}
}

func TestAssistStaysWithinItsLimit(t *testing.T) {
	release := festival
	release.AssistLimit = 10 * release.PackSize
	// Each member lacks about 0.9 GB, so 480 GB completes about 265 of them, since half is wasted.
	actual := computeForAudience(t, release, `links = [{ upload = "3.16Mbit/s", share = 1.0 }]`)
	assertNear(t, "complete share", actual.CompleteShare, 265.0/120_000, 0.0005)
	assertNear(t, "assist payload in copies", actual.AssistCopies*originEfficiency, 9.995, 0.005+1e-9)
}

func TestMatchedRescueCompletesMembersWithoutPartnersWithinItsLimit(t *testing.T) {
	const text = "links = [{ upload = \"20Mbit/s\", share = 1.0 }]\nnat = { port_preserving = 0.6, udp_blocked = 0.3, random_tcp_ports = true }"
	release := festival
	release.MemberCount = 100 // Twenty have no partner, and the budget is 54 copies.
	for percent, expectedCopies := range map[int]statistics.Figure{0: 0, 10: 5.4, 50: 20 * 1.094} {
		release.MatchedRescuePercent = percent
		actual := computeForAudience(t, release, text)
		assertNear(t, "matched copies", actual.MatchedCopies, expectedCopies, 0.1)
		assertNear(t, "complete share", actual.CompleteShare, 0.8+expectedCopies/1.094/100, 0.005)
		assertNear(t, "cost of the limit", actual.MatchedLimitCost, statistics.Figure(percent)/100*54*48*0.05, 0.01)
	}
}

func TestNobodyFinishesBeforeTheFirstCopy(t *testing.T) {
	release := festival
	for _, release.BudgetRate = range []float64{1, 300e3} {
		assertNear(t, "complete share", computeForAudience(t, release, "").CompleteShare, 0, 0)
	}
}

func TestFirstCopyStartsWithTheFirstArrival(t *testing.T) {
	const arrivals = `arrivals = [{ share = 1.0, start = "10h" }]`
	// The first copy supplies every first piece.
	assertNear(t, "origin copies", computeForAudience(t, festival, arrivals).OriginCopies, 1/originEfficiency, 0.001)
	release := festival
	release.BudgetRate = 470e3 // One copy takes 30 h.
	assertNear(t, "complete share", computeForAudience(t, release, arrivals).CompleteShare, 0, 0)
}

func TestDownloadRateBoundsALoneMember(t *testing.T) {
	release := festival
	release.MemberCount = 1
	actual := computeForAudience(t, release, `links = [{ upload = "1Mbit/s", download = "1MB/s", share = 1.0 }]`)
	assertNear(t, "median completion in seconds", actual.CompletionSecondsP50, 48_000/originEfficiency, 2)
}

func TestReachableMembersBoundRestrictedOnes(t *testing.T) {
	assertNear(t, "complete share", computeForAudience(t, festival, "nat = { symmetric = 0.8 }").CompleteShare, 0.4, 0.001)
	assertNear(t, "with punchable members", computeForAudience(t, festival, "nat = { symmetric = 0.7, port_preserving = 0.2 }").CompleteShare, 0.6, 0.001)
	assertNear(t, "without UDP", computeForAudience(t, festival, "nat = { udp_blocked = 0.7, port_preserving = 0.2, random_tcp_ports = true }").CompleteShare, 0.4, 0.001)
	assertNear(t, "with TCP punches", computeForAudience(t, festival, "nat = { udp_blocked = 0.7, port_preserving = 0.2 }").CompleteShare, 1, 0.001)
}

func TestParseAudienceNamesUnknownKey(t *testing.T) {
	_, err := ParseAudience("audience.toml", []byte("uplinks = 3"), time.Hour)
	if err == nil || !strings.Contains(err.Error(), "uplinks") {
		t.Errorf("error %v, expected it to name the key", err)
	}
}

func TestDefaultAudienceIsThatOfTheHouseholdsScenario(t *testing.T) {
	t.Parallel()
	text, err := os.ReadFile("../../../scenarios/households.toml")
	if err != nil {
		t.Fatal(err)
	}
	actual, expected := Compute(festival, LoadHouseholds()), computeForAudience(t, festival, string(text))
	if actual.Group != expected.Group {
		t.Errorf("actual %+v, expected %+v", actual.Group, expected.Group)
	}
	for _, change := range []string{"assist_limit", "earlier", "uneven_swaps_percent", "reduce the pack"} {
		if !slices.ContainsFunc(actual.Remedies, func(remedy Remedy) bool { return strings.Contains(remedy.Change, change) && remedy.Cost > 0 }) {
			t.Errorf("remedies %+v, expected a price for %q", actual.Remedies, change)
		}
	}
}

func TestTotalLimitsAssistAndIsReportedIfTooLow(t *testing.T) {
	release := festival
	release.AssistLimit, release.EgressLimit = 45*release.PackSize, 500e9
	if actual := ComputeForTarget(release, LoadHouseholds(), 0); actual.ExceedsTotal || actual.AssistCopies < 3 {
		t.Errorf("actual egress %v with %.1f copies of assist, expected assist within 500 GB", actual.EgressBytes, actual.AssistCopies)
	}
	release.EgressLimit = 50e9
	if actual := ComputeForTarget(release, LoadHouseholds(), 0); !actual.ExceedsTotal {
		t.Errorf("an egress of %v is not reported as above 50 GB", actual.EgressBytes)
	}
}

func TestUnevenSwapsGainWithTheDonorsAndThePieceSize(t *testing.T) {
	t.Parallel()
	computeGain := func(memberCount, pieceSize int) statistics.Figure {
		release := festival
		release.MemberCount, release.PieceSize = memberCount, pieceSize
		without := evaluateRelease(release, *LoadHouseholds())
		release.UnevenSwapsPercent = 10
		return evaluateRelease(release, *LoadHouseholds()).CompleteShare - without.CompleteShare
	}
	assertNear(t, "gain with the default piece size", computeGain(120_000, 0), 0.07, 0.01)
	assertNear(t, "gain with 256 KiB pieces", computeGain(120_000, 256<<10), 0.045, 0.01)
	// 1,000 members can give one recipient at most 1% of the pack.
	assertNear(t, "gain with 1,000 members", computeGain(1000, 256<<10), 0.001, 0.001)
}

func TestEarlierPacksDelayTheirAudienceAndShareTheLimits(t *testing.T) {
	whole := festival
	whole.AssistLimit, whole.EgressLimit = 100e9, 2000e9
	first := whole
	first.PackSize /= 2
	firstResult := evaluateRelease(first, *LoadHouseholds())
	evaluateSecond := func(group string, egressLimit int64) Forecast {
		current := &catalog.Catalog{MemberCount: 1000, Groups: map[string]catalog.MemberSet{"jury": {1}}}
		second := first
		second.EgressLimit = egressLimit
		second.AddEarlierPack(DescribeEarlierPack(current, catalog.Pack{Group: group, Manifest: manifest.Header{TotalSize: first.PackSize}}, catalog.Pack{}), &firstResult)
		return evaluateRelease(second, *LoadHouseholds())
	}
	second := evaluateSecond("", whole.EgressLimit)
	assertNear(t, "complete share of the second half", second.CompleteShare, evaluateRelease(whole, *LoadHouseholds()).CompleteShare, 0.005)
	assertNear(t, "its assist", second.AssistCopies, 0, 1e-6)
	assertNear(t, "complete share after a jury's pack", evaluateSecond("jury", 0).CompleteShare, firstResult.CompleteShare, 0.005)
	if second.ExceedsTotal || !evaluateSecond("", int64(firstResult.EgressBytes)).ExceedsTotal {
		t.Error("expected the second pack to exceed only a total that the first has spent")
	}
}

const fastLinks = `links = [{ upload = "200Mbit/s", share = 1 }]`

func TestControlTrafficSharesTheBudget(t *testing.T) {
	release := Release{PackSize: 1e9, MemberCount: 120_000, Deadline: 2 * time.Hour, BudgetRate: 1.5e9 / 3600}
	assertNear(t, "complete share", computeForAudience(t, release, fastLinks).CompleteShare, 0, 0)
	release.MemberCount = 1000
	assertNear(t, "complete share of few members", computeForAudience(t, release, fastLinks).CompleteShare, 1, 0)
}

func TestEarlierPackTakesBudgetAndUpload(t *testing.T) {
	release := Release{PackSize: 30e6, MemberCount: 20, Deadline: 400 * time.Second, BudgetRate: 1e5}
	first := computeForAudience(t, release, fastLinks)
	release.AddEarlierPack(EarlierPack{Size: release.PackSize, MemberShare: 1}, &first)
	second := computeForAudience(t, release, fastLinks)
	assertNear(t, "complete share of the first pack", first.CompleteShare, 1, 0)
	assertNear(t, "complete share of the second pack", second.CompleteShare, 0, 0)
	assertNear(t, "ratio of the required uploads", statistics.Figure(second.RequiredUpload/first.RequiredUpload), 2, 0.1)
}

func TestSmallerPackLowersABudgetInCopies(t *testing.T) {
	t.Parallel()
	release := Release{PackSize: 48e9, MemberCount: 1000, Deadline: 30 * time.Minute, BudgetRate: 20e6, BudgetPerPackByte: 1.5 / 3600}
	for _, remedy := range Compute(release, parseAudience(t, release, fastLinks)).Remedies {
		if strings.Contains(remedy.Change, "reduce the pack") {
			t.Errorf("actual remedy %+v, although a copy of any size takes 40 minutes", remedy)
		}
	}
}

func TestCrashCountRefersToTheDeadlineOfItsFile(t *testing.T) {
	audience, err := ParseAudience("audience.toml", []byte("deadline = '36h'\ncrashes = { per_member = 0.72 }"), time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	assertNear(t, "crashes for each member in an hour", statistics.Figure(audience.Crashes.PerMember), 0.02, 1e-9)
}

func TestAudienceWithTooManyFaultsIsRefused(t *testing.T) {
	for _, text := range []string{`offline = [{ share = 1, duration = "60s", period = "70s" }]`, "crashes = { per_member = 1999 }"} {
		if _, err := ParseAudience("audience.toml", []byte(text), festival.Deadline); err == nil || !strings.Contains(err.Error(), "at most 100") {
			t.Errorf("%s: actual error %v, expected the limit", text, err)
		}
	}
}

func TestAssistOfAllPacksStaysWithinTheBudget(t *testing.T) {
	release := festival
	release.AssistLimit = 1000 * release.PackSize
	earlier := Forecast{EgressBytes: 1e12}
	release.AddEarlierPack(EarlierPack{Size: 1, MemberShare: 1}, &earlier)
	egressBytes := earlier.EgressBytes + evaluateRelease(release, *LoadHouseholds()).EgressBytes
	assertNear(t, "share of the budget", statistics.Figure(float64(egressBytes)/release.BudgetRate/release.Deadline.Seconds()), 0.99, 0.01+1e-9)
}
