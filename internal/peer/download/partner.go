package download

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"pollen/internal/peer/partners"
	"pollen/internal/peer/picker"
	"pollen/internal/peer/trade"
	"pollen/internal/protocol/completion"
	"pollen/internal/protocol/wire"
)

const (
	// A request of the partner may exceed this member's own depth by one swap plus 1/answerDepthDivisor of it, because the two estimates differ.
	answerDepthDivisor = 4
	// A pair's rate is averaged over the time of rateWindowPieceCount pieces. With fewer, each arrival looks like a burst.
	rateWindowPieceCount = 8
)

// partner is the swarm's record of one session. The engine writes stats, swarm.partnerSet
// writes record, and swarm.picker writes holdings.
type partner struct {
	swarm        *swarm
	stats        *trade.PartnerStats
	record       *partners.Partner
	holdings     *picker.Holdings // nil until the first announcement
	announcement announcement
	snapshotRate *rate.Limiter // nil until the partner replaces its bitmap
	receiveRate  completion.RateMeter
	meteredBytes int64 // the part of stats.ReceivedBytes that receiveRate has counted
	delivery     deliveryMeter
	isDeferred   bool // the last Pick left the missing pieces to faster partners

	announcedRetained []byte // the last outage.announcement that it was sent

	leg           *leg // nil unless the session is part of a barter
	acceptedCount int  // proposals
	barterSignals []byte
	proposalTime  time.Time // before which no barter is proposed

	urgentPieces []int // that open swaps have requested
	isSupplier   bool  // it has a missing urgent piece, or one of urgentPieces
	isWaitedFor  bool  // it is a supplier, or the download is at its first or last pieces
	// isPartnerWaiting is its claim that this member is its supplier. isWaitAnnounced is this member's last such claim.
	isPartnerWaiting, isWaitAnnounced bool
}

// Pick implements trade.Partner.
func (p *partner) Pick(now time.Time, isAnswer bool) (wire.PieceID, bool) {
	piece, ok := p.pickPiece(now, isAnswer)
	if ok || isAnswer {
		p.announcement.isForced = true // It shares the packet of the request or the refusal.
	}
	return wire.PieceID(piece), ok
}

func (p *partner) pickPiece(now time.Time, isAnswer bool) (piece int, ok bool) {
	s := p.swarm
	if p.holdings == nil || !p.hasBacklogRoom(isAnswer) || !s.isTrading() || !p.mayAgreeSwap() {
		return 0, false
	}
	if s.store.IsBacklogFull() {
		return 0, false // A refusal frees the partner at once, but a blocked write would stall it.
	}
	if !isAnswer && s.storeStatus.IsImporting {
		return 0, false // The piece may be on disk.
	}
	// The partner already downloads one of NeededCount pieces in each open swap.
	if !isAnswer && p.stats.OpenCount >= p.holdings.NeededCount() {
		return 0, false
	}
	if piece, ok = p.pickOverduePiece(now); ok {
		return piece, true
	}
	if p.isQueueFull(now, isAnswer) {
		return 0, false
	}
	if piece, ok = p.reserveAwaitedPiece(); ok {
		p.countSwap(piece)
		return piece, true
	}
	piece, ok = p.reservePiece()
	p.isDeferred = ok && p.wouldDelayCompletion(piece, p.stats.OpenCount)
	if p.isDeferred {
		s.picker.Release(piece)
		return 0, false
	}
	if ok {
		p.countSwap(piece)
	}
	return piece, ok
}

// isQueueFull reports whether the pair has enough open swaps. With a low buffer a supplier owes one urgent
// piece at a time, since a second would wait behind it while another supplier is free.
func (p *partner) isQueueFull(now time.Time, isAnswer bool) bool {
	if s := p.swarm; s.play.isBufferLow() && p.isSupplier {
		if len(p.urgentPieces) > 0 || s.picker.CountPickable(p.holdings, s.play.getNearRange()) > 0 {
			return len(p.urgentPieces) > 0
		}
	}
	depth := p.computeDepth(now)
	if isAnswer {
		depth += 1 + depth/answerDepthDivisor
	}
	return p.stats.OpenCount >= depth
}

