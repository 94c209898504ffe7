package audit

import (
	"pollen/internal/platform/trace"
	"pollen/internal/protocol/identity"
)

// halfKey identifies one half of a swap. A resent half has the same key.
type halfKey struct {
	pieceKey
	sequence uint64
	partner  identity.MemberID
}

type halfFlags uint8

const (
	halfRequested halfFlags = 1 << iota
	halfAgreed
	halfSent
	halfReceived
)

type halfState struct {
	flags halfFlags
	// device is the one on which the half last entered the pair balance. Another
	// device cannot resume the half, so there the same key is a new one.
	device uint16
}

// applySwapEvent checks the pair bound and the trade rule.
func (h *history) applySwapEvent(event trace.Event) {
	key := halfKey{pieceKey{event.Content, event.Piece}, event.Sequence, event.Partner}
	switch event.Kind {
	case trace.SwapRequested:
		if h.markHalf(key, halfRequested) && h.pieces[key.pieceKey]&pieceHeld != 0 {
			h.addSwapViolation(TradeRule, key, "requested while held")
		}
	case trace.SwapAgreed:
		h.agreeSwap(key, event.OtherPiece)
	case trace.BlockSent:
		if h.countHalf(key, halfSent) {
			h.givePiece(key)
		}
	case trace.PieceReceived:
		if h.countHalf(key, halfReceived) {
			h.balances[key.partner]--
		}
	default:
	}
}

// markHalf sets flag on a half and reports whether it was clear.
func (h *history) markHalf(key halfKey, flag halfFlags) bool {
	state := h.halves[key]
	h.halves[key] = halfState{state.flags | flag, state.device}
	return state.flags&flag == 0
}

// countHalf sets flag on a half and reports whether that changes the balance.
func (h *history) countHalf(key halfKey, flag halfFlags) bool {
	state := h.halves[key]
	counted := halfState{state.flags | flag, h.device}
	h.halves[key] = counted
	return counted != state
}

func (h *history) agreeSwap(given halfKey, takenPiece uint64) {
	taken := given
	taken.piece = takenPiece
	if !h.markHalf(given, halfAgreed) {
		return
	}
	if !h.canGive(given.pieceKey) && !h.wasHeldInOlderVersion(given.pieceKey) {
		h.addSwapViolation(TradeRule, given, "agreed to give while not held")
	}
	if h.halves[taken].flags&halfRequested == 0 {
		h.addSwapViolation(TradeRule, taken, "agreed to take without a request")
	}
}

// canGive allows for pieces that were damaged, or expired from the live stream,
// between the decision and its event.
func (h *history) canGive(key pieceKey) bool {
	if _, isPack := h.packs[key.content]; isPack && !h.corrupted {
		return h.pieces[key]&pieceHeld != 0
	}
	return h.pieces[key]&pieceEverHeld != 0
}

// wasHeldInOlderVersion allows for an agreement that a handshake reveals after a
// correction and a restart, before the piece is restored for sending.
func (h *history) wasHeldInOlderVersion(key pieceKey) bool {
	return key.content != h.newestContent && h.pieces[key]&pieceEverHeld != 0
}

func (h *history) givePiece(key halfKey) {
	h.result.GivenCount++
	h.raiseBalance(key)
	if !h.canGive(key.pieceKey) {
		h.addSwapViolation(Integrity, key, "sent while not held")
	}
}

// getMirroredFlags returns h's view of a half that is key in the trace of owner.
func (h *history) getMirroredFlags(key halfKey, owner identity.MemberID) halfFlags {
	key.partner = owner
	return h.halves[key].flags
}

// checkHalves checks that every piece sent was half of an agreed swap and,
// where the partner's trace is on this machine, that both traces agree.
func (h *history) checkHalves(histories historyMap) {
	for key, state := range h.halves {
		if state.flags&(halfSent|halfAgreed) == halfSent {
			h.addSwapViolation(TradeRule, key, "sent without an agreement")
		}
		partner := histories[key.partner]
		if partner == nil {
			continue
		}
		partnerFlags := partner.getMirroredFlags(key, h.member.ID)
		if state.flags&halfSent != 0 {
			h.result.CrossCheckedCount++
			if partnerFlags&halfRequested == 0 {
				h.addSwapViolation(TradeRule, key, "sent, but the partner never requested it")
			}
		}
		if state.flags&halfReceived != 0 && partnerFlags&halfSent == 0 {
			h.addSwapViolation(PairBound, key, "credited, but the partner never sent it")
		}
	}
}

func (h *history) addSwapViolation(rule Rule, key halfKey, problem string) {
	h.addViolation(rule, "piece %d in swap %d with member %d: %s", key.piece, key.sequence, key.partner, problem)
}
