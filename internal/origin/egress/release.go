package egress

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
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

// A release is a signed datagram by which a server that gets no lease states its count, its ceiling and its catalog. It reaches
// a first origin that accepts no connection, because the leases that it has stored use up the total or because it awaits a
// confirmation. The only answer is a recall, which asks the server for half of its unused lease.
const (
	releaseDomain = "lease-release/1"
	recallDomain  = "lease-recall/1"
	// releasePrefix is the start of no other datagram of the protocol.
	releasePrefix   = "\x00pollen release\n"
	maxReleaseBytes = 1200
	// After releaseBurst datagrams without a lease, a server sends one in releaseInterval.
	releaseBurst       = 16
	releaseInterval    = 2 * time.Minute
	releaseHeaderBytes = 14 + 40 + 8
	recallTimeout      = time.Second
)

func newReleaseCredit() *rate.Limiter {
	return rate.NewLimiter(rate.Every(releaseInterval), releaseBurst)
}

// release is the payload of a release.
type release struct {
	wire.LeaseRequest
	// OriginAddress is empty for a coordinator. CatalogSequence is that of the catalog that the server follows.
	OriginAddress   string `cbor:"20,keyasint,omitempty"`
	CatalogSequence uint64 `cbor:"21,keyasint,omitempty"`
}

// startReleases repeats a release until stop is called, if this server has given up a lease or its last request
// has failed. No request may be pending: only one with a later sequence number than the release's can raise the ceiling.
func (a *Account) startReleases(ctx context.Context) (stop func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.followCatalogLocked()
	state, credit := a.state, a.releaseCredit
	if isGivenUp := state.Held.Ceiling == 0 && (state.RequestSequence > 0 || state.ConvertedAddress != ""); !isGivenUp && a.leaseError == nil {
		return func() {}
	}
	return wait.StartTask(ctx, func(ctx context.Context) {
		backoff := wait.Backoff{Initial: time.Second, Maximum: leaseInterval}
		for sentCount := 1; sentCount == 1 || wait.Sleep(ctx, backoff.ComputeDelay(sentCount-1)); sentCount++ {
			if !credit.Allow() {
				continue
			}
			if datagram := a.buildRelease(state); datagram != nil && a.sendRelease(ctx, datagram) {
				a.halveLease()
				sentCount = 0
			}
		}
	})
}

// buildRelease returns the current count and ceiling under the sequence numbers of numbered, or nil if they are not stored.
func (a *Account) buildRelease(numbered state) []byte {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.reserveLocked()
	current := a.followCatalogLocked()
	stated := release{LeaseRequest: *a.describeLeaseLocked(current, 0), CatalogSequence: current.Sequence}
	stated.Sequence, stated.GrantedSequence = numbered.RequestSequence, numbered.Held.Sequence
	if a.config.Identity.Role() == identity.RoleOrigin && stated.Ceiling-stated.SentBytes < minUsableBytes { // It sends nothing, whatever its limiter's rate.
		stated.OriginAddress = a.getAddress()
	}
	payload, err := cbor.Marshal(stated)
	if err != nil || a.state.ID != numbered.ID || a.storeLocked() != nil {
		return nil
	}
	return append([]byte(releasePrefix), a.config.Identity.Sign(releaseDomain, payload)...)
}

func (a *Account) halveLease() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.state.Held.Ceiling -= max(a.state.Held.Ceiling-a.countSentLocked(), 0) / 2
	a.reserveLocked()
}

// sendRelease sends to each address of the first origin, and reports whether that answers with a recall.
// It ignores errors, which the request for a lease reports.
func (a *Account) sendRelease(ctx context.Context, datagram []byte) bool {
	network := cmp.Or[host.Network](a.config.Host.Network, transport.SystemNetwork{})
	var isRecalled atomic.Bool
	var readers sync.WaitGroup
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
			a.sendDatagram(socket, datagram, net.UDPAddrFromAddrPort(target))
		}
		readers.Go(func() {
			if a.receiveRecall(ctx, socket, datagram) {
				isRecalled.Store(true)
			}
		})
	}
	readers.Wait()
	return isRecalled.Load()
}

