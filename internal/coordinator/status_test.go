package coordinator_test

import (
	"sync"
	"sync/atomic"
	"testing"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
)

// lastRowObserver keeps the last row of each kind: one with a report, and one that only names a member.
type lastRowObserver struct {
	rowsByIsUnknown sync.Map
	dropCount       atomic.Int32
}

func (o *lastRowObserver) ApplyPage(_ string, page *wire.StatusBatch) {
	for _, row := range page.Rows {
		o.rowsByIsUnknown.Store(row.Report.Age == wire.UnknownAge, row)
	}
}

func (o *lastRowObserver) DropSource(string) { o.dropCount.Add(1) }

func (o *lastRowObserver) waitForRow(t *testing.T, isUnknown bool, condition func(wire.StatusRow) bool) {
	t.Helper()
	coordinatortest.WaitUntil(t, "the observer has the expected row", func() bool {
		row, exists := o.rowsByIsUnknown.Load(isUnknown)
		return exists && condition(row.(wire.StatusRow))
	})
}

func TestRowOfEachSessionStatesItsOrderAndAge(t *testing.T) {
	cluster, observer := coordinatortest.NewCluster(t, 1), new(lastRowObserver)
	cluster.Start(0, observer)
	var generation uint64
	for sequence := uint64(1); sequence <= 2; sequence++ { // The first session stays open, and the reports are alike.
		member := dialCoordinator(t, cluster, 0, 1)
		member.sendMessages(&wire.Register{HasLedger: true, Generation: generation, Report: wire.Report{Sequence: sequence}})
		generation = receiveNext[*wire.RegisterResponse](member).Generation
		observer.waitForRow(t, false, func(row wire.StatusRow) bool {
			return row.Report.Generation == generation && row.Report.Sequence == sequence && row.Report.Age > 0
		})
	}
}

func TestObserverLearnsOfAMemberWhoseReportsARestartHasLost(t *testing.T) {
	cluster, observer := coordinatortest.NewCluster(t, 2), new(lastRowObserver)
	cluster.Start(1, nil)
	member := dialCoordinator(t, cluster, 1, 7)
	member.sendMessages(&wire.Register{HasLedger: true}, &wire.RouteUpdate{})
	cluster.WaitForDevice(1, 7, func(record wire.DeviceRecord) bool { return record.Generation != 0 })
	cluster.Stop(1)
	cluster.Start(1, nil)
	cluster.Start(0, observer)
	observer.waitForRow(t, true, func(row wire.StatusRow) bool { return row.Member == 7 })
}

func TestReplacedLinkMarksNobodyOffline(t *testing.T) {
	cluster, observer := coordinatortest.NewCluster(t, 1), new(lastRowObserver)
	cluster.Start(0, observer)
	other := coordinatortest.Listen(t, identitytest.NewServer(t, cluster.Authority, identity.RoleCoordinator), "127.0.0.1:0")
	for member := identity.MemberID(1); member <= 2; member++ {
		conn, err := other.DialServer(t.Context(), cluster.Addresses[0], identity.RoleCoordinator)
		if err == nil {
			err = conn.Send(&wire.ShardSubscription{Address: other.Address().String()}, &wire.StatusBatch{Rows: []wire.StatusRow{{Member: member}}})
		}
		if err != nil {
			t.Fatal(err)
		}
		observer.waitForRow(t, false, func(row wire.StatusRow) bool { return row.Member == member })
	}
	cluster.Stop(0)
	if actual := observer.dropCount.Load(); actual != 2 {
		t.Errorf("actual %d dropped sources, expected the coordinator itself and the newer link", actual)
	}
}
