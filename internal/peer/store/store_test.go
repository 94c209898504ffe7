package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

func TestPiecesAreServedBeforeAndAfterTheTable(t *testing.T) {
	runOnBothDisks(t, func(t *testing.T, m *member) {
		for piece := range slices.Backward(m.source.pieces) {
			m.expectState(Downloading)
			if _, _, err := m.ReadPiece(piece, nil); !errors.Is(err, ErrNotHeld) {
				t.Fatalf("ReadPiece(%d) = %v, expected ErrNotHeld", piece, err)
			}
			requireSuccess(t, m.deliverPieces(piece, piece))
			requireSuccess(t, m.checkHeldPieces())
		}
		m.expectState(Complete)
		if status := m.Status(); status.FinishedFileCount != len(m.source.files) || len(status.RecentFiles) != len(m.source.files) {
			t.Errorf("status = %+v, expected %d finished files", status, len(m.source.files))
		}
		m.reopenStore()
		m.expectState(Verifying)
		if count := m.completeDownload(); count != 0 {
			t.Errorf("fetched %d pieces after a restart, expected 0", count)
		}
		if _, err := m.version.Lstat(m.version.PartialDirectory); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("Lstat(%s) = %v, expected it to be removed", m.version.PartialDirectory, err)
		}
	})
}

func TestLongNamesAndExecutablesArrive(t *testing.T) {
	files := map[string][]byte{strings.Repeat("n", 255): {1}, strings.Repeat("directory/", 30) + "file": {2}, "run.sh": {3}}
	m := newMember(t, disk.OS{}, publishPack(t, files, manifest.BuildOptions{}))
	m.reopenStore()
	m.completeDownload()
	info, err := os.Stat(m.getPath("run.sh"))
	requireSuccess(t, err)
	if runtime.GOOS != "windows" && info.Mode()&0o100 == 0 {
		t.Errorf("mode of run.sh = %v, expected executable", info.Mode())
	}
}

func TestRestartReadsNoCommittedPiece(t *testing.T) {
	fileSystem := disktest.New()
	m := newMember(t, fileSystem, publishDefaultPack(t))
	m.reopenStore()
	requireSuccess(t, m.deliverPieces(append(m.source.shufflePieces(1)[3:], 0)...))
	expected, before := m.Held(), fileSystem.Counters().ReadByteCount
	fileSystem.LosePower(nil)
	m.reopenStore()
	listInfo, _ := fileSystem.Lstat(getWrittenListPath(m.version.Location))
	if count := fileSystem.Counters().ReadByteCount - before - 2*int(listInfo.Size); count > 2*testPieceSize || !m.Held().Equal(expected) {
		t.Errorf("read %d bytes and kept %d pieces, expected only the metadata and %d pieces", count, m.Held().Count(), expected.Count())
	}
}

func TestConcurrentCallersCompleteWithBoundedOpenFiles(t *testing.T) {
	const callerCount = 8
	t.Parallel()
	files := map[string][]byte{}
	for index := range 3 * fileio.MaxOpenFiles {
		files[fmt.Sprint(index%5, "/", index)] = generateBytes(fmt.Sprint(index), 37*index)
	}
	source := publishPack(t, files, manifest.BuildOptions{PieceSize: testPieceSize})
	synctest.Test(t, func(t *testing.T) {
		fileSystem := disktest.New()
		m := newMember(t, fileSystem, source)
		m.settings.WorkerCount = 2
		m.reopenStore()
		defer m.startRun()()
		var callers sync.WaitGroup
		for seed := range uint64(callerCount) {
			callers.Go(func() {
				for _, piece := range source.shufflePieces(seed) {
					err := m.writePiece(piece)
					if err == nil && m.Held().Has(piece) {
						_, _, err = m.ReadPiece(piece, nil)
					}
					if count := fileSystem.Counters().OpenFileCount; err != nil || count > fileio.MaxOpenFiles+2*callerCount {
						t.Errorf("piece %d: error %v, %d open files", piece, err, count)
					}
					time.Sleep(10 * time.Millisecond)
				}
			})
		}
		callers.Wait()
		synctest.Wait()
		m.expectState(Complete)
		requireSuccess(t, m.compareOutput())
	})
}

