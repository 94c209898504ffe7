package systemsim

import (
	"slices"
	"testing"
	"time"

	"pollen/internal/protocol/catalog"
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

func TestOriginThatIsCutOffConfirmsNoReplacedVersion(t *testing.T) {
	plan := buildConfirmationPlan()
	plan.Origins, plan.Members = make([]MachinePlan, 2), slices.Repeat(plan.Members, 8)
	runWithSeparateServers(t, plan, func(t *testing.T, s *swarm) {
		origins, first, second := s.operator.Catalog().Origins, s.servers[0].network, s.servers[1].network
		s.members = slices.DeleteFunc(s.members, func(m *member) bool { return catalog.RankOrigins(m.invitation.Member, origins)[0] != origins[1] })[:1]
		s.machines = slices.DeleteFunc(s.machines, func(m *machine) bool { return m.role == memberRole && m != s.members[0].machine })
		restartCompleteMember(t, s, func() {
			s.servers[2].stopProcess()
			first.BlockReceiver(second)
			s.operatorHost.BlockReceiver(second)
			s.publishVersion("", fileSet{"film": []byte("corrected")})
		})
		if actual := s.members[0].status.Load().Version; actual != 2 {
			t.Errorf("the member has exited with version %d, expected 2", actual)
		}
	})
}

// The second member registers during the exchange that the first has caused. The times are simulated.
func TestStartWaitsForAtMostOneSilentExchange(t *testing.T) {
	plan := buildConfirmationPlan()
	plan.Members = append(plan.Members, plan.Members[0])
	runWithSeparateServers(t, plan, func(t *testing.T, s *swarm) {
		for _, isOriginLost := range []bool{false, true} {
			s.servers[0].network.SetOffline(isOriginLost)
			for _, m := range s.members {
				m.startProcess()
				time.Sleep(time.Second)
			}
			if !s.members[1].awaitExit(35*time.Second) || !s.members[0].awaitExit(time.Second) {
				t.Errorf("with isOriginLost %t a member still runs, expected both to have exited", isOriginLost)
				return
			}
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
