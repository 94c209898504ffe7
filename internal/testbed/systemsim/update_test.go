package systemsim

import (
	"cmp"
	"testing"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/release"
	"pollen/internal/protocol/trace"
	"pollen/internal/testbed/audit"
	"pollen/internal/testbed/simnet"
)

const updateSeedCount, shortUpdateSeedCount = 6, 1

// refusedBuildSeed restarts a member that has downloaded and refused a build.
const refusedBuildSeed = 385

func TestUpdateHistories(t *testing.T) {
	runSeeds(t, updateSeedCount, shortUpdateSeedCount, func(t *testing.T, seed uint64) { checkHistory(t, DrawUpdatePlan(seed)) }, refusedBuildSeed)
}

// buildUpdatePlan returns a plan without a fault of a machine, whose first release is for everybody and lasts three minutes.
func buildUpdatePlan(memberCount int, kind ReleaseKind, earlier ...Fault) Plan {
	plan := Plan{
		Seed: 1, PackSize: 100_000, PieceSize: 16 << 10, FileCount: 1, Budget: 1e6, Origins: make([]MachinePlan, 1), Coordinators: make([]MachinePlan, 1),
		Update: &UpdatePlan{BuildSize: 100_000, Releases: []ReleasePlan{{kind, 100}}},
		Faults: append(earlier, Fault{Kind: Release, Start: 20 * time.Second}, Fault{Kind: Offline, Machine: formatName(originRole, 0), Start: 200 * time.Second}),
	}
	for range memberCount {
		plan.Members = append(plan.Members, MachinePlan{Link: simnet.Link{UplinkBytesPerSecond: 200e3, QueueDuration: time.Second, Delay: 10 * time.Millisecond}})
	}
	return plan
}

func TestFirstStartsOfARelease(t *testing.T) {
	t.Parallel()
	const memberCount = 7
	wireChange := Fault{Kind: WireChange, Start: 10 * time.Second}
	for name, test := range map[string]struct {
		plan Plan
		// Three members of the common platform try a build first, and so does the only one of the rare platform.
		failedCount, installedCount int
	}{
		"good":                         {buildUpdatePlan(memberCount, GoodRelease), 0, 2 * memberCount},
		"crashing":                     {buildUpdatePlan(memberCount, CrashingRelease), 3 + 1, memberCount},
		"crashing, other wire version": {buildUpdatePlan(memberCount, CrashingRelease, wireChange), 3 + 1, memberCount},
		"forged":                       {buildUpdatePlan(memberCount, ForgedRelease), 0, memberCount},
		"older":                        {buildUpdatePlan(memberCount, OlderRelease), 0, memberCount},
		"file of the other platform":   {buildUpdatePlan(memberCount, SwappedRelease), 0, memberCount},
	} {
		t.Run(name, func(t *testing.T) {
			if testing.Short() && name != "crashing" {
				t.Skip("simulates several minutes")
			}
			t.Parallel()
			counts := checkHistory(t, test.plan).EvidenceCounts
			if counts[FailedBuilds] != test.failedCount || counts[InstalledBuilds] != test.installedCount {
				t.Errorf("%d first starts failed and %d succeeded, expected %d and %d", counts[FailedBuilds], counts[InstalledBuilds], test.failedCount, test.installedCount)
			}
		})
	}
}

// Alone, each of these members would get a whole copy as rescue.
func TestMembersThatArriveOneByOneShareACopy(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates several minutes")
	}
	t.Parallel()
	const memberCount, buildSize = 9, 1 << 20
	plan, directory := buildUpdatePlan(memberCount, GoodRelease), t.TempDir()
	plan.Update.BuildSize, plan.PackSize = buildSize, 1000
	for index := range plan.Members {
		plan.Members[index].Arrival = time.Duration(45+10*index) * time.Second
	}
	checkHistoryIn(t, plan, directory)
	var start, grantedBytes int64
	for member := range identity.MemberID(memberCount - 1) { // The last has another platform.
		err := trace.ReadDirectory(audit.MemberDirectory(directory, member+1), func(event trace.Event) {
			if start = cmp.Or(start, event.Time); event.Kind == trace.PieceGranted && time.Duration(event.Time-start) < 150*time.Second {
				grantedBytes += int64(event.Length)
			}
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	copyCount := float64(grantedBytes) / buildSize
	if t.Logf("%.2f copies", copyCount); copyCount < 1 || copyCount > 3 {
		t.Errorf("the origin sent %.2f copies of the first release, expected 1 to 3", copyCount)
	}
}

func TestOnlyTheShareOfAReleaseInstallsIt(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates several minutes")
	}
	t.Parallel()
	const memberCount, percent = 7, 50
	plan, expected := buildUpdatePlan(memberCount, GoodRelease), memberCount
	plan.Update.Releases[0].Percent = percent
	staged := release.Rollout{Percent: percent, Offers: []release.Offer{{Build: &release.Build{Version: "1.1.0"}}}}
	for member := range identity.MemberID(memberCount) {
		if staged.IncludesMember(member + 1) {
			expected++
		}
	}
	if actual := checkHistory(t, plan).EvidenceCounts[InstalledBuilds]; actual != expected || expected%memberCount == 0 {
		t.Errorf("%d first starts, expected %d: some members for the first release, and all for the last", actual, expected)
	}
}

func TestBuildIsTriedAgainOnlyAfterARollbackWithoutAFailure(t *testing.T) {
	t.Parallel()
	for kind, expectedCount := range map[ReleaseKind]int{LateCrashingRelease: 2, InterruptedRelease: 3} {
		if counts := checkHistory(t, buildUpdatePlan(1, kind)).EvidenceCounts; counts[RolledBackBuilds] != 1 || counts[InstalledBuilds] != expectedCount {
			t.Errorf("%s: %d rollbacks and %d first starts, expected 1 and %d", kind, counts[RolledBackBuilds], counts[InstalledBuilds], expectedCount)
		}
	}
}
