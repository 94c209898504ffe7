package trade

import (
	"context"
	"errors"
	"time"

	"pollen/internal/peer/swap"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// unevenStallFactor multiplies the stall timeout of an uneven swap. Its session takes no partner
// slot, and the pair is unlikely to meet again, so an early end wastes a part of the donor's cap.
const unevenStallFactor = 4

// UnevenPolicy is a Policy whose swarm takes part in uneven swaps.
type UnevenPolicy interface {
	// AddUnevenPartner is AddPartner for a session of one uneven swap. This peer is the recipient,
	// whose picks are all answers, if stats.IsInbound. A donor picks once.
	AddUnevenPartner(now time.Time, stats *PartnerStats) Partner
}

// DonationCap limits the extra bytes that a donor gives of all versions of Pack.
type DonationCap struct {
	Pack     swap.PackKey
	MaxBytes int64
	// FormerBytes is the part of MaxBytes that the download has used under earlier invitations.
	FormerBytes int64
}

// Donate offers the member at conn one uneven swap of content, unless that would
// exceed limit. It returns, having closed conn, when the session ends or ctx is done.
// The error is nil after an orderly end, also if the two found nothing to swap.
func (e *Engine) Donate(ctx context.Context, conn Conn, content wire.ContentID, limit DonationCap) error {
	e.mutex.Lock()
	swarm, err := e.findSwarmLocked(content)
	e.mutex.Unlock()
	if err != nil {
		return errors.Join(err, conn.Close())
	}
	s := e.newSession(conn)
	s.isUneven, s.donationCap = true, limit
	s.run(ctx, func() error { return s.initiateHandshake(swarm) })
	if errors.Is(s.cause, errFinished) {
		return nil
	}
	return s.cause
}

// CanDonate reports whether the ledger and the sessions allow Donate to make a swap with member.
func (e *Engine) CanDonate(member identity.MemberID, content wire.ContentID, limit DonationCap) bool {
	account, err := swap.DecodeAccount(e.config.Ledger.Get(member))
	e.mutex.Lock()
	defer e.mutex.Unlock()
	swarm := e.swarms[content]
	return err == nil && account.CanDonate() && e.sessions[member] == nil && !e.isRevoked(member) &&
		swarm != nil && e.hasDonationRoomLocked(swarm, limit)
}

// DonationRoom returns the unused part of limit. That is zero while the ledger may lack donations.
// Donations of swap.UnknownPack count against every pack.
func (e *Engine) DonationRoom(limit DonationCap) int64 {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.computeDonationRoomLocked(limit)
}

func (e *Engine) computeDonationRoomLocked(limit DonationCap) int64 {
	if e.isLedgerUnverifiedLocked(time.Now()) || e.config.Ledger.LossCount() > 0 {
		return 0
	}
	return max(0, limit.MaxBytes-limit.FormerBytes-e.donatedBytes[limit.Pack]-e.donatedBytes[swap.UnknownPack])
}

func (e *Engine) hasDonationRoomLocked(swarm *swarmState, limit DonationCap) bool {
	return e.computeDonationRoomLocked(limit) >= swap.ExtraPieceCount*int64(swarm.info.PieceSize)
}

// Donations counts the extra pieces of uneven swaps, over all content.
type Donations struct {
	// DonatedBytes includes the pieces that are offered or agreed and not yet sent.
	DonatedBytes          int64
	DonationReceivedBytes int64
}

// pairDonations is one account's term in the engine's sums.
type pairDonations struct {
	Donations
	pack swap.PackKey
}

func getDonations(account *swap.Account) pairDonations {
	return pairDonations{Donations{account.DonatedBytes(), account.ReceivedDonationBytes()}, account.DonationPack()}
}

func (e *Engine) replaceDonationsLocked(previous, current pairDonations) {
	e.donatedBytes[previous.pack] -= previous.DonatedBytes
	e.donatedBytes[current.pack] += current.DonatedBytes
	e.totals.DonatedBytes += current.DonatedBytes - previous.DonatedBytes
	e.totals.DonationReceivedBytes += current.DonationReceivedBytes - previous.DonationReceivedBytes
}

// countDonationsLocked brings the engine's sums up to date with the session's account. It skips a
// provisional account, because the next session starts from the ledger's record again.
func (s *session) countDonationsLocked() {
	if s.swaps.IsProvisional() {
		return
	}
	current := getDonations(&s.swaps.Account)
	s.engine.replaceDonationsLocked(s.countedDonations, current)
	s.countedDonations = current
}

// offerUnevenSwapLocked makes the donor's only request, once the swarm picks a piece.
func (s *session) offerUnevenSwapLocked(now time.Time) {
	if _, hasOffer := s.swaps.Offer(); hasOffer || !s.engine.hasDonationRoomLocked(s.swarm, s.donationCap) {
		s.startDrainLocked()
		return
	}
	if piece, ok := s.partner.Pick(now, false); ok {
		s.recordRequestLocked(s.swaps.RequestUnevenSwap(s.buildProposal(piece), s.donationCap.Pack), false)
		s.countDonationsLocked()
		s.startDrainLocked()
	}
}

// answerUnevenSwapLocked keeps the Partner until the recipient's piece is sent, so that the swarm can count it.
func (s *session) answerUnevenSwapLocked(now time.Time) {
	offer, hasOffer := s.swaps.Offer()
	isUnused := s.swaps.CanDonate()
	if isUnused && s.swaps.HasUnevenOffer() && s.swarm.Holds(offer) {
		for _, piece := range s.pickAllOrNoneLocked(now, 1+swap.ExtraPieceCount) {
			s.recordRequestLocked(s.swaps.RequestPiece(s.buildProposal(piece)))
		}
	}
	if (hasOffer || !isUnused) && s.stats.UnsentCount == 0 {
		s.startDrainLocked()
	}
}

func (s *session) pickAllOrNoneLocked(now time.Time, pieceCount int) (pieces []wire.PieceID) {
	for range pieceCount {
		piece, ok := s.partner.Pick(now, true)
		if !ok {
			for _, picked := range pieces {
				s.swarm.Release(picked)
			}
			return nil
		}
		pieces = append(pieces, piece)
	}
	return pieces
}
