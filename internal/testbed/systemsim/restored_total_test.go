package systemsim

import (
	"testing"
	"time"
)

func TestRestoredImageCountsARaiseOfTheBudgetThatWasUndone(t *testing.T) {
	plan := buildOutagePlan(1)
	plan.Budget, plan.PackSize, plan.PieceSize, plan.EqualSizeFileCount = 10e3, 4<<20, 32<<10, 0
	plan.SharesFirstServer = true // The lease of a separate coordinator would reveal the restore.
	runWithSeparateServers(t, plan, func(t *testing.T, s *swarm) {
		origin := s.servers[0]
		applySetting := func(key, value string) {
			s.applySettings(map[string]any{key: value}, s.operator.Apply)
			time.Sleep(15 * time.Second)
		}
		applySetting("egress_limit", "20MB")
		image := origin.disk.Clone()
		applySetting("budget", "1MB/s")
		s.members[0].startProcess()
		time.Sleep(20 * time.Second)
		s.members[0].stopProcess()
		applySetting("budget", "10kB/s")
		origin.stopProcess()
		origin.attachDisk(image)
		origin.bootSystem()
		origin.startProcess()
		time.Sleep(15 * time.Second)
		s.beginCommand()()
		time.Sleep(15 * time.Second)
		status := origin.running.Load().Status().Egress
		if sentBytes := origin.network.SentBytes(); status.StopCause == nil && status.SentBytes < sentBytes {
			t.Errorf("the origin counts %d of %d bytes, and goes on", status.SentBytes, sentBytes)
		}
	})
}
