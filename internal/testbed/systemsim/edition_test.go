package systemsim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"pollen/internal/protocol/edition"
	"pollen/internal/testbed/audit"
	"pollen/internal/testbed/simnet"
)

const editionSeedCount, shortEditionSeedCount = 5, 1

// editionTakedownSeed draws a takedown of a film whose small file a member holds.
const editionTakedownSeed = 14

func TestEditionHistories(t *testing.T) {
	runSeeds(t, editionSeedCount, shortEditionSeedCount, func(t *testing.T, seed uint64) { checkHistory(t, DrawEditionPlan(seed)) }, editionTakedownSeed, 30090)
}

// By the deadline a slow link carries about half of the pack, and twice the edition.
func TestOnlySlowMembersWithRoomTakeTheEdition(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates a whole download by slow members")
	}
	t.Parallel()
	const packSize, slowCount, fastCount, slowRate = 2 << 20, 3, 2, 17e3
	plan := Plan{
		Seed: 1, PackSize: packSize, PieceSize: 16 << 10, FileCount: 1, EqualSizeFileCount: 4, Budget: 200e3, PackLifetime: 70 * time.Second,
		Origins: make([]MachinePlan, 1), Coordinators: make([]MachinePlan, 1), Faults: []Fault{{Kind: Edition, Seed: 1}},
	}
	for index := range slowCount + 1 + fastCount {
		member := MachinePlan{Link: simnet.Link{UplinkBytesPerSecond: slowRate, QueueDuration: time.Second, Delay: 10 * time.Millisecond}, HasSparseFiles: true}
		if index == slowCount {
			member.Capacity = packSize * 9 / 8
		} else if index > slowCount {
			member.Link.UplinkBytesPerSecond *= 8
		}
		member.UploadLimit = member.Link.UplinkBytesPerSecond // So few members send no probe.
		plan.Members = append(plan.Members, member)
	}
	if actual := checkHistory(t, plan).EvidenceCounts[audit.HeldEditions]; actual != slowCount {
		t.Errorf("%d members have held the edition, expected %d", actual, slowCount)
	}
}

// The origin gives the edition's table to one member, and the pieces that the others get first let them swap without it.
func TestEditionThatIsSuspendedBeforeItsTableSettlesItsSwaps(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates a whole download by slow members")
	}
	t.Parallel()
	seed, link := cmp.Or(*selectedSeed, 2), simnet.Link{UplinkBytesPerSecond: 40e3, QueueDuration: 300 * time.Millisecond, Delay: 10 * time.Millisecond}
	plan := Plan{
		Seed: seed, PackSize: 2 << 20, PieceSize: 32 << 10, FileCount: 1, EqualSizeFileCount: 4, Budget: 300e3, PackLifetime: time.Hour,
		Origins: make([]MachinePlan, 1), Coordinators: make([]MachinePlan, 1),
		Members: slices.Repeat([]MachinePlan{{Link: link, EditionChoice: edition.ChoiceAlways}}, 5),
		Faults:  []Fault{{Kind: Edition, Seed: 1}, {Kind: Correction, Start: 2500 * time.Millisecond, Seed: seed}},
	}
	for index := range plan.Members {
		plan.Faults = append(plan.Faults, Fault{Kind: Crash, Machine: formatName(memberRole, index+1), Start: 2400 * time.Millisecond, Duration: time.Second})
	}
	plan.sortFaults()
	checkHistory(t, plan)
}