func TestUnusableDiskPausesAndResumes(t *testing.T) {
	source := publishDefaultPack(t)
	for name, setFault := range map[string]func(*disktest.FS, bool){"full": (*disktest.FS).SetFull, "unplugged": (*disktest.FS).SetUnplugged} {
		synctest.Test(t, func(t *testing.T) {
			fileSystem := disktest.New()
			m := newMember(t, fileSystem, source)
			var withdrawn []int
			m.settings.OnWithdrawn = func(pieces []int) { withdrawn = append(withdrawn, pieces...) }
			m.reopenStore()
			requireSuccess(t, m.deliverPieces(0, 1, 2))
			stop := m.startRun()
			synctest.Wait()
			setFault(fileSystem, true)
			if err := m.writePiece(3); !errors.Is(err, ErrPaused) {
				t.Errorf("%s: WritePiece = %v, expected ErrPaused", name, err)
			}
			time.Sleep(time.Minute)
			m.expectState(Paused)
			setFault(fileSystem, false)
			time.Sleep(2 * resumeInterval)
			stop()
			m.expectState(Downloading)
			if !slices.Equal(withdrawn, []int{3}) || m.completeDownload() != len(source.pieces)-3 {
				t.Errorf("%s: withdrew %v, expected to lose only piece 3", name, withdrawn)
			}
		})
	}
}

// smallDisk has room for the state but not for a pack.
type smallDisk struct{ disk.FS }

func (smallDisk) FreeSpace(string) (int64, error) { return 5000, nil }

func TestSpaceAllocatedAheadIsNotRequiredAgain(t *testing.T) {
	m := newMember(t, disktest.New(), publishDefaultPack(t))
	m.reopenStore()
	requireSuccess(t, m.deliverPieces(0, 13, len(m.source.pieces)-1)) // the ends of both films
	m.settings.FileSystem = smallDisk{m.settings.FileSystem}
	m.reopenStore()
	m.completeDownload()
}

func expectConflict(t *testing.T, err error, path string) {
	t.Helper()
	if conflict, ok := errors.AsType[*fileio.ConflictError](err); !ok || conflict.Path != path {
		t.Fatalf("error = %v, expected a conflict at %s", err, path)
	}
}

func TestForeignFileIsNeverOverwritten(t *testing.T) {
	t.Parallel()
	for _, size := range []int{5, 700} { // 700 is the size of the pack's file
		runOnBothDisks(t, func(t *testing.T, m *member) {
			foreign := generateBytes("foreign", size)
			m.overwriteFile(m.getPath("a.srt"), 0, foreign)
			for range 2 {
				expectConflict(t, m.deliverPieces(m.source.shufflePieces(1)...), m.getPath("a.srt"))
				m.closeStore()
				requireSuccess(t, fileio.RemoveFlatDirectory(m.version.FS, m.version.PartialDirectory))
				m.reopenStore()
			}
			if actual, err := m.readOutput("a.srt"); err != nil || !slices.Equal(actual, foreign) {
				t.Fatalf("the foreign file of %d bytes changed: %v", size, err)
			}
			requireSuccess(t, m.version.Remove(m.getPath("a.srt")))
			m.reopenStore()
			m.completeDownload()
		})
	}
}

func TestSymbolicLinkInOutputIsNotFollowed(t *testing.T) {
	m, outside := newMember(t, disk.OS{}, publishDefaultPack(t)), t.TempDir()
	m.reopenStore()
	requireSuccess(t, m.deliverPieces(0))
	requireSuccess(t, os.RemoveAll(m.getPath("films")))
	if err := createSymbolicLink(outside, m.getPath("films")); err != nil {
		t.Skipf("symbolic links are unavailable: %v", err)
	}
	expectConflict(t, m.deliverPieces(m.source.shufflePieces(1)...), m.getPath("films"))
	if entries, err := os.ReadDir(outside); err != nil || len(entries) > 0 {
		t.Errorf("the link's target contains %v, %v, expected nothing", entries, err)
	}
}

func TestOwnershipDoesNotApplyToAnotherOutputDirectory(t *testing.T) {
	m := newMember(t, disktest.New(), publishPack(t, map[string][]byte{"a": []byte("film")}, manifest.BuildOptions{}))
	m.reopenStore()
	m.completeDownload()
	m.settings.OutputDirectory += "-other"
	requireSuccess(t, m.version.MakeDirectory(m.settings.OutputDirectory, 0o700))
	m.overwriteFile(m.getPath("a"), 0, []byte("mine"))
	m.reopenStore()
	requireSuccess(t, m.Flush())
	expectConflict(t, m.deliverPieces(1), m.getPath("a"))
}

func TestOutputDirectoryCanBeMoved(t *testing.T) {
	t.Parallel()
	for _, hasDefaultState := range []bool{false, true} {
		m := newMember(t, disk.OS{}, publishDefaultPack(t))
		for _, expected := range []int{len(m.source.pieces), 0} {
			if hasDefaultState {
				m.settings.StateDirectory = m.getPath(layout.DefaultStateName)
			}
			m.reopenStore()
			if count := m.completeDownload(); count != expected || !m.pack.record.Owned.IsFull() {
				t.Errorf("default state %v: fetched %d pieces, expected %d and all names owned", hasDefaultState, count, expected)
			}
			moved := filepath.Join(t.TempDir(), "moved")
			requireSuccess(t, errors.Join(m.Close(), os.Rename(m.settings.OutputDirectory, moved)))
			m.settings.OutputDirectory = moved
		}
	}
}
