package audit

import "pollen/internal/protocol/trace"

// The number of a fragment in a trace, and its size. They are deliberately not shared with the product.
const (
	fragmentTag, fragmentTagShift, fragmentIndexBits = 0xfe, 56, 16
	fragmentBytes                                    = 4 << 10
)

func (k pieceKey) isFragment() bool { return k.piece>>fragmentTagShift == fragmentTag }

// getWholePiece returns the piece that a fragment is part of.
func (k pieceKey) getWholePiece() pieceKey {
	return pieceKey{k.content, k.piece % (1 << fragmentTagShift) >> fragmentIndexBits}
}

// applyFragmentEvent checks entry swaps. A member holds a fragment if it holds its piece, or has verified or restored it in this process.
func (h *history) applyFragmentEvent(event trace.Event) {
	key := pieceKey{event.Content, event.Piece}
	switch {
	case event.Kind == trace.ProcessStarted:
		clear(h.fragments)
	case event.Kind == trace.PieceAssembled:
		h.assemblePiece(key, event.Length)
	case event.Kind == trace.SwapAgreed && key.isFragment() != (pieceKey{event.Content, event.OtherPiece}).isFragment():
		h.addViolation(TradeRule, "agreed to swap a fragment for a piece, in swap %d with member %d", event.Sequence, event.Partner)
	case !key.isFragment():
	case event.Kind == trace.PieceReceived, event.Kind == trace.PieceGranted:
		h.fragments[key] = true
	case event.Kind == trace.FragmentRestored:
		if h.fragments[key] = true; h.pieces[key]&pieceVerified == 0 {
			h.addViolation(Integrity, "restored a fragment of piece %d that never arrived verified", key.getWholePiece().piece)
		}
	case event.Kind == trace.SwapRequested && h.pieces[key.getWholePiece()]&(pieceHeld|pieceKept) == pieceHeld:
		h.addViolation(TradeRule, "requested a fragment of piece %d while held", key.getWholePiece().piece)
	}
}

func (h *history) assemblePiece(key pieceKey, length uint32) {
	for index := range uint64(length+fragmentBytes-1) / fragmentBytes {
		if !h.fragments[pieceKey{key.content, fragmentTag<<fragmentTagShift | key.piece<<fragmentIndexBits | index}] {
			h.addViolation(Integrity, "assembled piece %d without its fragment %d", key.piece, index)
			return
		}
	}
	h.pieces[key] |= pieceVerified
	h.result.AssembledCount++
}
