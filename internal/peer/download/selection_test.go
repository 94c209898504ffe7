package download

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"pollen/internal/peer/store"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/selection"
	"pollen/internal/peer/trade"
	"pollen/internal/protocol/bitmap"
)

func TestRemovedPiecesAreNotOfferedButStayReadableForOpenSwaps(t *testing.T) {
	source := buildSource(t)
	uploader := openDownload(t, source)
	sending, receiving := addPartner(t, uploader), addPartner(t, openDownload(t, source))
	writePieces(t, uploader, source, 7)
	commitFirstPiece(t, uploader)
	for _, isRemoved := range []bool{true, false} {
		removed := bitmap.New(source.Header().PieceCount())
		if isRemoved {
			removed.Set(7)
		}
		uploader.applySelection(&selection.Selection{Skipped: removed, Removed: removed})
		_, _, readErr := uploader.ReadPiece(7, nil)
		if err := errors.Join(readErr, receiving.ApplyAnnouncement(sending.Announce())); err != nil {
			t.Fatal(err)
		}
		if announced, held := receiving.holdings.Has(7), uploader.Holds(7); announced == isRemoved || held == isRemoved {
			t.Errorf("removed %t: actual announced %t and held %t, expected the opposite", isRemoved, announced, held)
		}
	}
}

func TestMemberThatSkipsEverythingRequestsNothing(t *testing.T) {
	source := buildSource(t)
	download := openDownload(t, source)
	writePieces(t, download, source, 0)
	skipEverything(t, download)
	if demand := download.Demand(); demand.MissingCount != 0 || download.Status().Trading {
		t.Errorf("actual demand %+v and status %+v, expected no missing piece and no trading", demand, download.Status())
	}
	if _, _, err := download.ReadPiece(7, nil); !errors.Is(err, trade.ErrPieceLost) {
		t.Errorf("reading a skipped piece: actual %v, expected %v", err, trade.ErrPieceLost)
	}
}

func TestTransientReadErrorOfASkippedPieceIsNotALoss(t *testing.T) {
	source := buildSource(t)
	download := openDownload(t, source)
	writePieces(t, download, source, 0, 7)
	skipEverything(t, download)
	path := filepath.Join(download.config.OutputDirectory, layout.DefaultStateName, "partial-1", "0")
	contents, err := os.ReadFile(path)
	if err := errors.Join(err, os.Truncate(path, 0)); err != nil {
		t.Fatal(err)
	}
	for attempt := range 2 {
		if _, _, err := download.ReadPiece(7, nil); err == nil || errors.Is(err, trade.ErrPieceLost) {
			t.Errorf("read %d: actual %v, expected an error other than %v", attempt, err, trade.ErrPieceLost)
		}
	}
	if err := os.WriteFile(path, contents, 0o600); err != nil {
		t.Fatal(err)
	}
	runStoreUntil(t, download, func(store.Status) bool {
		_, _, err := download.ReadPiece(7, nil)
		return err == nil
	})
}

func skipEverything(t *testing.T, download *swarm) {
	runStoreUntil(t, download, func(store.Status) bool { return download.store.Selection() != nil })
	if err := selection.SetPreference(download.config.Host.FS(), download.config.StateDirectory, selection.PreferSkip, "."); err != nil {
		t.Fatal(err)
	}
	download.store.ReloadPreferences()
	runStoreUntil(t, download, func(status store.Status) bool { return status.State == store.Partial })
}
