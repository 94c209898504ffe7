package store

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/output"
	"pollen/internal/peer/store/purge"
	"pollen/internal/peer/store/space"
	"pollen/internal/peer/store/takedown"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

// otherVolumeSuffix marks the paths on the second volume of a twoVolumeDisk.
const otherVolumeSuffix = "-other-volume"

type twoVolumeDisk struct{ disk.FS }

func renameWithinVolume(rename func(oldPath, newPath string) error, oldPath, newPath string) error {
	if strings.Contains(oldPath, otherVolumeSuffix) != strings.Contains(newPath, otherVolumeSuffix) {
		return syscall.EXDEV
	}
	return rename(oldPath, newPath)
}

func (d twoVolumeDisk) Rename(oldPath, newPath string) error {
	return renameWithinVolume(d.FS.Rename, oldPath, newPath)
}

func (d twoVolumeDisk) RenameExclusive(oldPath, newPath string) error {
	return renameWithinVolume(d.FS.RenameExclusive, oldPath, newPath)
}

func (m *member) moveOutput(directory string) error {
	m.settings.OutputDirectory = directory
	return output.MoveFiles(m.t.Context(), m.settings.FileSystem, m.settings.StateDirectory, directory, func(float64) {})
}

// interruptMove cancels a move once some files have arrived.
func (m *member) interruptMove(directory string) {
	m.t.Helper()
	ctx, cancel := context.WithCancel(m.t.Context())
	defer cancel()
	expectError(m.t, output.MoveFiles(ctx, m.settings.FileSystem, m.settings.StateDirectory, directory, func(share float64) {
		if share > 0.5 {
			cancel()
		}
	}), context.Canceled)
}

func expectError(t testing.TB, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("error: actual %v, expected %v", actual, expected)
	}
}

func TestMoveKeepsAllProgressAndLeavesOnlyForeignFiles(t *testing.T) {
	source := publishDefaultPack(t)
	for _, suffix := range []string{"-renamed", otherVolumeSuffix, "/inside", "/.."} {
		m, expected := newUnfinishedMember(t, disk.OS{}, source)
		m.settings.FileSystem = twoVolumeDisk{disk.OS{}}
		requireSuccess(t, m.moveOutput(filepath.Join(t.TempDir(), "previous")))
		previous := m.settings.OutputDirectory
		m.overwriteFile(m.getPath("notes.txt"), 0, []byte("notes"))
		requireSuccess(t, m.moveOutput(filepath.Clean(previous+suffix)))
		m.expectProgress(expected)
		names, err := disk.OS{}.ListDirectory(previous)
		names = slices.DeleteFunc(names, func(name string) bool { return "/"+name == suffix })
		if !slices.Equal(names, []string{"notes.txt"}) {
			t.Errorf("%s: the previous directory has %q, %v, expected only notes.txt", suffix, names, err)
		}
	}
}

func TestCrashAtEveryWriteOfAMove(t *testing.T) {
	t.Parallel()
	skipIfShort(t)
	source := publishDefaultPack(t)
	for _, firstSuffix := range []string{"-renamed", otherVolumeSuffix} {
		for seed, finalSuffix := range []string{firstSuffix, "", "-third"} {
			t.Run(fmt.Sprintf("%q then %q", firstSuffix, finalSuffix), func(t *testing.T) {
				t.Parallel()
				for writeNumber, crashed := 1, true; crashed; writeNumber++ {
					fileSystem, random := disktest.New(), rand.New(rand.NewPCG(uint64(seed), uint64(writeNumber)))
					m, expected := newUnfinishedMember(t, twoVolumeDisk{fileSystem}, source)
					original := m.settings.OutputDirectory
					for attempt, crashPoint := range []int{writeNumber, 1 + random.IntN(60)} {
						fileSystem.Restart()
						fileSystem.CrashAt(crashPoint)
						if err := m.moveOutput(original + firstSuffix); err != nil {
							expectError(t, err, disktest.ErrCrashed)
						} else if attempt == 0 {
							crashed = false
						}
					}
					fileSystem.LosePower(random)
					requireSuccess(t, m.moveOutput(original+finalSuffix))
					fileSystem.LosePower(nil)
					m.expectProgress(expected)
				}
			})
		}
	}
}

