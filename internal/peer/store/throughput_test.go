package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"pollen/internal/peer/store/edits"
	"pollen/internal/peer/store/pieces"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
)

const largePieceSize = 256 << 10

func publishSmallFiles(t *testing.T, fileCount int) *testPack {
	files := map[string][]byte{}
	for index := range fileCount {
		path := fmt.Sprint(index%7, "/", index)
		files[path] = generateBytes(path, 1+index%200)
	}
	return publishPack(t, files, manifest.BuildOptions{PieceSize: 16 << 10})
}

func TestNewFileIsFinishedBeforeARestartHasHashedTheOthers(t *testing.T) {
	t.Parallel()
	const filmSize = 4 * hashBatchSize
	fileSystem, files := disktest.New(), map[string][]byte{"a.mp4": generateBytes("a", filmSize), "b.mp4": generateBytes("b", 1<<20)}
	m := newMember(t, fileSystem, publishPack(t, files, manifest.BuildOptions{PieceSize: largePieceSize}))
	m.reopenStore()
	lastPiece := len(m.source.pieces) - 1
	for piece := range lastPiece {
		requireSuccess(t, m.deliverPieces(piece))
	}
	m.settings.Cache = nil // as in a new process
	m.reopenStore()
	startCount := fileSystem.Counters().ReadByteCount
	requireSuccess(t, errors.Join(m.runStep(true), m.writePiece(lastPiece), m.runStep(true), m.runStep(true)))
	if _, err := m.readOutput("b.mp4"); err != nil || fileSystem.Counters().ReadByteCount-startCount >= filmSize {
		t.Errorf("reading the new file returned %v after %d bytes were read, expected it before %d", err, fileSystem.Counters().ReadByteCount-startCount, filmSize)
	}
	m.expectState(Verifying)
	requireSuccess(t, m.Flush())
	m.expectState(Complete)
	if actual := fileSystem.Counters().ReadByteCount - startCount; actual < filmSize+1<<20 {
		t.Errorf("complete after reading %d bytes, expected every file", actual)
	}
}

func TestSmallFilesOfOnePieceAreFinishedInOneCommit(t *testing.T) {
	fileSystem := disktest.New()
	m := newMember(t, fileSystem, publishSmallFiles(t, 1000))
	m.reopenStore()
	m.deliverTable()
	startCount := fileSystem.Counters().SyncCount
	requireSuccess(t, m.deliverPieces(slices.Collect(m.Held().Missing())...))
	m.expectState(Complete)
	if actual, limit := fileSystem.Counters().SyncCount-startCount, 1000+25; actual > limit {
		t.Errorf("%d syncs, expected at most %d: one for each file, and one commit of their names", actual, limit)
	}
}

func TestManyFilesAreFinishedConcurrentlyOnTheRealDisk(t *testing.T) {
	t.Parallel()
	m := newMember(t, disk.OS{}, publishSmallFiles(t, minVolumeSyncFileCount+lockedRenameCount))
	m.settings.WorkerCount = defaultWorkerCount
	m.reopenStore()
	m.deliverTable()
	requireSuccess(t, m.deliverPieces(slices.Collect(m.Held().Missing())...))
	m.expectState(Complete)
	m.expectOutput(m.source.files)
	for index, metadata := range edits.ReadStamps(m.version) {
		if !metadata.MatchesInfo(m.pack.files[index].info) || !edits.HasVerifiedEdges(m.pack.Layout, index, metadata) {
			t.Fatalf("file %d has the stored metadata %+v, expected that of %+v", index, metadata, m.pack.files[index].info)
		}
	}
}

func TestCrashWhileManyFilesAreFinishedLosesNoPiece(t *testing.T) {
	t.Parallel()
	source := publishSmallFiles(t, 2*lockedRenameCount+1)
	for writeNumber, hasCrashed := 1, true; hasCrashed; writeNumber += 7 {
		fileSystem := disktest.New()
		m := newMember(t, fileSystem, source)
		m.reopenStore()
		m.deliverTable()
		fileSystem.CrashAt(writeNumber)
		hasCrashed = m.deliverPieces(slices.Collect(m.Held().Missing())...) != nil
		held := m.Held()
		fileSystem.LosePower(rand.New(rand.NewPCG(1, uint64(writeNumber))))
		m.reopenStore()
		if lost := pieces.Subtract(held, m.Held()); len(lost) > 0 {
			t.Fatalf("crash at write %d: lost the pieces %v", writeNumber, lost)
		}
		m.completeDownload()
		m.expectOutput(source.files)
	}
}

