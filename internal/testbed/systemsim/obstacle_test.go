package systemsim

import (
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/peer"
	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/simnet"
)

// In each case the origin's budget is too small to finish the pack before the status is read.
func TestMemberThatCannotTradeIsToldWhy(t *testing.T) {
	const statusTime = 40 * time.Second
	t.Parallel()
	wipe := func(number int) Fault {
		return Fault{Kind: Wipe, Machine: formatName(memberRole, number), Start: 10 * time.Second, Duration: time.Second}
	}
	link := simnet.Link{UplinkBytesPerSecond: 100e3}
	for name, test := range map[string]struct {
		members  []MachinePlan
		faults   []Fault
		expected wire.Obstacle
	}{
		"joiner without an origin": {
			members: []MachinePlan{{Arrival: 2 * time.Second}}, faults: []Fault{{Kind: Crash, Machine: "origin0", Duration: time.Minute}}, expected: wire.ObstacleNoOrigin,
		},
		"all behind symmetric NAT": {members: slices.Repeat([]MachinePlan{{NAT: simnet.Symmetric}}, 2), expected: wire.ObstacleNoCandidates},
		"both lose their ledgers":  {members: slices.Repeat([]MachinePlan{{Link: link}}, 2), faults: []Fault{wipe(1), wipe(2)}, expected: wire.ObstacleLostRecords},
		"the others are cut off": {
			members: []MachinePlan{{Arrival: 10 * time.Second}, {Link: link}, {Link: link}, {Link: link}}, expected: wire.ObstacleConnectionsFail,
			faults: []Fault{
				{Kind: Offline, Machine: "member2", Start: 9 * time.Second, Duration: time.Minute},
				{Kind: Offline, Machine: "member3", Start: 9 * time.Second, Duration: time.Minute},
				{Kind: Offline, Machine: "member4", Start: 9 * time.Second, Duration: time.Minute},
			},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory, plan := t.TempDir(), Plan{
				Seed: 1, PackSize: 6 << 20, PieceSize: 64 << 10, FileCount: 1, Budget: 100e3,
				Origins: make([]MachinePlan, 1), Coordinators: make([]MachinePlan, 1), Members: test.members, Faults: test.faults,
			}
			synctest.Test(t, func(t *testing.T) {
				s, err := newSwarm(plan, directory, slog.New(slog.DiscardHandler))
				if err != nil {
					t.Fatal(err)
				}
				statuses := make(chan peer.Status, 1)
				time.AfterFunc(statusTime, func() { statuses <- s.members[0].node.Load().Status() })
				s.runHistory()
				status := <-statuses
				if status.Obstacle != test.expected.String() {
					t.Errorf("actual obstacle %q with cause %q, expected %q", status.Obstacle, status.Cause, test.expected)
				}
				if expected := "waiting for origin: no origin is available"; test.expected == wire.ObstacleNoOrigin && status.Cause != expected {
					t.Errorf("actual cause %q, expected %q", status.Cause, expected)
				}
			})
		})
	}
}
