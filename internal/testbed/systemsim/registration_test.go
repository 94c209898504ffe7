package systemsim

import (
	"slices"
	"testing"
	"time"

	"pollen/internal/protocol/identity"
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

func TestLargeAudienceDoesNotRetestItsReachabilityAtOnce(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it takes over 20 s with the race detector")
	}
	const memberCount = 4
	for absentCount, expectedCount := range map[int]int{0: 2 * memberCount, 20_000: memberCount} {
		plan := Plan{
			Seed: 1, PackSize: 1 << 10, PieceSize: 1 << 10, FileCount: 1, Budget: 600e3, AbsentMemberCount: absentCount,
			Origins: make([]MachinePlan, 1), Coordinators: make([]MachinePlan, 1), Members: slices.Repeat([]MachinePlan{{NAT: simnet.PortPreserving}}, memberCount),
			// This affects no member. The history lasts until after it.
			Faults: []Fault{{Kind: SlowDisk, Machine: formatName(originRole, 0), Start: 11 * time.Minute, Duration: time.Millisecond}},
		}
		directory, actualCount := runWithTraces(t, plan), 0
		for member := identity.MemberID(1); member <= memberCount; member++ {
			actualCount += len(listEventOffsets(t, directory, member, trace.Registered))
		}
		if actualCount != expectedCount {
			t.Errorf("with %d absent members, %d members registered %d times, expected %d", absentCount, memberCount, actualCount, expectedCount)
		}
	}
}

// The handshake takes two round trips and the registration a third, which together exceed the first timeout.
func TestRegistrationGetsItsOwnTimeoutAfterASlowHandshake(t *testing.T) {
	t.Parallel()
	const roundTrip = 1600 * time.Millisecond
	plan := Plan{
		Seed: 1, PackSize: 1 << 10, PieceSize: 1 << 10, FileCount: 1, Budget: 1e6,
		Origins: make([]MachinePlan, 1), Coordinators: make([]MachinePlan, 3), Members: []MachinePlan{{Link: simnet.Link{Delay: roundTrip / 2}}},
	}
	if offset := listEventOffsets(t, runWithTraces(t, plan), 1, trace.Registered)[0]; offset > 5*roundTrip {
		t.Errorf("the member registered after %v, expected at its first attempt, within %v", offset, 5*roundTrip)
	}
}
