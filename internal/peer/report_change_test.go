package peer

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/peer/download"
	"pollen/internal/platform/host"
	"pollen/internal/platform/host/hosttest"
	"pollen/internal/protocol/wire"
)

// reportObserver keeps the last report.
type reportObserver struct{ report atomic.Pointer[wire.Report] }

func (o *reportObserver) ApplyPage(_ string, page *wire.StatusBatch) {
	for _, row := range page.Rows {
		if row.Report.Age != wire.UnknownAge {
			o.report.Store(&row.Report)
		}
	}
}

func (*reportObserver) DropSource(string) {}

// The pack's status changes without a signal, and the next periodic report of an idle member is minutes away.
func TestNewPeriodCausesAReport(t *testing.T) {
	t.Parallel()
	expectReportedCompletion(t, nil)
}

func TestMemberWhoseUptimeStopsStillReports(t *testing.T) {
	t.Parallel()
	expectReportedCompletion(t, hosttest.LocalClock(func() time.Duration { return time.Hour }))
}

func expectReportedCompletion(t *testing.T, clock host.Clock) {
	t.Helper()
	cluster, observer := coordinatortest.NewCluster(t, 1), new(reportObserver)
	cluster.Start(0, observer)
	p, err := New(Config{
		StateDirectory: t.TempDir(), OutputDirectory: t.TempDir(), ListenAddress: "127.0.0.1:0", Invitation: cluster.Authority.Invite(1, cluster.Addresses),
		Host: host.Host{Clock: clock},
	})
	if err != nil {
		t.Fatal(err)
	}
	var tasks sync.WaitGroup
	ctx, cancel := context.WithCancelCause(t.Context())
	defer func() {
		cancel(nil)
		tasks.Wait()
		_ = p.closeResources()
	}()
	tasks.Go(func() { _ = p.discovery.Run(ctx) })
	tasks.Go(func() { p.publishStatus(ctx, cancel) })
	coordinatortest.WaitUntil(t, "the member has reported and has the catalog", func() bool { return observer.report.Load() != nil && p.getCatalog() != nil })
	pack := newPackProgress(1, download.Status{State: wire.StateComplete})
	p.mutex.Lock()
	p.packs = []*memberPack{{peer: p, packState: packState{published: pack.Pack, openStatus: pack.Status}}}
	p.mutex.Unlock()
	coordinatortest.WaitUntil(t, "the completion is reported", func() bool {
		periods := observer.report.Load().Periods
		return len(periods) > 0 && periods[len(periods)-1].VerifyReceipt(cluster.Authority.PublicKey(), 1) == nil
	})
	coordinatortest.WaitUntil(t, "the member has the receipt", func() bool { return p.receipts.getHistory(0).getLastPeriod().Receipt.Proof != nil })
}
