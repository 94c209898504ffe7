package misbehave

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"pollen/internal/peer/swap"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/uneven"
	"pollen/internal/protocol/wire"
	"pollen/internal/scenario"
	"pollen/internal/transport"
)

const (
	// strangerTimeout lets a stranger send what it is willing to before a free
	// rider leaves for the next one.
	strangerTimeout = 300 * time.Millisecond
	// claimedUploadRate is 10 Gbit/s, in bytes per second.
	claimedUploadRate = 1_250_000_000
	// A counter liar reconnects, on average, once in this many requests.
	requestsPerReconnect = 32
	// A late defector stops giving after 1/defectionDivisor of the pack.
	defectionDivisor = 2
	// A need liar claims to fall short by 1/falseShortfallDivisor of the pack.
	falseShortfallDivisor = 5
)

// NewInterceptor returns the rewriting of outgoing messages that implements behavior.
func NewInterceptor(behavior scenario.Behavior) (Interceptor, error) {
	interceptor, ok := map[scenario.Behavior]Interceptor{
		scenario.FreeRider:      dropBlocksAndLeave,
		scenario.Wiper:          dropBlocksAndLeave,
		scenario.Staller:        stallSwaps,
		scenario.Corrupter:      corruptBlocks,
		scenario.CounterLiar:    misstateCounters,
		scenario.RateLiar:       overstateRate,
		scenario.HoldingsLiar:   new(holdingsLiar).intercept,
		scenario.StarvationLiar: new(starvationLiar).intercept,
		scenario.NeedLiar:       new(needLiar).intercept,
		scenario.LagLiar:        claimFalseLag,
		scenario.LateDefector:   new(lateDefector).intercept,
		scenario.Withholder:     new(withholder).intercept,
	}[behavior]
	if !ok {
		return nil, fmt.Errorf("behavior %q is not one of %v", behavior, scenario.Misbehaviors())
	}
	return interceptor, nil
}

func dropBlocksAndLeave(conn *transport.Conn, message wire.Message) wire.Message {
	if _, ok := message.(*wire.Block); !ok {
		return message
	}
	time.AfterFunc(strangerTimeout, func() { _ = conn.Close() })
	return nil
}

// stallSwaps completes a pair's first swap, sends one block of the second and
// then nothing, keeping the connection open.
func stallSwaps(_ *transport.Conn, message wire.Message) wire.Message {
	if block, ok := message.(*wire.Block); ok && (block.Sequence > 2 || block.Sequence == 2 && block.Index > 0) {
		return nil
	}
	return message
}

// corruptBlocks completes a pair's first swap, to earn exposure, and then flips
// a bit of every block.
func corruptBlocks(_ *transport.Conn, message wire.Message) wire.Message {
	block, ok := message.(*wire.Block)
	if !ok || block.Sequence == 1 || len(block.Data) == 0 {
		return message
	}
	return editCopy(block, func(corrupt *wire.Block) {
		corrupt.Data = slices.Clone(block.Data)
		corrupt.Data[rand.N(len(block.Data))] ^= 1
	})
}

// misstateCounters denies every receipt and reconnects often, each time claiming
// either that the pair has no history or that the partner is in debt.
func misstateCounters(conn *transport.Conn, message wire.Message) wire.Message {
	switch message := message.(type) {
	case *wire.Handshake:
		return editCopy(message, func(hello *wire.Handshake) {
			if hello.Account = nil; len(message.Account) > 0 && rand.N(2) == 0 {
				hello.Account = forgeCreditorAccount()
			}
		})
	case *wire.Request:
		if rand.N(requestsPerReconnect) == 0 {
			_ = conn.Close()
		}
		return editCopy(message, func(request *wire.Request) { request.Received = 0 })
	case *wire.Close:
		return &wire.Close{}
	}
	return message
}

// forgeCreditorAccount returns, in the encoding of swap.Account, many settled
// swaps and the most pieces that can have been given for nothing.
func forgeCreditorAccount() []byte {
	const version, swapCount, byteCount = 1, 1000, 1 << 30
	return wire.AppendUvarints(nil, version, swapCount, swapCount, swapCount, swapCount, byteCount, swap.MaxBalance, byteCount, 0, 0, 0)
}

// overstateRate lies to partners, coordinators and origins alike.
func overstateRate(_ *transport.Conn, message wire.Message) wire.Message {
	switch message := message.(type) {
	case *wire.Handshake:
		return editCopy(message, func(hello *wire.Handshake) { hello.UploadRate = claimedUploadRate })
	case *wire.Report:
		return editCopy(message, func(report *wire.Report) { report.UploadRate = claimedUploadRate })
	case *wire.PackDemand:
		return editCopy(message, func(demand *wire.PackDemand) { demand.UploadRate = claimedUploadRate })
	}
	return message
}

// lateDefector trades honestly, which earns it the largest exposure, and then
// becomes a free rider.
type lateDefector struct {
	packObserver
	givenCount atomic.Int64
}

func (d *lateDefector) intercept(conn *transport.Conn, message wire.Message) wire.Message {
	if pieceCount := d.observePieceCount(message); pieceCount > 0 && d.givenCount.Load() > int64(pieceCount/defectionDivisor) {
		return dropBlocksAndLeave(conn, message)
	}
	if block, ok := message.(*wire.Block); ok && block.Index == 0 {
		d.givenCount.Add(1)
	}
	return message
}

// needLiar never donates and reports no deliveries. However much it has received, it claims a
// shortfall that is small enough to be served early, and asks for the most introductions.
type needLiar struct{ packObserver }

func (l *needLiar) intercept(_ *transport.Conn, message wire.Message) wire.Message {
	pieceCount := l.observePieceCount(message)
	switch message := message.(type) {
	case *wire.UnevenTerms:
		return &wire.UnevenTerms{Content: message.Content, Shortfall: uint32(1 + pieceCount/falseShortfallDivisor), HourlyCount: uneven.MaxHourlyCount, Priority: math.MaxUint32}
	case *wire.DeliveryReport:
		return &wire.DeliveryReport{Content: message.Content}
	}
	return message
}

// packObserver learns the size of the pack from the peer's demands to the origin.
type packObserver struct{ pieceCount atomic.Int64 }

// observePieceCount returns the number of pieces that the peer first lacked, or
// zero before its first demand.
func (o *packObserver) observePieceCount(message wire.Message) int {
	if demand, ok := message.(*wire.PackDemand); ok {
		o.pieceCount.CompareAndSwap(0, int64(demand.MissingCount))
	}
	return int(o.pieceCount.Load())
}

// editCopy returns an edited shallow copy, since the sender still owns message.
func editCopy[M any](message *M, edit func(*M)) *M {
	edited := *message
	edit(&edited)
	return &edited
}

func isOrigin(conn *transport.Conn) bool { return conn.Remote().Role == identity.RoleOrigin }
