// Package dial connects to a host that has several addresses, some of which may
// drop packets.
//
// Attempts start at intervals and overlap, as in RFC 8305, and the first that
// connects wins. net.Dialer does that only between the two address families, and
// cannot prefer IPv4. A Dialer is safe for concurrent use, and leaves no goroutine
// and no other socket behind.
package dial

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"time"

	"pollen/internal/platform/host"
)

const (
	// AttemptDelay is how long an attempt runs before the next address is tried too.
	AttemptDelay   = 300 * time.Millisecond
	defaultTimeout = 30 * time.Second
)

// Dialer opens TCP connections. The zero value is ready to use.
type Dialer struct {
	// IPv6Delay is how long IPv4 is tried alone, unless it fails earlier. The default is AttemptDelay.
	IPv6Delay time.Duration
	// OpenSocket connects to one address. The default gives up after defaultTimeout.
	OpenSocket func(ctx context.Context, address netip.AddrPort) (host.TCPSocket, error)
	// LookupIP defaults to net.DefaultResolver.LookupNetIP.
	LookupIP func(ctx context.Context, network, host string) ([]netip.Addr, error)
}

// Attempt opens one connection.
type Attempt func(context.Context) (host.TCPSocket, error)

// DialTCP connects to address, a HOST:PORT.
func (d Dialer) DialTCP(ctx context.Context, address string) (host.TCPSocket, error) {
	if d.OpenSocket == nil {
		d.OpenSocket = openDefaultSocket
	}
	// Each family has its own lookup, because a resolver may drop one type of query.
	socket, _, err := RaceAttempts(ctx, cmp.Or(d.IPv6Delay, AttemptDelay), d.newFamilyAttempt("ip4", address), d.newFamilyAttempt("ip6", address))
	return socket, err
}

// ResolveAddress returns at least one socket address for a HOST:PORT. network is "ip4" or "ip6".
func (d Dialer) ResolveAddress(ctx context.Context, network, address string) (resolved []netip.AddrPort, err error) {
	name, service, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	port, err := net.DefaultResolver.LookupPort(ctx, "tcp", service)
	if err != nil {
		return nil, err
	}
	if d.LookupIP == nil {
		d.LookupIP = net.DefaultResolver.LookupNetIP
	}
	ips, err := d.LookupIP(ctx, network, name)
	if len(ips) == 0 {
		return nil, cmp.Or[error](err, &net.AddrError{Err: "no address", Addr: name})
	}
	for _, ip := range ips {
		resolved = append(resolved, netip.AddrPortFrom(ip.Unmap(), uint16(port)))
	}
	return resolved, nil
}

// DialContext is DialTCP with the signature that http.Transport needs.
func (d Dialer) DialContext(ctx context.Context, _, address string) (net.Conn, error) {
	return d.DialTCP(ctx, address)
}

func openDefaultSocket(ctx context.Context, address netip.AddrPort) (host.TCPSocket, error) {
	return (&net.Dialer{Timeout: defaultTimeout}).DialTCP(ctx, "tcp", netip.AddrPort{}, address)
}

func (d Dialer) newFamilyAttempt(network, address string) Attempt {
	return func(ctx context.Context) (host.TCPSocket, error) {
		targets, err := d.ResolveAddress(ctx, network, address)
		if err != nil {
			return nil, err
		}
		var attempts []Attempt
		for _, target := range targets {
			attempts = append(attempts, func(ctx context.Context) (host.TCPSocket, error) { return d.OpenSocket(ctx, target) })
		}
		socket, _, err := RaceAttempts(ctx, AttemptDelay, attempts...)
		return socket, err
	}
}

// RaceAttempts starts each attempt after delay, or as soon as an earlier one has
// failed, and returns the first socket with the index of its attempt.
func RaceAttempts(ctx context.Context, delay time.Duration, attempts ...Attempt) (winner host.TCPSocket, winnerIndex int, failure error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		socket host.TCPSocket
		index  int
		err    error
	}
	results := make(chan result)
	for runningCount, startedCount := 0, 0; runningCount+len(attempts) > 0; {
		var nextStart <-chan time.Time
		if len(attempts) > 0 {
			go func(connect Attempt, index int) {
				socket, err := connect(ctx)
				results <- result{socket, index, err}
			}(attempts[0], startedCount)
			startedCount++
			attempts, runningCount, nextStart = attempts[1:], runningCount+1, time.After(delay)
		}
		select {
		case <-nextStart:
		case finished := <-results:
			runningCount--
			switch {
			case finished.err == nil && winner == nil:
				winner, winnerIndex, failure, attempts = finished.socket, finished.index, nil, nil
				cancel()
			case finished.err == nil:
				_ = finished.socket.Close() // It has carried no data.
			case winner == nil && (failure == nil || isLookupError(failure)):
				failure = finished.err
			}
		}
	}
	return winner, winnerIndex, failure
}

// isLookupError reports whether err only says that one family has no address.
func isLookupError(err error) bool {
	return errors.As(err, new(*net.AddrError)) || errors.As(err, new(*net.DNSError))
}
