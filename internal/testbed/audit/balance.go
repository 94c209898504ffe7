package audit

import (
	"slices"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/trace"
)

// promisedPairBound is deliberately not shared with the swap code.
const promisedPairBound = 2

// excess is a transfer that raised a pair balance above promisedPairBound.
type excess struct {
	transferKey
	time        time.Time
	balance     int
	lostBalance int // the pair's entry in history.lostBalances at that time
}

func (h *history) raiseBalance(key transferKey) {
	h.balances[key.partner]++
	balance := h.balances[key.partner]
	h.result.MaxPairImbalance = max(h.result.MaxPairImbalance, balance)
	if balance > promisedPairBound {
		h.excesses = append(h.excesses, excess{key, h.now, balance, h.lostBalances[key.partner]})
	}
}

// applyRollbackEvent records the swaps that the member agrees between a rollback and
// its detection. A rollback that stays undetected past its deadline excuses nothing.
func (h *history) applyRollbackEvent(event trace.Event) {
	switch {
	case h.detectionDeadline.IsZero():
	case h.now.After(h.detectionDeadline):
		clear(h.undetectedAgreements)
	case event.Kind == trace.HistoryLost:
		h.detectionDeadline = time.Time{}
	case event.Kind == trace.SwapAgreed:
		h.undetectedAgreements[event.Partner] = append(h.undetectedAgreements[event.Partner], h.now)
	}
}

// checkExcesses adds a violation for every excess but the residual case.
func (h *history) checkExcesses(histories historyMap) {
	for _, e := range h.excesses {
		if partner := histories[e.partner]; partner != nil && h.isResidualExcess(e, partner) {
			h.result.ResidualExcessCount++
		} else {
			h.addViolationAt(e.time, PairBound, "gave member %d %d pieces more than it received, in swap %d", e.partner, e.balance, e.sequence)
		}
	}
}

// isResidualExcess recognizes the one case that the promise excludes: both members lost
// swaps of this pair, and then agreed another while a rollback of either was undetected.
// Each such loss of the giver's can add at most promisedPairBound to the balance, and only as much as it was ahead then.
func (h *history) isResidualExcess(e excess, partner *history) bool {
	followsBothLosses := func(agreed time.Time) bool {
		return !agreed.After(e.time) && h.countHistoryLosses(e.partner, agreed) > 0 && partner.countHistoryLosses(h.member.ID, agreed) > 0
	}
	agreements := slices.Concat(h.undetectedAgreements[e.partner], partner.undetectedAgreements[h.member.ID])
	limit := promisedPairBound + min(e.lostBalance, promisedPairBound*h.countHistoryLosses(e.partner, e.time))
	return e.balance <= limit && slices.ContainsFunc(agreements, followsBothLosses)
}

func (h *history) recordSwapTime(event trace.Event) {
	isSwapEvent := event.Kind >= trace.SwapRequested && event.Kind <= trace.PieceReceived
	if isSwapEvent && h.hasLaterDiskFault() {
		h.swapTimes[event.Partner] = append(h.swapTimes[event.Partner], h.now)
	}
}

// countHistoryLosses returns the number of wipes and rollbacks before end that discarded
// any part of a swap with partner.
func (h *history) countHistoryLosses(partner identity.MemberID, end time.Time) (count int) {
	for _, fault := range h.member.DiskFaults {
		if fault.Time.Before(end) && slices.ContainsFunc(h.swapTimes[partner], fault.discardsWrite) {
			count++
		}
	}
	return count
}

// hasStoredSwap reports whether the disk had any part of a swap just before a fault at faultTime.
func (h *history) hasStoredSwap(faultTime time.Time) bool {
	for _, swapTimes := range h.swapTimes {
		for _, swapTime := range swapTimes {
			discardsSwap := func(fault DiskFault) bool { return fault.Time.Before(faultTime) && fault.discardsWrite(swapTime) }
			if !slices.ContainsFunc(h.member.DiskFaults, discardsSwap) {
				return true
			}
		}
	}
	return false
}

// discardsWrite reports whether f undoes a write at writeTime. The SnapshotTime of a wipe is zero.
func (f DiskFault) discardsWrite(writeTime time.Time) bool {
	return f.Kind != DiskCorrupted && !writeTime.Before(f.SnapshotTime) && writeTime.Before(f.Time)
}
