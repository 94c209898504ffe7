package server

import (
	"context"
	"log/slog"
	"testing"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/peer/discovery"
	"pollen/internal/platform/wait"
	"pollen/internal/platform/wait/waittest"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
)

func TestSeparateCoordinatorAnnouncesTheRestartOfAnOrigin(t *testing.T) {
	f := newFixture(t, 1)
	origin, stopOrigin := f.startOrigin(f.directory.Path, OriginConfig{})
	f.waitForRate(origin, testBudget)
	origin.origin.Load().RaiseAssistCount(1)
	coordinator := f.openCoordinator(nil)
	// The start of the polls expires the results of Open, possibly before any other goroutine of Run has read them.
	wait.StartTask(t.Context(), func(ctx context.Context) { coordinator.replica.PollServers(ctx, nil) })()
	f.runProcess(coordinator)
	waittest.Until(t, "the coordinator has recorded the origin's answer", func() bool { return coordinator.assistCounts.getByteCounts()[f.first] == 1 })
	authority, err := f.directory.LoadAuthority()
	f.checkError(err)
	device := identitytest.NewMember(t, authority, 1, f.directory.Catalog().Coordinators...)
	endpoint := coordinatortest.Listen(t, device, "127.0.0.1:0")
	member := discovery.New(discovery.Config{
		Endpoint: endpoint, Identity: device, Logger: slog.New(slog.DiscardHandler), Report: func() wire.Report { return wire.Report{State: wire.StateComplete} },
	})
	coordinatortest.RunService(t, endpoint, member.Run)
	waittest.Until(t, "the member is registered", member.IsRegistered)
	registrationTime := member.GetRegistrationTime()
	stopOrigin()
	f.startOrigin(f.directory.Path, OriginConfig{})
	waittest.Until(t, "the member knows of the restart", func() bool { return member.GetRegistrationTime().After(registrationTime) })
}
