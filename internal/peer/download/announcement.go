package download

import (
	"errors"
	"fmt"

	"pollen/internal/peer/picker"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/wire"
)

// A session's first announcement starts with the length and bytes of the
// sender's bitmap. The rest of it, and every later one, is a list of changes,
// each a uvarint of twice the piece index plus one of these values.
const (
	changeGained = 0
	changeLost   = 1
)

// maxStaleDivisor bounds the unannounced part of the pieces that a partner needs.
const maxStaleDivisor = 4

// announcement holds the changes that one partner has not been told. In a packet
// of its own a change costs a hundred times its size, so it waits for the next
// request or answer unless the partner's view has become misleading.
type announcement struct {
	data []byte
	// The gained pieces in data that the partner lacked, and that it held.
	neededCount, sharedCount int
	// isForced sends the announcement in the current round.
	isForced bool
}

func newSnapshot(held *bitmap.Bitmap) announcement {
	encoded := held.Encode()
	return announcement{data: append(wire.AppendUvarints(nil, uint64(len(encoded))), encoded...), isForced: true}
}

// addChange and isDue accept nil for a partner whose holdings are unknown.
func (a *announcement) addChange(piece int, change uint64, partner *picker.Holdings) {
	a.data = wire.AppendUvarints(a.data, 2*uint64(piece)+change)
	switch {
	case partner == nil || change == changeLost:
		a.isForced = true
	case partner.Has(piece):
		a.sharedCount++
	default:
		a.neededCount++
	}
}

func (a *announcement) isDue(partner *picker.Holdings) bool {
	return a.isForced || partner == nil ||
		maxStaleDivisor*a.neededCount > partner.NeededCount() || a.sharedCount > partner.OfferedCount()
}

func (s *swarm) announceChanges(pieces []int, change uint64) {
	for _, p := range s.partners {
		for _, piece := range pieces {
			p.announcement.addChange(piece, change, p.holdings)
		}
	}
	s.config.Engine.Wake()
}

// Announce implements trade.Partner.
func (p *partner) Announce() []byte {
	if !p.announcement.isDue(p.holdings) {
		return nil
	}
	data := p.announcement.data
	p.announcement = announcement{}
	return data
}

// ApplyAnnouncement implements trade.Partner.
func (p *partner) ApplyAnnouncement(data []byte) error {
	picker := p.swarm.picker
	pieceCount := picker.Held().Len()
	cursor := wire.NewCursor(data)
	if p.holdings == nil {
		encoded := cursor.ReadBytes(int(cursor.ReadUvarint(uint64(bitmap.MaxEncodedSize(pieceCount)))))
		snapshot, err := bitmap.Decode(encoded, pieceCount)
		if err != nil {
			return fmt.Errorf("decode the partner's bitmap: %w", errors.Join(err, cursor.Finish()))
		}
		p.holdings = picker.AddPartner(snapshot)
	}
	for cursor.Len() > 0 {
		// After an error this applies one change to piece 0, and the session ends.
		value := int(cursor.ReadUvarint(2*uint64(pieceCount) - 1))
		if value%2 == changeGained {
			picker.AddPartnerPiece(p.holdings, value/2)
		} else {
			picker.RemovePartnerPiece(p.holdings, value/2)
		}
	}
	return cursor.Finish()
}
