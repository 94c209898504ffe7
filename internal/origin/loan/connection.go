package loan

import (
	"context"
	"fmt"
	"net"
	"time"

	"pollen/internal/origin/budget"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

const (
	// Early requests, and failed dials of dialBytes, each take at most overheadFraction of a coordinator's base share.
	overheadFraction = 0.05
	dialBytes        = 256
)

// computePause returns the time in which byteCount bytes are overheadFraction of baseRate, in bytes per second.
func computePause(byteCount int, baseRate int64) time.Duration {
	return time.Duration(float64(byteCount) / overheadFraction / float64(max(baseRate, 1)) * float64(time.Second))
}

func (d *Divider) dialServer(ctx context.Context, endpoint *transport.Endpoint, address string, role identity.Role) (*transport.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*Duration)
	defer cancel()
	conn, err := endpoint.DialServer(transport.WithSocketHook(ctx, func(socket net.Conn) { budget.SetPriority(socket, budget.LoanExchange) }), address, role)
	if err != nil {
		d.config.Limiter.ChargeBytes(dialBytes)
	}
	return conn, err
}

func exchangeMessages[M wire.Message](conn *transport.Conn, request wire.Message) (response M, err error) {
	defer time.AfterFunc(linkTimeout, func() { conn.Close() }).Stop()
	if err := conn.Send(request); err != nil {
		return response, err
	}
	return receiveMessage[M](conn)
}

func receiveMessage[M wire.Message](conn *transport.Conn) (M, error) {
	message, err := conn.Receive()
	expected, matches := message.(M)
	if err == nil && !matches {
		err = fmt.Errorf("%w: %T on a loan link, expected %T", wire.ErrMalformed, message, expected)
	}
	return expected, err
}
