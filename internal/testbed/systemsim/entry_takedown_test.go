package systemsim

import (
	"bytes"
	"math"
	"path"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/operator/takedown"
	"pollen/internal/peer/store/purge"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/merkle"
	"pollen/internal/testbed/longtest"
	"pollen/internal/testbed/simnet"
)

// The newcomer loses its link during its barter, and returns only after its partners have completed and left.
func TestTakedownRemovesTheFragmentsInANewcomersLedger(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	const memberCount, takedownTime = 5, 3 * time.Minute
	directory, plan := t.TempDir(), Plan{
		Seed: 1, PackSize: 80 * 64 << 10, PieceSize: 64 << 10, FileCount: 1, Budget: 840e3, AbsentMemberCount: 5000,
		Origins: make([]MachinePlan, 1), Coordinators: make([]MachinePlan, 1),
	}
	for range memberCount {
		plan.Members = append(plan.Members, MachinePlan{Link: simnet.Link{UplinkBytesPerSecond: 70e3, Delay: 100 * time.Millisecond}, ExitsOnComplete: true})
	}
	plan.Members[memberCount-1].Arrival, plan.Members[memberCount-1].ExitsOnComplete = 15*time.Second, false
	synctest.Test(t, func(t *testing.T) {
		s, err := newSwarm(plan, directory, newLogger(t))
		if err != nil {
			t.Fatal(err)
		}
		newcomer, name := s.members[memberCount-1], s.versions[0].listPaths()[0]
		hasFragment := func() bool {
			stored, _ := disk.ReadFile(newcomer.disk.Clone(), path.Join(newcomer.getStateDirectory(), "ledger"), math.MaxInt32) // none before the start
			for film := s.versions[0][name]; len(film) >= merkle.FragmentSize; film = film[merkle.FragmentSize:] {
				if bytes.Contains(stored, film[:32]) {
					return true
				}
			}
			return false
		}
		for _, m := range s.machines {
			time.AfterFunc(m.plan.Arrival, m.startProcess)
		}
		for !hasFragment() && time.Since(s.start) < takedownTime {
			time.Sleep(time.Second)
		}
		newcomer.network.SetOffline(true)
		time.Sleep(time.Until(s.start.Add(takedownTime)))
		if !hasFragment() {
			t.Error("the ledger has no fragment before the takedown, expected that of an interrupted entry swap")
		}
		planned, err := takedown.NewPlan(s.operator, []string{name})
		if err == nil {
			err = takedown.Add(s.operator, planned, time.Time{})
		}
		newcomer.network.SetOffline(false)
		if time.Sleep(purge.SettlementTimeout); err != nil || hasFragment() {
			t.Errorf("the ledger has bytes of the film %v after its takedown (error %v), expected none", purge.SettlementTimeout, err)
		}
		for _, m := range s.machines {
			m.stopProcess()
		}
		s.network.Close()
	})
}
