package dial

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/platform/host"
)

// behavior is how a simulated address answers. It is the address's last byte.
type behavior byte

const (
	accepts behavior = iota + 1
	acceptsAfterOneSecond
	refuses
	drops
	// dropsLookup makes the query for the address's family time out.
	dropsLookup
)

var errRefused = errors.New("connection refused")

// simulatedHost lists the addresses of "ip4" and "ip6". It opens no socket.
type simulatedHost map[string][]behavior

var ipv4Socket, ipv6Socket = new(net.TCPConn), new(net.TCPConn)

func (h simulatedHost) lookUpIP(ctx context.Context, network, host string) (addresses []netip.Addr, err error) {
	for _, value := range h[network] {
		switch {
		case value == dropsLookup:
			<-ctx.Done()
		case network == "ip4":
			addresses = append(addresses, netip.AddrFrom4([4]byte{3: byte(value)}))
		default:
			addresses = append(addresses, netip.AddrFrom16([16]byte{15: byte(value)}))
		}
	}
	if len(addresses) == 0 {
		return nil, &net.DNSError{Name: host}
	}
	return addresses, nil
}

func openSimulatedSocket(ctx context.Context, address netip.AddrPort) (host.TCPSocket, error) {
	switch behavior(address.Addr().As16()[15]) {
	case refuses:
		return nil, errRefused
	case drops:
		<-ctx.Done()
		return nil, ctx.Err()
	case acceptsAfterOneSecond:
		time.Sleep(time.Second)
	}
	if address.Addr().Is4() {
		return ipv4Socket, nil
	}
	return ipv6Socket, nil
}

func TestDialReturnsTheFirstAddressThatConnects(t *testing.T) {
	const ipv6Delay, timeout = 1500 * time.Millisecond, time.Minute
	for name, test := range map[string]struct {
		host     simulatedHost
		socket   host.TCPSocket
		err      error
		duration time.Duration
	}{
		"both work":             {simulatedHost{"ip4": {accepts}, "ip6": {accepts}}, ipv4Socket, nil, 0},
		"one IPv4 SYN is lost":  {simulatedHost{"ip4": {acceptsAfterOneSecond}, "ip6": {accepts}}, ipv4Socket, nil, time.Second},
		"IPv4 drops":            {simulatedHost{"ip4": {drops, drops}, "ip6": {accepts}}, ipv6Socket, nil, ipv6Delay},
		"IPv4 refuses":          {simulatedHost{"ip4": {refuses}, "ip6": {accepts}}, ipv6Socket, nil, 0},
		"IPv6 drops":            {simulatedHost{"ip4": {accepts}, "ip6": {drops}}, ipv4Socket, nil, 0},
		"two of three drop":     {simulatedHost{"ip4": {drops, drops, accepts}}, ipv4Socket, nil, 2 * AttemptDelay},
		"IPv6 only, one drops":  {simulatedHost{"ip6": {drops, accepts}}, ipv6Socket, nil, AttemptDelay},
		"A query is dropped":    {simulatedHost{"ip4": {dropsLookup}, "ip6": {accepts}}, ipv6Socket, nil, ipv6Delay},
		"AAAA query is dropped": {simulatedHost{"ip4": {accepts}, "ip6": {dropsLookup}}, ipv4Socket, nil, 0},
		"IPv4 only, refuses":    {simulatedHost{"ip4": {refuses}}, nil, errRefused, 0},
		"IPv6 only, refuses":    {simulatedHost{"ip6": {refuses}}, nil, errRefused, 0},
		"all drop":              {simulatedHost{"ip4": {drops}, "ip6": {drops}}, nil, context.DeadlineExceeded, timeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			start := time.Now()
			socket, err := Dialer{ipv6Delay, openSimulatedSocket, test.host.lookUpIP}.DialTCP(ctx, "server.invalid:7400")
			if socket != test.socket || !errors.Is(err, test.err) || time.Since(start) != test.duration {
				t.Errorf("%s: actual %p, %v after %s; expected %p, %v after %s", name, socket, err, time.Since(start), test.socket, test.err, test.duration)
			}
		})
	}
}

func TestZeroDialerConnects(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	conn, err := Dialer{}.DialContext(t.Context(), "tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if actual, expected := conn.RemoteAddr().String(), listener.Addr().String(); actual != expected {
		t.Errorf("connected to %s, expected %s", actual, expected)
	}
}
