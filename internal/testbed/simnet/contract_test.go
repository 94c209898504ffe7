package simnet_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"runtime"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/platform/host"
	"pollen/internal/testbed/simnet"
	"pollen/internal/transport"
)

// node is a listening port of a real or simulated machine.
type node struct {
	host.Network
	address  netip.AddrPort
	listener net.Listener
	udp      net.PacketConn

	// These are nil on a real machine.
	host    *simnet.Host
	process *simnet.Process
}

func expectError(t *testing.T, operation string, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("%s: actual error %v, expected %v", operation, actual, expected)
	}
}

func startNode(t *testing.T, network host.Network, address netip.AddrPort) node {
	t.Helper()
	listener, udp, err := network.Listen(address.String())
	expectError(t, "Listen", err, nil)
	t.Cleanup(func() {
		listener.Close()
		udp.Close()
	})
	address = netip.AddrPortFrom(address.Addr(), uint16(listener.Addr().(*net.TCPAddr).Port))
	return node{Network: network, address: address, listener: listener, udp: udp}
}

func startSimulatedNode(t *testing.T, machine *simnet.Host) node {
	t.Helper()
	process := machine.NewProcess()
	started := startNode(t, process, netip.AddrPortFrom(machine.Address(), 7400))
	started.host, started.process = machine, process
	return started
}

func runInNetwork(t *testing.T, test func(t *testing.T, network *simnet.Network)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		network := simnet.New(1)
		t.Cleanup(network.Close)
		test(t, network)
	})
}

func runWithPair(t *testing.T, link simnet.Link, test func(t *testing.T, client, server node)) {
	t.Helper()
	runInNetwork(t, func(t *testing.T, network *simnet.Network) {
		config := simnet.HostConfig{Link: link}
		test(t, startSimulatedNode(t, network.AddHost(config)), startSimulatedNode(t, network.AddHost(config)))
	})
}

// connectNodes dials from the client's listening port.
func connectNodes(t *testing.T, client, server node) (dialed, accepted host.TCPSocket) {
	t.Helper()
	dialed, err := client.DialTCP(t.Context(), client.address, server.address)
	expectError(t, "DialTCP", err, nil)
	conn, err := server.listener.Accept()
	expectError(t, "Accept", err, nil)
	t.Cleanup(func() {
		dialed.Close()
		conn.Close()
	})
	return dialed, conn.(host.TCPSocket)
}

func readByte(conn net.Conn) error {
	_, err := conn.Read(make([]byte, 1))
	return err
}

func writeBytes(conn net.Conn, byteCount int) error {
	_, err := conn.Write(make([]byte, byteCount))
	return err
}

// expectTransfer sends byteCount random bytes and a FIN.
func expectTransfer(t *testing.T, sender, receiver host.TCPSocket, byteCount int) {
	t.Helper()
	expected := make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	written := make(chan error, 1)
	go func() {
		_, err := sender.Write(expected)
		written <- errors.Join(err, sender.CloseWrite())
	}()
	actual, err := io.ReadAll(receiver)
	expectError(t, "transfer", errors.Join(err, <-written), nil)
	if !bytes.Equal(actual, expected) {
		t.Fatalf("the %d received bytes differ from the %d sent bytes", len(actual), byteCount)
	}
}

