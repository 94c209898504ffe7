// Package portmap asks the default gateway to forward a TCP port, with NAT-PMP,
// UPnP or PCP.
//
// A mapping is a lease, so it expires after a crash. Until then, or where a gateway grants
// only permanent ones, the next process takes it over. A gateway's answer is not
// proof of reachability: another NAT may be in front of it.
package portmap

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackpal/gateway"
	natpmp "github.com/jackpal/go-nat-pmp"

	"pollen/internal/platform/wait"
)

const (
	leaseDuration = time.Hour
	// renewalInterval is short enough to restore the mapping soon after the gateway restarts.
	// It is also half of the 120 s to which a PCP gateway may shorten the lease (RFC 6887, section 11.2.1).
	renewalInterval = time.Minute
	requestTimeout  = time.Second
)

// client speaks one protocol to one gateway.
type client interface {
	// addMapping returns the external port, which may differ from preferredPort.
	addMapping(ctx context.Context, internalPort, preferredPort uint16) (uint16, error)
	deleteMapping(ctx context.Context, internalPort, externalPort uint16) error
}

// Mapping is a forwarded port.
type Mapping struct {
	client                     client
	internalPort, externalPort uint16
}

// Add forwards an external port to internalPort. secret must be the same after a restart,
// because a PCP gateway lets only its holder renew the mapping. The caller must call Maintain.
func Add(ctx context.Context, internalPort uint16, secret []byte) (*Mapping, error) {
	address, err := gateway.DiscoverGateway()
	if err != nil {
		return nil, fmt.Errorf("find the default gateway: %w", err)
	}
	var failures error
	for _, findClients := range []func() ([]client, error){
		func() ([]client, error) {
			return []client{pmpClient{natpmp.NewClientWithTimeout(address, requestTimeout)}}, nil
		},
		func() ([]client, error) { return findUPnPClients(ctx) },
		// PCP is last, because it takes the longest to give up on a silent gateway.
		func() ([]client, error) { return []client{newPCPClient(address, secret)}, nil },
	} {
		clients, err := findClients()
		failures = errors.Join(failures, err)
		for _, client := range clients {
			externalPort, err := client.addMapping(ctx, internalPort, internalPort)
			if err == nil {
				return &Mapping{client, internalPort, externalPort}, nil
			}
			failures = errors.Join(failures, err)
		}
	}
	return nil, fmt.Errorf("map TCP port %d: %w", internalPort, failures)
}

// ExternalPort returns the port on the gateway's external address.
func (m *Mapping) ExternalPort() uint16 { return m.externalPort }

// Maintain renews the mapping until ctx ends or the external port is lost, then deletes it.
func (m *Mapping) Maintain(ctx context.Context) error {
	err := m.renewLease(ctx)
	return errors.Join(err, m.client.deleteMapping(context.WithoutCancel(ctx), m.internalPort, m.externalPort))
}

func (m *Mapping) renewLease(ctx context.Context) error {
	for wait.Sleep(ctx, renewalInterval) {
		port, err := m.client.addMapping(ctx, m.internalPort, m.externalPort)
		if err == nil && port != m.externalPort {
			err = fmt.Errorf("the gateway assigned port %d", port)
		}
		if err != nil && ctx.Err() == nil {
			return fmt.Errorf("renew external port %d: %w", m.externalPort, err)
		}
	}
	return nil
}

type pmpClient struct{ gateway *natpmp.Client }

func (c pmpClient) addMapping(_ context.Context, internalPort, preferredPort uint16) (uint16, error) {
	result, err := c.gateway.AddPortMappingWithDuration("tcp", int(internalPort), int(preferredPort), leaseDuration)
	if err != nil {
		return 0, fmt.Errorf("NAT-PMP: %w", err)
	}
	return result.MappedExternalPort, nil
}

func (c pmpClient) deleteMapping(_ context.Context, internalPort, _ uint16) error {
	_, err := c.gateway.AddPortMappingWithDuration("tcp", int(internalPort), 0, 0)
	return err
}
