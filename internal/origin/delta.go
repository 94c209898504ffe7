package origin

import (
	"time"

	"pollen/internal/origin/budget"
	"pollen/internal/protocol/delta"
	"pollen/internal/protocol/wire"
)

// deltaReplyTimeout is how long a transfer waits for a wire.DeltaReply. It then sends every block.
const deltaReplyTimeout = 3 * time.Second

// offerDelta returns the blocks of piece that the member has on disk. It holds no piece in memory while it waits.
func (d *distribution) offerDelta(s *session, piece int) (delta.BlockSet, error) {
	buffer, _ := d.buffers.Get().(*[]byte)
	proof, data, err := d.readPiece(piece, *buffer)
	offer := &wire.DeltaOffer{Transfer: uint64(piece), Proof: proof, Fingerprints: delta.ComputeFingerprints(data)}
	d.buffers.Put(buffer)
	if err != nil {
		return 0, err
	}
	replies := make(chan delta.BlockSet, 1)
	s.deltaReplies.Store(offer.Transfer, replies)
	defer s.deltaReplies.Delete(offer.Transfer)
	s.waitForWrite(func() { s.sendMessages(budget.Pack, offer) })
	select {
	case local := <-replies:
		return local, nil
	case <-time.After(deltaReplyTimeout):
	case <-s.conn.Done():
	}
	return 0, nil
}

// applyDeltaReplyLocked ignores a reply that is late.
func (d *distribution) applyDeltaReplyLocked(s *session, reply *wire.DeltaReply) error {
	waiter, _ := s.deltaReplies.LoadAndDelete(reply.Transfer)
	if replies, isAwaited := waiter.(chan delta.BlockSet); isAwaited {
		replies <- reply.Local
		return nil
	}
	return s.checkMessageRate("delta replies")
}

// creditOmittedBytesLocked lets assignments use the budget that a delta transfer has left, up to the pacer's burst.
func (d *distribution) creditOmittedBytesLocked(byteCount int) {
	d.omittedBytes = min(d.omittedBytes+byteCount, (d.pacer.Burst()+1)*d.header.PieceSize)
}
