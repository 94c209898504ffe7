package systemsim

import (
	"testing"
	"time"
)

// restartCompleteMember lets the only member finish and exit, calls change, and starts it again. It returns how long that process ran.
func restartCompleteMember(t *testing.T, s *swarm, change func()) time.Duration {
	m := s.members[0]
	if m.startProcess(); !m.awaitExit(time.Minute) {
		t.Error("the member has not completed version 1")
		return 0
	}
	change()
	startTime := time.Now()
	if m.startProcess(); !m.awaitExit(5*time.Minute) || !m.status.Load().IsComplete() {
		t.Errorf("actual status %+v, expected the member to have exited as complete", m.status.Load())
	}
	return time.Since(startTime)
}

func buildConfirmationPlan() Plan {
	plan := buildOutagePlan(1)
	plan.PackSize, plan.EqualSizeFileCount, plan.Members[0].ExitsOnComplete = 16<<10, 0, true
	return plan
}

func TestCoordinatorThatWasJustCutOffConfirmsNoReplacedVersion(t *testing.T) {
	runWithSeparateServers(t, buildConfirmationPlan(), func(t *testing.T, s *swarm) {
		restartCompleteMember(t, s, func() {
			s.servers[0].network.BlockReceiver(s.servers[1].network)
			s.operatorHost.BlockReceiver(s.servers[1].network)
			s.publishVersion("", fileSet{"film": []byte("corrected")})
		})
		if actual := s.members[0].status.Load().Version; actual != 2 {
			t.Errorf("the member has exited with version %d, expected 2", actual)
		}
	})
}

// The times are simulated.
func TestSeparateCoordinatorConfirmsAStart(t *testing.T) {
	for name, test := range map[string]struct {
		change  func(*swarm)
		maxTime time.Duration
	}{
		"without a fault":           {func(*swarm) {}, time.Second},
		"after the origin's stop":   {func(s *swarm) { s.servers[0].stopProcess() }, time.Second},
		"after its machine is lost": {func(s *swarm) { s.servers[0].network.SetOffline(true) }, 40 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runWithSeparateServers(t, buildConfirmationPlan(), func(t *testing.T, s *swarm) {
				if actual := restartCompleteMember(t, s, func() { test.change(s) }); actual > test.maxTime {
					t.Errorf("the member has exited after %v, expected at most %v", actual, test.maxTime)
				}
			})
		})
	}
}
