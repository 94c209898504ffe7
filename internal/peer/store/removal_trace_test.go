package store

import (
	"errors"
	"slices"
	"testing"

	"pollen/internal/peer/store/selection"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/trace"
)

// The film's last piece is spooled, so it outlasts the deletion of the partial file.
func TestTraceHasEveryPieceAtCompletionAfterARemovalOnAFullDisk(t *testing.T) {
	traceDirectory := t.TempDir()
	recorder, err := trace.Open(traceDirectory)
	requireSuccess(t, err)
	m := newMember(t, disktest.New(), publishDefaultPack(t))
	m.settings.Trace = recorder
	m.reopenStore()
	m.deliverTable()
	first, last := m.getFilmPieces()
	m.applyPreference(selection.PreferSkip, filmPath)
	requireSuccess(t, m.deliverPieces(last, first, first+1))
	m.closeStore() // as pauseUntilReloaded does on a full disk
	m.setPreference(selection.PreferRemove, filmPath)
	m.removeFilesWithoutPack()
	m.setPreference(selection.PreferNormal, filmPath)
	requireSuccess(t, m.reloadStorage())
	if held := m.Held(); held.Has(first) || !held.Has(last) {
		t.Fatalf("held pieces: actual %v, expected %d but not %d", slices.Collect(held.All()), last, first)
	}
	m.completeDownload()
	traced := bitmap.New(len(m.source.pieces))
	requireSuccess(t, errors.Join(recorder.Close(), trace.ReadDirectory(traceDirectory, func(event trace.Event) {
		switch event.Kind {
		case trace.PieceHeld, trace.PieceRestored:
			traced.Set(int(event.Piece))
		case trace.PieceRemoved, trace.PieceWithdrawn:
			traced.Clear(int(event.Piece))
		default:
		}
	})))
	if !traced.IsFull() {
		t.Errorf("the trace lacks the pieces %v, expected none", slices.Collect(traced.Missing()))
	}
}
