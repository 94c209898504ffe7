package transport

import (
	"cmp"
	"context"
	"errors"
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
