package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"time"
)

// bindAttemptCount bounds the search for a port that is free for both TCP and UDP.
const bindAttemptCount = 16

// bindPort opens the same port for UDP and TCP. The TCP port is shared with
// outgoing connections, so it is the UDP socket that excludes a second process.
func bindPort(address string) (*net.TCPListener, *net.UDPConn, error) {
	requested, err := net.ResolveUDPAddr("udp", cmp.Or(address, ":0"))
	if err != nil {
		return nil, nil, err
	}
	for attempt := 1; ; attempt++ {
		udp, err := listenUDP(requested)
		if err != nil {
			return nil, nil, err
		}
		config := net.ListenConfig{Control: configureSocket, KeepAlive: -1}
		config.SetMultipathTCP(false)
		listener, err := config.Listen(context.Background(), "tcp", udp.LocalAddr().String())
		if tcp, ok := listener.(*net.TCPListener); ok {
			return tcp, udp, nil
		}
		if err = errors.Join(err, udp.Close()); requested.Port != 0 || attempt == bindAttemptCount {
			return nil, nil, err
		}
	}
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

// DeriveListenAddress returns where a server listens whose address in the
// catalog is publicAddress.
func DeriveListenAddress(publicAddress string) string {
	host, port, err := net.SplitHostPort(publicAddress)
	if err != nil || host == "localhost" || net.ParseIP(host).IsLoopback() {
		return publicAddress
	}
	return net.JoinHostPort("", port)
}

// FindLoopbackAddresses returns count distinct addresses on which a node can
// listen later. They are below every system's range of ephemeral ports, so no
// outgoing connection takes one in the meantime or while its node restarts.
func FindLoopbackAddresses(count int) ([]string, error) {
	const firstPort, portCount = 12000, 20000
	var addresses []string
	start := rand.N(portCount)
	for offset := 0; len(addresses) < count; offset++ {
		address := fmt.Sprintf("127.0.0.1:%d", firstPort+(start+offset)%portCount)
		listener, socket, err := bindPort(address)
		if err == nil {
			err = errors.Join(listener.Close(), socket.Close())
		}
		if err == nil {
			addresses = append(addresses, address)
		} else if offset >= portCount {
			return nil, fmt.Errorf("find a free port: %w", err)
		}
	}
	return addresses, nil
}