func TestMoveToAnotherNameOfTheSameDirectoryDeletesNothing(t *testing.T) {
	m, expected := newUnfinishedMember(t, disk.OS{}, publishDefaultPack(t))
	alias := filepath.Join(t.TempDir(), "alias")
	if err := createSymbolicLink(m.settings.OutputDirectory, alias); err != nil {
		t.Skipf("symbolic links are unavailable: %v", err)
	}
	requireSuccess(t, m.moveOutput(alias))
	m.expectProgress(expected)
}

func TestMoveNeverOverwritesAForeignFile(t *testing.T) {
	for _, size := range []int{5, 700} { // 700 is the size of the pack's file
		m, expected := newUnfinishedMember(t, disk.OS{}, publishDefaultPack(t))
		target, foreign := t.TempDir(), generateBytes("foreign", size)
		m.overwriteFile(filepath.Join(target, "a.srt"), 0, foreign)
		expectConflict(t, m.moveOutput(target), filepath.Join(target, "a.srt"))
		if actual, err := m.readOutput("a.srt"); !slices.Equal(actual, foreign) {
			t.Fatalf("the foreign file of %d bytes changed: %v", size, err)
		}
		requireSuccess(t, errors.Join(os.Remove(m.getPath("a.srt")), m.moveOutput(target)))
		m.expectProgress(expected)
	}
}

func TestMoveToASmallVolumeCanBeUndone(t *testing.T) {
	m, expected := newUnfinishedMember(t, disktest.New(), publishDefaultPack(t))
	m.settings.FileSystem = smallDisk{twoVolumeDisk{m.settings.FileSystem}}
	original := m.settings.OutputDirectory
	expectError(t, m.moveOutput(original+otherVolumeSuffix), space.ErrNoSpace)
	requireSuccess(t, m.moveOutput(original))
	m.expectProgress(expected)
}

func TestInterruptedMoveWaitsForItsSourceUntilReset(t *testing.T) {
	m, _ := newUnfinishedMember(t, disk.OS{}, publishDefaultPack(t))
	target := t.TempDir()
	m.interruptMove(target)
	requireSuccess(t, os.RemoveAll(m.settings.OutputDirectory))
	expectError(t, m.moveOutput(target), layout.ErrOutputUnavailable)
	requireSuccess(t, errors.Join(output.Reset(disk.OS{}, m.settings.StateDirectory, target), m.moveOutput(target)))
	m.reopenStore()
	if !m.Held().Has(4) {
		t.Error("piece 4, of a file that had arrived, is not held")
	}
	m.completeDownload()
}

func TestMoveToAnotherVolumeKeepsAPartialFileSparse(t *testing.T) {
	const pieceSize = 32 << 10
	source := publishPack(t, map[string][]byte{"film": generateBytes("film", 64*pieceSize)}, manifest.BuildOptions{PieceSize: pieceSize})
	m := newMember(t, disk.OS{}, source)
	m.settings.FileSystem = twoVolumeDisk{disk.OS{}}
	m.reopenStore()
	requireSuccess(t, m.deliverPieces(0, 1, 10, 20, 30, 40, 50, 60))
	m.closeStore()
	expected, err := m.version.AllocatedSize(m.version.GetPartialPath(0))
	requireSuccess(t, errors.Join(err, m.moveOutput(m.settings.OutputDirectory+otherVolumeSuffix)))
	m.reopenStore()
	if actual, err := m.version.AllocatedSize(m.version.GetPartialPath(0)); err != nil || actual > 2*expected {
		t.Errorf("the copy occupies %d bytes, %v, expected about %d", actual, err, expected)
	}
	m.expectFetchedCount(64 - 7)
}

