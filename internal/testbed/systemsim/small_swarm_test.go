package systemsim

import (
	"fmt"
	"testing"
	"time"
)

// The time is simulated, because a busy machine misses real deadlines.
func TestSmallSwarmsPlayEverySegment(t *testing.T) {
	t.Parallel()
	for _, viewerCount := range []int{1, 3, 10} {
		t.Run(fmt.Sprint(viewerCount), func(t *testing.T) {
			result := checkHistory(t, Plan{
				Seed: 1, PackSize: 1 << 12, PieceSize: 1 << 12, FileCount: 1, Budget: 20e6,
				Origins: make([]MachinePlan, 1), Coordinators: make([]MachinePlan, 1), Members: make([]MachinePlan, viewerCount),
				Stream: &StreamPlan{Rates: []int64{100e3}, ChunkDuration: time.Second, Deadline: 6 * time.Second, PreRoll: time.Second, SizeSpread: 0.5},
				// This affects no viewer. The stream lasts until after the last fault.
				Faults: []Fault{{Kind: SlowDisk, Machine: formatName(coordinatorRole, 0), Start: 5 * time.Second, Duration: time.Millisecond}},
			})
			const minSegmentCount = 5
			if playback := result.Playback; playback.MissedCount+playback.InterruptionCount != 0 || playback.EncodedCount < minSegmentCount || playback.OnTimeCount != playback.EncodedCount*viewerCount {
				t.Errorf("playback %+v, expected %d or more segments, each on time for every viewer", playback, minSegmentCount)
			}
			// A pack of one piece allows no swap.
			if hasTraded := result.GivenCount > 0; hasTraded != (viewerCount > 1) {
				t.Errorf("traded: %v with %d viewers", hasTraded, viewerCount)
			}
		})
	}
}
