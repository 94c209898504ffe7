package coordinator_test

import (
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/coordinator"
	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/protocol/wire"
)

func TestPositionsAtTheLeastIntervalDelayNoOtherMessage(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster, network := coordinatortest.StartSimulatedCluster(t, 1)
		member := dialAsMember(t, cluster, network, 0, 1)
		member.sendMessages(&wire.Register{Report: tradingReport}, &wire.RouteUpdate{})
		for range 500 {
			member.sendMessages(&wire.LedgerReport{})
			time.Sleep(coordinator.ComputePositionInterval(nil))
		}
		if err := member.conn.SetReadDeadline(time.Now().Add(time.Second)); err != nil { // simulated
			t.Fatal(err)
		}
		member.requestCandidates(packContent)
	})
}
