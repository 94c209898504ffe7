package download

import (
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/wire"
)

// announceOffer returns the announcement for a partner that is offered only some of the held pieces,
// or was until now. isHandled is false for any other partner.
func (p *partner) announceOffer() (data []byte, isHandled bool) {
	held, previous := p.swarm.picker.Held(), p.offer
	offer := p.swarm.partnerSet.GetOffer(p.record)
	if p.announcement.isFirst || offer == nil && previous == nil {
		return nil, false
	}
	p.announcement, p.offer = announcement{}, offer
	switch {
	case previous == nil:
		return encodeReplacement(offer), true
	case offer == nil:
		return encodeReplacement(held), true
	}
	for piece := range offer.Difference(previous).All() {
		data = wire.AppendUvarints(data, 2*uint64(piece)+changeGained)
	}
	for piece := range previous.Difference(offer).All() {
		data = wire.AppendUvarints(data, 2*uint64(piece)+changeLost)
	}
	return data, true
}

func encodeReplacement(pieces *bitmap.Bitmap) []byte {
	return append(encodeSnapshotMarker(pieces.Len()), newSnapshot(pieces).data...)
}
