package transport

import (
	"context"
	"sync"

	"github.com/quic-go/quic-go"
)

// A receive window bounds a QUIC connection's unread input, which is in this process's memory.
const (
	// initialQUICWindowBytes allows 20 Mbit/s at a round trip of 100 ms.
	initialQUICWindowBytes = 256 << 10
	// maxQUICWindowBytes fits the two largest pieces.
	maxQUICWindowBytes = 5 << 19
	// maxQUICGrowthBytes is shared by all connections of a member.
	maxQUICGrowthBytes = 8 << 20
)

// windowBudget accounts for the growth of the receive windows. The zero value is ready to use.
type windowBudget struct {
	mutex      sync.Mutex
	grownBytes map[*quic.Conn]uint64
	totalBytes uint64
}

// addSession lets the window of session grow until ctx is done.
func (b *windowBudget) addSession(ctx context.Context, session *quic.Conn) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.grownBytes == nil {
		b.grownBytes = map[*quic.Conn]uint64{}
	}
	b.grownBytes[session] = 0
	context.AfterFunc(ctx, func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.totalBytes -= b.grownBytes[session]
		delete(b.grownBytes, session)
	})
}

// admitIncrease is a quic.Config.AllowConnectionWindowIncrease.
func (b *windowBudget) admitIncrease(session *quic.Conn, byteCount uint64) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if _, isAdded := b.grownBytes[session]; !isAdded || b.totalBytes+byteCount > maxQUICGrowthBytes {
		return false
	}
	b.grownBytes[session] += byteCount
	b.totalBytes += byteCount
	return true
}
