package systemsim

import (
	"cmp"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/protocol/trace"
	"pollen/internal/testbed/simnet"
)

// The member that gets the table imports its files, and then lacks none of the first pieces that the others have to give for it.
func TestMembersThatStartWithFilesGetTheTableDuringTheFirstCopy(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow under the race detector")
	}
	t.Parallel()
	const memberCount, maxWait = 12, 10 * time.Second
	directory, plan := t.TempDir(), Plan{
		Seed: cmp.Or(*selectedSeed, 1), PackSize: 3 << 20, PieceSize: 16 << 10, FileCount: 1, EqualSizeFileCount: 8, Budget: 100e3,
		Origins: make([]MachinePlan, 1), Coordinators: make([]MachinePlan, 1),
		Members: slices.Repeat([]MachinePlan{{Link: simnet.Link{UplinkBytesPerSecond: 200e3, Delay: 10 * time.Millisecond}}}, memberCount),
	}
	synctest.Test(t, func(t *testing.T) {
		s, err := newSwarm(plan, directory, newLogger(t))
		if err != nil {
			t.Fatal(err)
		}
		paths := s.versions[0].listPaths()
		for _, m := range s.members {
			for _, name := range paths[:len(paths)/2] {
				m.saveOwnFile(name, s.versions[0][name])
			}
		}
		t.Logf("the members finished after %v", s.runHistory())
		for _, m := range s.members {
			var tableTime time.Time
			m.visitEvents(func(event trace.Event) {
				if event.Kind == trace.PieceHeld && event.Piece == 0 {
					tableTime = cmp.Or(tableTime, time.Unix(0, event.Time))
				}
			})
			if actual := tableTime.Sub(s.start); actual < 0 || actual > maxWait {
				t.Errorf("%s had the file table after %v, expected at most %v", m.name, actual, maxWait)
			}
		}
	})
}

// So many members are invited that each would wait for its patch for half an hour.
func TestMembersNoticeThatTheOriginHasLostTheirPatchRequests(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow under the race detector")
	}
	t.Parallel()
	plan := buildOutagePlan(6, Fault{Kind: Correction, Start: time.Minute, Seed: 1})
	plan.PackSize, plan.Budget, plan.AbsentMemberCount = 256<<10, 8e3, 200
	plan.Faults = append(plan.Faults, Fault{Kind: PowerLoss, Machine: formatName(originRole, 0), Start: time.Minute + 2500*time.Millisecond, Duration: time.Second})
	checkHistory(t, plan)
}
