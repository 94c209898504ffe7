package server

import (
	"cmp"
	"context"
	"errors"
	"net"
	"runtime"
	"slices"
	"time"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/platform/host"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/identity"
	"pollen/internal/transport"
)

// findStopCause returns why the process must keep all its ports closed, or nil. A listed coordinator needs no share.
func (p *Process) findStopCause() error {
	if p.isCoordinatorListed() {
		return p.account.Status().StopCause
	}
	return p.findOriginStopCause()
}

func (p *Process) isCoordinatorListed() bool {
	return slices.Contains(p.config.Directory.Catalog().Coordinators, p.getCoordinatorAddress())
}

// originCloseDelay keeps the connections of an origin that was removed together with its coordinator open, within the latter's share.
// Their close is charged at once, and the coordinator's last page would wait for that debt.
const originCloseDelay = 2 * time.Second

func (p *Process) findOriginStopCause() error {
	return cmp.Or(p.account.Status().StopCause, p.checkShare())
}

// waitForLastPages lets a coordinator that was removed together with its origin run on for lastPagesTime, as a separate one would.
// Without a page from after its removal, a dashboard cannot know who has finished there. cause is the result of findStopCause.
func (p *Process) waitForLastPages(ctx context.Context, cause error) {
	const lastPagesTime = 5 * time.Second
	if p.config.Coordinator != nil && errors.Is(cause, errNoShare) {
		ctx, cancel := context.WithTimeout(ctx, lastPagesTime)
		defer cancel()
		_ = p.waitForStopCause(ctx, func() error { return p.account.Status().StopCause }, nil) // A spent total ends it at once.
	}
}

// waitUntilAllowed returns true once the process may send, and false when ctx is done.
func (p *Process) waitUntilAllowed(ctx context.Context) bool {
	cause := p.findStopCause()
	if cause == nil || ctx.Err() != nil {
		p.closeDiscardingListeners()
		return ctx.Err() == nil
	}
	p.isResumed = true
	for _, stopped := range p.roles {
		defer p.holdPorts(ctx, stopped)()
	}
	p.closeDiscardingListeners()
	for cause != nil {
		p.config.Logger.Error("this server has stopped sending", "cause", cause)
		cause = p.waitForStopCause(ctx, p.findStopCause, cause)
	}
	return ctx.Err() == nil
}

// openDiscardingListeners gives, on Linux, each role's TCP port to a listener that answers nothing. Every member redials
// when its connection closes, and the kernel would send each a reset until the roles have ended and holdPorts runs.
func (p *Process) openDiscardingListeners() {
	if p.config.Host.Network != nil || runtime.GOOS != "linux" {
		return
	}
	for _, stopping := range p.roles {
		if listener, err := transport.ListenSharedTCP(stopping.getListenAddress()); err == nil {
			_ = discardPackets(listener) // holdPorts reports the same failures.
			p.discardingListeners = append(p.discardingListeners, listener)
		}
	}
	// A role closes its own only after it has saved its state. An error means that it has.
	_, _ = p.findOriginEndpoint().CloseListeners(), p.coordinatorEndpoint.Load().CloseListeners()
}

func (p *Process) closeDiscardingListeners() {
	for _, listener := range p.discardingListeners {
		_ = listener.Close() // Nothing was written.
	}
	p.discardingListeners = nil
}

// holdPorts keeps the TCP and UDP port of stopped, and answers nothing there, until release is called.
// At a closed port the kernel would answer every attempt of every member. It still takes a catalog, which may raise the total.
func (p *Process) holdPorts(ctx context.Context, stopped *role) (release func()) {
	address := stopped.getListenAddress()
	if _, _, err := net.SplitHostPort(address); err != nil { // It has never been listed.
		return func() {}
	}
	listener, udp, err := cmp.Or[host.Network](p.config.Host.Network, transport.SystemNetwork{}).Listen(address)
	if err != nil {
		p.config.Logger.Warn("the operating system still answers connection attempts", "address", address, "error", err)
		return func() {}
	}
	if p.config.Host.Network != nil { // A simulated network has no filters.
		_ = listener.Close()
	} else if err := discardPackets(listener); err != nil {
		p.config.Logger.Warn("the operating system still answers connection attempts", "address", address, "error", errors.Join(err, listener.Close()))
	}
	stopReceiving := wait.StartTask(ctx, func(context.Context) {
		receiver := &catalogsync.FragmentReceiver{PacketConn: udp, Catalogs: p.config.Directory.Catalogs}
		if stopped.identity.Role() == identity.RoleOrigin {
			p.account.ReceiveReleases(receiver, p.recordConfirmation)
		} else {
			receiver.ReadUntilClosed()
		}
	})
	return func() {
		_, _ = listener.Close(), udp.Close() // Nothing was written.
		stopReceiving()
	}
}

// waitForStopCause returns the result of findCause once that is of another kind than previous, or nil when ctx is done.
func (p *Process) waitForStopCause(ctx context.Context, findCause func() error, previous error) error {
	for ctx.Err() == nil {
		accountChanged, catalogChanged, shareChanged := p.account.Changed(), p.config.Directory.Catalogs.Changed(), p.confirmations.changed.Changed()
		if cause := findCause(); (cause == nil) != (previous == nil) || !errors.Is(findProblemKind(cause), findProblemKind(previous)) {
			return cause
		}
		select {
		case <-ctx.Done():
		case <-accountChanged:
		case <-catalogChanged:
		case <-shareChanged:
		}
	}
	return nil
}
