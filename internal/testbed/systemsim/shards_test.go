package systemsim

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/trace"
	"pollen/internal/testbed/audit"
	"pollen/internal/testbed/simnet"
)

var shardSeedCount = flag.Uint64("shard-seeds", 6, "the `count` of histories with more coordinators than replicas of a device record")

// drawShardPlan has members that lose their ledgers while 4 to 7 coordinators fail, lose their disks and leave the list.
func drawShardPlan(seed uint64) Plan {
	plan, random := DrawPlan(seed), rand.New(rand.NewPCG(seed, 1))
	for count := 4 + random.IntN(4); len(plan.Coordinators) < count; {
		plan.Coordinators = append(plan.Coordinators, drawServer(random))
	}
	period := plan.Faults[len(plan.Faults)-1].Start + time.Second
	for range 2 + random.IntN(6) {
		plan.addAction(random, drawElement(random, []FaultKind{Wipe, Rollback}), formatName(memberRole, 1+random.IntN(len(plan.Members))), drawInstant(random, period))
	}
	for range 1 + random.IntN(4) {
		kind, index := drawElement(random, []FaultKind{Wipe, Rollback, PowerLoss, Offline, Delisting}), random.IntN(len(plan.Coordinators))
		if kind == Delisting {
			index = len(plan.Coordinators) - 1
		}
		plan.addAction(random, kind, formatName(coordinatorRole, index), drawInstant(random, period))
	}
	plan.sortFaults()
	return plan
}

func TestShardHistories(t *testing.T) {
	runSeeds(t, *shardSeedCount, 1, func(t *testing.T, seed uint64) { checkHistory(t, drawShardPlan(seed)) })
}

// The member's only partner is away, and its machine has restarted. Two of its three replicas have lost their disks or are down.
func TestRemainingReplicaAloneProvesAWipe(t *testing.T) {
	t.Parallel()
	// On this budget seven servers need some seconds to link. A wipe before the first swap would be no loss.
	const coordinatorCount, arrival = 6, 10 * time.Second
	var addresses []string
	for index := range coordinatorCount {
		addresses = append(addresses, formatName(coordinatorRole, index)+domain+coordinatorPort)
	}
	getReplicaName := func(rank int) string {
		return formatName(coordinatorRole, slices.Index(addresses, catalog.RankCoordinators(1, addresses)[rank]))
	}
	member := MachinePlan{Link: simnet.Link{UplinkBytesPerSecond: 100e3}, Arrival: arrival}
	for _, kind := range []FaultKind{Wipe, Restart} {
		t.Run(fmt.Sprint(kind), func(t *testing.T) {
			t.Parallel()
			duration := map[FaultKind]time.Duration{Wipe: 5 * time.Second, Restart: time.Minute}[kind] // A wiped one returns with the member.
			directory := t.TempDir()
			result := checkHistoryIn(t, Plan{
				Seed: 1, PackSize: 2 << 20, PieceSize: 1 << 14, FileCount: 1, Budget: 200e3,
				Origins: make([]MachinePlan, 1), Coordinators: make([]MachinePlan, coordinatorCount), Members: []MachinePlan{member, member},
				Faults: []Fault{
					{Kind: Restart, Machine: "member2", Start: arrival + 9*time.Second, Duration: 2 * time.Minute},
					{Kind: kind, Machine: getReplicaName(0), Start: arrival + 12*time.Second, Duration: duration},
					{Kind: kind, Machine: getReplicaName(1), Start: arrival + 12*time.Second, Duration: duration},
					{Kind: Wipe, Machine: "member1", Start: arrival + 12*time.Second, Duration: 5 * time.Second},
				},
			}, directory)
			if result.GivenCount == 0 {
				t.Fatal("the members made no swap")
			}
			var startTime, lossTime int64
			err := trace.ReadDirectory(audit.MemberDirectory(directory, 1), func(event trace.Event) {
				if startTime = cmp.Or(startTime, event.Time); event.Kind == trace.HistoryLost {
					lossTime = cmp.Or(lossTime, event.Time)
				}
			})
			if elapsed := time.Duration(lossTime - startTime); err != nil || lossTime == 0 || elapsed > 17*time.Second+registrationAllowance {
				t.Errorf("loss recorded: %t, after %v (%v); expected it at the first registration after the wipe", lossTime != 0, elapsed, err)
			}
		})
	}
}
