package nat

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"

	"pollen/internal/platform/wait"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport/nat/entries"
)

// Both members send datagrams to each other's external address. Each one opens
// the sender's NAT, so the first sent after both have started gets through.
// The signal that starts the second member is the only timing needed.

// ErrAlreadyPunching reports that another call of Punch for the same member is running.
var ErrAlreadyPunching = errors.New("already punching towards the member")

// ListPunchTargets returns the addresses of remote at which a punch from local can succeed.
func ListPunchTargets(local, remote wire.Route) (targets []netip.AddrPort) {
	if local.SharesRouter(remote) {
		targets = append(targets, remote.Local)
	}
	if local.SharesIPv6(remote) {
		targets = append(targets, remote.IPv6)
	}
	if local.Reachability.CanPunch(remote.Reachability) && remote.UDP.IsValid() {
		targets = append(targets, remote.UDP)
	}
	return targets
}

// Punch returns the address at which the listening port reaches member. It calls signal,
// which must make member call InviteHandshake, with the number of earlier transmissions.
func (t *Traversal) Punch(ctx context.Context, member identity.MemberID, targets []netip.AddrPort, signal func(attempt int) error) (netip.AddrPort, error) {
	self := t.config.Identity.Member()
	readyID := makePunchID(kindReady, member, self)
	ready, ok := t.datagrams.AddWaiter(readyID)
	if !ok {
		return netip.AddrPort{}, ErrAlreadyPunching
	}
	defer t.datagrams.RemoveWaiter(readyID)
	source, err := wait.RepeatUntilDelivery(ctx, ready, func(attempt int) error {
		if err := t.sendDatagram(entries.Dial, makePunchID(kindOpen, self, member), targets...); err != nil {
			return err
		}
		return signal(attempt)
	})
	if err == nil {
		err = checkPunchSource(source, targets)
	}
	if err != nil {
		return netip.AddrPort{}, fmt.Errorf("punch towards %v: %w", targets, err)
	}
	return source, nil
}

// InviteHandshake is the signalled side of Punch. It sends kindReady until ctx ends, which
// the caller arranges when member has connected. It also answers each kindOpen at its
// source, because a symmetric NAT gives that a port that no route lists.
func (t *Traversal) InviteHandshake(ctx context.Context, member identity.MemberID, targets []netip.AddrPort) error {
	opened, stop := t.expectOpen(member)
	defer stop()
	readyID := makePunchID(kindReady, t.config.Identity.Member(), member)
	var responder sync.WaitGroup
	defer responder.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	responder.Go(func() {
		for {
			select {
			case source := <-opened:
				if checkPunchSource(source, targets) == nil {
					_ = t.sendDatagram(entries.Answer, readyID, source) // The dialer repeats kindOpen.
				}
			case <-ctx.Done():
				return
			}
		}
	})
	_, err := wait.RepeatUntilDelivery[struct{}](ctx, nil, func(int) error { return t.sendDatagram(entries.Answer, readyID, targets...) })
	return err
}

// expectOpen returns the sources of member's kindOpen until stop is called. opened is nil
// while another call expects them.
func (t *Traversal) expectOpen(member identity.MemberID) (opened <-chan netip.AddrPort, stop func()) {
	openID := makePunchID(kindOpen, member, t.config.Identity.Member())
	opened, isOwner := t.datagrams.AddWaiter(openID)
	return opened, func() {
		if isOwner {
			t.datagrams.RemoveWaiter(openID)
		}
	}
}

func checkPunchSource(source netip.AddrPort, targets []netip.AddrPort) error {
	if !slices.ContainsFunc(targets, func(target netip.AddrPort) bool { return target.Addr() == source.Addr() }) {
		return fmt.Errorf("the answer came from %s", source)
	}
	return nil
}

func makePunchID(kind datagramKind, sender, receiver identity.MemberID) datagramID {
	return datagramID{kind, uint64(sender)<<32 | uint64(receiver)}
}
