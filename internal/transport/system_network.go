package transport

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"syscall"
	"time"

	"pollen/internal/platform/host"
)

const (
	// bindAttemptCount bounds the search for a port that is free for both TCP and UDP. The system chooses the first systemPortCount,
	// and the others are random in the dynamic range: Windows assigns ports in sequence, and excludes blocks of hundreds for one protocol.
	bindAttemptCount = 64
	systemPortCount  = 4
	firstDynamicPort = 49152
)

// SystemNetwork is the operating system's host.Network.
type SystemNetwork struct{ *net.Resolver }

// Listen implements host.Network. The TCP port is shared with outgoing connections,
// so it is the UDP socket that excludes a second process.
func (SystemNetwork) Listen(address string) (net.Listener, net.PacketConn, error) {
	requested, err := net.ResolveUDPAddr("udp", address)
	if err != nil {
		return nil, nil, err
	}
	return listenOnOnePort(*requested, listenUDP, ListenSharedTCP)
}

// listenOnOnePort searches for a port if requested has none.
func listenOnOnePort(requested net.UDPAddr, openUDP func(*net.UDPAddr) (*net.UDPConn, error), openTCP func(string) (net.Listener, error)) (net.Listener, net.PacketConn, error) {
	for attempt, candidate := 1, requested; ; attempt++ {
		if attempt > systemPortCount {
			candidate.Port = firstDynamicPort + rand.IntN(1<<16-firstDynamicPort)
		}
		udp, err := openUDP(&candidate)
		if err == nil {
			var listener net.Listener
			if listener, err = openTCP(udp.LocalAddr().String()); err == nil {
				return listener, udp, nil
			}
			err = errors.Join(err, udp.Close())
		} else if attempt <= systemPortCount {
			return nil, nil, err
		}
		if requested.Port != 0 || attempt == bindAttemptCount {
			return nil, nil, err
		}
	}
}

// ListenSharedTCP opens a TCP port that, on Unix, further listeners and dials of the same user can share.
func ListenSharedTCP(address string) (net.Listener, error) {
	if err := checkPortIsFree(address); err != nil {
		return nil, err
	}
	config := net.ListenConfig{Control: configureSocket, KeepAlive: -1}
	config.SetMultipathTCP(false)
	return config.Listen(context.Background(), "tcp", address)
}

// ListenTCP fails if another program listens at address, even one that shares its port.
func (SystemNetwork) ListenTCP(address string) (net.Listener, error) {
	config := net.ListenConfig{KeepAlive: -1, Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(descriptor uintptr) { avoidBBR(int(descriptor)) })
	}}
	config.SetMultipathTCP(false)
	return config.Listen(context.Background(), "tcp", address)
}

// listenUDP waits briefly for a port that is in use. A socket that was just closed
// stays bound while a child process that inherited it has not yet called exec.
func listenUDP(address *net.UDPAddr) (*net.UDPConn, error) {
	const timeout, retryInterval = time.Second, 20 * time.Millisecond
	for start := time.Now(); ; time.Sleep(retryInterval) {
		socket, err := net.ListenUDP("udp", address)
		if !isPortConflict(err) || time.Since(start) > timeout {
			return socket, err
		}
	}
}

// ListenUDP implements host.Network.
func (SystemNetwork) ListenUDP(address netip.Addr) (net.PacketConn, error) {
	return new(net.ListenConfig).ListenPacket(context.Background(), "udp", netip.AddrPortFrom(address, 0).String())
}

// DialTCP implements host.Network.
func (SystemNetwork) DialTCP(ctx context.Context, source, target netip.AddrPort) (host.TCPSocket, error) {
	local := &net.TCPAddr{Port: int(source.Port())}
	if !source.Addr().IsUnspecified() {
		local.IP = source.Addr().AsSlice()
	}
	dialer := net.Dialer{LocalAddr: local, KeepAlive: -1}
	dialer.Control = func(network, address string, socket syscall.RawConn) (err error) {
		if host.HasSmallSegments(ctx) {
			err = socket.Control(func(descriptor uintptr) { setSystemSegments(descriptor, true) })
		}
		if err != nil || local.Port == 0 {
			return err
		}
		return configureSocket(network, address, socket)
	}
	conn, err := dialer.DialContext(ctx, "tcp", target.String())
	socket, _ := conn.(host.TCPSocket)
	return socket, err
}

// FindSourceAddress implements host.Network.
func (SystemNetwork) FindSourceAddress(target netip.AddrPort) netip.Addr {
	socket, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(target))
	if err != nil {
		return netip.Addr{}
	}
	defer socket.Close()
	return host.ConvertAddress(socket.LocalAddr()).Addr()
}

// DeriveListenAddress returns where a server listens whose address in the
// catalog is publicAddress.
func DeriveListenAddress(publicAddress string) string {
	host, port, err := net.SplitHostPort(publicAddress)
	if err != nil || host == "localhost" || net.ParseIP(host).IsLoopback() {
		return publicAddress
	}
	return net.JoinHostPort("", port)
}
