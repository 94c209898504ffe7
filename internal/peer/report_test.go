package peer

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"pollen/internal/peer/download"
	"pollen/internal/peer/store"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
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
		report := newPackProgress(1, download.Status{State: state, SkippedFileCount: 1, TakenDownCount: 1}).buildReport()
		if report.SkipsFiles || report.State != state || report.WasComplete != (state == wire.StatePartial) {
			t.Errorf("report in state %v is %+v, expected that state without SkipsFiles", state, report)
		}
	}
}

func TestReportNamesTheStorageFaultOfEachPack(t *testing.T) {
	p := &Peer{completions: openCompletionLog(host.Host{FileSystem: disktest.New()}, "/", slog.New(slog.DiscardHandler))}
	conflict := fmt.Errorf("finish: %w", &store.ConflictError{Path: "notes.txt"})
	for expected, err := range map[wire.StallCause]error{wire.StallStorageUnavailable: nil, wire.StallNameConflict: conflict} {
		details := p.listDetails(&catalog.Catalog{}, []packProgress{newPackProgress(1, download.Status{Stall: wire.StallStorageUnavailable, StorageError: err})})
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
		log := openCompletionLog(host.Host{FileSystem: fileSystem}, "/", slog.New(slog.DiscardHandler))
		log.recordPacks(time.Unix(int64(100+index), 0), []packProgress{step.pack}, nil)
		if actual := log.describePack(step.pack.Pack).CompletionTime; actual != step.expected {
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

func TestCompletionLogKeepsTheStateAtTheDeadline(t *testing.T) {
	fileSystem := disktest.New()
	newPack := func(version uint64, publishedTime int64, status download.Status) packProgress {
		pack := newPackProgress(version, status)
		pack.Manifest.Published, pack.Manifest.Deadline = time.Unix(publishedTime, 0), time.Unix(100, 0)
		return pack
	}
	complete, downloading := download.Status{State: wire.StateComplete}, download.Status{State: wire.StateDownloading}
	removed := download.Status{State: wire.StatePartial, WasComplete: true, SkippedFileCount: 1, FileIndexes: store.FileIndexes{Omitted: []int{0}}}
	refetching := download.Status{State: wire.StateDownloading, FileIndexes: store.FileIndexes{Pending: *bitmap.NewFull(1)}}
	former := wire.ContentID(newPack(2, 0, complete).Manifest.ContentID())
	for _, step := range []struct {
		time     int64
		pack     packProgress
		expected wire.PackDetail
	}{
		{1, newPack(1, 0, complete), wire.PackDetail{CompletionTime: 1}},
		{2, newPack(1, 0, download.Status{State: wire.StateVerifying, Stall: wire.StallStorageUnavailable}), wire.PackDetail{CompletionTime: 1, LossTime: 2}},
		{3, newPack(2, 3, downloading), wire.PackDetail{}},
		{4, newPack(2, 3, complete), wire.PackDetail{CompletionTime: 4}},
		{5, newPack(2, 3, download.Status{State: wire.StateVerifying}), wire.PackDetail{CompletionTime: 4}},
		{6, newPack(2, 3, removed), wire.PackDetail{CompletionTime: 4}},
		{7, newPack(2, 3, refetching), wire.PackDetail{CompletionTime: 4}},
		{8, newPack(2, 3, complete), wire.PackDetail{CompletionTime: 4}},
		{9, newPack(2, 3, downloading), wire.PackDetail{CompletionTime: 4, LossTime: 9}},
		{10, newPack(2, 3, complete), wire.PackDetail{CompletionTime: 4, LossTime: 9, RepairTime: 10}},
		{101, newPack(2, 3, downloading), wire.PackDetail{CompletionTime: 4, LossTime: 9, RepairTime: 10, LateLossTime: 101}},
		{102, newPack(3, 102, complete), wire.PackDetail{CompletionTime: 102, FormerContent: former, FormerCompletionTime: 4, LossTime: 9, RepairTime: 10, LateLossTime: 101}},
		{103, newPack(4, 103, downloading), wire.PackDetail{FormerContent: former, FormerCompletionTime: 4, LossTime: 9, RepairTime: 10, LateLossTime: 101}},
	} {
		log := openCompletionLog(host.Host{FileSystem: fileSystem}, "/", slog.New(slog.DiscardHandler))
		log.recordPacks(time.Unix(step.time, 0), nil, nil)
		log.recordPacks(time.Unix(step.time, 0), []packProgress{step.pack}, nil)
		if actual := log.describePack(step.pack.Pack); actual != step.expected {
			t.Errorf("at time %d: actual %+v, expected %+v", step.time, actual, step.expected)
		}
	}
}

func TestReportNamesTheTakedownsOfEachPack(t *testing.T) {
	p := &Peer{completions: openCompletionLog(host.Host{FileSystem: disktest.New()}, "/", slog.New(slog.DiscardHandler))}
	signed := &catalog.Catalog{Takedowns: []catalog.Takedown{{Digests: []manifest.Digest{1}}, {Digests: []manifest.Digest{2}}, {Digests: []manifest.Digest{3}}}}
	for digest, expected := range map[manifest.Digest]uint64{1: 0b001, 3: 0b101, 4: 0} {
		pack := newPackProgress(1, download.Status{TakenDownCount: 2, TakenDownFiles: []manifest.File{{Digest: 1}, {Digest: digest}}})
		if actual := p.listDetails(signed, []packProgress{pack})[0].Takedowns; actual != expected {
			t.Errorf("digests 1 and %d: actual mask %b, expected %b", digest, actual, expected)
		}
	}
}

func TestReportStatesSinceWhenATakedownApplies(t *testing.T) {
	m := newRemovalModel(t)
	addTakedown(2)(m)
	report, _ := m.peer.buildProgressReport(m.signed, []packProgress{{Pack: m.pack, Status: m.applyCatalog()}})
	if actual := report.FindDetail(0).TakedownTime; actual != m.now.Unix() {
		t.Errorf("actual TakedownTime %d, expected %d", actual, m.now.Unix())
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
