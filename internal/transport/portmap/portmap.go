// Package portmap asks the default gateway to forward a TCP port, with NAT-PMP
// or UPnP.
//
// A mapping is a lease, so it expires after a crash. A gateway's answer is not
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
	renewalInterval = 2 * time.Minute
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

// Add forwards an external port to internalPort. The caller must call Maintain.
func Add(ctx context.Context, internalPort uint16) (*Mapping, error) {
	var failures error
	for _, findClient := range []func(context.Context) (client, error){findPMPClient, findUPnPClient} {
		mapping := &Mapping{internalPort: internalPort}
		var err error
		mapping.client, err = findClient(ctx)
		if err == nil {
			mapping.externalPort, err = mapping.client.addMapping(ctx, internalPort, internalPort)
		}
		if err == nil {
			return mapping, nil
		}
		failures = errors.Join(failures, err)
	}
	return nil, fmt.Errorf("map TCP port %d: %w", internalPort, failures)
}

// ExternalPort returns the port on the gateway's external address.
func (m *Mapping) ExternalPort() uint16 { return m.externalPort }

// Maintain renews the mapping until ctx ends, then deletes it. It returns early
// if the external port is lost.
func (m *Mapping) Maintain(ctx context.Context) error {
	for {
		if !wait.Sleep(ctx, renewalInterval) {
			return m.client.deleteMapping(context.WithoutCancel(ctx), m.internalPort, m.externalPort)
		}
		port, err := m.client.addMapping(context.WithoutCancel(ctx), m.internalPort, m.externalPort)
		if err == nil && port != m.externalPort {
			err = fmt.Errorf("the gateway assigned port %d", port)
		}
		if err != nil {
			return fmt.Errorf("renew external port %d: %w", m.externalPort, err)
		}
	}
}

type pmpClient struct{ gateway *natpmp.Client }

func findPMPClient(context.Context) (client, error) {
	address, err := gateway.DiscoverGateway()
	if err != nil {
		return nil, fmt.Errorf("find the default gateway: %w", err)
	}
	return pmpClient{natpmp.NewClientWithTimeout(address, requestTimeout)}, nil
}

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
