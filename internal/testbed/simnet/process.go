package simnet

import (
	"context"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"syscall"

	"pollen/internal/platform/host"
	"pollen/internal/transport/dial"
)

// Process owns the sockets of one run of a program. It implements host.Network.
type Process struct {
	host     *Host
	network  *Network
	closers  map[uint64]func() // of the open sockets, by socket ID
	hasEnded bool
}

// descriptor is a process's reference to a socket.
type descriptor struct {
	*Process
	id       uint64
	isClosed bool
}

// NewProcess starts a process, and the machine if it has lost power.
func (h *Host) NewProcess() *Process {
	h.network.runWithMutex(func() { h.isPoweredOff = false })
	return &Process{host: h, network: h.network, closers: make(map[uint64]func())}
}

// Crash closes the process's sockets as the kernel does after SIGKILL. Its later calls
// fail with net.ErrClosed.
func (p *Process) Crash() { p.network.runWithMutex(p.closeSockets) }

// LosePower is Crash without any packet. The host is silent until its next NewProcess.
func (p *Process) LosePower() {
	p.network.runWithMutex(func() {
		p.host.isPoweredOff = true
		for _, socket := range p.host.tcpSockets {
			socket.terminate(net.ErrClosed)
		}
		p.closeSockets()
	})
}

func (p *Process) closeSockets() {
	p.hasEnded = true
	for _, id := range slices.Sorted(maps.Keys(p.closers)) {
		if closeSocket := p.closers[id]; closeSocket != nil { // A listener closes its backlog.
			closeSocket()
		}
	}
}

// openDescriptor initializes opened. Closing it calls release once.
func (p *Process) openDescriptor(opened *descriptor, release func()) {
	p.network.socketCount++
	*opened = descriptor{Process: p, id: p.network.socketCount}
	p.closers[opened.id] = func() {
		opened.isClosed = true
		delete(p.closers, opened.id)
		release()
	}
}

func (d *descriptor) Close() (err error) {
	d.network.runWithMutex(func() {
		if d.isClosed {
			err = net.ErrClosed
		}
		d.closeDescriptor()
	})
	return err
}

func (d *descriptor) closeDescriptor() {
	if !d.isClosed {
		d.closers[d.id]()
	}
}

// Listen implements host.Network. It ignores the HOST of address.
func (p *Process) Listen(address string) (net.Listener, net.PacketConn, error) {
	p.network.mutex.Lock()
	defer p.network.mutex.Unlock()
	port, err := p.selectListenPort(address)
	if err != nil {
		return nil, nil, err
	}
	return p.newListener(port), p.newUDPSocket(port), nil
}

// ListenTCP is Listen without the UDP socket.
func (p *Process) ListenTCP(address string) (net.Listener, error) {
	listener, udp, err := p.Listen(address)
	if err != nil {
		return nil, err
	}
	return listener, udp.Close()
}

func (p *Process) selectListenPort(address string) (uint16, error) {
	_, service, err := net.SplitHostPort(address)
	if err != nil {
		return 0, err
	}
	isUsed := func(port uint16) bool { return p.host.listeners[port] != nil || p.host.udpSockets[port] != nil }
	port, err := strconv.ParseUint(service, 10, 16)
	switch {
	case err != nil:
		return 0, err
	case p.hasEnded:
		return 0, net.ErrClosed
	case port == 0:
		return drawPort(p.host.random, isUsed), nil
	case isUsed(uint16(port)):
		return 0, syscall.EADDRINUSE
	default:
		return uint16(port), nil
	}
}

// DialTCP implements host.Network.
func (p *Process) DialTCP(ctx context.Context, source, target netip.AddrPort) (host.TCPSocket, error) {
	p.network.mutex.Lock()
	defer p.network.mutex.Unlock()
	socket, err := p.connectSocket(ctx, source.Port(), target)
	if err != nil {
		return nil, fmt.Errorf("dial tcp %s: %w", target, err)
	}
	return socket, nil
}

// DialContext has the signature that http.Transport needs.
func (p *Process) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	openSocket := func(ctx context.Context, target netip.AddrPort) (host.TCPSocket, error) {
		return p.DialTCP(ctx, netip.AddrPort{}, target)
	}
	return dial.Dialer{OpenSocket: openSocket, LookupIP: p.LookupNetIP}.DialContext(ctx, network, address)
}

// LookupNetIP implements host.Network. It takes no time and sends no packet.
func (p *Process) LookupNetIP(_ context.Context, network, name string) ([]netip.Addr, error) {
	p.network.mutex.Lock()
	defer p.network.mutex.Unlock()
	address, _ := netip.ParseAddr(name)
	if index := slices.IndexFunc(p.network.hosts, func(h *Host) bool { return h.config.Name == name }); index >= 0 && name != "" {
		address = p.network.hosts[index].publicAddress
	}
	if !address.Is4() || network == "ip6" {
		return nil, &net.DNSError{Err: "no such host", Name: name, IsNotFound: true}
	}
	return []netip.Addr{address}, nil
}

// FindSourceAddress implements host.Network.
func (p *Process) FindSourceAddress(netip.AddrPort) (address netip.Addr) {
	p.network.runWithMutex(func() { address = p.host.localAddress })
	return address
}
