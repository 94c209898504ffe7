package transport

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"time"

	"pollen/internal/protocol/wire"
	"pollen/internal/transport/nat"
	"pollen/internal/transport/nat/entries"
)

const (
	// maxDialBackCount per connection covers the listening port, a mapped one and port 443.
	maxDialBackCount = 3
	// dialBackSYNBytes pays for the SYN segments of an unanswered attempt.
	dialBackSYNBytes = 200
)

// dialBackToken takes the place of a TLS record header. Its first byte is zero,
// which no record starts with, so the listener needs no second protocol.
type dialBackToken = [5]byte

// requestDialBack reports whether the coordinator reaches this endpoint at port before ctx ends.
// The token tells it from another member behind the same router.
func (e *Endpoint) requestDialBack(ctx context.Context, coordinator *Conn, port uint16) bool {
	request := wire.DialBack{Port: port}
	binary.BigEndian.PutUint32(request.Token[1:], rand.Uint32())
	arrived, _ := e.dialBacks.AddWaiter(request.Token)
	defer e.dialBacks.RemoveWaiter(request.Token)
	if coordinator.Send(&request) != nil {
		return false
	}
	select {
	case <-arrived:
		return true
	case <-ctx.Done():
		return false
	}
}

// dialBack runs on a coordinator. It connects only to the address that the
// authenticated request came from. The member learns of a failure by timeout.
func (e *Endpoint) dialBack(source netip.Addr, request *wire.DialBack) {
	// A member takes a missing dial-back for being unreachable, so a busy budget must not drop it.
	if meter := e.config.Meter; meter != nil && !meter.ChargeAhead(dialBackSYNBytes) {
		return
	}
	ctx, cancel := context.WithTimeout(e.ctx, nat.DialBackTimeout)
	defer cancel()
	socket, err := e.openSocket(ctx, entries.Server, netip.AddrPortFrom(source, request.Port), false)
	if err != nil {
		return
	}
	stream := e.newTCPStream(socket)
	defer stream.release()
	defer context.AfterFunc(ctx, stream.interrupt)()
	if _, err := stream.batcher.Write(request.Token[:]); err == nil {
		_ = stream.drain(time.Now().Add(lingerTimeout)) // The member has no use for a failure.
	}
}
