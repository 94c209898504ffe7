package swap

import (
	"fmt"

	"pollen/internal/protocol/wire"
)

// Position identifies one block of one transfer of an agreed swap.
type Position struct {
	Agreement
	// Offset is the block's position within the piece, in bytes.
	Offset int
	// OmittedSize is the number of bytes at the end of the piece that the transfer leaves out.
	OmittedSize int
}

// Sending reports whether an agreed transfer still has blocks to send.
func (s *Session) Sending() bool { return s.sent < s.agreed }

// Resending reports whether a transfer of an earlier session still has blocks to send.
func (s *Session) Resending() bool { return s.sent < s.resumed }

// CountUnsent returns the number of transfers, agreed or only requested, that have
// blocks left to send.
func (s *Session) CountUnsent() int { return int(s.lastRequested() - s.sent) }

// YieldFirstBlock makes this side wait for a new peer's first block before it
// sends its own. The responder of a session calls it, so that connecting to many
// new peers obtains no data.
func (s *Session) YieldFirstBlock() { s.yielding = true }

func (s *Session) isYielding() bool {
	return s.yielding && s.deliveredBytes == 0 && s.receiveOffset == 0
}

// NextBlock returns the block to send next, if both ledgers, the pair balance and
// the credit window all allow it.
func (s *Session) NextBlock() (Position, bool) {
	sequence := s.sent + 1
	if s.pieceLost || sequence > min(s.durableAgreed, s.partnerConfirmed) || sequence+s.lostPieces > s.received+MaxBalance {
		return Position{}, false
	}
	if s.isYielding() {
		return Position{}, false
	}
	entry := s.getEntry(sequence)
	sentBytes := s.sumSizes(s.sent) + int64(min(s.sendOffset+wire.BlockSize, entry.PieceSize))
	receivedBytes := s.sumSizes(s.received) + int64(s.receiveOffset)
	if sentBytes-receivedBytes > s.availableCredit()+s.computeRecipientCredit(entry.PieceSize) {
		return Position{}, false
	}
	return Position{Agreement{*entry, sequence}, s.sendOffset, int(s.uploadOmissions[sequence%MaxOpen])}, true
}

// MarkSent advances past the block that NextBlock returned. The caller calls it
// before the block leaves the process.
func (s *Session) MarkSent(lastOfPiece bool) {
	s.started = max(s.started, s.sent+1)
	s.sendOffset += wire.BlockSize
	if lastOfPiece {
		s.sent++
		s.sendOffset = 0
		s.skipEmptyTransfers()
	}
}

// MarkPieceLost records that the piece which NextBlock named can never be read.
// The session sends no more blocks.
func (s *Session) MarkPieceLost() { s.pieceLost = true }

// TryAbandon reports whether the session must end so that the next one writes off
// its open swaps. After MarkPieceLost it waits for every transfer that the partner's
// limits allow: each lowers this side's loss, and one side must stay below MaxBalance.
func (s *Session) TryAbandon() bool {
	if !s.pieceLost {
		return false
	}
	next := s.received + 1
	s.abandoned = next > s.agreed || next+s.partnerLostPieces > s.sent+MaxBalance ||
		s.sumSizes(next)-s.sumSizes(s.sent) > s.computePartnerCredit(s.getEntry(next).PieceSize)
	return s.abandoned
}

// ExpectBlock checks that block is the next one due and returns its position.
func (s *Session) ExpectBlock(block *wire.Block) (Position, error) {
	sequence := s.received + 1
	if sequence > s.agreed || block.Sequence != sequence || block.Index*wire.BlockSize != s.receiveOffset {
		return Position{}, fmt.Errorf("%w: unexpected block %d of swap %d", ErrProtocol, block.Index, block.Sequence)
	}
	return Position{Agreement{*s.getEntry(sequence), sequence}, s.receiveOffset, int(s.downloadOmissions[sequence%MaxOpen])}, nil
}

// MarkReceived credits the expected block once it is verified.
func (s *Session) MarkReceived(length int, lastOfPiece bool) {
	s.partnerConfirmed = max(s.partnerConfirmed, s.received+1) // A block implies its Confirm.
	s.receiveOffset += length
	if lastOfPiece {
		s.received++
		if s.received > s.resumed {
			s.lossCount = s.ledgerLossCount
		}
		// A receipt normally reaches the ledger with the next request. A resumed
		// backlog prevents requests, so every further crash would repeat all of it.
		s.dirty = s.dirty || s.received <= s.resumed
		s.deliveredBytes += int64(s.receiveOffset)
		s.addPaddingDebt(int(s.downloadOmissions[s.received%MaxOpen]))
		if s.getEntry(s.received).UploadPiece == NoPiece {
			s.receivedDonationBytes += int64(s.receiveOffset)
		}
		s.receiveOffset = 0
		s.skipEmptyTransfers()
	}
}
