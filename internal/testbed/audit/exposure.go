package audit

import (
	"cmp"
	"maps"
	"time"

	"pollen/internal/protocol/trace"
)

// The exposure limit, which is deliberately not shared with the swap code.
const (
	strangerExposureBytes = 16 << 10
	exposureDivisor       = 8
)

// exposure is the account in bytes of one partner.
type exposure struct {
	// unpaid holds, by swap number, the swaps whose taken transfer has not arrived whole.
	unpaid         map[uint64]swapOffsets
	lastPaid       uint64
	deliveredBytes int
	// extraBytes is the part of deliveredBytes for which nothing was to be sent.
	extraBytes int
	payments   []payment // until the last disk fault
}

// payment is a change of exposure.lastPaid.
type payment struct {
	time     time.Time
	sequence uint64
}

// swapOffsets holds the highest offset reached in each transfer, so a resent block counts once.
type swapOffsets struct{ sent, received int }

// applyExposureEvent checks the exposure limit at every block sent.
func (h *history) applyExposureEvent(event trace.Event) {
	if event.Kind != trace.BlockSent && event.Kind != trace.BlockReceived && event.Kind != trace.PieceReceived {
		return
	}
	account, end := h.getExposure(event), int(event.Offset+event.Length)
	// An extra piece is paid for together with the first piece of its swap.
	paidSequence := cmp.Or(h.donor.mutualSequences[swapKey{event.Content, event.Sequence, event.Partner}], event.Sequence)
	switch {
	case paidSequence <= account.lastPaid: // This includes a swap that a crash has made the pair repeat.
	case event.Kind == trace.BlockSent:
		account.advanceSwap(event.Sequence, swapOffsets{sent: end})
		if actual, limit := account.sumUnpaidBytes()-account.extraBytes, strangerExposureBytes+account.deliveredBytes/exposureDivisor; actual > limit {
			h.addViolation(Exposure, "sent member %d %d bytes more than it received, in swap %d; the limit is %d",
				event.Partner, actual, event.Sequence, limit)
		}
	case event.Kind == trace.BlockReceived:
		account.advanceSwap(event.Sequence, swapOffsets{received: end})
	default:
		account.deliveredBytes += account.unpaid[event.Sequence].received
		if h.transfers[transferKey{pieceKey{event.Content, noPiece}, event.Sequence, event.Partner}].flags&transferAgreed != 0 {
			account.extraBytes += account.unpaid[event.Sequence].received
		}
		account.lastPaid = event.Sequence
		maps.DeleteFunc(account.unpaid, func(sequence uint64, _ swapOffsets) bool {
			return sequence == event.Sequence || h.donor.mutualSequences[swapKey{event.Content, sequence, event.Partner}] == event.Sequence
		})
		if h.hasLaterDiskFault() {
			account.payments = append(account.payments, payment{h.now, event.Sequence})
		}
	}
}

func (h *history) getExposure(event trace.Event) *exposure {
	if h.exposures[event.Partner] == nil {
		h.exposures[event.Partner] = &exposure{unpaid: map[uint64]swapOffsets{}}
	}
	return h.exposures[event.Partner]
}

// resetExposures runs at a wipe or rollback: unlike the pair bound, the limit holds for one ledger.
// A pair in which both sides lost records reuses the swap numbers after the snapshot.
func (h *history) resetExposures(fault DiskFault) {
	for _, account := range h.exposures {
		clear(account.unpaid)
		account.lastPaid = 0
		for _, paid := range account.payments {
			if !paid.time.After(fault.SnapshotTime) {
				account.lastPaid = paid.sequence
			}
		}
		account.payments = append(account.payments, payment{fault.Time, account.lastPaid})
	}
}

func (e *exposure) advanceSwap(sequence uint64, reached swapOffsets) {
	offsets := e.unpaid[sequence]
	e.unpaid[sequence] = swapOffsets{max(offsets.sent, reached.sent), max(offsets.received, reached.received)}
}

func (e *exposure) sumUnpaidBytes() (byteCount int) {
	for _, offsets := range e.unpaid {
		byteCount += offsets.sent - offsets.received
	}
	return byteCount
}
