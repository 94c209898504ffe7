package download

import (
	"time"

	"pollen/internal/peer/partners"
	"pollen/internal/peer/picker"
	"pollen/internal/peer/swap"
	"pollen/internal/peer/trade"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// partner is a Download's state for one session. Download.mutex guards it.
type partner struct {
	download     *Download
	member       identity.MemberID
	record       *partners.Partner
	holdings     *picker.Holdings // nil until the first announcement
	announcement announcement
	load         trade.Load
	receiveRate  rateMeter
	delivery     deliveryMeter
	isDeferred   bool // the last Pick left the missing pieces to faster partners
}

// Pick implements trade.Partner.
func (p *partner) Pick(now time.Time, load trade.Load) (wire.PieceID, bool) {
	d := p.download
	d.mutex.Lock()
	defer d.mutex.Unlock()
	piece, ok := p.pickPiece(now, load)
	if ok {
		d.backlogCount++
	}
	if ok || load.Answering {
		p.announcement.isForced = true // It shares the packet of the request or the refusal.
	}
	return wire.PieceID(piece), ok
}

func (p *partner) pickPiece(now time.Time, load trade.Load) (piece int, ok bool) {
	d := p.download
	if p.holdings == nil || !d.hasBacklogRoom(load.Answering) || !d.isTrading() || !d.partnerSet.MayTrade(p.record) {
		return 0, false
	}
	if !load.Answering && d.storeStatus.IsImporting {
		return 0, false // The piece may be on disk.
	}
	// The partner is already taking one needed piece in each open swap.
	if !load.Answering && load.OpenCount >= min(p.holdings.NeededCount(), p.computeDepth(now)) {
		return 0, false
	}
	if p.isDeferred = p.wouldDelayCompletion(load.OpenCount); p.isDeferred {
		return 0, false
	}
	return d.picker.Pick(p.holdings)
}

// hasBacklogRoom reports whether one more piece may be promised.
func (d *Download) hasBacklogRoom(isAnswer bool) bool {
	return d.backlogCount < d.backlogLimit || isAnswer && d.backlogCount < d.answerBacklogLimit
}

// computeDepth returns the number of open swaps that keeps the pair busy: those
// in flight, plus those that will finish while the next ones are being agreed.
// More would only tie pieces to a partner that may be slow to deliver them.
func (p *partner) computeDepth(now time.Time) int {
	timers := p.download.partnerSet.Timers()
	leadTime := p.load.AgreementDelay + 2*timers.Round
	rate := p.receiveRate.readRate(now, timers.Starvation)
	if len(p.download.partners) == 1 {
		rate = max(rate, p.download.describeJob().UploadRate) // No other partner could deliver them sooner.
	}
	leadBytes := rate * leadTime.Seconds()
	return swap.MaxBalance + int(2*leadBytes)/p.download.config.Header.PieceSize
}

// ShouldRetire implements trade.Partner.
func (p *partner) ShouldRetire(now time.Time, load trade.Load) bool {
	d := p.download
	d.mutex.Lock()
	defer d.mutex.Unlock()
	p.receiveRate.addBytes(now, load.ReceivedBytes-p.load.ReceivedBytes, d.partnerSet.Timers().Starvation)
	p.load = load
	d.backlogCount += load.UnsentCount
	return !d.isTrading() || d.partnerSet.ShouldDrop(now, p.record)
}

// updateRecord requires Download.mutex.
func (p *partner) updateRecord(now time.Time) {
	tradable := p.load.OpenCount > 0 || p.holdings != nil && p.holdings.PickableCount() > 0 && p.holdings.NeededCount() > 0
	p.delivery.advanceTime(now, p.load.OpenCount > 0 || tradable && !p.isDeferred)
	p.download.partnerSet.Observe(now, p.record, tradable && p.download.partnerSet.MayTrade(p.record), p.load.ReceivedBytes)
}

// Remove implements trade.Partner.
func (p *partner) Remove(time.Time) {
	d := p.download
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.partners, p)
	d.partnerSet.Remove(p.record)
	if p.holdings != nil {
		d.picker.RemovePartner(p.holdings)
	}
}
