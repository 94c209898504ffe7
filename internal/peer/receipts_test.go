package peer

import (
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"pollen/internal/migrations"
	"pollen/internal/peer/download"
	"pollen/internal/peer/store"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/platform/host"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

var (
	activeTakedown  = catalog.Takedown{ID: 7, Digests: []manifest.Digest{1}}
	completeStatus  = download.Status{State: wire.StateComplete}
	takenDownStatus = download.Status{
		State: wire.StatePartial, SkippedFileCount: 1, TakenDownCount: 1, TakenDownFiles: []manifest.File{{Digest: 1}}, FileIndexes: store.FileIndexes{TakenDown: []int{0}},
	}
)

func newReceiptLog(clock host.Clock) *receiptLog {
	return openReceiptLog(host.Host{FileSystem: disktest.New(), Clock: clock}, "/", 1, slog.New(slog.DiscardHandler))
}

func restartReceiptLog(log *receiptLog, member identity.MemberID) *receiptLog {
	log.saveFile()
	return openReceiptLog(log.host, log.stateDirectory, member, log.logger)
}

// reportStatus observes version 1 with status, and returns the report.
func reportStatus(log *receiptLog, status download.Status, takedowns ...catalog.Takedown) wire.Report {
	packs := []packProgress{newPackProgress(1, status)}
	log.recordPacks(&catalog.Catalog{Takedowns: takedowns}, packs, log.readServerTime())
	report, _ := (&Peer{receipts: log}).buildProgressReport(&catalog.Catalog{Takedowns: takedowns}, packs)
	return report
}

func TestPeriodsFollowTheStatus(t *testing.T) {
	log, downloading, verifying := newReceiptLog(nil), download.Status{State: wire.StateDownloading}, download.Status{State: wire.StateVerifying}
	type expectation struct {
		periodCount int
		hasPack     bool
		lastTime    int64
	}
	for index, step := range []struct {
		version   uint64
		status    download.Status
		isRestart bool
		expected  expectation
	}{
		{1, download.Status{}, false, expectation{}},
		{1, downloading, false, expectation{1, false, 101}},
		{1, verifying, false, expectation{1, false, 102}},
		{1, completeStatus, false, expectation{2, true, 103}},
		{1, verifying, false, expectation{2, true, 103}},
		{1, completeStatus, true, expectation{2, true, 105}},
		{1, download.Status{State: wire.StateVerifying, Stall: wire.StallStorageUnavailable}, false, expectation{3, false, 106}},
		{1, verifying, true, expectation{3, false, 106}},
		{1, download.Status{State: wire.StatePreloaded}, false, expectation{4, true, 108}},
		{2, download.Status{}, false, expectation{5, false, 109}},
	} {
		if step.isRestart {
			log = restartReceiptLog(log, 1)
		}
		log.recordPacks(&catalog.Catalog{}, []packProgress{newPackProgress(step.version, step.status)}, time.Unix(int64(100+index), 0))
		history := log.getHistory(0)
		if last := history.getLastPeriod(); (expectation{len(history.Periods), last.Content != 0, last.LastTime}) != step.expected {
			t.Fatalf("step %d: actual periods %+v, expected %+v", index, history.Periods, step.expected)
		}
	}
}

func TestMemberKeepsFewPeriods(t *testing.T) {
	for receiptTime, expected := range map[int64]int{99: 2, 100: wire.MaxPeriodCount, 101: wire.MaxPeriodCount} {
		log := newReceiptLog(nil)
		for version := range uint64(3 * wire.MaxPeriodCount) {
			pack := newPackProgress(version, completeStatus)
			pack.Manifest.Deadline = time.Unix(100, 0)
			log.recordPacks(&catalog.Catalog{}, []packProgress{pack}, log.readServerTime())
			log.acceptReceipts(&wire.Receipts{ByPeriod: map[uint32]wire.Receipt{log.getHistory(0).getLastPeriod().ID: {Time: receiptTime}}})
		}
		if actual := len(log.getHistory(0).Periods); actual != expected {
			t.Errorf("with receipts of time %d: actual %d periods, expected %d", receiptTime, actual, expected)
		}
	}
}

func TestFirstReceiptOutlastsARestartButNotAnotherInvitation(t *testing.T) {
	log := newReceiptLog(nil)
	id := reportStatus(log, completeStatus).Periods[0].ID
	for _, receiptTime := range []int64{10, 20} {
		log.acceptReceipts(&wire.Receipts{TimeMilli: 1000 * receiptTime, ByPeriod: map[uint32]wire.Receipt{id: {Time: receiptTime}}})
	}
	for member, expected := range map[identity.MemberID]int64{1: 10, 2: 0} {
		if actual := reportStatus(restartReceiptLog(log, member), completeStatus).Periods; len(actual) != 1 || actual[0].Receipt.Time != expected {
			t.Errorf("member %d: actual periods %+v, expected one with the time %d", member, actual, expected)
		}
	}
}

func TestFailedSaveOfReceiptsIsRepeated(t *testing.T) {
	log := newReceiptLog(nil)
	reportStatus(log, completeStatus)
	for _, isFull := range []bool{true, false} {
		log.host.FileSystem.(*disktest.FS).SetFull(isFull)
		if actual := restartReceiptLog(log, 1).getHistory(0).Periods; (len(actual) == 0) != isFull {
			t.Errorf("isFull %t: actual periods %+v", isFull, actual)
		}
	}
}

func TestDamagedReceiptsFileIsReplaced(t *testing.T) {
	log := newReceiptLog(nil)
	if err := disk.ReplaceFile(log.host.FS(), "/"+receiptsFileName, []byte("damaged"), 0o600); err != nil {
		t.Fatal(err)
	}
	log = restartReceiptLog(log, 1)
	reportStatus(log, completeStatus)
	if actual := restartReceiptLog(log, 1).getHistory(0).Periods; len(actual) != 1 {
		t.Errorf("actual periods %+v, expected one", actual)
	}
}

func TestPeriodNamesTheTakedownsOfItsPack(t *testing.T) {
	other := catalog.Takedown{ID: 8, Digests: []manifest.Digest{2}}
	if actual := reportStatus(newReceiptLog(nil), takenDownStatus, other, activeTakedown).Periods[0]; !slices.Equal(actual.TakedownIDs, []uint32{7}) {
		t.Errorf("actual %+v, expected only takedown 7", actual)
	}
	if actual := reportStatus(newReceiptLog(nil), takenDownStatus, other, catalog.Takedown{ID: 7}).Periods[0]; actual.Content != 0 {
		t.Errorf("actual %+v, although the store still applies a cancelled takedown", actual)
	}
}

// The member has fetched the removed film again, and skips the restored one, which it never had.
func TestSkippedFilmDoesNotReplaceARemovedOne(t *testing.T) {
	log, removed := newReceiptLog(nil), takenDownStatus
	removed.SkippedFileCount, removed.FileIndexes.Omitted = 2, []int{2}
	reportStatus(log, takenDownStatus, activeTakedown)
	reportStatus(log, removed, activeTakedown)
	skipped := download.Status{State: wire.StatePartial, SkippedFileCount: 1, FileIndexes: store.FileIndexes{Omitted: []int{0}}}
	if reportStatus(log, skipped, catalog.Takedown{ID: 7}).WasComplete {
		t.Error("WasComplete is true, although the member never had the file 0")
	}
}

func TestRemovalAfterATakedownKeepsTheCompletion(t *testing.T) {
	log, removed, cancelled := newReceiptLog(nil), takenDownStatus, catalog.Takedown{ID: 7}
	removed.SkippedFileCount, removed.FileIndexes.Omitted = 2, []int{2}
	omitFiles := func(state wire.MemberState, indexes ...int) download.Status {
		return download.Status{State: state, SkippedFileCount: len(indexes), FileIndexes: store.FileIndexes{Omitted: indexes}}
	}
	for index, step := range []struct {
		status   download.Status
		takedown catalog.Takedown
		expected bool
	}{
		{removed, activeTakedown, false},
		{takenDownStatus, activeTakedown, true},
		{removed, activeTakedown, true},
		{omitFiles(wire.StateDownloading, 2), cancelled, false},
		{omitFiles(wire.StatePartial, 0, 2), cancelled, false},
		{omitFiles(wire.StatePartial, 2), cancelled, true},
	} {
		if actual := reportStatus(log, step.status, step.takedown).WasComplete; actual != step.expected {
			t.Errorf("step %d: actual WasComplete %t, expected %t", index, actual, step.expected)
		}
	}
}

// The file is that of member 1 in cmd/pollen/testdata/verdicts/0.4.0.
func TestStoredCompletionBecomesAPeriodWithoutAReceipt(t *testing.T) {
	log := newReceiptLog(nil)
	stored, err := os.ReadFile("testdata/completions-0.4.0.json")
	if err == nil {
		err = disk.ReplaceFile(log.host.FS(), "/completions.json", stored, 0o600)
	}
	if err == nil {
		err = migrations.ConvertState(log.host, "/")
	}
	if err != nil {
		t.Fatal(err)
	}
	actual := restartReceiptLog(log, 1).getHistory(0).Periods
	if len(actual) != 1 || !actual[0].LacksReceipt() || !strings.Contains(string(stored), fmt.Sprint(`"content":`, actual[0].Content)) {
		t.Errorf("actual periods %+v, expected one for the version of the deadline in %s", actual, stored)
	}
	if actual := restartReceiptLog(log, 2).getHistory(0).Periods; len(actual) != 0 {
		t.Errorf("actual periods %+v of another member, expected none", actual)
	}
}

func TestOnlyAnExitWithoutThePackContinuesItsPeriod(t *testing.T) {
	verifying := download.Status{State: wire.StateVerifying}
	for name, test := range map[string]struct {
		finalStatus download.Status
		startCount  int
		expected    int64
	}{
		"exit while verifying":         {verifying, 1, 100},
		"crash of the next process":    {verifying, 2, 0},
		"completion during the exit":   {completeStatus, 1, 0},
		"exit with unavailable output": {download.Status{State: wire.StatePaused, Stall: wire.StallStorageUnavailable}, 1, 0},
	} {
		log := newReceiptLog(nil)
		reportStatus(log, download.Status{State: wire.StateDownloading})
		log.recordExit(&catalog.Catalog{}, []packProgress{newPackProgress(1, test.finalStatus)})
		log.saveFile()
		for range test.startCount {
			log = openReceiptLog(log.host, log.stateDirectory, 1, log.logger)
		}
		log.recordPacks(&catalog.Catalog{}, []packProgress{newPackProgress(1, download.Status{})}, time.Unix(100, 0))
		if actual := log.getHistory(0).getLastPeriod().LastTime; actual != test.expected {
			t.Errorf("%s: actual LastTime %d, expected %d", name, actual, test.expected)
		}
	}
}

func TestPeriodsNameTheInvitationThatHadTheDirectoryBefore(t *testing.T) {
	log := newReceiptLog(nil)
	for index, step := range []struct{ member, expected identity.MemberID }{{1, 0}, {2, 1}, {2, 1}, {3, 2}} {
		log = restartReceiptLog(log, step.member)
		log.recordPacks(&catalog.Catalog{}, []packProgress{newPackProgress(uint64(index+1), completeStatus)}, log.readServerTime())
		if actual := log.getHistory(0).getLastPeriod().FormerMember; actual != step.expected {
			t.Errorf("step %d: actual former member %d, expected %d", index, actual, step.expected)
		}
	}
}

func TestAnotherInvitationContinuesALackWithoutItsReceipt(t *testing.T) {
	log := newReceiptLog(nil)
	expected := reportStatus(log, download.Status{State: wire.StateDownloading}).Periods[0]
	log.acceptReceipts(&wire.Receipts{TimeMilli: 10_000, ByPeriod: map[uint32]wire.Receipt{expected.ID: {Time: 10}}})
	if actual := restartReceiptLog(log, 2).getHistory(0).Periods; len(actual) != 1 || actual[0].ID != expected.ID || !actual[0].LacksReceipt() || actual[0].FormerMember != 1 {
		t.Errorf("actual periods %+v, expected period %d without a receipt, and with the former member 1", actual, expected.ID)
	}
}

func TestCancellationBeginsALackWhileTheStoreOpens(t *testing.T) {
	log := newReceiptLog(nil)
	reportStatus(log, takenDownStatus, activeTakedown)
	log, verifying, cancelled := restartReceiptLog(log, 1), download.Status{State: wire.StateVerifying}, catalog.Takedown{ID: activeTakedown.ID}
	if actual := reportStatus(restartReceiptLog(log, 1), verifying, cancelled).Periods; len(actual) != 1 {
		t.Errorf("actual periods %+v, expected no lack if an earlier process may have restored the file", actual)
	}
	reportStatus(log, verifying, activeTakedown)
	if actual := reportStatus(log, verifying, cancelled).Periods; len(actual) != 2 || actual[1].Content != 0 {
		t.Errorf("actual periods %+v, expected a lack to follow", actual)
	}
}

func TestMemberThatHasLeftAGroupStillReportsItsPeriods(t *testing.T) {
	log, pack := newReceiptLog(nil), newPackProgress(1, completeStatus)
	pack.Manifest.Deadline = time.Unix(100, 0)
	current := &catalog.Catalog{Manifest: &pack.Manifest}
	log.recordPacks(current, []packProgress{pack}, time.Unix(50, 0))
	log.recordPacks(current, nil, time.Unix(60, 0))
	if actual, _ := (&Peer{receipts: log}).buildProgressReport(current, nil); len(actual.Periods) != 1 || actual.Periods[0].Content == 0 {
		t.Errorf("actual periods %+v, expected the completion", actual.Periods)
	}
	if actual := log.findUnobservedDeadline(current); actual.Equal(pack.Manifest.Deadline) {
		t.Error("the member still waits to observe the deadline of that pack")
	}
}