// hasBacklogRoom has a higher limit for a pair that is waited for, whose swaps overtake the backlog.
func (p *partner) hasBacklogRoom(isAnswer bool) bool {
	if p.isSupplier || p.isPartnerWaiting {
		return p.swarm.countUnsent() < 2*p.swarm.answerBacklogLimit
	}
	return p.swarm.hasBacklogRoom(isAnswer)
}

// hasBacklogRoom reports whether one more piece may be added to the upload backlog.
func (s *swarm) hasBacklogRoom(isAnswer bool) bool {
	unsentCount := s.countUnsent()
	return unsentCount < s.backlogLimit || isAnswer && unsentCount < s.answerBacklogLimit
}

func (s *swarm) countUnsent() (unsentCount int) {
	for _, p := range s.unevenPartners {
		unsentCount += min(p.stats.UnsentCount, 1) // The other transfers are empty.
	}
	for _, p := range s.partners {
		unsentCount += p.stats.UnsentCount
	}
	return unsentCount
}

// computeDepth returns the number of open swaps that keeps the pair busy.
func (p *partner) computeDepth(now time.Time) int {
	rate := p.receiveRate.ReadRate(now, p.computeRateWindow())
	if len(p.swarm.partners) == 1 {
		rate = max(rate, p.swarm.buildParameters().UploadRate) // No other partner could deliver them sooner.
	}
	config := &p.swarm.config
	return partners.ComputeRequestDepth(rate, p.stats.AgreementDelay, p.swarm.partnerSet.Timers().Round, config.Header.PieceSize, !config.Uplink.IsMeasured())
}

// computeRateWindow returns the time constant of receiveRate. It is short until the uplink has been saturated, because the rate still grows.
func (p *partner) computeRateWindow() time.Duration {
	timers := p.swarm.partnerSet.Timers()
	if !p.swarm.config.Uplink.IsMeasured() {
		return timers.Starvation
	}
	seconds := min(rateWindowPieceCount*p.estimatePieceSeconds(), timers.Rotation.Seconds())
	return max(time.Duration(seconds*float64(time.Second)), timers.Starvation)
}

// ShouldDrain implements trade.Partner.
func (p *partner) ShouldDrain(now time.Time) bool {
	return !p.swarm.mayTradeWith(p.stats.Member) || p.leg == nil && p.swarm.partnerSet.ShouldDrop(now, p.record)
}

func (p *partner) updateRecord(now time.Time) {
	p.receiveRate.AddBytes(now, p.stats.ReceivedBytes-p.meteredBytes, p.computeRateWindow())
	p.meteredBytes = p.stats.ReceivedBytes
	tradable := p.stats.OpenCount > 0 || p.holdings != nil && p.holdings.PickableCount() > 0 && p.holdings.NeededCount() > 0
	p.delivery.advanceTime(now, p.stats.OpenCount > 0 || tradable && !p.isDeferred)
	if p.holdings != nil {
		p.record.SetNeed(p.swarm.picker.Held().Len()-p.holdings.Count(), tradable)
		p.record.SetOutlasting(p.swarm.picker.IsOutlastedBy(p.holdings))
	}
	p.swarm.partnerSet.Observe(now, p.record, tradable && p.mayAgreeSwap(), p.stats.ReceivedBytes)
}

// mayAgreeSwap reports whether the quota and the reserve permit another swap.
func (p *partner) mayAgreeSwap() bool {
	set, missingCount := p.swarm.partnerSet, p.swarm.picker.MissingCount()
	return set.MayTrade(p.record) && (missingCount == 0 || set.CountAllowedSwaps(p.record, missingCount) > 0)
}

// Remove implements trade.Partner.
func (p *partner) Remove() {
	s := p.swarm
	s.partners = slices.DeleteFunc(s.partners, func(other *partner) bool { return other == p })
	p.dropLeg()
	s.partnerSet.Remove(p.record)
	if p.holdings != nil {
		s.picker.RemovePartner(p.holdings)
	}
}
