package swap

import (
	"math"

	"pollen/internal/protocol/wire"
)

// An uneven swap is an ordinary log entry followed by ExtraPieceCount entries whose transfer
// to the donor is empty. The donor counts an empty transfer as received and written off, once
// the piece before it has arrived whole. That leaves its pair balance unchanged, so the
// limits on sending and the rules of recovery need no other case.
const (
	// ExtraPieceCount is the number of pieces that a donor gives beyond the one that it gets.
	ExtraPieceCount = MaxBalance
	// NoPiece is the piece of an empty transfer.
	NoPiece wire.PieceID = math.MaxUint64
)

// PackKey identifies a pack across its versions.
type PackKey uint64

// UnknownPack is the pack of a donation in a record of version 3.
const UnknownPack PackKey = 0

// NewPackKey converts a result of catalog.Pack.Key.
func NewPackKey(catalogKey uint32) PackKey { return PackKey(catalogKey) + 1 }

// DonationPack returns the pack of DonatedBytes, or UnknownPack if those are zero.
func (a *Account) DonationPack() PackKey {
	if a.donatedBytes == 0 {
		return UnknownPack
	}
	return a.donationPack
}

// DonatedBytes returns the nominal size of the extra pieces that the partner may get or has got.
func (a *Account) DonatedBytes() int64 { return a.donatedBytes }

// ReceivedDonationBytes returns the size of the extra pieces that the partner has delivered.
func (a *Account) ReceivedDonationBytes() int64 { return a.receivedDonationBytes }

// HasWriteOffBesidesDonation is HasWriteOff without the extra pieces of the pair's uneven swap.
func (a *Account) HasWriteOffBesidesDonation() bool {
	isDonor := a.donatedBytes > 0
	isRecipient := a.receivedDonationBytes > 0 || a.sumDueDonationBytes() > 0
	return a.lostPieces > 0 && (!isDonor || a.lostBytes > 0) || a.partnerLostPieces > 0 && !isRecipient
}

// CanDonate reports whether the pair is settled at a balance of zero.
func (a *Account) CanDonate() bool {
	return len(a.log) == 0 && !a.HasWriteOff() && !a.banned && a.donatedBytes == 0
}

// RequestUnevenSwap asks for proposal.DownloadPiece in return for 1+ExtraPieceCount pieces of pack.
// It requires CanDonate, CanRequest and no Offer.
func (s *Session) RequestUnevenSwap(proposal Swap, pack PackKey) Agreement {
	s.donationPack = pack
	requested := s.appendRequest(proposal, true)
	proposal.DownloadPiece = NoPiece
	for range ExtraPieceCount {
		s.log = append(s.log, proposal)
		s.donatedBytes += int64(proposal.PieceSize)
	}
	return requested
}

// HasUnevenOffer reports whether the partner's unanswered requests are those of one uneven
// swap, which 1+ExtraPieceCount calls of RequestPiece agree.
func (s *Session) HasUnevenOffer() bool {
	return len(s.offers) == 1+ExtraPieceCount && s.offers[1] == NoPiece
}

// skipEmptyTransfers completes the empty transfers that are next in either direction.
func (s *Session) skipEmptyTransfers() {
	for s.sent < s.agreed && s.getEntry(s.sent+1).UploadPiece == NoPiece {
		s.sent++
	}
	for s.received < s.agreed && s.getEntry(s.received+1).DownloadPiece == NoPiece && s.lostPieces < MaxBalance {
		s.received++
		s.lostPieces++
		s.lostBytes = 0 // A donor never sends first again, so a padding debt no longer limits it.
	}
	s.pruneLog()
}

// sumDueDonationBytes returns the nominal size of the extra pieces that the partner has yet to deliver.
func (a *Account) sumDueDonationBytes() (total int64) {
	for _, entry := range a.Outstanding() {
		if entry.UploadPiece == NoPiece {
			total += int64(entry.PieceSize)
		}
	}
	return total
}
