package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"

	"pollen/internal/platform/host"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport/dial"
	"pollen/internal/transport/nat/entries"
	"pollen/internal/transport/proxy"
)

// A firewall may allow only port 443, or only a proxy. A dial therefore tries a node's own
// port, then its port 443 if it has one, and then both through the proxy (journal/closed-networks.md).

// fallbackDelay outlasts one lost SYN. After a fallback has won, dial.AttemptDelay applies instead.
const fallbackDelay = 1200 * time.Millisecond

// ProxyFailure returns why the last dial to a coordinator has failed through the proxy, or nil if it has
// succeeded by any path or had no proxy.
func (e *Endpoint) ProxyFailure() error {
	if err := e.proxyFailure.Load(); err != nil {
		return *err
	}
	return nil
}

// proxyError is the failure of an attempt through a proxy.
type proxyError struct{ error }

func (e proxyError) Unwrap() error { return e.error }

// dialPlan is one dial with its fallbacks.
type dialPlan struct {
	purpose entries.Purpose
	remote  remoteID
	// addresses are the node's own HOST:PORT and, optionally, its port 443.
	addresses  []string
	openDirect func(ctx context.Context, address string) (host.TCPSocket, error)
	// minDelay is the least time for which each attempt runs alone.
	minDelay time.Duration
	// isRegistration gives a tunnel the listening port, so that the redials during an outage share one router entry.
	isRegistration bool
}

// openStream returns the first connection of plan, without a TLS layer, and the address that it has reached.
func (e *Endpoint) openStream(ctx context.Context, plan dialPlan) (*tcpStream, string, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	candidates := e.listCandidates(plan)
	var attempts []dial.Attempt
	var mutex sync.Mutex
	failures := map[bool]error{} // the first with and without the proxy
	for _, candidate := range candidates {
		attempts = append(attempts, func(ctx context.Context) (socket host.TCPSocket, err error) {
			if socket, err = candidate.open(ctx, candidate.address); errors.Is(err, ErrAlreadyConnected) {
				cancel(err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			failures[candidate.kind.isProxied()] = cmp.Or(failures[candidate.kind.isProxied()], err)
			return socket, err
		})
	}
	delay := fallbackDelay
	if e.needsFallback.Load() {
		delay = dial.AttemptDelay
	}
	socket, index, err := dial.RaceAttempts(ctx, max(delay, plan.minDelay), attempts...)
	if err != nil {
		if errors.Is(context.Cause(ctx), ErrAlreadyConnected) {
			err = ErrAlreadyConnected
		} else if failures[false] != nil && failures[true] != nil {
			err = fmt.Errorf("%w; %w", failures[false], failures[true])
		}
		return nil, "", err
	}
	if len(candidates) > 1 {
		e.needsFallback.Store(index > 0)
	}
	stream := e.newTCPStream(socket)
	stream.kind = candidates[index].kind
	return stream, candidates[index].address, nil
}

// dialCandidate is one attempt of a dialPlan.
type dialCandidate struct {
	kind    pathKind
	address string
	open    func(ctx context.Context, address string) (host.TCPSocket, error)
}

// listCandidates returns at least one attempt, in order of preference.
func (e *Endpoint) listCandidates(plan dialPlan) []dialCandidate {
	selector := e.config.Proxy
	var direct, proxied []dialCandidate
	for index, address := range plan.addresses {
		directKind, proxiedKind := pathDirect+pathKind(index), pathProxied+pathKind(index)
		if !selector.IsMandatory() {
			direct = append(direct, dialCandidate{directKind, address, plan.openDirect})
		}
		if server, err := selector.SelectServer(address); err != nil {
			proxied = append(proxied, dialCandidate{proxiedKind, address, func(context.Context, string) (host.TCPSocket, error) { return nil, proxyError{err} }})
		} else if server != nil {
			proxied = append(proxied, dialCandidate{proxiedKind, address, func(ctx context.Context, target string) (host.TCPSocket, error) {
				return e.openTunnel(ctx, plan, server, target)
			}})
		}
	}
	choice := e.stalls.choosePath(plan.remote)
	if choice.prefersPort443 {
		slices.Reverse(direct)
	}
	candidates := slices.Concat(direct, proxied)
	first := max(slices.IndexFunc(candidates, func(candidate dialCandidate) bool { return candidate.kind >= choice.firstKind }), 0)
	return slices.Concat(candidates[first:], candidates[:first])
}

func (e *Endpoint) openTunnel(ctx context.Context, plan dialPlan, server *proxy.Server, target string) (host.TCPSocket, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	dialer := dial.Dialer{LookupIP: e.config.Host.Network.LookupNetIP, OpenSocket: func(ctx context.Context, address netip.AddrPort) (host.TCPSocket, error) {
		if plan.isRegistration {
			return e.openServerSocket(ctx, address)
		}
		return e.openSocket(ctx, plan.purpose, address, false)
	}}
	socket, err := dialer.DialTCP(ctx, server.Address())
	if err == nil {
		socket, err = server.OpenTunnel(ctx, socket, target)
	}
	if err != nil {
		return nil, proxyError{fmt.Errorf("the proxy %v did not connect to %s: %w", server, target, err)}
	}
	return socket, nil
}

// recordProxyFailure takes the result of a dial to a server.
func (e *Endpoint) recordProxyFailure(role identity.Role, err error) {
	if role != identity.RoleCoordinator || errors.Is(err, context.Canceled) {
		return
	}
	if failure, ok := errors.AsType[proxyError](err); ok {
		e.proxyFailure.Store(&failure.error)
	} else {
		e.proxyFailure.Store(nil)
	}
}

// dialPublicMember is dialMemberTCP with every fallback that remote allows.
func (e *Endpoint) dialPublicMember(ctx context.Context, purpose entries.Purpose, member identity.MemberID, remote wire.Route, serverName string) (*Conn, error) {
	plan := dialPlan{purpose: purpose, remote: remoteID{member: member}, addresses: []string{remote.Public.String()}}
	if remote.AcceptsPort443 {
		plan.addresses = append(plan.addresses, netip.AddrPortFrom(remote.Public.Addr(), webPort).String())
	}
	plan.openDirect = func(ctx context.Context, address string) (host.TCPSocket, error) {
		target, err := netip.ParseAddrPort(address)
		if err != nil {
			return nil, err
		}
		return e.openMemberSocket(ctx, purpose, target)
	}
	stream, _, err := e.openStream(ctx, plan)
	if err != nil {
		return nil, err
	}
	return e.negotiateHandshake(ctx, stream, member, e.cloneTLSConfig(serverName))
}
