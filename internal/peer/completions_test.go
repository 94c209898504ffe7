package peer

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/peer/download"
	"pollen/internal/peer/store"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/platform/host"
	"pollen/internal/platform/host/hosttest"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

var (
	activeTakedown  = catalog.Takedown{Digests: []manifest.Digest{1}}
	takenDownStatus = download.Status{State: wire.StatePartial, SkippedFileCount: 1, TakenDownCount: 1, TakenDownFiles: []manifest.File{{Digest: 1}}}
)

func newCompletionLog(clock host.Clock) *completionLog {
	return openCompletionLog(host.Host{FileSystem: disktest.New(), Clock: clock}, "/", slog.New(slog.DiscardHandler))
}

// recordStatus records and returns a pack whose deadline is at the Unix time 100.
func recordStatus(log *completionLog, now int64, status download.Status, takedowns ...catalog.Takedown) packProgress {
	pack := newPackProgress(1, status)
	pack.Manifest.Deadline = time.Unix(100, 0)
	log.recordPacks(time.Unix(now, 0), []packProgress{pack}, takedowns)
	log.getContents().markRemoval(&pack)
	return pack
}

func expectDetail(t *testing.T, log *completionLog, expected wire.PackDetail) {
	t.Helper()
	if actual := log.describePack(newPackProgress(1, download.Status{}).Pack); actual != expected {
		t.Errorf("actual %+v, expected %+v", actual, expected)
	}
}

func TestStatedTimesFollowAStepOfTheClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clock := &hosttest.SteppedClock{}
		log := newCompletionLog(clock)
		recordStatus(log, 10, download.Status{State: wire.StateComplete})
		recordStatus(log, 20, download.Status{State: wire.StateDownloading})
		clock.StepWallTime(2 * time.Minute)
		expectDetail(t, log, wire.PackDetail{CompletionTime: 130, LossTime: 140})
		recordStatus(log, 150, download.Status{State: wire.StateDownloading})
		log = openCompletionLog(log.host, "/", log.logger)
		expectDetail(t, log, wire.PackDetail{CompletionTime: 130, LossTime: 140})
		if actual := log.getContents().ClockStepTotal; actual != 120 {
			t.Errorf("actual ClockStepTotal %d, expected 120", actual)
		}
	})
}

func TestStatedTimesFollowAStepBetweenTwoRunsOfOneBoot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clock := &hosttest.SteppedClock{}
		log := newCompletionLog(clock)
		for _, run := range []struct {
			bootID   string
			expected int64
		}{{"", 10}, {"", 10}, {"first", 10}, {"first", 130}, {"second", 130}, {"second", 250}} {
			clock.StepWallTime(2 * time.Minute)
			log.host.BootID = run.bootID
			log = openCompletionLog(log.host, "/", log.logger)
			recordStatus(log, 10, download.Status{State: wire.StateComplete})
			expectDetail(t, log, wire.PackDetail{CompletionTime: run.expected})
		}
	})
}

func TestLossByACancellationSpansTheDeadlineOnlyIfItPrecedesIt(t *testing.T) {
	for cancellationTime, expected := range map[int64]wire.PackDetail{
		50:  {CompletionTime: 10, LossTime: 10, RepairTime: 120},
		105: {CompletionTime: 10, LateLossTime: 110, LateRepairTime: 120},
	} {
		log, cancelled := newCompletionLog(nil), catalog.Takedown{CancellationTime: cancellationTime}
		recordStatus(log, 10, takenDownStatus, activeTakedown)
		recordStatus(log, 110, takenDownStatus, cancelled)
		recordStatus(log, 120, download.Status{State: wire.StateComplete}, cancelled)
		expectDetail(t, log, expected)
	}
}

func TestReportNamesACancelledTakedownThatTheStoreStillApplies(t *testing.T) {
	p := &Peer{completions: newCompletionLog(nil)}
	packs := []packProgress{recordStatus(p.completions, 10, takenDownStatus, activeTakedown)}
	scheduled := catalog.Takedown{Digests: activeTakedown.Digests, Time: time.Now().Add(time.Hour).Unix()}
	signed := &catalog.Catalog{Takedowns: []catalog.Takedown{{CancellationTime: 50}, scheduled}}
	if actual := p.listDetails(signed, packs)[0].Takedowns; actual != 0b01 {
		t.Errorf("actual mask %b, expected only the cancelled takedown", actual)
	}
}

