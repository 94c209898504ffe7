package coordinator_test

import (
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/protocol/wire"
)

func TestRestartEndsVerificationEarlyOnlyIfNoCoordinatorHasEvidence(t *testing.T) {
	for name, test := range map[string]struct {
		lifetime                        time.Duration
		isOtherStopped, hasLateEvidence bool
		expected                        bool
	}{
		"all answer":          {lifetime: wire.ShortVerificationTimeout, expected: true},
		"immediate restart":   {lifetime: time.Second},
		"one is down":         {lifetime: wire.VerificationTimeout / 2, isOtherStopped: true},
		"one is down, minute": {lifetime: wire.VerificationTimeout, isOtherStopped: true, expected: true},
		"late evidence":       {lifetime: wire.VerificationTimeout / 2, hasLateEvidence: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			cluster, network := coordinatortest.StartSimulatedCluster(t, 2)
			register := func(index int) (client, wire.RegisterResponse) {
				time.Sleep(3 * time.Second) // The coordinators link and exchange their records.
				return dialSimulatedCoordinator(t, cluster, network, index).registerProcess(0)
			}
			first, _ := register(1) // No coordinator sees it end.
			first.reportPosition(reportedPosition)
			if time.Sleep(time.Second); test.isOtherStopped {
				cluster.Stop(1)
			}
			second, _ := register(0)
			if test.hasLateEvidence {
				first.reportPosition(wire.LedgerPosition{Run: reportedPosition.Run, Sequence: reportedPosition.Sequence + 1})
			}
			time.Sleep(test.lifetime)
			second.reportPosition(wire.LedgerPosition{Run: 8, Sequence: 101})
			second.conn.Close()
			if _, third := register(0); third.Device.Position.Run != 8 || third.Device.IsFinal != test.expected {
				t.Errorf("%s: actual record %+v, expected run 8 with IsFinal %t", name, third.Device, test.expected)
			}
		})
	}
}
