package coordinator_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/fxamacker/cbor/v2"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/exchange/metadata"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/host"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/ledger"
	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/simnet"
	"pollen/internal/transport"
)

var reportedPosition = wire.LedgerPosition{Run: 7, Sequence: 100}

// registerProcess registers a process of member 1 that has a ledger.
func registerProcess(t *testing.T, cluster *coordinatortest.Cluster, index int, generation uint64) (client, wire.RegisterResponse) {
	t.Helper()
	return dialCoordinator(t, cluster, index, 1).registerProcess(generation)
}

func (c client) registerProcess(generation uint64) (client, wire.RegisterResponse) {
	c.t.Helper()
	c.sendMessages(&wire.Register{HasLedger: true, FirstGeneration: generation, Generation: generation})
	registration := *receiveNext[*wire.RegisterResponse](c)
	if registration.Generation >= registration.Device.Generation {
		c.requestCandidates(packContent)
	}
	return c, registration
}

func (c client) reportPosition(position wire.LedgerPosition) {
	c.t.Helper()
	c.sendMessages(&wire.LedgerReport{Position: position, LastChange: position})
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
		synctest.Test(t, func(t *testing.T) {
			cluster, network := coordinatortest.StartSimulatedCluster(t, 2)
			register := func(index int, generation uint64) (client, wire.RegisterResponse) {
				return dialSimulatedCoordinator(t, cluster, network, index).registerProcess(generation)
			}
			older, olderResponse := register(0, 0)
			cluster.WaitForDevice(newerIndex, 1, func(record wire.DeviceRecord) bool { return record.Generation == olderResponse.Generation })
			newer, newerResponse := register(newerIndex, 0)
			pushed := receiveNext[*wire.DeviceRecord](older)
			if generation := olderResponse.Generation; !pushed.Takeover.Replaces(generation, generation) || pushed.Generation != newerResponse.Generation {
				t.Errorf("coordinator %d: actual %+v, expected that generation %d replaces %d", newerIndex, pushed, newerResponse.Generation, generation)
			}
			newer.requestCandidates(packContent)

			returning, refusal := register(newerIndex, olderResponse.Generation)
			if expected := newerResponse.Generation; expected <= refusal.Generation || refusal.Device.Generation != expected {
				t.Errorf("coordinator %d: actual %+v, expected a refusal for generation %d", newerIndex, refusal, expected)
			}
			returning.expectDisconnection()
		})
	}
}

func dialSimulatedCoordinator(t *testing.T, cluster *coordinatortest.Cluster, network *simnet.Network, index int) client {
	t.Helper()
	return dialAsMember(t, cluster, network, index, 1)
}

func dialAsMember(t *testing.T, cluster *coordinatortest.Cluster, network *simnet.Network, index int, member identity.MemberID) client {
	t.Helper()
	machine := host.Host{Network: network.AddHost(simnet.HostConfig{}).NewProcess()}
	endpoint, err := transport.Listen(transport.Config{Identity: identitytest.NewMember(t, cluster.Authority, member), Host: machine, Address: ":7410"})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = endpoint.Close() })
	conn, err := endpoint.Dial(t.Context(), cluster.Addresses[index])
	if err != nil {
		t.Fatal(err)
	}
	return client{t, conn, metadata.NewCache(cluster.Authority.PublicKey())}
}

func TestVersion1DeviceRecordOpens(t *testing.T) {
	cluster := coordinatortest.NewCluster(t, 1)
	records, err := ledger.Open(disk.OS{}, filepath.Join(cluster.StateDirectories[0], "devices"))
	if err != nil {
		t.Fatal(err)
	}
	encoded, err := cbor.Marshal([]any{1, 20, reportedPosition, 10, true, []int{0, 0}})
	records.Put(1, encoded)
	if err := errors.Join(err, records.Close()); err != nil {
		t.Fatal(err)
	}
	cluster.Start(0, nil)
	expected := wire.DeviceRecord{Member: 1, Generation: 20, Position: reportedPosition, LastChange: reportedPosition, PositionGeneration: 10, IsFinal: true}
	if _, registration := registerProcess(t, cluster, 0, 0); registration.Device != expected {
		t.Errorf("actual %+v, expected %+v", registration.Device, expected)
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

// reportToSeparateCoordinators leaves reportedPosition at the stopped coordinator 0, and returns a later process at coordinator 1.
func reportToSeparateCoordinators(t *testing.T, cluster *coordinatortest.Cluster) (client, wire.RegisterResponse) {
	t.Helper()
	cluster.Start(1, nil)
	cluster.Stop(1)
	cluster.Start(0, nil)
	first, _ := registerProcess(t, cluster, 0, 0)
	first.reportPosition(reportedPosition)
	cluster.Stop(0)
	cluster.Start(1, nil)
	second, registration := registerProcess(t, cluster, 1, 0)
	second.reportPosition(wire.LedgerPosition{Run: 8, Sequence: 1})
	return second, registration
}

func TestPositionFromAReturningCoordinatorReachesTheMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := coordinatortest.NewSimulatedCluster(t, 2)
		second, _ := reportToSeparateCoordinators(t, cluster)
		cluster.Start(0, nil)
		expectPosition(t, "pushed", *receiveNext[*wire.DeviceRecord](second), reportedPosition)
	})
}

func TestDisplacedPositionReachesTheMemberAtItsNextRegistration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := coordinatortest.NewSimulatedCluster(t, 2)
		_, registration := reportToSeparateCoordinators(t, cluster)
		cluster.Stop(1)
		cluster.Start(0, nil)
		cluster.Start(1, nil)
		cluster.WaitForDevice(0, 1, func(record wire.DeviceRecord) bool { return record.Position.Run == 8 })
		returning := dialCoordinator(t, cluster, 0, 1)
		returning.sendMessages(&wire.Register{HasLedger: true, FirstGeneration: registration.Generation, Generation: registration.Generation}, &wire.Report{})
		expectPosition(t, "pushed", *receiveNext[*wire.DeviceRecord](returning), reportedPosition)
	})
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
