package systemsim

import (
	"slices"
	"testing"
	"time"
)

func TestMembersPassALowerBudgetOnlyToAnOriginThatLacksIt(t *testing.T) {
	t.Parallel()
	for name, isInformed := range map[string]bool{"cut off": false, "informed": true} {
		t.Run(name, func(t *testing.T) {
			plan, _ := drawSaturatedPlan(1, 2, 15*time.Second)
			plan.Budget, plan.AbsentMemberCount, plan.Members = 100_000, 1000, slices.Repeat(plan.Members, 2)
			runWithSeparateServers(t, plan, func(t *testing.T, s *swarm) {
				second := s.servers[1]
				for _, m := range s.members {
					m.startProcess()
				}
				time.Sleep(15 * time.Second)
				if s.servers[0].network.BlockReceiver(second.network); !isInformed {
					s.operatorHost.BlockReceiver(second.network)
				}
				if s.applySettings(map[string]any{"budget": "50kB/s"}, s.operator.Apply); !isInformed {
					time.Sleep(time.Minute)
				}
				former := second.running.Load().Status().Origin
				time.Sleep(time.Minute)
				if actual := second.running.Load().Status().Origin; former.Rate != 25_000 || actual.HandshakeCount != former.HandshakeCount || actual.SessionCount == 0 {
					t.Errorf("actual %+v and then %+v, expected 25000 B/s, sessions and no further connection", former, actual)
				}
			})
		})
	}
}
