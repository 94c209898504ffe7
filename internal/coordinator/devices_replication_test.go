package coordinator_test

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fxamacker/cbor/v2"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/ledger"
	"pollen/internal/protocol/wire"
)

const replicaCount = 3

// rankIndexes returns the indexes of the coordinators in the order of member, so its replicas come first.
func rankIndexes(cluster *coordinatortest.Cluster, member identity.MemberID) (indexes []int) {
	for _, address := range catalog.RankCoordinators(member, cluster.Addresses) {
		indexes = append(indexes, slices.Index(cluster.Addresses, address))
	}
	return indexes
}

func hasReportedPosition(record wire.DeviceRecord) bool { return record.Position == reportedPosition }

func isMissing(record wire.DeviceRecord) bool { return record.Member == 0 }

// storeOnReplicas ends a process of member 1 at the coordinator at index, and waits until its replicas have stored reportedPosition.
func storeOnReplicas(t *testing.T, cluster *coordinatortest.Cluster, index int) {
	t.Helper()
	process, _ := registerProcess(t, cluster, index, 0)
	process.reportPosition(reportedPosition)
	process.conn.Close()
	for _, replica := range rankIndexes(cluster, 1)[:replicaCount] {
		cluster.WaitForDevice(replica, 1, func(record wire.DeviceRecord) bool { return hasReportedPosition(record) && record.HasExited })
	}
}

func TestOnlyTheReplicasKeepARecordAndAnyCoordinatorAnswersWithIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster, _ := coordinatortest.StartSimulatedCluster(t, 5)
		others := rankIndexes(cluster, 1)[replicaCount:]
		storeOnReplicas(t, cluster, others[0])
		process, registration := registerProcess(t, cluster, others[1], 0)
		if expectPosition(t, "at another coordinator", registration.Device, reportedPosition); registration.IsDeviceUnknown {
			t.Error("the record is stated as unknown, expected it from the replicas")
		}
		cluster.WaitForDevice(others[1], 1, hasReportedPosition)
		process.conn.Close()
		for _, index := range others {
			cluster.WaitForDevice(index, 1, isMissing)
		}
	})
}

func TestReplicaWithAnOldOrEmptyDiskCatchesUpBeforeItAnswers(t *testing.T) {
	t.Parallel()
	for name, isEmpty := range map[string]bool{"empty": true, "old": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster, _ := coordinatortest.StartSimulatedCluster(t, 5)
				first := rankIndexes(cluster, 1)[0]
				storeOnReplicas(t, cluster, first)
				cluster.Stop(first)
				if cluster.StateDirectories[first] = t.TempDir(); !isEmpty {
					writeDeviceFile(t, cluster.StateDirectories[first], wire.DeviceRecord{Member: 1, Generation: 1, PositionGeneration: 1, Position: wire.LedgerPosition{Run: 6, Sequence: 1}})
				}
				cluster.Start(first, nil)
				_, registration := registerProcess(t, cluster, first, 0)
				expectPosition(t, "straight after the start", registration.Device, reportedPosition)
			})
		})
	}
}

func writeDeviceFile(t *testing.T, directory string, records ...wire.DeviceRecord) {
	t.Helper()
	file, err := ledger.Open(disk.OS{}, filepath.Join(directory, "devices"))
	if err != nil {
		t.Fatal(err)
	}
	for _, record := range records {
		encoded, encodingErr := cbor.Marshal(record)
		file.Put(record.Member, encoded)
		err = errors.Join(err, encodingErr)
	}
	if err := errors.Join(err, file.Close()); err != nil {
		t.Fatal(err)
	}
}

func TestRecordIsUnknownOnlyOnceEveryReplicaIsLost(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster, _ := coordinatortest.StartSimulatedCluster(t, 5)
		ranking := rankIndexes(cluster, 1)
		storeOnReplicas(t, cluster, ranking[0])
		cluster.Stop(ranking[0])
		cluster.Stop(ranking[1])
		_, registration := registerProcess(t, cluster, ranking[3], 0)
		if expectPosition(t, "with one replica", registration.Device, reportedPosition); registration.IsDeviceUnknown {
			t.Error("with one replica the record is stated as unknown")
		}
		cluster.Stop(ranking[2])
		process, registration := registerProcess(t, cluster, ranking[4], 0)
		if !registration.IsDeviceUnknown {
			t.Errorf("without a replica: actual %+v, expected IsDeviceUnknown", registration)
		}
		cluster.Start(ranking[0], nil)
		expectPosition(t, "pushed after a replica's return", *receiveNext[*wire.DeviceRecord](process), reportedPosition)
	})
}

func TestTakeoverPassesBetweenCoordinatorsThatAreNoReplicas(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster, network := coordinatortest.StartSimulatedCluster(t, 5)
		others := rankIndexes(cluster, 1)[replicaCount:]
		older, registration := dialSimulatedCoordinator(t, cluster, network, others[0]).registerProcess(0)
		time.Sleep(time.Second)
		dialSimulatedCoordinator(t, cluster, network, others[1]).registerProcess(0)
		if pushed := receiveNext[*wire.DeviceRecord](older); !pushed.Takeover.Replaces(registration.Generation, registration.Generation) {
			t.Errorf("actual %+v, expected a takeover from generation %d", pushed, registration.Generation)
		}
	})
}

