package audit

import (
	"slices"
	"time"

	"pollen/internal/protocol/trace"
)

type pieceKey struct{ content, piece uint64 }

type pieceFlags uint8

const (
	pieceVerified pieceFlags = 1 << iota // arrived whole and verified at some time
	pieceEverHeld
	pieceHeld
	pieceExpected // held when an earlier process ended, and not yet restored
	// pieceKept marks a piece taken from an earlier version. Nothing had reserved
	// it, so a request for it may already have been under way.
	pieceKept
	pieceDiscarded // held, and then lost in a wipe or a rollback, until its store opens
	pieceRemoved   // deleted at the member's request, and not held since
)

// applyPieceEvent checks the integrity promise and the reports of completion.
func (h *history) applyPieceEvent(event trace.Event) {
	key := pieceKey{event.Content, event.Piece}
	_, isPack := h.packs[event.Content]
	switch event.Kind {
	case trace.ProcessStarted:
		h.restartProcess()
	case trace.PieceReceived, trace.PieceGranted:
		h.pieces[key] |= pieceVerified
	case trace.PieceRestored:
		h.restorePieces(event)
	case trace.StoreOpened:
		h.openStore(event)
	case trace.PieceHeld:
		// A live piece may also be computed from the other pieces of its chunk.
		if isPack && h.pieces[key]&pieceVerified == 0 {
			h.addViolation(Integrity, "holds piece %d, which never arrived verified", event.Piece)
		}
		h.pieces[key] = h.pieces[key]&^pieceRemoved | pieceHeld | pieceEverHeld
		h.recordHeldTime(key)
		if isPack {
			h.getPackState(event.Content).lastActive = h.now
		}
	case trace.PieceWithdrawn, trace.PieceRemoved:
		wasRemoved := h.pieces[key]&pieceRemoved != 0 // A full disk makes the store report it twice.
		h.pieces[key] &^= pieceHeld | pieceExpected
		if isPack {
			h.getPackState(event.Content).lastComplete = time.Time{}
		}
		isRequested := event.Kind == trace.PieceRemoved && (h.member.RemovesFiles || h.run.findPack(event.Content).IsEdition)
		if isRequested {
			h.pieces[key] |= pieceRemoved
			h.lossTimes[key] = h.now
		}
		if isPack && !h.corrupted && !isRequested && !wasRemoved {
			h.addViolation(Integrity, "lost piece %d from an undamaged disk", event.Piece)
		}
	case trace.Complete:
		h.reportComplete(event.Content)
	default:
	}
}

func (h *history) recordHeldTime(key pieceKey) {
	if h.hasLaterDiskFault() {
		h.heldSince[key] = h.now
	}
}

// discardPieces excuses the loss of the pieces that the disk after fault did not hold.
func (h *history) discardPieces(fault DiskFault) {
	for key, since := range h.heldSince {
		if !since.Before(fault.SnapshotTime) && h.pieces[key]&(pieceHeld|pieceExpected) != 0 {
			h.pieces[key] |= pieceDiscarded
			h.lossTimes[key] = fault.Time
		}
	}
}

func (h *history) restartProcess() {
	h.processStart = h.now
	for key, flags := range h.pieces {
		if flags&pieceHeld != 0 {
			h.pieces[key] = flags&^pieceHeld | pieceExpected
		}
	}
}

func (h *history) restorePieces(event trace.Event) {
	// A correction takes its unchanged pieces from an earlier version.
	isCorrection := slices.ContainsFunc(h.getPackState(event.Content).contents, func(content uint64) bool { return content != event.Content })
	for offset := range uint64(event.Length) {
		key := pieceKey{event.Content, event.Piece + offset}
		hasArrived := h.pieces[key]&pieceVerified != 0
		h.pieces[key] = pieceVerified | pieceEverHeld | pieceHeld
		h.recordHeldTime(key)
		switch {
		case hasArrived:
		case isCorrection || h.isImportable(key):
			h.pieces[key] |= pieceKept
		default:
			h.addViolation(Integrity, "restored piece %d, which never arrived verified", key.piece)
		}
	}
}

func (h *history) isImportable(key pieceKey) bool {
	return slices.ContainsFunc(h.member.ImportablePieces, func(pieces PieceRange) bool {
		return pieces.Content == key.content && pieces.Start <= key.piece && key.piece < pieces.End
	})
}

func (h *history) openStore(event trace.Event) {
	h.packs[event.Content] = int(event.Length)
	for key, flags := range h.pieces {
		if key.content != event.Content || flags&pieceExpected == 0 {
			continue
		}
		h.pieces[key] &^= pieceExpected | pieceDiscarded
		h.getPackState(event.Content).lastComplete = time.Time{}
		if flags&pieceDiscarded == 0 && !h.corrupted && !h.mayHaveReclaimedPiece(key) {
			h.addViolation(Integrity, "lost piece %d in a restart", key.piece)
		}
	}
	h.getPackState(event.Content).openVersion(h.now, event.Sequence, event.Content)
}
