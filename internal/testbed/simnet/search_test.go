package simnet_test

import (
	"context"
	"errors"
	"net/netip"
	"sync"
	"testing"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/testbed/simnet"
	"pollen/internal/transport"
)

func TestPortPredictionSavesRouterEntries(t *testing.T) {
	runInNetwork(t, func(t *testing.T, network *simnet.Network) {
		members := startMembers(t, network, simnet.Sequential, simnet.PortPreserving)
		for range 20 { // The budget covers about five random searches.
			dialed, accepted, err := connectMembers(t, members)
			expectError(t, "Connect", err, nil)
			expectError(t, "Close", errors.Join(dialed.Close(), accepted.Close()), nil)
		}
	})
}

// The other side never answers, so every search runs to its end.
func TestPortSearchesBoundTheirDatagrams(t *testing.T) {
	type search = func(context.Context, *transport.Endpoint, identity.MemberID, netip.Addr) error
	for name, runSearch := range map[string]search{
		"prober": func(ctx context.Context, member *transport.Endpoint, other identity.MemberID, target netip.Addr) error {
			return member.AnswerSearch(ctx, other, netip.AddrPortFrom(target, 0), func(bool) {})
		},
		"dialer": func(ctx context.Context, member *transport.Endpoint, other identity.MemberID, target netip.Addr) error {
			_, err := member.SearchAndDial(ctx, other, func(context.Context, uint16) (netip.AddrPort, error) { return netip.AddrPortFrom(target, 1), nil })
			return err
		},
	} {
		runInNetwork(t, func(t *testing.T, network *simnet.Network) {
			target := startMembers(t, network, simnet.Symmetric)[0].Route().Public.Addr()
			start, totalCount, firstSecondCount := time.Now(), 0.0, 0.0
			machine := network.AddHost(simnet.HostConfig{OnSend: func(int) {
				totalCount++
				if time.Since(start) < time.Second {
					firstSecondCount++
				}
			}})
			member := startEndpoint(t, machine, identitytest.NewMember(t, identitytest.NewAuthority(t), 1))
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			var searches sync.WaitGroup
			for other := range identity.MemberID(8) {
				searches.Go(func() {
					for runSearch(ctx, member, 2+other, target) != nil && ctx.Err() == nil {
						time.Sleep(100 * time.Millisecond)
					}
				})
			}
			searches.Wait()
			expectBetween(t, name+": datagrams in the first second", firstSecondCount, 600, 1280)
			expectBetween(t, name+": datagrams in 30 s", totalCount, 2048, 3008)
		})
	}
}