func TestCorrectionAndItsUndoFollowAMove(t *testing.T) {
	original := publishDefaultPack(t)
	// The mistake has a file where the original has nested directories.
	files := map[string][]byte{"films": generateBytes("mistake", 10), "z.mp4": generateBytes("mistake", 20)}
	mistake := publishPack(t, files, manifest.BuildOptions{Previous: original.Source})
	for _, suffix := range []string{"-renamed", otherVolumeSuffix} {
		m := newCompleteMember(t, disk.OS{}, original)
		m.settings.FileSystem = twoVolumeDisk{disk.OS{}}
		firstOutput := m.settings.OutputDirectory
		m.closeStore()
		requireSuccess(t, m.moveOutput(firstOutput+suffix))
		m.switchVersion(mistake)
		m.completeDownload()
		m.expectOutput(mistake.files)

		m.closeStore()
		requireSuccess(t, m.moveOutput(firstOutput))
		m.switchVersion(original.republish(3))
		m.expectFetchedCount(0)
		m.expectOutput(original.files)
	}
}

func TestMoveKeepsTheIntactNeighbourOfADeletedFile(t *testing.T) {
	for _, isMovedByMember := range []bool{false, true} {
		m := newCompleteMember(t, disk.OS{}, publishDefaultPack(t))
		m.settings.FileSystem = twoVolumeDisk{disk.OS{}}
		requireSuccess(t, errors.Join(m.version.Remove(m.getPath("a.srt")), m.Flush()))
		m.closeStore()
		target := m.settings.OutputDirectory + otherVolumeSuffix
		if isMovedByMember {
			requireSuccess(t, os.Rename(m.settings.OutputDirectory, target))
		}
		requireSuccess(t, m.moveOutput(target))
		m.expectProgress(m.Held())
		m.expectOutput(m.source.files)
	}
}

func TestMoveDoesNotOwnAForeignFileUnderADeletedName(t *testing.T) {
	m, target := newCompleteMember(t, disk.OS{}, publishDefaultPack(t)), t.TempDir()
	m.closeStore()
	m.overwriteFile(filepath.Join(target, "z.mp4"), 0, []byte("foreign"))
	requireSuccess(t, errors.Join(os.Remove(m.getPath("z.mp4")), m.moveOutput(target)))
	m.reopenStore()
	expectConflict(t, m.Flush(), m.getPath("z.mp4"))
}

func TestFailedMoveCanBeUndoneWithoutItsTarget(t *testing.T) {
	m, expected := newUnfinishedMember(t, disk.OS{}, publishDefaultPack(t))
	m.settings.FileSystem = smallDisk{twoVolumeDisk{disk.OS{}}}
	original := m.settings.OutputDirectory
	expectError(t, m.moveOutput(original+otherVolumeSuffix), space.ErrNoSpace)
	requireSuccess(t, errors.Join(os.RemoveAll(original+otherVolumeSuffix), m.moveOutput(original)))
	m.expectProgress(expected)
}

func TestMoveWithAConflictCanBeUndone(t *testing.T) {
	m, expected := newUnfinishedMember(t, disk.OS{}, publishDefaultPack(t))
	original, foreignPath := m.settings.OutputDirectory, filepath.Join(t.TempDir(), "a.srt")
	m.overwriteFile(foreignPath, 0, []byte("foreign"))
	expectConflict(t, m.moveOutput(filepath.Dir(foreignPath)), foreignPath)
	requireSuccess(t, m.moveOutput(original))
	m.expectProgress(expected)
	if actual, err := os.ReadFile(foreignPath); string(actual) != "foreign" {
		t.Errorf("actual foreign file %q, %v, expected it unchanged", actual, err)
	}
}

func TestTakedownIsNotConfirmedDuringAMove(t *testing.T) {
	m, _ := newUnfinishedMember(t, disk.OS{}, publishDefaultPack(t))
	m.interruptMove(t.TempDir())
	takedowns := takedown.Set{ID: 1}
	takedowns.Digests = append(takedowns.Digests, m.source.Table().Files[0].Digest)
	if purge.SetTakedowns(disk.OS{}, m.settings.StateDirectory, takedowns, nil) == nil {
		t.Error("SetTakedowns succeeded while files are in two directories")
	}
}