var contractTests = map[string]func(t *testing.T, client, server node){
	"each direction closes separately": func(t *testing.T, client, server node) {
		dialed, accepted := connectNodes(t, client, server)
		expectTransfer(t, dialed, accepted, 3<<20)
		expectError(t, "Write after CloseWrite", writeBytes(dialed, 1), syscall.EPIPE)
		expectTransfer(t, accepted, dialed, 1000)
	},
	"Close delivers the output": func(t *testing.T, client, server node) {
		dialed, accepted := connectNodes(t, client, server)
		expectError(t, "Write and Close", errors.Join(writeBytes(dialed, 30_000), dialed.Close()), nil)
		data, err := io.ReadAll(accepted)
		if len(data) != 30_000 || err != nil {
			t.Fatalf("read %d bytes with error %v, expected 30000 and EOF", len(data), err)
		}
		expectError(t, "second Close", dialed.Close(), net.ErrClosed)
	},
	"Close with unread input resets": func(t *testing.T, client, server node) {
		dialed, accepted := connectNodes(t, client, server)
		expectError(t, "setup", errors.Join(writeBytes(dialed, 2), readByte(accepted), accepted.Close()), nil)
		expectError(t, "Read", readByte(dialed), syscall.ECONNRESET)
	},
	"Close without linger resets": func(t *testing.T, client, server node) {
		dialed, accepted := connectNodes(t, client, server)
		expectError(t, "setup", errors.Join(writeBytes(dialed, 1), dialed.SetLinger(0), dialed.Close()), nil)
		expectError(t, "first Read", readByte(accepted), nil)
		expectError(t, "second Read", readByte(accepted), syscall.ECONNRESET)
	},
	"Close interrupts blocked calls": func(t *testing.T, client, server node) {
		dialed, _ := connectNodes(t, client, server)
		for _, socket := range []io.Closer{dialed, client.listener, client.udp} {
			time.AfterFunc(10*time.Millisecond, func() { socket.Close() })
		}
		expectError(t, "Read", readByte(dialed), net.ErrClosed)
		_, err := client.listener.Accept()
		expectError(t, "Accept", err, net.ErrClosed)
		_, _, err = client.udp.ReadFrom(make([]byte, 1))
		expectError(t, "ReadFrom", err, net.ErrClosed)
	},
	"a deadline interrupts Read and can be removed": func(t *testing.T, client, server node) {
		dialed, accepted := connectNodes(t, client, server)
		time.AfterFunc(10*time.Millisecond, func() { _ = dialed.SetDeadline(time.Unix(1, 0)) })
		expectError(t, "Read", readByte(dialed), os.ErrDeadlineExceeded)
		expectError(t, "SetDeadline", dialed.SetDeadline(time.Time{}), nil)
		expectTransfer(t, accepted, dialed, 1)
	},
	"Write blocks without a reader": func(t *testing.T, client, server node) {
		dialed, _ := connectNodes(t, client, server)
		expectError(t, "SetWriteDeadline", dialed.SetWriteDeadline(time.Now().Add(200*time.Millisecond)), nil)
		expectError(t, "Write", writeBytes(dialed, 128<<20), os.ErrDeadlineExceeded)
	},
	"a closed port refuses": func(t *testing.T, client, server node) {
		expectError(t, "Close", server.listener.Close(), nil)
		_, err := client.DialTCP(t.Context(), client.address, server.address)
		expectError(t, "DialTCP", err, syscall.ECONNREFUSED)
	},
	"a port and an address pair have one owner": func(t *testing.T, client, server node) {
		_, accepted := connectNodes(t, client, server)
		if actual := accepted.RemoteAddr().String(); actual != client.address.String() {
			t.Errorf("source address: actual %s, expected %s", actual, client.address)
		}
		_, err := client.DialTCP(t.Context(), client.address, server.address)
		expectError(t, "second DialTCP", err, syscall.EADDRNOTAVAIL)
		_, _, err = server.Listen(server.address.String())
		expectError(t, "second Listen", err, syscall.EADDRINUSE)
		client.address = netip.AddrPortFrom(client.address.Addr(), 0)
		connectNodes(t, client, server)
	},
	"a datagram has its source and is truncated": func(t *testing.T, client, server node) {
		_, err := client.udp.WriteTo([]byte("abcdef"), net.UDPAddrFromAddrPort(server.address))
		expectError(t, "WriteTo", err, nil)
		buffer := make([]byte, 4)
		length, source, err := server.udp.ReadFrom(buffer)
		if err != nil || string(buffer[:length]) != "abcd" || source.String() != client.address.String() {
			t.Errorf("ReadFrom: actual %q, %s, %v; expected abcd from %s", buffer[:length], source, err, client.address)
		}
		if actual := client.FindSourceAddress(server.address); actual != client.address.Addr() {
			t.Errorf("FindSourceAddress: actual %s, expected %s", actual, client.address.Addr())
		}
	},
}

func TestSocketContract(t *testing.T) {
	for name, test := range contractTests {
		t.Run("simulated/"+name, func(t *testing.T) { runWithPair(t, simnet.Link{Delay: 100 * time.Microsecond}, test) })
		t.Run("real/"+name, func(t *testing.T) {
			if runtime.GOOS != "linux" {
				t.Skip("the simulation follows Linux")
			}
			t.Parallel()
			loopback := netip.MustParseAddrPort("127.0.0.1:0")
			test(t, startNode(t, transport.SystemNetwork{}, loopback), startNode(t, transport.SystemNetwork{}, loopback))
		})
	}
}
