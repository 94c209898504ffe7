package systemsim

import (
	"testing"
	"time"
)

// A loss of power explains no write-off in checkWriteOffs. The offsets cover the swaps of one chunk.
func TestViewersThatLosePowerTogetherKeepTheirPairs(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow under the race detector")
	}
	t.Parallel()
	plan := buildWipePlan(8, 0)
	plan.PackSize, plan.Budget, plan.Faults = 1<<16, 100e3, nil
	plan.Stream = &StreamPlan{Rates: []int64{20e3}, ChunkDuration: 2 * time.Second, Deadline: 8 * time.Second}
	for _, start := range []time.Duration{20_300 * time.Millisecond, 40_900 * time.Millisecond, 61_500 * time.Millisecond} {
		for index := range plan.Members {
			plan.Faults = append(plan.Faults, Fault{Kind: PowerLoss, Machine: formatName(memberRole, index+1), Start: start, Duration: wipeDowntime})
		}
	}
	if actual := checkHistory(t, plan).Playback; actual.ResumeTime >= resumeTimeout/2 {
		t.Errorf("actual %+v, expected steady playback within %v", actual, resumeTimeout/2)
	}
}
