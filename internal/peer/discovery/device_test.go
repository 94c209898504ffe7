package discovery

import (
	"math"
	"testing"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/ledger"
	"pollen/internal/protocol/wire"
)

// futureGeneration comes from a coordinator whose clock is far ahead.
const futureGeneration = math.MaxInt64

// startProcess starts a process of member 1, with an empty ledger, at the coordinator at
// index. A generation other than zero is from a coordinator that cluster has no link to.
func startProcess(t *testing.T, cluster *coordinatortest.Cluster, index int, generation uint64) *testMember {
	t.Helper()
	records, err := ledger.Open(disktest.New(), "/ledger")
	if err != nil {
		t.Fatal(err)
	}
	process := newMember(t, identitytest.NewMember(t, cluster.Authority, 1, cluster.Addresses[index]), "")
	process.config.Ledger, process.device.firstGeneration, process.device.generation = records, generation, generation
	return process.startServices()
}

// waitForRecord waits until every coordinator has stored the generation and the position of m.
func (m *testMember) waitForRecord(cluster *coordinatortest.Cluster) {
	m.t.Helper()
	for index := range cluster.Addresses {
		cluster.WaitForDevice(index, 1, func(record wire.DeviceRecord) bool {
			_, generation := m.device.getGenerations()
			return m.device.isReplaced.Load() || generation != 0 && record.Generation == generation && record.PositionGeneration == generation
		})
	}
	if m.device.isReplaced.Load() {
		m.t.Fatal("the process was replaced, expected it to continue")
	}
}

func TestEndedProcessWithAHigherGenerationReplacesNobody(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.StartCluster(t, 1)
	for _, generation := range []uint64{futureGeneration, 0, 1} {
		process := startProcess(t, cluster, 0, generation)
		process.waitForRecord(cluster)
		process.stop()
	}
}

func TestRunningProcessWithTheHighestFirstGenerationSurvives(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.StartCluster(t, 2)
	survivor := startProcess(t, cluster, 0, futureGeneration)
	survivor.waitForRecord(cluster)
	for index := range cluster.Addresses {
		returning := startProcess(t, cluster, index, 1)
		coordinatortest.WaitUntil(t, "the returning process is replaced", returning.device.isReplaced.Load)
		survivor.waitForRecord(cluster)
	}
}