// The member has fetched the removed film again, and skips the restored one, which it never had.
func TestSkippedFilmDoesNotReplaceARemovedOne(t *testing.T) {
	log, removed := newCompletionLog(nil), takenDownStatus
	removed.SkippedFileCount++
	removed.FileIndexes = store.FileIndexes{Omitted: []int{2}, TakenDown: []int{0}}
	skipped := download.Status{State: wire.StatePartial, SkippedFileCount: 1, FileIndexes: store.FileIndexes{Omitted: []int{0}}}
	recordStatus(log, 10, takenDownStatus, activeTakedown)
	recordStatus(log, 20, removed, activeTakedown)
	pack := recordStatus(log, 40, skipped, catalog.Takedown{CancellationTime: 30})
	if pack.buildReport().WasComplete {
		t.Error("WasComplete is true, although the member never had the file 0")
	}
}

// If the clock is 50 s behind, the loss from 40 to 60 spans the deadline.
func TestSlowClockHidesNoFirstLoss(t *testing.T) {
	log := newCompletionLog(nil)
	recordStatus(log, 10, download.Status{State: wire.StateComplete})
	recordStatus(log, 40, download.Status{State: wire.StateDownloading})
	recordStatus(log, 60, download.Status{State: wire.StateComplete})
	recordStatus(log, 70, download.Status{State: wire.StateDownloading})
	expectDetail(t, log, wire.PackDetail{CompletionTime: 10, EarlierLossTime: 40, EarlierRepairTime: 60, LossTime: 70})
}

func TestRemovalAfterATakedownKeepsTheCompletion(t *testing.T) {
	log, removed, cancelled := newCompletionLog(nil), takenDownStatus, catalog.Takedown{CancellationTime: 4}
	removed.SkippedFileCount++
	for index, step := range []struct {
		status   download.Status
		takedown catalog.Takedown
		expected bool
	}{
		{removed, activeTakedown, false},
		{takenDownStatus, activeTakedown, true},
		{removed, activeTakedown, true},
		{download.Status{State: wire.StateDownloading, SkippedFileCount: 1}, cancelled, false},
		{download.Status{State: wire.StatePartial, SkippedFileCount: 2}, cancelled, false},
		{download.Status{State: wire.StatePartial, SkippedFileCount: 1}, cancelled, true},
	} {
		if actual := recordStatus(log, int64(index+1), step.status, step.takedown).buildReport().WasComplete; actual != step.expected {
			t.Errorf("step %d: actual WasComplete %t, expected %t", index, actual, step.expected)
		}
	}
}

// If the clock is 50 s ahead, the loss at 130 spans the deadline.
func TestFastClockHidesNoSecondLoss(t *testing.T) {
	log := newCompletionLog(nil)
	recordStatus(log, 10, download.Status{State: wire.StateComplete})
	recordStatus(log, 110, download.Status{State: wire.StateDownloading})
	recordStatus(log, 120, download.Status{State: wire.StateComplete})
	recordStatus(log, 130, download.Status{State: wire.StateDownloading})
	expectDetail(t, log, wire.PackDetail{CompletionTime: 10, LateLossTime: 110, LateRepairTime: 120, LastLossTime: 130})
}

func TestCancellationIsNoLossIfTheTakedownIsRepeatedByTheDeadline(t *testing.T) {
	for repetitionTime, expected := range map[int64]wire.PackDetail{60: {CompletionTime: 10}, 105: {CompletionTime: 10, LossTime: 10, RepairTime: 110}} {
		log := newCompletionLog(nil)
		recordStatus(log, 10, takenDownStatus, activeTakedown)
		recordStatus(log, 110, takenDownStatus, catalog.Takedown{ID: 1, CancellationTime: 50, RepetitionID: activeTakedown.ID, RepetitionTime: repetitionTime}, activeTakedown)
		expectDetail(t, log, expected)
	}
}