func (a *Account) sendDatagram(socket net.PacketConn, datagram []byte, target net.Addr) {
	a.config.Limiter.ChargeBytes(len(datagram) + releaseHeaderBytes)
	_, _ = socket.WriteTo(datagram, target) // A release is repeated.
}

// receiveRecall reports whether an origin has signed the hash of sent within recallTimeout. It closes socket.
func (a *Account) receiveRecall(ctx context.Context, socket net.PacketConn, sent []byte) bool {
	ctx, cancel := context.WithTimeout(ctx, recallTimeout)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	buffer, expected := make([]byte, maxReleaseBytes), sha256.Sum256(sent)
	size, _, err := socket.ReadFrom(buffer)
	return err == nil && bytes.Equal(a.verifyEnvelope(buffer[:size], recallDomain, identity.RoleOrigin), expected[:])
}

// ReceiveReleases applies the releases that arrive at socket until it is closed. It passes to
// confirm each origin that sends nothing until it has a lease, with the sequence of its catalog.
func (a *Account) ReceiveReleases(socket net.PacketConn, confirm func(address string, sequence uint64)) {
	for buffer := make([]byte, 1<<16); ; { // Windows fails the read of a datagram that does not fit.
		size, source, err := socket.ReadFrom(buffer)
		if err != nil {
			return
		}
		stated := a.verifyRelease(buffer[:size])
		if stated == nil {
			continue
		}
		if stated.OriginAddress != "" {
			confirm(stated.OriginAddress, stated.CatalogSequence)
		}
		if hash := sha256.Sum256(buffer[:size]); a.applyRelease(stated) {
			a.sendDatagram(socket, a.config.Identity.Sign(recallDomain, hash[:]), source)
		}
	}
}

// verifyRelease returns nil unless a server with a valid key has signed datagram.
func (a *Account) verifyRelease(datagram []byte) *release {
	envelope, hasPrefix := bytes.CutPrefix(datagram, []byte(releasePrefix))
	if !hasPrefix || len(datagram) > maxReleaseBytes {
		return nil
	}
	var stated release
	if cbor.Unmarshal(a.verifyEnvelope(envelope, releaseDomain, identity.RoleOrigin, identity.RoleCoordinator), &stated) != nil || stated.Validate() != nil {
		return nil
	}
	return &stated
}

// verifyEnvelope returns the payload, or nil unless an unrevoked key of one of roles has signed it.
func (a *Account) verifyEnvelope(envelope []byte, domain string, roles ...identity.Role) []byte {
	for _, role := range roles {
		payload, err := identity.VerifyRole(a.config.Identity.OperatorKey(), role, domain, envelope)
		if err == nil && !a.config.Catalogs.Current().IsKeyRevoked(identity.ReadSigner(envelope)) {
			return payload
		}
	}
	return nil
}

// applyRelease reports whether the rest of the lease is to be recalled. It ignores a release that is older
// than the last granted request, or that shows a rollback, which the next request handles.
func (a *Account) applyRelease(stated *release) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	totalID, previous := getTotalID(a.followCatalogLocked()), a.state.Granted[stated.Account]
	if !a.isFirstOrigin() || stated.Account == a.state.ID || stated.Total != a.state.ID || stated.Total != totalID ||
		stated.Sequence < previous.Sequence || stated.GrantedSequence > previous.Sequence {
		return false
	}
	released := lease{Sequence: stated.Sequence, SentBytes: max(stated.SentBytes, previous.SentBytes)}
	released.Ceiling = max(released.SentBytes, min(stated.Ceiling, previous.Ceiling))
	a.dropAssumedLeasesLocked(&stated.LeaseRequest)
	a.setGrantedLocked(stated.Account, released)
	a.reserveLocked()
	return errors.Is(a.Status().StopCause, ErrSpent) && released.Ceiling-released.SentBytes >= 2*minLeaseBytes && a.releaseCredit.Allow()
}
