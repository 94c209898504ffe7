package egress

import (
	"bytes"
	"cmp"
	"context"
	"net"
	"net/netip"
	"time"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/time/rate"

	"pollen/internal/platform/host"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
	"pollen/internal/transport/dial"
)

// A release is a signed datagram by which a server without a lease states its count. It reaches a first origin that
// accepts no connection because the leases that it has stored exceed the total. Reading it costs no egress.
const (
	releaseDomain = "lease-release/1"
	// releasePrefix is the start of no other datagram of the protocol.
	releasePrefix   = "\x00pollen release\n"
	maxReleaseBytes = 1200
	// After releaseBurst datagrams without a lease, a server sends one in releaseInterval.
	releaseBurst       = 16
	releaseInterval    = 2 * time.Minute
	releaseHeaderBytes = 14 + 40 + 8
)

func newReleaseCredit() *rate.Limiter {
	return rate.NewLimiter(rate.Every(releaseInterval), releaseBurst)
}

// startReleases repeats a release until stop is called, if this server has given up a lease. No request may be pending.
func (a *Account) startReleases(ctx context.Context) (stop func()) {
	release, credit := a.buildRelease()
	if release == nil {
		return func() {}
	}
	return wait.StartTask(ctx, func(ctx context.Context) {
		backoff := wait.Backoff{Initial: time.Second, Maximum: leaseInterval}
		for sentCount := 1; ctx.Err() == nil; sentCount++ {
			if credit.Allow() {
				a.sendRelease(ctx, release)
			}
			wait.Sleep(ctx, backoff.ComputeDelay(sentCount))
		}
	})
}

// buildRelease returns nil unless the stored ceiling is zero. Only a request with a later sequence number can raise that.
func (a *Account) buildRelease() (release []byte, credit *rate.Limiter) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	current := a.followCatalogLocked()
	if a.state.Held.Ceiling > 0 || a.state.RequestSequence == 0 && a.state.ConvertedAddress == "" {
		return nil, nil
	}
	a.reserveLocked()
	payload, err := cbor.Marshal(a.describeLeaseLocked(current, 0))
	if err != nil || a.storeLocked() != nil {
		return nil, nil
	}
	return append([]byte(releasePrefix), a.config.Identity.Sign(releaseDomain, payload)...), a.releaseCredit
}

// sendRelease sends to each address of the first origin. It ignores errors, which the request for a lease reports.
func (a *Account) sendRelease(ctx context.Context, release []byte) {
	network := cmp.Or[host.Network](a.config.Host.Network, transport.SystemNetwork{})
	for _, family := range []struct {
		name        string
		unspecified netip.Addr
	}{{"ip4", netip.IPv4Unspecified()}, {"ip6", netip.IPv6Unspecified()}} {
		targets, err := dial.Dialer{LookupIP: network.LookupNetIP}.ResolveAddress(ctx, family.name, a.config.Catalogs.Current().Origins[0].Address)
		if err != nil {
			continue
		}
		socket, err := network.ListenUDP(family.unspecified)
		if err != nil {
			continue
		}
		for _, target := range targets {
			a.config.Limiter.ChargeBytes(len(release) + releaseHeaderBytes)
			_, _ = socket.WriteTo(release, net.UDPAddrFromAddrPort(target))
		}
		_ = socket.Close()
	}
}

// ReceiveReleases applies the releases that arrive at socket until it is closed. It sends nothing.
func (a *Account) ReceiveReleases(socket net.PacketConn) {
	for buffer := make([]byte, 1<<16); ; { // Windows fails the read of a datagram that does not fit.
		size, _, err := socket.ReadFrom(buffer)
		if err != nil {
			return
		}
		if request := a.verifyRelease(buffer[:size]); request != nil {
			a.applyRelease(request)
		}
	}
}

// verifyRelease returns nil unless a server with a valid key has signed datagram.
func (a *Account) verifyRelease(datagram []byte) *wire.LeaseRequest {
	envelope, hasPrefix := bytes.CutPrefix(datagram, []byte(releasePrefix))
	if !hasPrefix || len(datagram) > maxReleaseBytes {
		return nil
	}
	for _, role := range []identity.Role{identity.RoleOrigin, identity.RoleCoordinator} {
		var request wire.LeaseRequest
		payload, err := identity.VerifyRole(a.config.Identity.OperatorKey(), role, releaseDomain, envelope)
		if err == nil && !a.config.Catalogs.Current().IsKeyRevoked(identity.ReadSigner(envelope)) && cbor.Unmarshal(payload, &request) == nil && request.Validate() == nil {
			return &request
		}
	}
	return nil
}

// applyRelease ignores a release that is older than the last granted request, or that shows a rollback, which the next request handles.
func (a *Account) applyRelease(request *wire.LeaseRequest) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	totalID, previous := getTotalID(a.followCatalogLocked()), a.state.Granted[request.Account]
	released := lease{Sequence: request.Sequence, Ceiling: max(request.SentBytes, previous.SentBytes)}
	released.SentBytes = released.Ceiling
	if !a.isFirstOrigin() || request.Total != a.state.ID || request.Total != totalID ||
		request.Sequence < previous.Sequence || request.GrantedSequence > previous.Sequence {
		return
	}
	delete(a.state.Granted, request.ConvertedAddress)
	a.setGrantedLocked(request.Account, released)
	a.reserveLocked()
}
