package broadcast

import (
	"testing"
	"time"

	"pollen/internal/testbed/simnet"
)

func TestKnownIssueKilledRehearsalSharesItsCountsWithTheNextBroadcast(t *testing.T) {
	const segmentCount = 3
	runVenue(t, ceremonyRate/10, func(v *venue) {
		rehearsal := v.startBroadcaster(v.addMachine(simnet.Link{}), v.newPattern(12), false)
		time.Sleep(3*venueChunkDuration + 2*time.Second)
		rehearsal.kill()
		time.Sleep(time.Hour)
		v.waitForExit(v.startBroadcaster(v.addMachine(simnet.Link{}), v.newPattern(segmentCount), false))
		if stream := v.readCheckpoint().Stream; stream.ID == stream.Epoch {
			t.Fatalf("the broadcast %+v has a stream ID of its own; remove this issue from the README", stream)
		}
		v.checkOutcomes(2+segmentCount, 1)
	})
}
