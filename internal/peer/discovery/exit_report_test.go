package discovery

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
)

// offlineRowObserver keeps the last row of a session that has ended.
type offlineRowObserver struct {
	row atomic.Pointer[wire.StatusRow]
}

func (o *offlineRowObserver) ApplyPage(_ string, page *wire.StatusBatch) {
	for _, row := range page.Rows {
		if !row.Online && row.Report.Age != wire.UnknownAge {
			o.row.Store(&row)
		}
	}
}

func (*offlineRowObserver) DropSource(string) {}

// A member stops with an error as the cause if, for example, an origin tells it of its revocation before its coordinator knows.
func TestLastReportAnnouncesAnExitWithAnError(t *testing.T) {
	t.Parallel()
	cluster, observer := coordinatortest.NewCluster(t, 1), new(offlineRowObserver)
	cluster.Start(0, observer)
	member := newMember(t, identitytest.NewMember(t, cluster.Authority, 1, cluster.Addresses...), t.TempDir())
	t.Cleanup(member.endLifetime)
	member.endLifetime = func() {} // Its goroutine may be scheduled after the last report.
	ctx, cancel := context.WithCancelCause(t.Context())
	coordinatortest.RunService(t, member.config.Endpoint, func(context.Context) error { return member.Run(ctx) })
	coordinatortest.WaitUntil(t, "the member is registered", member.IsRegistered)
	cancel(errors.New("the invitation is revoked"))
	coordinatortest.WaitUntil(t, "the session has ended", func() bool { return observer.row.Load() != nil })
	if actual := observer.row.Load().Report; !actual.HasExited {
		t.Errorf("actual last report %+v, expected HasExited", actual)
	}
}

func TestExitWithinTheRegistrationIsAnnounced(t *testing.T) {
	t.Parallel()
	cluster, observer := coordinatortest.NewCluster(t, 1), new(offlineRowObserver)
	cluster.Start(0, observer)
	member := newMember(t, identitytest.NewMember(t, cluster.Authority, 1, cluster.Addresses...), t.TempDir())
	ctx, cancel := context.WithCancel(t.Context())
	member.config.OnReceipts = func(*wire.Receipts) { // They precede the RegisterResponse.
		cancel()
		<-t.Context().Done()
	}
	coordinatortest.RunService(t, member.config.Endpoint, func(context.Context) error { return member.Run(ctx) })
	coordinatortest.WaitUntil(t, "the session has ended", func() bool { return observer.row.Load() != nil })
	if actual := observer.row.Load().Report; !actual.HasExited {
		t.Errorf("actual last report %+v, expected HasExited", actual)
	}
}
