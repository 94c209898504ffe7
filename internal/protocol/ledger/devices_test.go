package ledger

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// restartRepeatedly returns the ledger after startCount processes that each synced a record, and their positions.
func restartRepeatedly(t *testing.T, ledger *Ledger, startCount int) (_ *Ledger, positions []wire.LedgerPosition) {
	t.Helper()
	for range startCount {
		ledger = openCopy(t, ledger)
		positions = append(positions, syncRecord(t, ledger))
	}
	return ledger, positions
}

func TestLaterSwapsOfASleepingDeviceAreAnotherLoss(t *testing.T) {
	for _, startCount := range []int{0, 2} {
		laptop, desktop := openLedger(t, disktest.New(), "/ledger"), openLedger(t, disktest.New(), "/ledger")
		beforeSleep := syncRecord(t, laptop)
		expectLossCount(t, "first change of device", desktop, 1, beforeSleep)
		syncRecord(t, desktop)
		desktop, _ = restartRepeatedly(t, desktop, startCount)
		expectLossCount(t, "the same evidence", desktop, 1, beforeSleep)
		afterSleep := syncRecord(t, laptop)
		expectLossCount(t, "second change of device", desktop, 2, afterSleep)
		syncRecord(t, desktop)
		expectLossCount(t, "earlier evidence", openCopy(t, desktop), 2, beforeSleep, afterSleep)
	}
}

func TestUnusedLedgerPassesOnTheHighestLostPosition(t *testing.T) {
	original, unused := openLedger(t, disktest.New(), "/ledger"), openLedger(t, disktest.New(), "/ledger")
	first, expected := syncRecord(t, original), syncRecord(t, original)
	expectLossCount(t, "unused", unused, 1, first, expected)
	if report, _ := unused.Report(); report.LastChange != expected {
		t.Errorf("actual %+v, expected LastChange %+v", report, expected)
	}
}

func TestLongHistoryHidesNoOtherDevice(t *testing.T) {
	desktop := openLedger(t, disktest.New(), "/ledger")
	unrelated, copied := syncRecord(t, openLedger(t, disktest.New(), "/ledger")), syncRecord(t, openCopy(t, desktop))
	desktop, own := restartRepeatedly(t, desktop, 2*maxRunCount)
	if history := desktop.History(); !history.Lacks(unrelated) || history.Lacks(own[0]) {
		t.Errorf("history %+v: expected it to lack %+v of another ledger, and not its own %+v", history, unrelated, own[0])
	}
	expectLossCount(t, "own positions", desktop, 0, own...)
	expectLossCount(t, "another ledger", desktop, 1, unrelated)
	expectLossCount(t, "a copy", desktop, 2, copied)
}

func TestPrunedRunsOfAnEarlierReleaseAreNoLoss(t *testing.T) {
	former, pruned := newHeader(), wire.LedgerPosition{Run: 1, Sequence: 900}
	former.history = wire.LedgerHistory{Runs: []wire.LedgerPosition{{Run: 2, Sequence: 1001}}, PrunedSequence: 1000}
	ledger, err := openContents(t, EncodeFile(map[identity.MemberID][]byte{headerMember: encodeHeader(former)}))
	if err != nil {
		t.Fatal(err)
	}
	ledger, _ = restartRepeatedly(t, ledger, 2*maxRunCount)
	expectLossCount(t, "own positions", ledger, 0, pruned, former.history.LastPosition())
	expectLossCount(t, "another ledger", ledger, 1, syncRecord(t, openLedger(t, disktest.New(), "/ledger")))
}

func TestSupplementOfTheLongestHistoryFitsARecord(t *testing.T) {
	ledger := openLedger(t, disktest.New(), "/ledger")
	first := ledger.History().LastPosition()
	for run := range uint64(maxEarlierRunCount + 2*maxRunCount) {
		ledger.header = ledger.header.advancePosition(1<<63 + run)
		ledger.CheckPosition(wire.LedgerPosition{Run: 1<<63 + run, Sequence: 1<<63 + run})
	}
	if err := ledger.Compact(); err != nil {
		t.Fatal(err)
	}
	expectLossCount(t, "a run beyond the supplement", openCopy(t, ledger), ledger.LossCount(), first)
}

func TestSecondRestoreOfOneBackupIsStillUnconfirmed(t *testing.T) {
	d := &memberDisk{t: t, path: filepath.Join(t.TempDir(), "ledger")}
	d.rebootMachine()
	d.runProcess(true)
	backupPath := d.copyFile(d.path, d.path+".backup")
	if runtime.GOOS == "windows" { // Wine's file index is the host's inode, which is reused once it is free. That of NTFS has a sequence number.
		d.requireSuccess(os.Link(d.path, d.path+".original"))
	}
	d.runProcess(true)
	d.rebootMachine()
	for restoreIndex := range 2 {
		d.copyFile(backupPath, d.path)
		ledger := d.openLedger()
		if !ledger.IsUnconfirmedCopy() {
			t.Errorf("restore %d: IsUnconfirmedCopy is false, expected true", restoreIndex)
		}
		d.requireSuccess(ledger.Close())
	}
}

func TestMemberLedgerThatIsDamagedInBothCopiesCountsAsLost(t *testing.T) {
	d := &memberDisk{t: t, path: filepath.Join(t.TempDir(), "ledger")}
	d.rebootMachine()
	d.runProcess(true)
	d.requireSuccess(os.Truncate(d.path, 20))
	d.rebootMachine()
	for startIndex := range 2 {
		if actual := d.runProcess(true); actual != 1 {
			t.Errorf("start %d: actual LossCount %d, expected 1", startIndex, actual)
		}
	}
}
