package systemsim

import (
	"sync/atomic"
	"testing"
	"time"

	"pollen/internal/testbed/simnet"
)

const strandedLifetime, wipeDowntime = 200 * time.Second, time.Second

const strandedSeedCount = 6

// buildWipePlan returns a plan in which all members lose their disks at wipeTime, so that no two of them can trade again.
func buildWipePlan(memberCount int, wipeTime time.Duration) Plan {
	plan := Plan{
		Seed: 1, PackSize: 2 << 20, PieceSize: 1 << 14, FileCount: 1, Budget: 200e3, PackLifetime: strandedLifetime,
		Origins: make([]MachinePlan, 1), Coordinators: make([]MachinePlan, 1),
	}
	for number := 1; number <= memberCount; number++ {
		plan.Members = append(plan.Members, MachinePlan{Link: simnet.Link{UplinkBytesPerSecond: 80e3}})
		plan.Faults = append(plan.Faults, Fault{Kind: Wipe, Machine: formatName(memberRole, number), Start: wipeTime, Duration: wipeDowntime})
	}
	return plan
}

func TestStrandedMembersMeetTheDeadline(t *testing.T) {
	const wipeTime = 18 * time.Second
	t.Parallel()
	if actual := wipeTime + wipeDowntime + checkHistory(t, buildWipePlan(6, wipeTime)).RecoveryTime; actual > strandedLifetime {
		t.Errorf("the last member finished at %v, expected at most %v", actual, strandedLifetime)
	}
}

func TestStrandedHistories(t *testing.T) {
	var matchedBytes atomic.Int64
	t.Cleanup(func() {
		if matchedBytes.Load() == 0 && *selectedSeed == 0 && runsAllSeeds() {
			t.Error("no history used matched rescue, expected some")
		}
	})
	runSeeds(t, strandedSeedCount, slowShortSeedCount, func(t *testing.T, seed uint64) {
		result := checkHistory(t, DrawStrandedPlan(seed))
		t.Logf("matched_bytes=%d", result.MatchedBytes)
		matchedBytes.Add(result.MatchedBytes)
	})
}

func TestLimitViewersThatHaveAllLostTheirLedgersCannotPlay(t *testing.T) {
	t.Parallel()
	plan := buildWipePlan(8, 20*time.Second)
	plan.PackSize, plan.Budget = 1<<16, 100e3
	plan.Stream = &StreamPlan{Rates: []int64{20e3}, ChunkDuration: 2 * time.Second, Deadline: 8 * time.Second}
	if actual := checkHistory(t, plan).Playback; actual.ResumeTime < resumeTimeout/2 {
		t.Errorf("actual %+v, expected no steady playback, as docs/manual/limits.md states", actual)
	}
}

// Two members keep their ledgers. Each swaps only for the pieces that it lacks, so together they supply under two streams.
// The budget could supply the rest. See journal/bugs/viewers-share-too-few-partners.md.
func TestKnownIssueViewersThatShareTwoPartnersCannotAllPlay(t *testing.T) {
	t.Parallel()
	plan := buildWipePlan(10, 30*time.Second)
	plan.PackSize, plan.Budget, plan.Faults = 1<<16, 1e6, plan.Faults[2:]
	plan.Stream = &StreamPlan{Rates: []int64{8500}, ChunkDuration: 4 * time.Second, Deadline: 16 * time.Second}
	if actual := checkHistory(t, plan).Playback; actual.ResumeTime < resumeTimeout/2 {
		t.Errorf("playback %+v was steady; remove this test and its line in README.md", actual)
	}
}
