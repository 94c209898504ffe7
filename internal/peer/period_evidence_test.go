package peer

import (
	"io/fs"
	"syscall"
	"testing"
	"time"

	"pollen/internal/peer/download"
	"pollen/internal/peer/store"
	"pollen/internal/peer/store/takedown"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

func TestPauseOfTheDecryptionIsNoLoss(t *testing.T) {
	for heldBytes, expected := range map[int64]int{1000: 1, 999: 2} {
		log := newReceiptLog(nil)
		reportStatus(log, download.Status{State: wire.StatePreloaded, HeldBytes: 1000})
		if actual := reportStatus(log, download.Status{State: wire.StatePaused, Stall: wire.StallDiskFull, HeldBytes: heldBytes}).Periods; len(actual) != expected {
			t.Errorf("with %d bytes: actual periods %+v, expected %d", heldBytes, actual, expected)
		}
	}
}

func TestLackOfSpaceForARemovedFileIsNoLoss(t *testing.T) {
	log, refetching := newReceiptLog(nil), download.Status{State: wire.StatePaused, Stall: wire.StallDiskFull, FileIndexes: store.FileIndexes{Pending: *bitmap.NewFull(1)}}
	reportStatus(log, completeStatus)
	reportStatus(log, download.Status{State: wire.StatePartial, SkippedFileCount: 1, FileIndexes: store.FileIndexes{Omitted: []int{0}}})
	if actual := reportStatus(log, refetching); len(actual.Periods) != 1 || !actual.WasComplete {
		t.Errorf("actual periods %+v and WasComplete %t, expected the completion alone", actual.Periods, actual.WasComplete)
	}
}

// failingFS cannot open any file.
type failingFS struct{ disk.FS }

func (failingFS) OpenFile(path string, _ int, _ fs.FileMode) (disk.File, error) {
	return nil, &fs.PathError{Op: "read", Path: path, Err: syscall.EIO}
}

func TestFailedReadKeepsTheReceipts(t *testing.T) {
	log := newReceiptLog(nil)
	expected, fileSystem := reportStatus(log, completeStatus).Periods[0].ID, log.host.FileSystem
	log.saveFile()
	log.host.FileSystem = failingFS{fileSystem}
	log = restartReceiptLog(log, 1)
	reportStatus(log, completeStatus)
	log.host.FileSystem = fileSystem
	if actual := reportStatus(restartReceiptLog(log, 1), completeStatus).Periods; len(actual) != 1 || actual[0].ID != expected {
		t.Errorf("actual periods %+v, expected the stored one with ID %d", actual, expected)
	}
}

func TestSlowClockDoesNotMakeAMemberLackATakenDownFile(t *testing.T) {
	scheduled, log := activeTakedown, newReceiptLog(nil)
	scheduled.Time = time.Now().Add(time.Hour).Unix()
	status, current := download.Status{State: wire.StateDownloading}, &catalog.Catalog{Takedowns: []catalog.Takedown{scheduled}}
	status.FileIndexes = store.FileIndexes{Pending: *bitmap.New(2), Files: []manifest.File{{Digest: 1}, {Digest: 2}}}
	status.FileIndexes.Pending.Set(0)
	for _, offset := range []int64{-1, 0} {
		serverTime := time.Unix(scheduled.Time+offset, 0)
		log.recordPacks(current, (&Peer{receipts: log}).inspectPacks(current, []packProgress{newPackProgress(1, status)}, serverTime), serverTime)
		if actual := log.getHistory(0).getLastPeriod(); (actual.Content != 0) != (offset == 0) || len(actual.TakedownIDs) != int(offset+1) {
			t.Errorf("%d s after the takedown: actual period %+v, expected the pack without that file from then on", offset, actual)
		}
	}
}

// A correction has added the file 0, which is taken down. The member removed the file 2 from the version before.
func TestTakedownOfAnAddedFileKeepsAnEarlierRemoval(t *testing.T) {
	status := takenDownStatus
	status.FileIndexes.Omitted, status.FileIndexes.OmittedSinceCompletion = []int{2}, []int{2}
	if actual := reportStatus(newReceiptLog(nil), status, activeTakedown).Periods; len(actual) != 1 || actual[0].Content == 0 {
		t.Errorf("actual periods %+v, expected one with the pack", actual)
	}
}

func TestLackIsObservedOnlyOnceTheFilesAreKnown(t *testing.T) {
	const sequence, unobserved = 5, -1
	listPending := func(takedownsID uint64) store.FileIndexes {
		return store.FileIndexes{Pending: *bitmap.NewFull(2), TakedownsID: takedownsID}
	}
	for name, test := range map[string]struct {
		status   download.Status
		hasFile  bool
		expected int // the period's CheckedSequence
	}{
		"no table and no file":         {download.Status{}, false, 0},
		"no table, but a file":         {download.Status{}, true, unobserved},
		"import":                       {download.Status{FileIndexes: listPending(2), IsImporting: true}, true, unobserved},
		"takedown that is unapplied":   {download.Status{FileIndexes: listPending(1)}, true, 0},
		"takedown that was applied":    {download.Status{FileIndexes: listPending(2)}, true, sequence},
		"applied, but without a table": {download.Status{FileIndexes: store.FileIndexes{TakedownsID: 2}}, false, 0},
	} {
		log := newReceiptLog(nil)
		p := &Peer{receipts: log, config: Config{OutputDirectory: "/", Host: log.host}}
		p.takedowns.Store(&takedownState{saved: []takedown.Set{{ID: 1}, {ID: 2, Digests: activeTakedown.Digests}}})
		if err := disk.ReplaceFile(log.host.FS(), map[bool]string{true: "/film.mkv", false: "/.DS_Store"}[test.hasFile], nil, 0o600); err != nil {
			t.Fatal(err)
		}
		test.status.State = wire.StateDownloading
		current := &catalog.Catalog{Sequence: sequence, Takedowns: []catalog.Takedown{activeTakedown}}
		log.recordPacks(current, p.inspectPacks(current, []packProgress{newPackProgress(1, test.status)}, time.Unix(100, 0)), time.Unix(100, 0))
		actual := unobserved
		if periods := log.getHistory(0).Periods; len(periods) > 0 {
			actual = int(periods[0].CheckedSequence)
		}
		if actual != test.expected {
			t.Errorf("%s: actual %d, expected %d", name, actual, test.expected)
		}
	}
}

// The member still fetches a piece that a correction has moved.
func TestLackIsCheckedOnlyWhileAFileIsMissing(t *testing.T) {
	for pendingCount, expected := range []uint64{0, 5} {
		pack := newPackProgress(1, download.Status{State: wire.StateDownloading, FileIndexes: store.FileIndexes{Pending: *bitmap.New(2)}})
		if pack.takedownSequence = 5; pendingCount > 0 {
			pack.FileIndexes.Pending.Set(0)
		}
		if actual, _ := new(packHistory).classifyProgress(pack, nil, time.Now()); actual.CheckedSequence != expected {
			t.Errorf("with %d missing files: actual period %+v, expected CheckedSequence %d", pendingCount, actual, expected)
		}
	}
}

func TestLackEndsWhenNoFileHasBeenMissingThroughout(t *testing.T) {
	log, files := newReceiptLog(nil), []manifest.File{{Path: "film"}, {Path: "short"}, {Path: "trailer"}}
	for index, step := range []struct {
		pending, takenDown []int
		periodCount        int
	}{{[]int{0, 1}, nil, 1}, {[]int{0}, nil, 1}, {[]int{0, 1}, nil, 1}, {[]int{1}, []int{0}, 2}, {[]int{1, 2}, []int{0}, 2}} {
		status := download.Status{State: wire.StateDownloading, FileIndexes: store.FileIndexes{Pending: *bitmap.New(len(files)), TakenDown: step.takenDown, Files: files}}
		for _, pending := range step.pending {
			status.FileIndexes.Pending.Set(pending)
		}
		log = restartReceiptLog(log, 1)
		if actual := reportStatus(log, status).Periods; len(actual) != step.periodCount || actual[len(actual)-1].FollowsLoss != (len(actual) > 1) {
			t.Fatalf("step %d: actual periods %+v, expected %d", index, actual, step.periodCount)
		}
	}
}

func TestMemberThatAwaitsItsPatchLacksTheFileTable(t *testing.T) {
	log := newReceiptLog(nil)
	reportStatus(log, completeStatus)
	log.recordPacks(&catalog.Catalog{}, []packProgress{newPackProgress(2, download.Status{State: wire.StateStarting})}, time.Unix(100, 0))
	if actual := log.getHistory(0).getLastPeriod(); actual.Version != 2 || actual.NoTableTime != 100 {
		t.Errorf("actual period %+v, expected one of version 2 with NoTableTime 100", actual)
	}
}
