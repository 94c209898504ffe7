package screens

import (
	"context"
	"net"
)

// guardedListener resets each connection that isAdmitted refuses. Once ctx is done, closing a
// connection also resets it, so that the system discards what it has yet to send.
type guardedListener struct {
	*net.TCPListener
	ctx        context.Context
	isAdmitted func(client net.IP) bool
}

func (l guardedListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.AcceptTCP()
		if err != nil {
			return nil, err
		}
		if l.isAdmitted(conn.RemoteAddr().(*net.TCPAddr).IP) {
			return &guardedConn{conn, l.ctx}, nil
		}
		_ = conn.SetLinger(0) // It fails only for a closed connection.
		conn.Close()
	}
}

type guardedConn struct {
	*net.TCPConn
	ctx context.Context
}

func (c *guardedConn) Close() error {
	if c.ctx.Err() != nil {
		_ = c.SetLinger(0) // It fails only for a closed connection.
	}
	return c.TCPConn.Close()
}
