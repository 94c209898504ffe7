package download

import (
	"slices"
	"time"

	"pollen/internal/peer/entry"
	"pollen/internal/peer/swap"
	"pollen/internal/peer/trade"
	"pollen/internal/protocol/wire"
)

// maxAcceptedCount bounds how long a partner that never delivers can keep a piece reserved.
const maxAcceptedCount = 3

// leg is one session's part in a barter (package entry). Both sides have one, from the newcomer's proposal on.
type leg struct {
	// taken is the piece whose fragments this side takes. It is reserved unless the leg is a newcomer's.
	taken *collection
	// given is nil unless this side is the newcomer.
	given      *collection
	isAccepted bool
	// swapCount of fragmentCount swaps are requested. takenOffset is 1 for the piece of the seed.
	swapCount, fragmentCount, takenOffset int
	start                                 time.Time
}

// isOver reports whether the leg is overdue, or the newcomer's partner has its piece or lacks no other.
func (l *leg) isOver(now time.Time, missingCount int) bool {
	isOverdue := now.Sub(l.start) > entry.ComputeTimeout(l.swapCount)
	return isOverdue || l.given == nil && (l.taken.isWritten.Load() || missingCount == 0)
}

// IsBartering implements trade.BarteringPartner.
func (p *partner) IsBartering() bool { return p.leg != nil && p.leg.swapCount < p.leg.fragmentCount }

// PickFragment implements trade.BarteringPartner.
func (p *partner) PickFragment(_ time.Time, offer wire.PieceID) (trade.EntrySwap, bool) {
	l := p.leg
	taken, index := l.taken, l.takenOffset+l.swapCount
	switch isAnswer := offer != swap.NoPiece; {
	case l.given != nil && (isAnswer || l.given.countHeld() <= l.swapCount), l.given == nil && !isAnswer:
		return trade.EntrySwap{}, false
	case isAnswer && !p.swarm.holdsFragment(offer), !p.swarm.isTrading(),
		index < l.fragmentCount && p.swarm.picker.Held().Has(taken.piece): // A resumed swap or a rescue has brought it.
		p.endLeg()
		return trade.EntrySwap{}, false
	case index == l.fragmentCount: // The seed has left the newcomer one ahead, so it takes a fragment of any other piece.
		spare, ok := p.swarm.picker.FindPickable(p.holdings, func(piece int) bool { return p.swarm.config.Header.CountFragments(piece) > 0 })
		if !ok {
			p.endLeg()
			return trade.EntrySwap{}, false
		}
		taken, index = p.swarm.newCollection(spare), 0
	}
	picked := trade.EntrySwap{Download: wire.NewFragmentID(taken.piece, index), Storage: fragmentStorage{taken, l.given}}
	if l.given != nil {
		picked.Upload = l.given.copyForRecord(l.swapCount)
	}
	l.swapCount++
	return picked, true
}

func (s *swarm) holdsFragment(fragment wire.PieceID) bool {
	piece, index := fragment.SplitFragment()
	return s.picker.Held().Has(piece) && index < s.config.Header.CountFragments(piece)
}

// applyBarterSignal ignores an answer about another piece, which belongs to an earlier proposal.
func (p *partner) applyBarterSignal(signal uint64, piece int) {
	switch l := p.leg; {
	case signal == barterProposed && !p.acceptProposal(piece):
		p.announceBarter(barterEnded, piece)
	case signal == barterProposed:
		p.announceBarter(barterAccepted, piece)
	case l == nil || l.getSoldPiece() != piece:
	case signal == barterAccepted:
		l.isAccepted = true
	default:
		p.dropLeg()
	}
}

// getSoldPiece returns the piece that the newcomer gives, which names the leg in both directions.
func (l *leg) getSoldPiece() int {
	if l.given != nil {
		return l.given.piece
	}
	return l.taken.piece
}

// acceptProposal reserves piece. It barters only as a pair's first swaps, so that no piece can be sold twice to one member.
func (p *partner) acceptProposal(piece int) bool {
	s := p.swarm
	fragmentCount := s.config.Header.CountFragments(piece)
	isNewcomer := p.leg == nil && p.stats.IsNewPair && p.holdings.Count() == 0 && p.acceptedCount < maxAcceptedCount
	canWait := piece >= s.config.Header.TablePieceCount() && !s.urgency.pieces.Has(piece) && !s.picker.HeldOrSkipped().Has(piece)
	hasRoom := s.isTrading() && !s.storeStatus.IsImporting && entry.MayAccept(s.picker.MissingCount(), s.countLegs())
	if !isNewcomer || !hasRoom || !canWait || fragmentCount == 0 || !s.picker.Reserve(piece) {
		return false
	}
	p.acceptedCount++
	p.leg = &leg{taken: s.newCollection(piece), isAccepted: true, fragmentCount: fragmentCount, start: time.Now()}
	return true
}

func (s *swarm) countLegs() (legCount int) {
	for _, p := range s.partners {
		if p.leg != nil {
			legCount++
		}
	}
	return legCount
}

// endLeg also tells the partner.
func (p *partner) endLeg() {
	if p.IsBartering() {
		p.announceBarter(barterEnded, p.leg.getSoldPiece())
	}
	p.dropLeg()
}

// dropLeg leaves an open swap to finish.
func (p *partner) dropLeg() {
	if l := p.leg; l != nil && l.given == nil {
		p.swarm.releaseCollection(l.taken)
	}
	p.leg, p.proposalTime = nil, time.Now().Add(entry.RetryDelay)
	p.swarm.config.Engine.Wake()
}

func (s *swarm) releaseCollection(c *collection) {
	if !c.isWritten.Load() {
		s.picker.Release(c.piece)
	}
}

// planBarters ends the legs that are finished or overdue, and advances this member's own barter.
func (s *swarm) planBarters(now time.Time) {
	for _, p := range s.partners {
		if p.leg != nil && p.leg.isOver(now, s.picker.MissingCount()) {
			p.endLeg()
		}
	}
	switch b := s.newcomer.barter; {
	case b == nil:
		s.proposeBarter(now)
	case slices.ContainsFunc(b.partners[:], func(p *partner) bool { return p.leg == nil }) || b.isFinished():
		s.endBarter()
	default:
		s.requestSeed(b)
	}
}

var _ trade.BarteringPartner = (*partner)(nil)
