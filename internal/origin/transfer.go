package origin

import (
	"slices"
	"time"

	"pollen/internal/origin/budget"
	"pollen/internal/origin/superseed"
	"pollen/internal/protocol/delta"
	"pollen/internal/protocol/wire"
)

// transferPiece reads, verifies and sends one granted piece. Transfers to the
// same member verify in parallel and send in turn.
func (d *distribution) transferPiece(s *session, grant superseed.Grant, demand *wire.PackDemand) {
	omittedBytes, err := d.sendPiece(s, grant, demand)

	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.creditOmittedBytesLocked(omittedBytes)
	s.sendingCount--
	d.sendingCount--
	s.lastProgress = time.Now()
	if err != nil {
		d.superSeeder.RecordOutcome(time.Now(), s.member, grant.Piece, superseed.GrantUnreadable)
	}
	d.wake.Notify()
}

// sendPiece fails only if the piece is unreadable.
func (d *distribution) sendPiece(s *session, grant superseed.Grant, demand *wire.PackDemand) (omittedBytes int, err error) {
	var omitted delta.BlockSet
	if demand.IsDelta {
		if omitted, err = d.offerDelta(s, grant.Piece); err != nil {
			return 0, err
		}
	}
	buffer, _ := d.buffers.Get().(*[]byte)
	defer d.buffers.Put(buffer)
	proof, data, err := d.readPiece(grant.Piece, *buffer)
	if err != nil {
		return 0, err
	}
	if demand.IsDelta {
		proof = nil
	} else if demand.CanOmitPadding {
		omittedBytes = d.source.Table().MeasurePadding(d.header, grant.Piece)
	}
	messages := []wire.Message{&wire.PackGrant{
		Piece: grant.Piece, EndsDemand: grant.EndsDemand, IsMatchedRescue: grant.Reason == superseed.GrantMatched, OmittedSize: omittedBytes,
	}}
	for block := range slices.Chunk(data[:len(data)-omittedBytes], wire.BlockSize) {
		if omitted.Has(len(messages) - 1) {
			block, omittedBytes = nil, omittedBytes+len(block)
		}
		messages = append(messages, &wire.Block{Index: len(messages) - 1, Proof: proof, Data: block})
		proof = nil
	}
	d.counters.grantedBytes[grant.Reason].Add(int64(len(data) - omittedBytes))
	if grant.Reason == superseed.GrantAssist && !grant.IsRelayed {
		d.log.recordAssist(s.member, int64(len(data)))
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
	return omittedBytes, nil
}