func TestRecordsFollowAListWithOnlyNewCoordinators(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := coordinatortest.NewSimulatedCluster(t, 5)
		// Nobody would dial the removed one, whose address sorts last.
		removed := slices.Index(cluster.Addresses, slices.Max(cluster.Addresses))
		remaining := slices.Delete(slices.Clone(cluster.Addresses), removed, removed+1)
		var records []wire.DeviceRecord // as in the file of a release that kept every record everywhere
		for member := range identity.MemberID(300) {
			records = append(records, wire.DeviceRecord{Member: member + 1, Generation: 5, PositionGeneration: 5, Position: reportedPosition})
		}
		writeDeviceFile(t, cluster.StateDirectories[removed], records...)
		for _, address := range append(slices.Clone(remaining), cluster.Addresses[removed]) {
			index := slices.Index(cluster.Addresses, address)
			cluster.Start(index, nil)
			cluster.PublishCatalog(index, catalog.Catalog{Sequence: 2, Coordinators: remaining})
		}
		for part := range slices.Chunk(records, 15) { // Each check reads a whole file.
			record := part[0]
			for _, address := range catalog.RankCoordinators(record.Member, remaining)[:replicaCount] {
				cluster.WaitForDevice(slices.Index(cluster.Addresses, address), record.Member, hasReportedPosition)
			}
			cluster.WaitForDevice(removed, record.Member, isMissing)
		}
		cluster.Stop(removed)
		cluster.Start(removed, nil) // Its file of deleted records must open.
		cluster.PublishCatalog(removed, catalog.Catalog{Sequence: 2, Coordinators: remaining})
		_, registration := registerProcess(t, cluster, removed, 0)
		expectPosition(t, "after the handover", registration.Device, reportedPosition)
	})
}

func TestReplicaPassesOnWhatALostCoordinatorSentOnlyToIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster, network := coordinatortest.StartSimulatedCluster(t, 3)
		process, _ := dialSimulatedCoordinator(t, cluster, network, 0).registerProcess(0)
		time.Sleep(time.Second)
		cluster.Machines[2].SetOffline(true) // too briefly for its links to end
		process.reportPosition(reportedPosition)
		time.Sleep(time.Second)
		cluster.Machines[0].SetOffline(true)
		cluster.Machines[2].SetOffline(false)
		time.Sleep(17 * time.Second) // The links to the lost one time out. Each poll meanwhile would read the file.
		cluster.WaitForDevice(2, 1, hasReportedPosition)
	})
}

// Each member registers twice, and each of its processes reports a position and exits.
func TestTrafficBetweenCoordinatorsForEachRegistration(t *testing.T) {
	t.Parallel()
	const memberCount, maxBytes = 40, 500
	for _, coordinatorCount := range []int{2, 4, 16} {
		if testing.Short() && coordinatorCount > 4 {
			break
		}
		synctest.Test(t, func(t *testing.T) {
			cluster, network := coordinatortest.StartSimulatedCluster(t, coordinatorCount)
			time.Sleep(3 * time.Second)
			startBytes := cluster.DevicePageBytes.Load()
			for run := range uint64(2) {
				for member := identity.MemberID(1); member <= memberCount; member++ {
					process, _ := dialAsMember(t, cluster, network, rankIndexes(cluster, member)[0], member).registerProcess(0)
					process.reportPosition(wire.LedgerPosition{Run: 1<<63 + run, Sequence: 50_000})
					time.AfterFunc(10*time.Second, func() { process.conn.Close() })
					time.Sleep(20 * time.Millisecond)
				}
				time.Sleep(12 * time.Second)
			}
			actual := (cluster.DevicePageBytes.Load() - startBytes) / (2 * memberCount)
			if t.Logf("%d coordinators: %d bytes", coordinatorCount, actual); actual > maxBytes || actual == 0 {
				t.Errorf("%d coordinators sent %d bytes of device records for each registration, expected 1 to %d", coordinatorCount, actual, maxBytes)
			}
		})
	}
}

// The links of a restarted coordinator can take longer than it waits for them.
func TestEmptyReplicaStatesNoAbsenceUntilItHasHeardBothOthers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := coordinatortest.NewSimulatedCluster(t, 4)
		ranking := rankIndexes(cluster, 1)
		writeDeviceFile(t, cluster.StateDirectories[ranking[2]], wire.DeviceRecord{Member: 1, Generation: 5, PositionGeneration: 5, Position: reportedPosition})
		cluster.Start(ranking[0], nil)
		cluster.Start(ranking[1], nil)
		process, registration := registerProcess(t, cluster, ranking[0], 0)
		if !registration.IsDeviceUnknown {
			t.Errorf("actual %+v, expected IsDeviceUnknown", registration)
		}
		cluster.Start(ranking[2], nil)
		expectPosition(t, "pushed", *receiveNext[*wire.DeviceRecord](process), reportedPosition)
	})
}
