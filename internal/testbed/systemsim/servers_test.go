package systemsim

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/operator/roster"
	"pollen/internal/platform/wait"
	"pollen/internal/testbed/simnet"
)

var serverSeedCount = flag.Uint64("server-seeds", 4, "the `count` of server histories")

// drawServerPlan has origins that are the bottleneck, on long paths. They move and restart, and most members' links fail together.
func drawServerPlan(seed uint64) Plan {
	random := rand.New(rand.NewPCG(seed, 0))
	server := MachinePlan{Link: simnet.Link{Delay: drawLogUniform(random, 5*time.Millisecond, 250*time.Millisecond)}}
	member := MachinePlan{Link: simnet.Link{Delay: 10 * time.Millisecond, UplinkBytesPerSecond: 2e6}}
	plan := Plan{
		Seed: seed, PieceSize: 64 << 10, FileCount: 3, PackSize: 12 << 20, Budget: 900_000, SharesFirstServer: random.IntN(2) == 0,
		Origins: slices.Repeat([]MachinePlan{server}, 1+random.IntN(2)), Coordinators: []MachinePlan{server}, Members: slices.Repeat([]MachinePlan{member}, 4),
	}
	const period = 15 * time.Second
	if random.IntN(2) == 0 {
		plan.addTotal(random, period)
	}
	for range 1 + random.IntN(3) {
		plan.addAction(random, ServerMove, formatName(originRole, random.IntN(len(plan.Origins))), drawInstant(random, 2*period))
	}
	for range 2 + random.IntN(4) {
		start, duration := drawInstant(random, period), drawLogUniform(random, 300*time.Millisecond, 3*time.Second)
		for _, index := range random.Perm(len(plan.Members))[random.IntN(2):] {
			plan.Faults = append(plan.Faults, Fault{Kind: Offline, Machine: formatName(memberRole, index+1), Start: start, Duration: duration})
		}
	}
	plan.sortFaults()
	return plan
}

func TestServerHistories(t *testing.T) {
	runSeeds(t, *serverSeedCount, 2, func(t *testing.T, seed uint64) { checkHistory(t, drawServerPlan(seed)) })
}

// Swaps bring a member all of the first pack by the deadline, and only a tenth of the second.
func TestAssistPlansForADeadlineThatTwoPacksShare(t *testing.T) {
	t.Parallel()
	checkNamedMembersAtDeadline(t, 80_000)
}

func TestAssistServesNamedMembersThatMakeNoSwap(t *testing.T) {
	t.Parallel()
	checkNamedMembersAtDeadline(t, 12_000)
}

// checkNamedMembersAtDeadline fails t unless every named member is complete at the deadline of two packs.
func checkNamedMembersAtDeadline(t *testing.T, uplinkBytesPerSecond float64) {
	const namedCount, packSize, lifetime = 6, 4 << 20, 60 * time.Second
	server := MachinePlan{Link: simnet.Link{Delay: 5 * time.Millisecond}}
	member := MachinePlan{Link: simnet.Link{Delay: 10 * time.Millisecond, UplinkBytesPerSecond: uplinkBytesPerSecond, QueueDuration: time.Second}}
	directory, plan := t.TempDir(), Plan{
		Seed: cmp.Or(*selectedSeed, 1), PackSize: packSize, PieceSize: 32 << 10, FileCount: 1, Budget: 2_000_000, PackLifetime: lifetime,
		Origins: []MachinePlan{server}, Coordinators: []MachinePlan{server}, Members: slices.Repeat([]MachinePlan{member}, 9),
		Faults: []Fault{{Kind: Offline, Machine: formatName(originRole, 0), Start: lifetime + time.Second}}, // The history lasts until then.
	}
	synctest.Test(t, func(t *testing.T) {
		s, err := newSwarm(plan, directory, newLogger(t))
		if err != nil {
			t.Fatal(err)
		}
		s.publishVersion(publicPack, (&Plan{Seed: 2, FileCount: 1, PackSize: packSize}).drawFiles())
		s.applySettings(map[string]any{"assist_limit": "10copies"}, s.operator.Apply)
		for number := 1; number <= namedCount; number++ {
			if _, err := roster.SetPriority(s.operator, roster.Reference(fmt.Sprint(number)), true); err != nil {
				t.Error(err)
			}
		}
		checked := make(chan struct{})
		go func() {
			defer close(checked)
			wait.Sleep(t.Context(), time.Until(s.start.Add(lifetime)))
			for _, m := range s.members[:namedCount] {
				status := m.node.Load().Status()
				if status.HeldBytes < max(status.TotalBytes, 2*packSize) {
					t.Errorf("%s holds %d of %d bytes at the deadline, expected both packs", m.name, status.HeldBytes, status.TotalBytes)
				}
			}
		}()
		s.runHistory()
		<-checked
	})
}
