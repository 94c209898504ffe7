package audit

import (
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/trace"
)

// transferKey identifies one transfer of a swap. A resent transfer has the same key.
type transferKey struct {
	pieceKey
	sequence uint64
	partner  identity.MemberID
}

type transferFlags uint8

const (
	transferRequested transferFlags = 1 << iota
	transferAgreed
	transferSent
	transferReceived
)

type transferState struct {
	flags transferFlags
	// device is the one on which the transfer last entered the pair balance. Another
	// device cannot resume the transfer, so there the same key is a new one.
	device uint16
}

// applySwapEvent checks the pair bound and the trade rule.
func (h *history) applySwapEvent(event trace.Event) {
	key := transferKey{pieceKey{event.Content, event.Piece}, event.Sequence, event.Partner}
	switch event.Kind {
	case trace.SwapRequested:
		h.requestTimes[key] = h.now
		if h.markTransfer(key, transferRequested) && h.pieces[key.pieceKey]&pieceHeld != 0 {
			h.addSwapViolation(TradeRule, key, "requested while held")
		}
	case trace.SwapAgreed:
		h.agreeSwap(key, event.OtherPiece)
	case trace.BlockSent:
		if h.countTransfer(key, transferSent) {
			h.givePiece(key)
		}
	case trace.PieceReceived:
		if h.countTransfer(key, transferReceived) {
			h.balances[key.partner]--
		}
	default:
	}
}

// markTransfer sets flag on a transfer and reports whether it was clear.
func (h *history) markTransfer(key transferKey, flag transferFlags) bool {
	state := h.transfers[key]
	h.transfers[key] = transferState{state.flags | flag, state.device}
	return state.flags&flag == 0
}

// countTransfer sets flag on a transfer and reports whether that changes the balance.
func (h *history) countTransfer(key transferKey, flag transferFlags) bool {
	state := h.transfers[key]
	counted := transferState{state.flags | flag, h.device}
	h.transfers[key] = counted
	return counted != state
}

func (h *history) agreeSwap(given transferKey, takenPiece uint64) {
	taken := given
	taken.piece = takenPiece
	requestTime := h.requestTimes[taken]
	delete(h.requestTimes, taken)
	if !h.markTransfer(given, transferAgreed) {
		return
	}
	if given.piece != noPiece && !h.canGive(given.pieceKey) && !h.wasHeldWhenRequested(given.pieceKey, requestTime) {
		h.addSwapViolation(TradeRule, given, "agreed to give while not held")
	}
	if taken.piece != noPiece && h.transfers[taken].flags&transferRequested == 0 {
		h.addSwapViolation(TradeRule, taken, "agreed to take without a request")
	}
}

// canGive allows for pieces that were damaged, or expired from the live stream,
// between the decision and its event.
func (h *history) canGive(key pieceKey) bool {
	if key.isFragment() {
		return h.fragments[key] || h.canGive(key.getWholePiece())
	}
	if _, isPack := h.packs[key.content]; isPack && !h.corrupted {
		return h.pieces[key]&pieceHeld != 0
	}
	return h.pieces[key]&pieceEverHeld != 0
}

// wasHeldWhenRequested allows for a partner's answer that crosses a removal, or that a handshake reveals
// after a rollback, or after a restart that has not opened the version: it is superseded, or the member has left its group.
func (h *history) wasHeldWhenRequested(key pieceKey, requestTime time.Time) bool {
	if lossTime, isLost := h.lossTimes[key]; isLost && !requestTime.After(lossTime) {
		return true
	}
	isSuperseded := key.content != h.getPackState(key.content).newestContent
	isEarlierRequest := !requestTime.IsZero() && requestTime.Before(h.processStart)
	return (isSuperseded || isEarlierRequest) && h.pieces[key]&pieceExpected != 0
}

func (h *history) givePiece(key transferKey) {
	h.result.GivenCount++
	h.raiseBalance(key)
	h.countExtraPiece(key)
	if !h.canGive(key.pieceKey) {
		h.addSwapViolation(Integrity, key, "sent while not held")
	}
}

// getMirroredFlags returns h's view of a transfer that is key in the trace of owner.
func (h *history) getMirroredFlags(key transferKey, owner identity.MemberID) transferFlags {
	key.partner = owner
	return h.transfers[key].flags
}

// checkTransfers checks that every piece sent was part of an agreed swap and,
// where the partner's trace is on this machine, that both traces agree.
func (h *history) checkTransfers(histories historyMap) {
	for key, state := range h.transfers {
		if state.flags&(transferSent|transferAgreed) == transferSent {
			h.addSwapViolation(TradeRule, key, "sent without an agreement")
		}
		partner := histories[key.partner]
		if partner == nil {
			continue
		}
		partnerFlags := partner.getMirroredFlags(key, h.member.ID)
		if state.flags&transferSent != 0 {
			h.result.CrossCheckedCount++
			if partnerFlags&transferRequested == 0 {
				h.addSwapViolation(TradeRule, key, "sent, but the partner never requested it")
			}
		}
		if state.flags&transferReceived != 0 && partnerFlags&transferSent == 0 {
			h.addSwapViolation(PairBound, key, "credited, but the partner never sent it")
		}
	}
}

func (h *history) addSwapViolation(rule Rule, key transferKey, problem string) {
	h.addViolation(rule, "piece %d in swap %d with member %d: %s", key.piece, key.sequence, key.partner, problem)
}
