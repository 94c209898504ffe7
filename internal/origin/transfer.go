package origin

import (
	"slices"
	"time"

	"pollen/internal/origin/budget"
	"pollen/internal/origin/superseed"
	"pollen/internal/protocol/wire"
)

// transferPiece reads, verifies and sends one granted piece. Transfers to the
// same member verify in parallel and send in turn.
func (d *distribution) transferPiece(s *session, grant superseed.Grant) {
	buffer, _ := d.buffers.Get().(*[]byte)
	defer d.buffers.Put(buffer)
	proof, data, err := d.readPiece(grant.Piece, *buffer)
	if err == nil {
		d.sendPiece(s, grant, proof, data)
	}

	d.mutex.Lock()
	defer d.mutex.Unlock()
	s.sendingCount--
	d.sendingCount--
	s.lastProgress = time.Now()
	if err != nil {
		d.superSeeder.RecordOutcome(time.Now(), s.member, grant.Piece, superseed.GrantUnreadable)
	}
	d.wake.Notify()
}

func (d *distribution) sendPiece(s *session, grant superseed.Grant, proof, data []byte) {
	messages := []wire.Message{&wire.PackGrant{Piece: grant.Piece, EndsDemand: grant.EndsDemand, IsMatchedRescue: grant.Reason == superseed.GrantMatched}}
	for block := range slices.Chunk(data, wire.BlockSize) {
		messages = append(messages, &wire.Block{Index: len(messages) - 1, Proof: proof, Data: block})
		proof = nil
	}
	d.counters.grantedBytes[grant.Reason].Add(int64(len(data)))
	if grant.Reason == superseed.GrantAssist {
		d.log.recordAssist(s.member, len(data))
	} else if grant.IsUnmatched() {
		d.log.recordUnmatched(s.member, len(data))
	}
	d.logger.Debug("granted", "member", s.member, "piece", grant.Piece, "reason", grant.Reason)

	s.waitForWrite(func() {
		d.mutex.Lock()
		s.unacknowledged = append(s.unacknowledged, grant.Piece)
		d.mutex.Unlock()
		s.sendMessages(budget.Pack, messages...)
	})
}
