// Package connecttest connects two members in a test, in place of their discovery services.
package connecttest

import (
	"context"
	"errors"
	"net/netip"
	"time"

	"pollen/internal/transport"
	"pollen/internal/transport/nat"
)

// ErrSearchRefused reports that the target of ConnectMembers refused a port search.
var ErrSearchRefused = errors.New("the port search was refused")

// ConnectMembers connects source to target, and relays each signal between them after signalDelay.
// The caller must cancel ctx.
func ConnectMembers(ctx context.Context, source, target *transport.Endpoint, signalDelay time.Duration) (dialed, accepted *transport.Conn, err error) {
	sourceID, targetID := source.Identity().Member(), target.Identity().Member()
	if source.Route().NeedsPortSearch(target.Route()) {
		dialed, err = source.SearchAndDial(ctx, targetID, func(_ context.Context, ports nat.PortRange) (netip.AddrPort, error) {
			responses := make(chan bool)
			time.AfterFunc(signalDelay, func() {
				_ = target.AnswerSearch(ctx, sourceID, source.Route().Public.Addr(), ports, func(isAccepted bool) {
					time.AfterFunc(signalDelay, func() { responses <- isAccepted })
				})
			})
			if !<-responses {
				return netip.AddrPort{}, ErrSearchRefused
			}
			return target.Route().UDP, nil
		})
	} else {
		dialed, err = source.Connect(ctx, targetID, target.Route(), func() error {
			time.AfterFunc(signalDelay, func() { _ = target.Answer(ctx, sourceID, source.Route()) })
			return nil
		})
	}
	if err == nil {
		accepted, err = target.Accept(ctx)
	}
	return dialed, accepted, err
}
