package ledger

import (
	"testing"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/wire"
)

func syncRecord(t *testing.T, ledger *Ledger) wire.LedgerPosition {
	t.Helper()
	ledger.Put(1, []byte("record"))
	if err := ledger.Sync(); err != nil {
		t.Fatal(err)
	}
	return ledger.History().LastPosition()
}

// openCopy opens a copy of ledger's file on another disk.
func openCopy(t *testing.T, ledger *Ledger) *Ledger {
	t.Helper()
	contents, err := disk.ReadFile(ledger.fileSystem, ledger.path, maxFileSize)
	if err == nil {
		ledger, err = openContents(t, contents)
	}
	if err != nil {
		t.Fatal(err)
	}
	return ledger
}

func expectLossCount(t *testing.T, description string, ledger *Ledger, expected uint32, positions ...wire.LedgerPosition) {
	t.Helper()
	for _, position := range positions {
		ledger.CheckPosition(position)
	}
	if actual := ledger.History().LossCount; actual != expected {
		t.Errorf("%s: actual LossCount %d, expected %d", description, actual, expected)
	}
}

func TestPowerLossesAndMovesAreNoLoss(t *testing.T) {
	fileSystem := disktest.New()
	var ledger *Ledger
	var positions []wire.LedgerPosition
	for range 2 * maxRunCount {
		ledger = openLedger(t, fileSystem, "/ledger")
		positions = append(positions, syncRecord(t, ledger), syncRecord(t, ledger))
		ledger.Put(2, []byte("not synced"))
		positions = append(positions, ledger.History().LastPosition())
		fileSystem.LosePower(nil)
	}
	fileSystem.SetFull(true)
	positions = append(positions, openLedger(t, fileSystem, "/ledger").History().LastPosition())
	expectLossCount(t, "moved", openCopy(t, ledger), 0, positions...)
}

func TestRollbackIsCountedOnceEvenIfTheSequenceHasCaughtUp(t *testing.T) {
	original := openLedger(t, disktest.New(), "/ledger")
	restored := openCopy(t, original)
	firstLost, secondLost := syncRecord(t, original), syncRecord(t, original)
	for range 5 {
		syncRecord(t, restored)
	}
	expectLossCount(t, "restored", restored, 1, firstLost)
	if _, mayReport := restored.Report(); mayReport {
		t.Error("the position may be reported before the loss is durable")
	}
	if err := restored.Sync(); err != nil {
		t.Fatal(err)
	}
	if _, mayReport := restored.Report(); !mayReport {
		t.Error("the position may not be reported after Sync")
	}
	expectLossCount(t, "restarted", openCopy(t, restored), 1, secondLost)
}

func TestWipeIsALossAndInvalidatesTags(t *testing.T) {
	original, wiped := openLedger(t, disktest.New(), "/ledger"), openLedger(t, disktest.New(), "/ledger")
	position, tag := original.History().LastPosition(), original.History().Tag
	expectLossCount(t, "wiped", wiped, 1, position)
	later := wire.LedgerPosition{Run: position.Run, Sequence: position.Sequence + 1}
	if !openCopy(t, original).VerifyTag(position, tag) || original.VerifyTag(later, tag) || wiped.VerifyTag(position, tag) {
		t.Error("expected the tag to verify only for its own position, in a copy of its own ledger")
	}
}

func TestLastChangeSurvivesRestarts(t *testing.T) {
	ledger := openCopy(t, openLedger(t, disktest.New(), "/ledger"))
	if report, _ := ledger.Report(); report.LastChange.Sequence != 0 {
		t.Errorf("unused ledger: actual %+v, expected no LastChange", report)
	}
	expected := syncRecord(t, ledger)
	if report, _ := openCopy(t, openCopy(t, ledger)).Report(); report.LastChange != expected {
		t.Errorf("actual %+v, expected LastChange %+v", report, expected)
	}
}
