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
	"pollen/internal/testbed/audit"
	"pollen/internal/testbed/scenario"
	"pollen/internal/transport"
)

const (
	censusRedialInterval = 250 * time.Millisecond
	// censusTimeout is several times the interval between two pages.
	censusTimeout = 10 * time.Second
)

// observeCensus receives what members report to the local coordinators. It
// subscribes to their census as the dashboard of "pollen serve" does.
func (m *machine) observeCensus(ctx context.Context) error {
	coordinators := slices.DeleteFunc(slices.Clone(m.nodes), func(n *node) bool { return n.id.Role != scenario.RoleCoordinator })
	if len(coordinators) == 0 {
		return nil
	}
	m.requireEvidence(audit.CensusRows)
	endpoint, err := m.openObserverEndpoint()
	if err != nil {
		return fmt.Errorf("subscribe to the census: %w", err)
	}
	var subscriptions sync.WaitGroup
	for _, n := range coordinators {
		subscriptions.Go(func() {
			for wait.Sleep(ctx, censusRedialInterval) {
				_ = n.receiveCensus(ctx, endpoint) // It fails whenever the coordinator is down.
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

// receiveCensus records the pages of one connection to the coordinator n.
func (n *node) receiveCensus(ctx context.Context, endpoint *transport.Endpoint) error {
	dialContext, cancel := context.WithTimeout(ctx, censusTimeout)
	defer cancel()
	conn, err := endpoint.Dial(dialContext, n.machine.topology.Address(n.id).String())
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	err = conn.Send(&wire.ShardSubscription{Address: endpoint.Address().String(), IncludeCensus: true})
	for err == nil {
		err = n.machine.receiveCensusMessage(conn)
	}
	return err
}

func (m *machine) receiveCensusMessage(conn *transport.Conn) error {
	if err := conn.SetReadDeadline(time.Now().Add(censusTimeout)); err != nil {
		return err
	}
	message, err := conn.Receive()
	page, isPage := message.(*wire.CensusPage)
	if !isPage {
		return err
	}
	m.checkpoint.updateObservations(func(state *observations) {
		state.Audit.CountEvidence(audit.CensusRows, len(page.Rows))
		for _, row := range page.Rows {
			if row.Report.State == wire.StateComplete {
				state.Audit.ReportedCompletions.Merge(audit.CompletionTimes{row.Member: time.Now().UnixMilli()})
			}
		}
	})
	return conn.Send(&wire.ShardUpdate{}) // A coordinator closes a link without heartbeats.
}
