package download

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/time/rate"

	"pollen/internal/peer/picker"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/wire"
)

// A session's first announcement starts with the length and bytes of the
// sender's bitmap. The rest of it, and every later one, is a list of changes,
// each a uvarint of twice the piece index plus one of these values. A later one
// may start with twice the piece count and another bitmap, which replaces the first.
const (
	changeGained = 0
	changeLost   = 1
)

// Twice the piece count plus one of these values is no change, but states whether the sender waits
// for pieces that the receiver holds.
const (
	waitEnded   = 1
	waitStarted = 2
)

// Twice the piece count plus one of these values is followed by the piece that a newcomer offers in entry swaps.
const (
	barterProposed = waitStarted + 1 + iota
	barterAccepted
	barterEnded
)

// Twice the piece count plus retainedPieces is followed by the length and bytes of picker.Picker.ListRetainedPieces.
const retainedPieces = barterEnded + 1

const (
	// maxStaleDivisor bounds the unannounced part of the pieces that a partner needs.
	maxStaleDivisor = 4
	// From minSnapshotChangeCount changes on, a bitmap is sent if it is smaller than their list.
	minSnapshotChangeCount = 256
	bytesPerChange         = 3
	// A bitmap of a few bytes can cost a pass over all pieces. An unmodified member sends at most 24
	// while it gains or loses the whole pack.
	maxSnapshotsPerSecond, maxSnapshotBurst = 10, 200
	// maxBarterSignalBytes bounds the answers of one round to a partner that floods this member with proposals.
	maxBarterSignalBytes = 256
)

var errSnapshotRate = fmt.Errorf("the partner sends more than %d bitmaps a second", maxSnapshotsPerSecond)

// announcement holds the changes that one partner has not been told. In a packet
// of its own a change costs a hundred times its size, so it waits for the next
// request or answer unless the partner's view has become misleading.
type announcement struct {
	data []byte
	// The gained pieces in data that the partner lacked, and that it held.
	neededCount, sharedCount int
	// isForced sends the announcement in the current round.
	isForced bool
	isFirst  bool // of the session
}

func newSnapshot(held *bitmap.Bitmap) announcement {
	return announcement{data: appendBitmap(nil, held), isForced: true, isFirst: true}
}

func appendBitmap(data []byte, pieces *bitmap.Bitmap) []byte {
	encoded := pieces.Encode()
	return append(wire.AppendUvarints(data, uint64(len(encoded))), encoded...)
}

func readBitmap(cursor *wire.Cursor, pieceCount int) (*bitmap.Bitmap, error) {
	pieces, err := bitmap.Decode(cursor.ReadBytes(int(cursor.ReadUvarint(uint64(bitmap.MaxEncodedSize(pieceCount))))), pieceCount)
	if err != nil {
		return nil, fmt.Errorf("decode the partner's bitmap: %w", errors.Join(err, cursor.Finish()))
	}
	return pieces, nil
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
	defer s.config.Engine.Wake()
	if len(pieces) >= max(minSnapshotChangeCount, bitmap.MaxEncodedSize(s.picker.Held().Len())/bytesPerChange) {
		s.announceSnapshot()
		return
	}
	for _, p := range s.partners {
		for _, piece := range pieces {
			p.announcement.addChange(piece, change, p.holdings)
		}
	}
}

// announceSnapshot replaces every pending announcement with one shared encoding of the held pieces.
func (s *swarm) announceSnapshot() {
	marker := encodeSnapshotMarker(s.picker.Held().Len())
	data := slices.Clip(slices.Concat(marker, newSnapshot(s.picker.Held()).data))
	for _, p := range s.partners {
		p.announcement.data, p.announcement.isForced = data, true
		if p.announcement.isFirst {
			p.announcement.data = data[len(marker):]
		}
	}
}

func encodeSnapshotMarker(pieceCount int) []byte {
	return wire.AppendUvarints(nil, 2*uint64(pieceCount))
}

// Announce implements trade.Partner.
func (p *partner) Announce() []byte {
	if p.isWaitedFor != p.isWaitAnnounced {
		p.isWaitAnnounced, p.announcement.isForced = p.isWaitedFor, true
		signal := uint64(waitEnded)
		if p.isWaitedFor {
			signal = waitStarted
		}
		p.announcement.data = wire.AppendUvarints(p.announcement.data, 2*uint64(p.swarm.picker.Held().Len())+signal)
	}
	if len(p.barterSignals) > 0 { // They are kept apart because a snapshot replaces the pending announcement.
		p.announcement.data, p.announcement.isForced, p.barterSignals = append(p.announcement.data, p.barterSignals...), true, nil
	}
	if retained := p.getRetainedAnnouncement(); !bytes.Equal(retained, p.announcedRetained) && retained != nil {
		p.announcement.data, p.announcement.isForced, p.announcedRetained = append(p.announcement.data, retained...), true, retained
	}
	if !p.announcement.isDue(p.holdings) {
		return nil
	}
	data := p.announcement.data
	p.announcement = announcement{}
	return data
}

func (p *partner) announceBarter(signal uint64, piece int) {
	if len(p.barterSignals) < maxBarterSignalBytes {
		p.barterSignals = wire.AppendUvarints(p.barterSignals, 2*uint64(p.swarm.picker.Held().Len())+signal, uint64(piece))
	}
	p.swarm.config.Engine.Wake()
}

// ApplyAnnouncement implements trade.Partner.
func (p *partner) ApplyAnnouncement(data []byte) error {
	picker := p.swarm.picker
	pieceCount := picker.Held().Len()
	hasSnapshot := true
	if p.holdings != nil {
		data, hasSnapshot = bytes.CutPrefix(data, encodeSnapshotMarker(pieceCount))
		if hasSnapshot && !p.allowSnapshot() {
			return errSnapshotRate
		}
	}
	cursor := wire.NewCursor(data)
	if hasSnapshot {
		snapshot, err := readBitmap(cursor, pieceCount)
		if err != nil {
			return err
		}
		if p.holdings == nil {
			p.holdings = picker.AddPartner(snapshot)
		} else {
			picker.ReplacePartnerPieces(p.holdings, snapshot)
		}
	}
	for cursor.Len() > 0 {
		// After an error this applies one change to piece 0, and the session ends.
		switch value := int(cursor.ReadUvarint(2*uint64(pieceCount) + retainedPieces)); {
		case value == 2*pieceCount:
			return errors.New("the partner's bitmap is not at the start of its announcement")
		case value == 2*pieceCount+retainedPieces:
			if err := p.applyRetainedPieces(cursor); err != nil {
				return err
			}
		case value >= 2*pieceCount+barterProposed:
			p.applyBarterSignal(uint64(value-2*pieceCount), int(cursor.ReadUvarint(uint64(pieceCount-1))))
		case value > 2*pieceCount:
			p.isPartnerWaiting = value == 2*pieceCount+waitStarted
		case value%2 == changeGained:
			picker.AddPartnerPiece(p.holdings, value/2)
		default:
			picker.RemovePartnerPiece(p.holdings, value/2)
		}
	}
	return cursor.Finish()
}

func (p *partner) allowSnapshot() bool {
	if p.snapshotRate == nil {
		p.snapshotRate = rate.NewLimiter(maxSnapshotsPerSecond, maxSnapshotBurst)
	}
	return p.snapshotRate.Allow()
}
