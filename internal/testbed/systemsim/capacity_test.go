package systemsim

import (
	"testing"
	"time"

	"pollen/internal/testbed/simnet"
)

// The disk of each slow member fits both packs, or the first and its edition, but not all three.
func TestEditionLeavesTheSpaceOfALaterPack(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates a whole download by slow members")
	}
	t.Parallel()
	const packSize, slowCount, fastCount, slowRate = 2 << 20, 2, 2, 17e3
	const laterPackSeed, capacity = 10, 3_050_000 // The later pack has 0.5 MB, like the edition.
	for name, publicationTime := range map[string]time.Duration{"published before the edition": 0, "published after it": 50 * time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			plan := Plan{
				Seed: 1, PackSize: packSize, PieceSize: 16 << 10, FileCount: 1, EqualSizeFileCount: 4, Budget: 200e3, PackLifetime: 70 * time.Second,
				Origins: make([]MachinePlan, 1), Coordinators: make([]MachinePlan, 1),
				Faults: []Fault{{Kind: NewPack, Start: publicationTime, Seed: laterPackSeed}, {Kind: Edition, Seed: 1}},
			}
			for index := range slowCount + fastCount {
				member := MachinePlan{Link: simnet.Link{UplinkBytesPerSecond: slowRate, QueueDuration: time.Second, Delay: 10 * time.Millisecond}, HasSparseFiles: true}
				if index < slowCount {
					member.Capacity = capacity
				} else {
					member.Link.UplinkBytesPerSecond *= 8
				}
				member.UploadLimit = member.Link.UplinkBytesPerSecond // So few members send no probe.
				plan.Members = append(plan.Members, member)
			}
			plan.sortFaults()
			checkHistory(t, plan)
		})
	}
}