func TestCrashInAnyBatchOfADecryptionLosesNoPiece(t *testing.T) {
	t.Parallel()
	files := map[string][]byte{premierePath: generateBytes("premiere", decryptionBatchSize+decryptionRunSize/4+77)}
	source, preloaded := publishPack(t, files, manifest.BuildOptions{PieceSize: 4 * largePieceSize, SelectEmbargo: selectTestEmbargo}), disktest.New()
	newPreloadedMember(t, preloaded, source).closeStore()
	for writeNumber, hasCrashed := 60, true; hasCrashed; writeNumber += 14 {
		fileSystem := preloaded.Clone()
		m := newMember(t, fileSystem, source)
		m.settings.WorkerCount = defaultWorkerCount
		m.reopenStore()
		fileSystem.CrashAt(writeNumber)
		hasCrashed = m.receiveKeys(premiereKey) != nil
		fileSystem.LosePower(rand.New(rand.NewPCG(1, uint64(writeNumber))))
		m.reopenStore()
		if actual := m.completeDownload(); actual != 0 {
			t.Fatalf("crash at write %d: fetched %d pieces, expected 0", writeNumber, actual)
		}
	}
}

func TestWaitForBacklogEndsWithACommitOrAPause(t *testing.T) {
	t.Parallel()
	source := publishPack(t, map[string][]byte{"film": make([]byte, maxWaitingBacklog)}, manifest.BuildOptions{PieceSize: 4 * largePieceSize})
	for _, takeBacklog := range []func(*Store) error{(*Store).commitPending, (*Store).unloadStorage} {
		synctest.Test(t, func(t *testing.T) {
			m := newMember(t, disktest.New(), source)
			m.reopenStore()
			m.deliverTable()
			for piece := range m.Held().Missing() {
				m.WaitForBacklog()
				requireSuccess(t, m.writePiece(piece))
			}
			var hasReturned atomic.Bool
			go func() {
				m.WaitForBacklog()
				hasReturned.Store(true)
			}()
			if synctest.Wait(); hasReturned.Load() {
				t.Error("WaitForBacklog returned before a commit")
			}
			requireSuccess(t, takeBacklog(m.Store))
			if synctest.Wait(); !hasReturned.Load() {
				t.Error("WaitForBacklog still blocks, expected it to return")
			}
		})
	}
}

func TestSmallFilesAreReadOnceAndGetTheirChecksums(t *testing.T) {
	fileSystem := disktest.New()
	m := newMember(t, fileSystem, publishSmallFiles(t, 1000))
	m.reopenStore()
	m.deliverTable()
	startCount := fileSystem.Counters().ReadByteCount
	requireSuccess(t, m.deliverPieces(slices.Collect(m.Held().Missing())...))
	m.expectState(Complete)
	header := m.source.Header()
	if actual, limit := fileSystem.Counters().ReadByteCount-startCount, int(header.TotalSize-header.DataOffset())*3/2; actual > limit {
		t.Errorf("%d bytes were read, expected at most %d", actual, limit)
	}
	for index, stamp := range edits.ReadStamps(m.version) {
		if !edits.HasVerifiedEdges(m.pack.Layout, index, stamp) {
			t.Fatalf("file %d does not match its stamp %+v", index, stamp)
		}
	}
}

func TestOnlyAnEmptyDirectorySparesTheStatCalls(t *testing.T) {
	m, _ := openWithTable(t, disktest.New(), publishSmallFiles(t, 70))
	files := slices.Collect(bitmap.NewFull(70).All())
	if actual := m.pack.OmitFilesInEmptyDirectories(files); len(actual) > 0 {
		t.Errorf("actual files %v, expected none", actual)
	}
	m.overwriteFile(m.getPath("0/any name"), 0, nil)
	if actual := m.pack.OmitFilesInEmptyDirectories(files); !slices.Equal(actual, files[:10]) {
		t.Errorf("actual files %v, expected the 10 of the directory with an entry", actual)
	}
}
