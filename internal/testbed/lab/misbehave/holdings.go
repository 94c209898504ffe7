package misbehave

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/grants"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

const (
	// falseGainCount pieces are added to each announcement of a holdings liar.
	falseGainCount = 64
	// falseDemandInterval keeps a starvation liar under the origin's rate limit.
	falseDemandInterval = 50 * time.Millisecond
)

// An announcement to a partner ends with a list of changes, so more can be appended.
func appendGain(announcement []byte, piece int) []byte {
	return wire.AppendUvarints(announcement, 2*uint64(piece))
}

func appendLoss(announcement []byte, piece int) []byte {
	return wire.AppendUvarints(announcement, 2*uint64(piece)+1)
}

// holdingsLiar announces random pieces to partners, and all pieces to an availability sample.
type holdingsLiar struct{ packObserver }

func (l *holdingsLiar) intercept(conn *transport.Conn, message wire.Message) wire.Message {
	pieceCount := l.observePieceCount(message)
	holdings, ok := message.(*wire.Holdings)
	if !ok || pieceCount == 0 {
		return message
	}
	if isOrigin(conn) {
		return &wire.Holdings{Data: bitmap.NewFull(pieceCount).Encode()}
	}
	announcement := slices.Clone(holdings.Data)
	for range falseGainCount {
		announcement = appendGain(announcement, rand.N(pieceCount))
	}
	return &wire.Holdings{Data: announcement}
}

// withholder retracts, in every announcement, the pieces that the origin assigned it.
type withholder struct {
	mutex       sync.Mutex
	retractions []byte
}

func (w *withholder) intercept(conn *transport.Conn, message wire.Message) wire.Message {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch message := message.(type) {
	case *wire.PackReceipt:
		w.retractions = appendLoss(w.retractions, message.Piece)
	case *wire.Holdings:
		if !isOrigin(conn) {
			return &wire.Holdings{Data: slices.Concat(message.Data, w.retractions)}
		}
	}
	return message
}

// starvationLiar trades as usual, and keeps asking the origin for the largest
// batch of the pieces that it has neither requested nor received.
type starvationLiar struct {
	mutex   sync.Mutex
	claimed *bitmap.Bitmap
	origin  *transport.Conn
}

func (l *starvationLiar) intercept(conn *transport.Conn, message wire.Message) wire.Message {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch message := message.(type) {
	case *wire.Request:
		l.markClaimed(int(message.Piece))
	case *wire.PackReceipt:
		l.markClaimed(message.Piece)
	case *wire.PackDemand:
		if l.claimed == nil {
			l.claimed = bitmap.New(message.MissingCount)
		}
		if l.origin != conn && (l.origin == nil || isClosed(l.origin)) {
			l.origin = conn
			go repeatDemand(conn, &wire.PackDemand{Content: message.Content, MissingCount: l.claimed.Len()})
		}
		return editCopy(message, func(demand *wire.PackDemand) {
			missing := slices.Collect(l.claimed.Missing())
			demand.IsStarved, demand.Candidates = true, missing[:min(len(missing), grants.MaxCandidateCount)]
		})
	}
	return message
}

func (l *starvationLiar) markClaimed(piece int) {
	if l.claimed != nil && piece >= 0 && piece < l.claimed.Len() {
		l.claimed.Set(piece)
	}
}

// repeatDemand returns when conn is closed.
func repeatDemand(conn *transport.Conn, demand *wire.PackDemand) {
	for range time.Tick(falseDemandInterval) {
		if conn.Send(demand) != nil {
			return
		}
	}
}

func isClosed(conn *transport.Conn) bool {
	select {
	case <-conn.Done():
		return true
	default:
		return false
	}
}
