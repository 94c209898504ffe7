package coordinator_test

import (
	"fmt"
	"testing"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/protocol/wire"
)

// The replica that returns first has an empty or old disk. The member asks it, or a coordinator that is no replica.
func TestRecordIsUnknownWhileTheOnlyRunningReplicaHasNotCaughtUp(t *testing.T) {
	t.Parallel()
	oldRecord := wire.DeviceRecord{Member: 1, Generation: 1, PositionGeneration: 1, Position: wire.LedgerPosition{Run: 6, Sequence: 1}, IsFinal: true}
	for _, test := range []struct{ coordinatorCount, askedRank int }{{2, 0}, {3, 0}, {4, 0}, {4, 3}} {
		for diskName, records := range map[string][]wire.DeviceRecord{"empty": nil, "old": {oldRecord}} {
			t.Run(fmt.Sprintf("%s disk, rank %d of %d", diskName, test.askedRank, test.coordinatorCount), func(t *testing.T) {
				t.Parallel()
				cluster := coordinatortest.NewCluster(t, test.coordinatorCount)
				ranking := rankIndexes(cluster, 1)
				writeDeviceFile(t, cluster.StateDirectories[ranking[0]], records...)
				writeDeviceFile(t, cluster.StateDirectories[ranking[1]], wire.DeviceRecord{Member: 1, Generation: 5, PositionGeneration: 5, Position: reportedPosition})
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
		}
	}
}

func TestRestartedReplicaCatchesUpThroughOneThatHasHeardTheStoppedOne(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.StartCluster(t, 3)
	storeOnReplicas(t, cluster, 0)
	cluster.Stop(0)
	cluster.Stop(1)
	cluster.StateDirectories[1] = t.TempDir()
	cluster.Start(1, nil)
	_, registration := registerProcess(t, cluster, 1, 0)
	if expectPosition(t, "after the restart", registration.Device, reportedPosition); registration.IsDeviceUnknown {
		t.Error("IsDeviceUnknown is true, expected the record of coordinator 2")
	}
}
