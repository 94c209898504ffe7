package systemsim

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// runWithSeparateServers starts the servers of plan, which have only their keys, and stops every process after run.
func runWithSeparateServers(t *testing.T, plan Plan, run func(*testing.T, *swarm)) {
	t.Parallel()
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		s, err := newSwarm(plan, directory, newLogger(t))
		if err == nil {
			err = s.separateServers()
		}
		if err != nil {
			t.Fatal(err)
		}
		for _, m := range s.servers {
			m.startProcess()
		}
		time.Sleep(time.Second)
		s.beginCommand()()
		time.Sleep(10 * time.Second)
		run(t, s)
		for _, m := range slices.Backward(s.machines) {
			m.stopProcess()
		}
		s.network.Close()
	})
}

// See journal/bugs/partitioned-coordinator-confirms-old-version.md.
func TestKnownIssueCoordinatorThatWasJustCutOffConfirmsAReplacedVersion(t *testing.T) {
	plan := buildOutagePlan(1)
	plan.PackSize, plan.EqualSizeFileCount, plan.Members[0].ExitsOnComplete = 16<<10, 0, true
	runWithSeparateServers(t, plan, func(t *testing.T, s *swarm) {
		origin, coordinator, m := s.servers[0].network, s.servers[1].network, s.members[0]
		m.startProcess()
		if !m.awaitExit(time.Minute) {
			t.Error("the member has not completed version 1")
			return
		}
		origin.BlockReceiver(coordinator)
		s.operatorHost.BlockReceiver(coordinator)
		s.publishVersion("", fileSet{"film": []byte("corrected")})
		m.startProcess()
		hasExited := m.awaitExit(time.Minute)
		if status := m.status.Load(); !hasExited || !status.IsComplete() || status.Version != 1 || len(s.listVersions()) != 2 {
			t.Error("the member has not exited with version 1 of 2; remove this test and its line in README.md")
		}
	})
}
