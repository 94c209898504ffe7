package coordinator_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/wire"
)

var (
	oldRecord = wire.DeviceRecord{Member: 1, Generation: 1, PositionGeneration: 1, Position: wire.LedgerPosition{Run: 6, Sequence: 1}, IsFinal: true}
	newRecord = wire.DeviceRecord{Member: 1, Generation: 5, PositionGeneration: 5, Position: reportedPosition}
)

// The replica that returns first has an empty or old disk. The member asks it, or a coordinator that is no replica.
func TestRecordIsUnknownWhileTheOnlyRunningReplicaHasNotCaughtUp(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ coordinatorCount, askedRank int }{{2, 0}, {3, 0}, {4, 0}, {4, 3}} {
		for diskName, records := range map[string][]wire.DeviceRecord{"empty": nil, "old": {oldRecord}} {
			t.Run(fmt.Sprintf("%s disk, rank %d of %d", diskName, test.askedRank, test.coordinatorCount), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					cluster := coordinatortest.NewSimulatedCluster(t, test.coordinatorCount)
					ranking := rankIndexes(cluster, 1)
					writeDeviceFile(t, cluster.StateDirectories[ranking[0]], records...)
					writeDeviceFile(t, cluster.StateDirectories[ranking[1]], newRecord)
					if cluster.Start(ranking[0], nil); test.askedRank != 0 {
						cluster.Start(ranking[test.askedRank], nil)
					}
					process, registration := registerProcess(t, cluster, ranking[test.askedRank], 0)
					if !registration.IsDeviceUnknown {
						t.Errorf("actual %+v, expected IsDeviceUnknown", registration)
					}
					cluster.Start(ranking[1], nil)
					expectPosition(t, "pushed", *receiveNext[*wire.DeviceRecord](process), reportedPosition)
				})
			})
		}
	}
}

func TestRestartedReplicaCatchesUpThroughOneThatHasHeardTheStoppedOne(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster, _ := coordinatortest.StartSimulatedCluster(t, 3)
		storeOnReplicas(t, cluster, 0)
		cluster.Stop(0)
		cluster.Stop(1)
		cluster.StateDirectories[1] = t.TempDir()
		cluster.Start(1, nil)
		_, registration := registerProcess(t, cluster, 1, 0)
		if expectPosition(t, "after the restart", registration.Device, reportedPosition); registration.IsDeviceUnknown {
			t.Error("IsDeviceUnknown is true, expected the record of coordinator 2")
		}
	})
}

// Any position may prove a loss, so the member gets the old one too. Only that of the RegisterResponse can verify its ledger.
func TestReplicasThatLinkAfterTheRegistrationEachPushTheirPosition(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := coordinatortest.NewSimulatedCluster(t, 4)
		ranking := rankIndexes(cluster, 1)
		cluster.Start(ranking[3], nil)
		process, registration := registerProcess(t, cluster, ranking[3], 0)
		if !registration.IsDeviceUnknown {
			t.Errorf("actual %+v, expected IsDeviceUnknown", registration)
		}
		for rank, record := range []wire.DeviceRecord{oldRecord, newRecord} {
			writeDeviceFile(t, cluster.StateDirectories[ranking[rank]], record)
			cluster.Start(ranking[rank], nil)
			expectPosition(t, fmt.Sprintf("pushed from rank %d", rank), *receiveNext[*wire.DeviceRecord](process), record.Position)
		}
	})
}

func TestReplicaThatLoadsItsFileSlowlyStillWaitsForItsLinks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster, _ := coordinatortest.StartSimulatedCluster(t, 3)
		storeOnReplicas(t, cluster, 0)
		cluster.Stop(0)
		var hasDelayed atomic.Bool
		cluster.FileSystem = disktest.Intercept(disk.OS{}, func(disktest.Call) error {
			if !hasDelayed.Swap(true) {
				time.Sleep(3 * time.Second)
			}
			return nil
		})
		cluster.Start(0, nil)
		_, registration := registerProcess(t, cluster, 0, 0)
		if expectPosition(t, "after the restart", registration.Device, reportedPosition); registration.IsDeviceUnknown {
			t.Error("IsDeviceUnknown is true, expected the record of the two running replicas")
		}
	})
}
