package peer

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"pollen/internal/peer/download"
	"pollen/internal/peer/store"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

func newPackProgress(version uint64, status download.Status) packProgress {
	return packProgress{Pack: catalog.Pack{Manifest: manifest.Header{Version: version, TotalSize: 1000}}, Status: status}
}

func TestTakenDownFilesAreNotReportedAsSkipped(t *testing.T) {
	for _, state := range []wire.MemberState{wire.StateDownloading, wire.StatePartial, wire.StatePreloaded} {
		report := newPackProgress(1, download.Status{State: state, SkippedFileCount: 1, TakenDownCount: 1}).buildReport()
		if report.SkipsFiles || report.State != state || report.WasComplete != (state == wire.StatePartial) {
			t.Errorf("report in state %v is %+v, expected that state without SkipsFiles", state, report)
		}
	}
}

func TestReportNamesTheStorageFaultOfEachPack(t *testing.T) {
	p := &Peer{completions: openCompletionLog(disktest.New(), "/", slog.New(slog.DiscardHandler))}
	conflict := fmt.Errorf("finish: %w", &store.ConflictError{Path: "notes.txt"})
	for expected, err := range map[wire.StallCause]error{wire.StallStorageUnavailable: nil, wire.StallNameConflict: conflict} {
		details := p.listDetails([]packProgress{newPackProgress(1, download.Status{Stall: wire.StallStorageUnavailable, StorageError: err})})
		if len(details) != 1 || details[0].Stall != expected {
			t.Errorf("details are %+v, expected the cause %q", details, expected)
		}
	}
}

func TestFirstCompletionTimeOutlastsARepairAndARestart(t *testing.T) {
	fileSystem := disktest.New()
	complete, repairing := newPackProgress(1, download.Status{State: wire.StateComplete}), newPackProgress(1, download.Status{State: wire.StateDownloading})
	correction := newPackProgress(2, download.Status{State: wire.StatePreloaded})
	for index, step := range []struct {
		pack     packProgress
		expected int64
	}{{repairing, 0}, {complete, 101}, {repairing, 101}, {complete, 101}, {correction, 104}} {
		log := openCompletionLog(fileSystem, "/", slog.New(slog.DiscardHandler))
		log.recordPacks(time.Unix(int64(100+index), 0), []packProgress{step.pack})
		if actual := log.findTime(step.pack.Manifest.ContentID()); actual != step.expected {
			t.Errorf("completion time at step %d is %d, expected %d", index, actual, step.expected)
		}
	}
}

func TestMemberThatLacksMoreThanATakedownIsNotReportedAsFinished(t *testing.T) {
	pack := newPackProgress(1, download.Status{State: wire.StateDownloading, WasComplete: true, SkippedFileCount: 1, TakenDownCount: 1})
	if actual := pack.buildReport(); actual.WasComplete {
		t.Errorf("actual %+v, expected no completion", actual)
	}
}
