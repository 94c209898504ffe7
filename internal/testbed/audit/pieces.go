package audit

import (
	"slices"
	"time"

	"pollen/internal/platform/trace"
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
	pieceDiscarded  // held, and then lost in a wipe or a rollback, until its store opens
	pieceRolledBack // discarded by a rollback at some time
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
		h.pieces[key] |= pieceHeld | pieceEverHeld
		h.recordHeldTime(key)
	case trace.PieceWithdrawn, trace.PieceRemoved:
		h.pieces[key] &^= pieceHeld | pieceExpected
		if isPack {
			h.lastComplete = time.Time{}
		}
		isRequested := event.Kind == trace.PieceRemoved && h.member.RemovesFiles
		if isPack && !h.corrupted && !isRequested {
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
	flags := pieceDiscarded
	if fault.Kind == DiskRolledBack {
		flags |= pieceRolledBack
	}
	for key, since := range h.heldSince {
		if !since.Before(fault.SnapshotTime) && h.pieces[key]&(pieceHeld|pieceExpected) != 0 {
			h.pieces[key] |= flags
		}
	}
}

func (h *history) restartProcess() {
	for key, flags := range h.pieces {
		if flags&pieceHeld != 0 {
			h.pieces[key] = flags&^pieceHeld | pieceExpected
		}
	}
}

func (h *history) restorePieces(event trace.Event) {
	// A correction takes its unchanged pieces from an earlier version.
	_, isKnown := h.packs[event.Content]
	isCorrection := len(h.packs) > 1 || len(h.packs) == 1 && !isKnown
	for offset := range uint64(event.Length) {
		key := pieceKey{event.Content, event.Piece + offset}
		hasArrived := h.pieces[key]&pieceVerified != 0
		h.pieces[key] = pieceVerified | pieceEverHeld | pieceHeld
		h.recordHeldTime(key)
		switch {
		case hasArrived:
		case isCorrection:
			h.pieces[key] |= pieceKept
		default:
			h.addViolation(Integrity, "restored piece %d, which never arrived verified", key.piece)
		}
	}
}

func (h *history) openStore(event trace.Event) {
	h.packs[event.Content] = int(event.Length)
	for key, flags := range h.pieces {
		if key.content != event.Content || flags&pieceExpected == 0 {
			continue
		}
		h.pieces[key] &^= pieceExpected | pieceDiscarded
		h.lastComplete = time.Time{}
		if flags&pieceDiscarded == 0 && !h.corrupted {
			h.addViolation(Integrity, "lost piece %d in a restart", key.piece)
		}
	}
	if event.Sequence > h.newestVersion {
		h.newestVersion, h.firstComplete, h.lastComplete = event.Sequence, time.Time{}, time.Time{}
		h.newestContent = event.Content
	}
	if event.Sequence > h.findDiskVersion(h.now).version {
		h.diskVersions = append(h.diskVersions, diskVersion{h.now, event.Sequence, event.Content})
	}
	h.diskContent = h.findDiskVersion(h.now).content
}

// diskVersion is the newest version of the pack that a member's disk has had, from start on.
// Only a wipe or a rollback lowers it.
type diskVersion struct {
	start            time.Time
	version, content uint64
}

func (h *history) findDiskVersion(instant time.Time) diskVersion {
	for _, candidate := range slices.Backward(h.diskVersions) {
		if !candidate.start.After(instant) {
			return candidate
		}
	}
	return diskVersion{}
}

func (h *history) reportComplete(content uint64) {
	if content != h.diskContent {
		h.addViolation(Completion, "reported content %x complete, but its newest version is %x", content, h.diskContent)
		return
	}
	for piece := range uint64(h.packs[content]) {
		if h.pieces[pieceKey{content, piece}]&pieceHeld == 0 {
			h.addViolation(Completion, "reported complete without piece %d", piece)
			return
		}
	}
	h.result.TracedCompletions.Merge(CompletionTimes{h.member.ID: h.now.UnixMilli()})
	if content != h.newestContent {
		return
	}
	h.lastComplete = h.now
	if h.firstComplete.IsZero() {
		h.firstComplete = h.now
	}
}

// checkOutput compares the disk with the last report of completion, unless the
// test bed changed the disk after that report.
func (h *history) checkOutput() {
	faults := h.member.DiskFaults
	isCurrent := !h.lastComplete.IsZero() && (len(faults) == 0 || faults[len(faults)-1].Time.Before(h.lastComplete))
	if isCurrent && !h.member.OutputVerified {
		if err := h.member.CompareOutput(h.run.Files); err != nil {
			h.addViolation(Completion, "reported complete, but %v", err)
			return
		}
	}
	if !h.firstComplete.IsZero() && !h.firstComplete.After(h.run.Deadline) {
		h.result.CompleteCount++
	}
}
