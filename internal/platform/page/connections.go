package page

import (
	"net"
	"net/http"
	"slices"
	"sync"
)

const maxConnectionCount = 128

// connectionLimit closes an HTTP server's least recently used connection beyond
// maxConnectionCount. Refusing new ones would let silent sockets block the page.
type connectionLimit struct {
	mutex sync.Mutex
	conns []net.Conn // in the order of their last change of state
}

// recordState is the server's ConnState hook.
func (l *connectionLimit) recordState(conn net.Conn, state http.ConnState) {
	evicted := l.updateOrder(conn, state)
	if evicted != nil {
		evicted.Close()
	}
}

func (l *connectionLimit) updateOrder(conn net.Conn, state http.ConnState) (evicted net.Conn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.conns = slices.DeleteFunc(l.conns, func(other net.Conn) bool { return other == conn })
	if state != http.StateClosed && state != http.StateHijacked {
		l.conns = append(l.conns, conn)
	}
	if len(l.conns) > maxConnectionCount {
		evicted, l.conns = l.conns[0], l.conns[1:]
	}
	return evicted
}
