package systemsim

import (
	"slices"
	"testing"
	"time"

	"pollen/internal/protocol/trace"
	"pollen/internal/testbed/simnet"
)

// The probe that the pack allows would take 10 s of the slow uplink.
func TestProbeOfASlowUplinkIsShortAndPrecedesTheFirstPiece(t *testing.T) {
	t.Parallel()
	const fastCount = 2
	fast := MachinePlan{Link: simnet.Link{UplinkBytesPerSecond: 1e6, Delay: 5 * time.Millisecond}}
	slow := MachinePlan{Link: simnet.Link{UplinkBytesPerSecond: 20e3, QueueDuration: 5 * time.Second, Delay: 5 * time.Millisecond}, Arrival: time.Minute}
	plan := Plan{
		Seed: max(*selectedSeed, 1), PackSize: 6 << 20, PieceSize: 64 << 10, FileCount: 2, Budget: 4e6, AbsentMemberCount: 20,
		Origins: make([]MachinePlan, 1), Coordinators: make([]MachinePlan, 1), Members: append(slices.Repeat([]MachinePlan{fast}, fastCount), slow),
	}
	directory := runWithTraces(t, plan)
	if offsets := listEventOffsets(t, directory, fastCount+1, trace.Registered); len(offsets) != 1 {
		t.Errorf("the slow member registered after %v, expected once", offsets)
	}
	const minProbeTime, maxProbeTime = 1500 * time.Millisecond, 4 * time.Second
	if offset := listEventOffsets(t, directory, fastCount+1, trace.PieceGranted)[0]; offset < minProbeTime || offset > maxProbeTime {
		t.Errorf("the slow member got its first piece after %v, expected it after the probe: %v to %v", offset, minProbeTime, maxProbeTime)
	}
}
