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
