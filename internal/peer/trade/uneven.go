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

// Donate offers the member at conn one uneven swap of content, unless Totals.DonatedBytes would
// then exceed capBytes. It returns, having closed conn, when the session ends or ctx is done.
// The error is nil after an orderly end, also if the two found nothing to swap.
func (e *Engine) Donate(ctx context.Context, conn Conn, content wire.ContentID, capBytes int64) error {
	e.mutex.Lock()
	swarm, err := e.findSwarmLocked(content)
	e.mutex.Unlock()
	if err != nil {
		return errors.Join(err, conn.Close())
	}
	s := e.newSession(conn)
	s.isUneven, s.donationCap = true, capBytes
	s.run(ctx, func() error { return s.initiateHandshake(swarm) })
	if errors.Is(s.cause, errFinished) {
		return nil
	}
	return s.cause
}

// CanDonate reports whether the ledger and the sessions allow Donate to make a swap with member.
func (e *Engine) CanDonate(member identity.MemberID, content wire.ContentID, capBytes int64) bool {
	account, err := swap.DecodeAccount(e.config.Ledger.Get(member))
	e.mutex.Lock()
	defer e.mutex.Unlock()
	swarm := e.swarms[content]
	return err == nil && account.CanDonate() && e.sessions[member] == nil && !e.isRevoked(member) &&
		swarm != nil && e.hasDonationRoomLocked(swarm, capBytes)
}

// DonationRoom returns the unused part of capBytes. That is zero while the ledger may lack donations.
func (e *Engine) DonationRoom(capBytes int64) int64 {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.computeDonationRoomLocked(capBytes)
}

func (e *Engine) computeDonationRoomLocked(capBytes int64) int64 {
	if e.isLedgerUnverifiedLocked(time.Now()) || e.config.Ledger.LossCount() > 0 {
		return 0
	}
	return max(0, capBytes-e.totals.DonatedBytes)
}

func (e *Engine) hasDonationRoomLocked(swarm *swarmState, capBytes int64) bool {
	return e.computeDonationRoomLocked(capBytes) >= swap.ExtraPieceCount*int64(swarm.info.PieceSize)
}

// Donations counts the extra pieces of uneven swaps, over all content.
type Donations struct {
	// DonatedBytes includes the pieces that are offered or agreed and not yet sent.
	DonatedBytes          int64
	DonationReceivedBytes int64
}

func getDonations(account *swap.Account) Donations {
	return Donations{account.DonatedBytes(), account.ReceivedDonationBytes()}
}

func (d *Donations) replaceTerm(previous, current Donations) {
	d.DonatedBytes += current.DonatedBytes - previous.DonatedBytes
	d.DonationReceivedBytes += current.DonationReceivedBytes - previous.DonationReceivedBytes
}

// countDonationsLocked brings the engine's totals up to date with the session's account.
func (s *session) countDonationsLocked() {
	current := getDonations(&s.swaps.Account)
	s.engine.totals.replaceTerm(s.countedDonations, current)
	s.countedDonations = current
}

// offerUnevenSwapLocked makes the donor's only request, once the swarm picks a piece.
func (s *session) offerUnevenSwapLocked(now time.Time) {
	if _, hasOffer := s.swaps.Offer(); hasOffer || !s.engine.hasDonationRoomLocked(s.swarm, s.donationCap) {
		s.startDrainLocked()
		return
	}
	if piece, ok := s.partner.Pick(now, false); ok {
		s.recordRequestLocked(s.swaps.RequestUnevenSwap(s.buildProposal(piece)), false)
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
