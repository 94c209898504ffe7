package lab

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"pollen/internal/operator"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/scenario"
	"pollen/internal/testbed/audit"
	"pollen/internal/transport"
)

const (
	dashboardRedialInterval = 250 * time.Millisecond
	// dashboardTimeout is several times the interval between two pages.
	dashboardTimeout = 10 * time.Second
)

// observeDashboard receives what members report to the local coordinators. It
// subscribes to their status rows as the dashboard of "pollen serve" does.
func (m *machine) observeDashboard(ctx context.Context) error {
	coordinators := slices.DeleteFunc(slices.Clone(m.nodes), func(n *node) bool { return n.id.Role != scenario.RoleCoordinator })
	if len(coordinators) == 0 {
		return nil
	}
	m.requireEvidence(audit.StatusRows)
	endpoint, err := m.openObserverEndpoint()
	if err != nil {
		return fmt.Errorf("subscribe to the status rows: %w", err)
	}
	var subscriptions sync.WaitGroup
	for _, n := range coordinators {
		subscriptions.Go(func() {
			for wait.Sleep(ctx, dashboardRedialInterval) {
				_ = n.receiveDashboard(ctx, endpoint) // It fails whenever the coordinator is down.
			}
		})
	}
	subscriptions.Wait()
	return endpoint.Close()
}

func (m *machine) openObserverEndpoint() (*transport.Endpoint, error) {
	directory, err := operator.Open(m.getOperatorDirectory())
	if err != nil {
		return nil, err
	}
	key, err := directory.LoadIdentity(identity.RoleCoordinator)
	if err != nil {
		return nil, err
	}
	return transport.Listen(transport.Config{Identity: key, Address: m.topology.ObserverAddress(m.Machine).String()})
}

// receiveDashboard records the pages of one connection to the coordinator n.
func (n *node) receiveDashboard(ctx context.Context, endpoint *transport.Endpoint) error {
	dialContext, cancel := context.WithTimeout(ctx, dashboardTimeout)
	defer cancel()
	conn, err := endpoint.Dial(dialContext, n.machine.topology.Address(n.id).String())
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	err = conn.Send(&wire.ShardSubscription{Address: endpoint.Address().String(), IncludeStatuses: true})
	for err == nil {
		err = n.machine.receiveDashboardMessage(conn)
	}
	return err
}

func (m *machine) receiveDashboardMessage(conn *transport.Conn) error {
	if err := conn.SetReadDeadline(time.Now().Add(dashboardTimeout)); err != nil {
		return err
	}
	message, err := conn.Receive()
	page, isPage := message.(*wire.StatusBatch)
	if !isPage {
		return err
	}
	m.checkpoint.updateObservations(func(state *observations) {
		state.Audit.CountEvidence(audit.StatusRows, len(page.Rows))
		for _, row := range page.Rows {
			if row.Report.State == wire.StateComplete {
				state.Audit.ReportedCompletions.Merge(audit.CompletionTimes{row.Member: time.Now().UnixMilli()})
			}
		}
	})
	return conn.Send(&wire.ShardUpdate{}) // A coordinator closes a link without heartbeats.
}
