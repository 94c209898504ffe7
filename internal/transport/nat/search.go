package nat

import (
	"context"
	"fmt"
	"math"
	"net"
	"net/netip"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/transport/nat/entries"
)

// A port search connects a member behind a symmetric NAT, the dialer, to one whose NAT
// filters by port, the prober. In each round the dialer sends from more sockets, and the
// prober sends to more ports of the dialer's NAT. A datagram passes once the two sets of
// ports intersect, which takes about as many pairs of socket and probe as the NAT has
// ports. journal/port-search.md has the measurements behind these values.
const (
	searchRoundInterval = 40 * time.Millisecond
	searchRoundCount    = 32
	// firstMappedPort is the lowest port that a NAT assigns to an unprivileged socket.
	firstMappedPort = 1024
)

// PortRange is Count consecutive ports from First.
type PortRange struct{ First, Count uint16 }

// SearchRequester makes the other member call AnswerSearch with ports. If it accepts, the
// result is its UDP address, with the IP address that a coordinator observed.
type SearchRequester func(ctx context.Context, ports PortRange) (netip.AddrPort, error)

// Search returns a socket that exchanges datagrams with member at remote. The caller must close it.
func (t *Traversal) Search(ctx context.Context, member identity.MemberID, request SearchRequester) (socket net.PacketConn, remote netip.AddrPort, err error) {
	current := t.location.Load()
	entryCount, release := t.searches.reserveEntries(current.allocation.countSearchEntries())
	defer release()
	if entryCount == 0 {
		return nil, remote, entries.ErrLimit
	}
	target, err := request(ctx, t.predictPorts(ctx, current))
	if err != nil {
		return nil, remote, err
	}
	self := t.config.Identity.Member()
	group := t.newSocketGroup(target, makePunchID(kindOpen, self, member), makePunchID(kindReady, member, self))
	hit, err := runSearchRounds(ctx, group.hits, entryCount, func(int) error { return group.addSocket() })
	if err == nil {
		group.sendRequest(hit.socket) // This stops the probes.
	}
	group.closeExcept(hit.socket)
	return hit.socket, hit.source, err
}

// AnswerSearch is the prober's side of Search, and returns the address at which the listening
// port reaches member. address must be the one that a coordinator observed for member.
// respond is called once, before any probe.
func (t *Traversal) AnswerSearch(ctx context.Context, member identity.MemberID, address netip.Addr, ports PortRange, respond func(isAccepted bool)) (netip.AddrPort, error) {
	firstPort := max(int(ports.First), firstMappedPort)
	probeCount, release := t.searches.reserveEntries(min(int(ports.Count), math.MaxUint16+1-firstPort, portAllocation{}.countSearchEntries()))
	defer release()
	opened, stop := t.expectOpen(member)
	defer stop()
	respond(probeCount > 0)
	if probeCount == 0 {
		return netip.AddrPort{}, entries.ErrLimit
	}
	readyID := makePunchID(kindReady, t.config.Identity.Member(), member)
	source, err := runSearchRounds(ctx, opened, probeCount, func(index int) error {
		return t.sendDatagram(entries.Search, readyID, netip.AddrPortFrom(address, uint16(firstPort+index)))
	})
	if err == nil {
		err = checkPunchSource(source, []netip.AddrPort{netip.AddrPortFrom(address, 0)})
	}
	if err != nil {
		return netip.AddrPort{}, fmt.Errorf("probe the ports of %s: %w", address, err)
	}
	return source, nil
}

// runSearchRounds calls createEntry up to entryCount times, until hits has a value.
func runSearchRounds[V any](ctx context.Context, hits <-chan V, entryCount int, createEntry func(index int) error) (hit V, err error) {
	createdCount := 0
	for round := 1; round <= searchRoundCount; round++ {
		// After a failure, the other side can still hit the existing entries.
		for createdCount*searchRoundCount < entryCount*round && createEntry(createdCount) == nil {
			createdCount++
		}
		timeout := searchRoundInterval
		if round == searchRoundCount {
			timeout = unlikelyAnswerTimeout
		}
		select {
		case hit = <-hits:
			return hit, nil
		case <-ctx.Done():
			return hit, ctx.Err()
		case <-time.After(timeout):
		}
	}
	return hit, fmt.Errorf("no common port among %d", createdCount)
}
