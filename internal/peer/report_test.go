package peer

import (
	"fmt"
	"testing"

	"pollen/internal/peer/download"
	"pollen/internal/peer/store/fileio"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/host"
	"pollen/internal/platform/host/hosttest"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

func newPackProgress(version uint64, status download.Status) packProgress {
	return packProgress{Pack: catalog.Pack{Manifest: manifest.Header{Version: version, TotalSize: 1000}}, Status: status}
}

func TestTakenDownFilesAreNotReportedAsSkipped(t *testing.T) {
	for _, state := range []wire.MemberState{wire.StateDownloading, wire.StatePartial, wire.StatePreloaded} {
		status := takenDownStatus
		status.State = state
		report := reportStatus(newReceiptLog(nil), status, activeTakedown)
		if report.SkipsFiles || report.State != state || report.WasComplete != (state == wire.StatePartial) {
			t.Errorf("report in state %v is %+v, expected that state without SkipsFiles", state, report)
		}
	}
}

func TestReportNamesTheStorageFaultOfEachPack(t *testing.T) {
	conflict := fmt.Errorf("finish: %w", &fileio.ConflictError{Path: "notes.txt"})
	for expected, err := range map[wire.StallCause]error{wire.StallStorageUnavailable: nil, wire.StallNameConflict: conflict} {
		detail := newPackProgress(1, download.Status{Stall: wire.StallStorageUnavailable, StorageError: err}).buildDetail(wire.Period{})
		if detail.Stall != expected {
			t.Errorf("the detail is %+v, expected the cause %q", detail, expected)
		}
	}
}

func TestMemberThatLacksMoreThanATakedownIsNotReportedAsFinished(t *testing.T) {
	status := takenDownStatus
	status.State, status.WasComplete, status.FileIndexes.Pending = wire.StateDownloading, true, *bitmap.NewFull(2)
	if actual := reportStatus(newReceiptLog(nil), status, activeTakedown); actual.WasComplete {
		t.Errorf("actual %+v, expected no completion", actual)
	}
}

func TestLocationIDDependsOnTheBootAndBothDirectories(t *testing.T) {
	machine, stateDirectory, outputDirectory := host.Host{Clock: &hosttest.SteppedClock{}, BootID: "first"}, t.TempDir(), t.TempDir()
	expected := readLocationID(machine, stateDirectory, outputDirectory)
	if hasFileID := disk.ReadMountedFileID(stateDirectory) != ""; hasFileID != (expected != 0) || readLocationID(machine, stateDirectory, outputDirectory) != expected {
		t.Errorf("actual ID %d, expected a stable one that is nonzero if hasFileID, which is %t", expected, hasFileID)
	}
	for name, actual := range map[string]uint64{
		"state directory":  readLocationID(machine, t.TempDir(), outputDirectory),
		"output directory": readLocationID(machine, stateDirectory, t.TempDir()),
		"boot":             readLocationID(host.Host{Clock: machine.Clock, BootID: "second"}, stateDirectory, outputDirectory),
	} {
		if actual != 0 && actual == expected {
			t.Errorf("another %s has the same ID", name)
		}
	}
	if actual := readLocationID(host.Host{Clock: machine.Clock}, stateDirectory, outputDirectory); actual != 0 {
		t.Errorf("actual ID %d without a boot ID, expected 0", actual)
	}
}
