package broadcast

import (
	"testing"
	"time"

	"pollen/internal/live"
	"pollen/internal/testbed/simnet"
)

// A broadcast of two segments is killed, and one of three follows on another machine.
func TestKilledBroadcastSharesItsCountsOnlyWithOneOfItsKind(t *testing.T) {
	t.Parallel()
	for _, kinds := range [][2]bool{{true, false}, {false, true}, {true, true}, {false, false}} {
		runVenue(t, ceremonyRate/10, func(v *venue) {
			first := v.startBroadcaster(v.addMachine(simnet.Link{}), v.newPattern(12), false, func(config *Config) { config.IsRehearsal = kinds[0] })
			time.Sleep(3*venueChunkDuration + 2*time.Second)
			first.kill()
			time.Sleep(time.Hour)
			v.waitForExit(v.startBroadcaster(v.addMachine(simnet.Link{}), v.newPattern(3), false, func(config *Config) { config.IsRehearsal = kinds[1] }))
			checkpoint, expected := v.readCheckpoint(), live.Counts{MissedCount: 3}
			if kinds[0] == kinds[1] {
				expected = live.Counts{MissedCount: 5, InterruptionCount: 1}
			}
			var tally live.Tally
			tally.Advance(1)
			tally.AddRanges(checkpoint.Ranges...)
			tally.SelectStream(checkpoint.Stream.ID, checkpoint.Stream.ID)
			if tally.Advance(live.MaxSequence); tally.Counts() != expected {
				t.Errorf("IsRehearsal %v: counts %+v, expected %+v", kinds, tally.Counts(), expected)
			}
		})
	}
}
