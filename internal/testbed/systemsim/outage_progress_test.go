package systemsim

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/trace"
	"pollen/internal/testbed/audit"
)

const progressOutageDuration = 5 * time.Minute

// drawOutagePlan returns a plan whose origin fails during the first copy of the pack, and in most plans of a build too.
// The members' faults end in the outage's first minute.
func drawOutagePlan(seed uint64) (plan Plan, outageStart time.Duration) {
	random := rand.New(rand.NewPCG(seed, 1))
	drawOffset := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
	plan, outageStart = buildOutagePlan(4+random.IntN(6)), 8*time.Second+drawOffset(8*time.Second)
	plan.Seed, plan.Budget = seed, 150e3
	plan.Faults = []Fault{{Kind: drawElement(random, []FaultKind{Crash, Offline}), Machine: formatName(originRole, 0), Start: outageStart, Duration: progressOutageDuration}}
	if random.IntN(2) == 0 {
		plan.Faults = append(plan.Faults, Fault{Kind: Crash, Machine: formatName(coordinatorRole, 0), Start: outageStart, Duration: progressOutageDuration})
	}
	if random.IntN(4) > 0 {
		plan.Update = &UpdatePlan{BuildSize: 2 << 20, Releases: []ReleasePlan{{GoodRelease, 100}}}
		plan.Faults = append(plan.Faults, Fault{Kind: Release, Start: outageStart - time.Second - drawOffset(4*time.Second)})
	}
	for index := range plan.Members {
		if random.IntN(2) == 0 {
			kind := drawElement(random, []FaultKind{Crash, PowerLoss, Offline, Sleep, Pause, DiskFull})
			plan.Faults = append(plan.Faults, Fault{Kind: kind, Machine: formatName(memberRole, index+1), Start: outageStart + drawOffset(20*time.Second), Duration: drawOffset(20 * time.Second)})
		}
	}
	slices.SortStableFunc(plan.Faults, func(a, b Fault) int { return cmp.Compare(a.Start, b.Start) })
	return plan, outageStart
}

// listHeldPieces returns the pieces of member's first pack that it has held by offset from its start.
func listHeldPieces(t *testing.T, directory string, member identity.MemberID, offset time.Duration) (held *bitmap.Bitmap) {
	var start int64
	var content uint64
	err := trace.ReadDirectory(audit.MemberDirectory(directory, member), func(event trace.Event) {
		switch start = cmp.Or(start, event.Time); {
		case event.Kind == trace.StoreOpened && held == nil:
			content, held = event.Content, bitmap.New(int(event.Length))
		case event.Kind == trace.PieceHeld && event.Content == content && time.Duration(event.Time-start) <= offset:
			held.Set(int(event.Piece))
		}
	})
	if err != nil || held == nil || held.Count() == 0 {
		t.Fatalf("member %d has the pieces %v and the error %v, expected a first piece before the outage", member, held, err)
	}
	return held
}

// The other histories require progress only after the last fault. Here every swap that is possible must happen during it.
func TestOutageHistories(t *testing.T) {
	if *selectedSeed == 0 {
		t.Skip("it needs -seed, as scripts/histories.sh passes it; see journal/bugs/pair-omits-a-swap-in-an-outage.md")
	}
	runSeeds(t, 1, 1, func(t *testing.T, seed uint64) {
		plan, outageStart := drawOutagePlan(seed)
		directory := runWithTraces(t, plan)
		var holdings []*bitmap.Bitmap
		for member := identity.MemberID(1); int(member) <= len(plan.Members); member++ {
			held := listHeldPieces(t, directory, member, outageStart+progressOutageDuration-time.Second)
			for index, other := range holdings {
				if count := min(held.Difference(other).Count(), other.Difference(held).Count()); count > 0 {
					t.Errorf("members %d and %d could make %d more swaps at the end of the outage, expected 0:\n%v", index+1, member, count, &plan)
				}
			}
			holdings = append(holdings, held)
		}
	})
}
