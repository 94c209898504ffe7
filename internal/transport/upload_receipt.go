package transport

import (
	"encoding/binary"
	"sync/atomic"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport/uplink"
)

// minUploadReceiptInterval bounds the egress of the receipts for a fast uplink.
const minUploadReceiptInterval = 20 * time.Millisecond

// uploadReceipts is an origin's state for the blocks that a member uploads on one connection. Without
// delay feedback, that upload would keep the queue of the member's router full.
type uploadReceipts struct {
	// blockCount and sendTime require Conn.receiveMutex.
	blockCount uint16
	sendTime   time.Time
	isSending  atomic.Bool
}

// confirmUploadLocked answers a block that has just arrived, if this is an origin and a receipt is due.
func (c *Conn) confirmUploadLocked() {
	if c.remote.Role != identity.RoleMember || c.endpoint.config.Identity.Role() != identity.RoleOrigin {
		return
	}
	r, now := &c.uploadReceipts, time.Now()
	if r.blockCount++; now.Sub(r.sendTime) < minUploadReceiptInterval || r.isSending.Swap(true) {
		return
	}
	receipt := &wire.UploadReceipt{BlockCount: r.blockCount, ArrivalMicroseconds: uint32(now.Sub(c.established).Microseconds())}
	r.sendTime = now
	c.endpoint.startTask(func() {
		defer r.isSending.Store(false)
		_ = c.Send(receipt) // Receive reports the failure.
	})
}

// isUpload reports whether messages are a member's block for an origin.
func (c *Conn) isUpload(messages []wire.Message) bool {
	return c.flow != nil && c.remote.Role == identity.RoleOrigin && isBlock(messages[0])
}

func (c *Conn) applyUploadReceipt(receipt *wire.UploadReceipt) {
	if c.flow != nil && c.remote.Role == identity.RoleOrigin {
		var feedback [uplink.FeedbackBytes]byte
		binary.BigEndian.PutUint16(feedback[:], receipt.BlockCount)
		binary.BigEndian.PutUint32(feedback[2:], receipt.ArrivalMicroseconds)
		c.flow.ReadFeedback(&feedback)
	}
}
