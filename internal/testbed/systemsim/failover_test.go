package systemsim

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/trace"
	"pollen/internal/testbed/audit"
	"pollen/internal/testbed/simnet"
)

func TestSecondOriginTakesOverWithinThreeSegments(t *testing.T) {
	const mediaRate, viewerCount = 32_000, 24
	t.Parallel()
	server := MachinePlan{Link: simnet.Link{Delay: 5 * time.Millisecond}}
	viewer := MachinePlan{Link: simnet.Link{Delay: 25 * time.Millisecond, UplinkBytesPerSecond: 3 * mediaRate, QueueDuration: time.Second}}
	for _, kind := range []FaultKind{Crash, Offline} {
		t.Run(fmt.Sprint(kind), func(t *testing.T) {
			t.Parallel()
			directory, plan := t.TempDir(), Plan{
				Seed: 1, PackSize: 64 << 10, PieceSize: 4 << 10, FileCount: 1, Budget: 4 * mediaRate,
				Origins: []MachinePlan{server, server}, Coordinators: []MachinePlan{server}, Members: slices.Repeat([]MachinePlan{viewer}, viewerCount),
				Stream: &StreamPlan{Feed: server, Rates: []int64{mediaRate}, ChunkDuration: 4 * time.Second, Deadline: 12 * time.Second, PreRoll: 20 * time.Second},
				Faults: []Fault{{Kind: kind, Machine: formatName(originRole, 0), Start: 37 * time.Second, Duration: time.Minute}},
			}
			synctest.Test(t, func(t *testing.T) {
				if result, err := Run(plan, directory, slog.New(slog.DiscardHandler)); err != nil || len(result.Violations) > 0 {
					t.Errorf("error %v, violations %v", err, result.Violations)
				}
			})
			for member := identity.MemberID(1); member <= viewerCount; member++ {
				counts := map[trace.Kind]int{}
				err := trace.ReadDirectory(audit.MemberDirectory(directory, member), func(event trace.Event) { counts[event.Kind]++ })
				if err != nil || counts[trace.ChunkMissed] > 3 || counts[trace.ChunkPlayed] < 15 {
					t.Errorf("member %d played %d segments and missed %d, expected at most 3; error %v", member, counts[trace.ChunkPlayed], counts[trace.ChunkMissed], err)
				}
			}
		})
	}
}
