package coordinator_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/protocol/wire"
)

var reportedPosition = wire.LedgerPosition{Run: 7, Sequence: 100}

// registerProcess registers a process of member 1 that has a ledger.
func registerProcess(t *testing.T, cluster *coordinatortest.Cluster, index int, generation uint64) (client, wire.RegisterResponse) {
	t.Helper()
	c := dialCoordinator(t, cluster, index, 1)
	c.sendMessages(&wire.Register{HasLedger: true, FirstGeneration: generation, Generation: generation})
	registration := *receiveNext[*wire.RegisterResponse](c)
	if registration.Generation >= registration.Device.Generation {
		c.requestCandidates(packContent)
	}
	return c, registration
}

func (c client) reportPosition(position wire.LedgerPosition) {
	c.t.Helper()
	c.sendMessages(&position)
	c.requestCandidates(packContent) // The answer shows that the position has been applied.
}

func expectPosition(t *testing.T, description string, record wire.DeviceRecord, expected wire.LedgerPosition) {
	t.Helper()
	if record.Position != expected {
		t.Errorf("%s: actual position %+v, expected %+v", description, record.Position, expected)
	}
}

func TestPositionIsKeptUntilANewerProcessReportsItsOwn(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1)
	first, _ := registerProcess(t, cluster, 0, 0)
	first.reportPosition(reportedPosition)
	registerProcess(t, cluster, 0, 0) // It crashes before it has recorded the loss.
	cluster.Stop(0)
	cluster.Start(0, nil)
	third, registration := registerProcess(t, cluster, 0, 0)
	expectPosition(t, "after a restart", registration.Device, reportedPosition)

	restored := wire.LedgerPosition{Run: 8, Sequence: 51}
	third.reportPosition(restored)
	_, registration = registerProcess(t, cluster, 0, 0)
	expectPosition(t, "after a rollback", registration.Device, restored)
}

func TestOlderProcessIsToldOfTheNewerOneByEveryCoordinator(t *testing.T) {
	for newerIndex := range 2 {
		cluster := coordinatortest.StartCluster(t, 2)
		older, olderResponse := registerProcess(t, cluster, 0, 0)
		cluster.WaitForDevice(newerIndex, 1, func(record wire.DeviceRecord) bool { return record.Generation == olderResponse.Generation })
		takeoverTime := time.Now()
		newer, newerResponse := registerProcess(t, cluster, newerIndex, 0)
		pushed := receiveNext[*wire.DeviceRecord](older)
		if generation := olderResponse.Generation; !pushed.Takeover.Replaces(generation, generation) || pushed.Generation != newerResponse.Generation {
			t.Errorf("coordinator %d: actual %+v, expected that generation %d replaces %d", newerIndex, pushed, newerResponse.Generation, generation)
		}
		newer.requestCandidates(packContent)

		returning, refusal := registerProcess(t, cluster, newerIndex, olderResponse.Generation)
		if time.Since(takeoverTime) >= 2*time.Second {
			t.Skip("the takeover expired before the older process registered again")
		}
		if expected := newerResponse.Generation; expected <= refusal.Generation || refusal.Device.Generation != expected {
			t.Errorf("coordinator %d: actual %+v, expected a refusal for generation %d", newerIndex, refusal, expected)
		}
		returning.expectDisconnection()
	}
}

func TestDelayedRegistrationOfADeadProcessReplacesNobody(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1)
	running, registration := registerProcess(t, cluster, 0, 0)
	dead := dialCoordinator(t, cluster, 0, 1)
	dead.sendMessages(&wire.Register{HasLedger: true})
	running.expectDisconnection()
	if _, again := registerProcess(t, cluster, 0, registration.Generation); again.Device.Generation != registration.Generation {
		t.Errorf("actual newest generation %d, expected the running process's %d", again.Device.Generation, registration.Generation)
	}
}

func TestPositionFromAReturningCoordinatorReachesTheMember(t *testing.T) {
	cluster := coordinatortest.NewCluster(t, 2)
	cluster.Start(1, nil)
	cluster.Stop(1)
	cluster.Start(0, nil)
	first, _ := registerProcess(t, cluster, 0, 0)
	first.reportPosition(reportedPosition)
	cluster.Stop(0)
	cluster.Start(1, nil)
	second, _ := registerProcess(t, cluster, 1, 0)
	second.reportPosition(wire.LedgerPosition{Run: 8, Sequence: 1})
	cluster.Start(0, nil)
	expectPosition(t, "pushed", *receiveNext[*wire.DeviceRecord](second), reportedPosition)
}

func TestDamagedDeviceFileIsRebuilt(t *testing.T) {
	cluster := coordinatortest.NewCluster(t, 1)
	if err := os.WriteFile(filepath.Join(cluster.StateDirectories[0], "devices"), []byte("damaged"), 0o600); err != nil {
		t.Fatal(err)
	}
	cluster.Start(0, nil)
	first, _ := registerProcess(t, cluster, 0, 0)
	first.reportPosition(reportedPosition)
	cluster.Stop(0)
	cluster.Start(0, nil)
	_, registration := registerProcess(t, cluster, 0, 0)
	expectPosition(t, "after a restart", registration.Device, reportedPosition)
}
