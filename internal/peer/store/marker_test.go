package store

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/output"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
)

// newOtherMember returns a member of another operator with the output directory of m.
func (m *member) newOtherMember() *member {
	source := publishPack(m.t, map[string][]byte{"1": nil, "2": nil, "concert": generateBytes("concert", 9000)}, manifest.BuildOptions{PieceSize: testPieceSize})
	other := newMember(m.t, disk.OS{}, source)
	other.settings.OutputDirectory = m.settings.OutputDirectory
	return other
}

func expectErrorType[T error](t testing.TB, actual error) {
	t.Helper()
	if _, ok := errors.AsType[T](actual); !ok {
		t.Fatalf("error: actual %v, expected a %T", actual, *new(T))
	}
}

func TestOutputWithThePartialFilesOfAnotherStateIsRefused(t *testing.T) {
	t.Parallel()
	for _, isStateInOutput := range []bool{false, true} {
		m := newMember(t, disk.OS{}, publishDefaultPack(t))
		if isStateInOutput {
			m.settings.StateDirectory = m.getPath(layout.DefaultStateName)
		}
		m.reopenStore()
		requireSuccess(t, m.deliverPieces(0, 1, 2, 3, 6, 7))
		m.closeStore()
		expected, other, outputLocation := m.Held(), m.newOtherMember(), m.settings.OutputDirectory
		expectErrorType[*output.InUseError](t, other.openStore())
		expectErrorType[*output.InUseError](t, output.CheckTarget(disk.OS{}, other.settings.StateDirectory, outputLocation))
		expectErrorType[*output.InUseError](t, output.Reset(disk.OS{}, other.settings.StateDirectory, outputLocation))

		other.settings.OutputDirectory = t.TempDir()
		other.reopenStore()
		requireSuccess(t, errors.Join(other.deliverPieces(0, 1, 2), other.Close()))
		expectErrorType[*output.InUseError](t, other.moveOutput(outputLocation))
		m.expectProgress(expected)
	}
}

func TestOutputOfAFinishedDownloadIsRefusedOnlyWhileItsPeerRuns(t *testing.T) {
	m := newCompleteMember(t, disk.OS{}, publishDefaultPack(t))
	lock, err := disk.LockDirectory(disk.OS{}, m.settings.StateDirectory)
	requireSuccess(t, err)
	other := m.newOtherMember()
	expectErrorType[*output.InUseError](t, other.openStore())
	requireSuccess(t, errors.Join(m.Close(), lock.Close(), other.openStore(), other.deliverPieces(0, 1, 2), other.Close()))

	expectErrorType[*output.InUseError](t, m.openStore())
	requireSuccess(t, m.moveOutput(t.TempDir()))
	m.reopenStore()
	m.expectFetchedCount(0)
	other.expectProgress(other.Held())
}

func TestMoveLeavesTheFileOfAnotherDownloadAtAFormerPath(t *testing.T) {
	m := newCompleteMember(t, disk.OS{}, publishDefaultPack(t))
	requireSuccess(t, errors.Join(m.Close(), os.Remove(m.getPath("z.mp4"))))
	expected := generateBytes("other", len(m.source.files["z.mp4"]))
	other := newMember(t, disk.OS{}, publishPack(t, map[string][]byte{"z.mp4": expected}, manifest.BuildOptions{PieceSize: testPieceSize}))
	other.settings.OutputDirectory = m.settings.OutputDirectory
	other.reopenStore()
	requireSuccess(t, errors.Join(other.deliverPieces(other.source.shufflePieces(0)...), other.Close()))

	requireSuccess(t, m.moveOutput(t.TempDir()))
	if actual, err := os.ReadFile(other.getPath("z.mp4")); !bytes.Equal(actual, expected) {
		t.Errorf("the other download has lost its file (read error: %v)", err)
	}
	m.reopenStore()
	m.completeDownload()
}

func TestRenamedStateDirectoryKeepsItsOutput(t *testing.T) {
	m, expected := newUnfinishedMember(t, disk.OS{}, publishDefaultPack(t))
	renamed := filepath.Join(t.TempDir(), "renamed")
	requireSuccess(t, os.Rename(m.settings.StateDirectory, renamed))
	m.settings.StateDirectory = renamed
	m.expectProgress(expected)
}

func TestCopyOfAnotherDownloadIsNotInUse(t *testing.T) {
	m := newMember(t, disk.OS{}, publishDefaultPack(t))
	m.settings.StateDirectory = m.getPath(layout.DefaultStateName)
	m.reopenStore()
	requireSuccess(t, errors.Join(m.deliverPieces(0, 1, 2, 3), m.Close()))
	requireSuccess(t, output.CheckIsFree(disk.OS{}, t.TempDir(), m.copyOutput()))
}

func TestEmptyMarkerBelongsToTheStateThatUsesTheDirectory(t *testing.T) {
	m, expected := newUnfinishedMember(t, disk.OS{}, publishDefaultPack(t))
	earlier := layout.Location{FS: disk.OS{}, StateDirectory: m.getPath(layout.DefaultStateName), OutputDirectory: m.settings.OutputDirectory}
	requireSuccess(t, errors.Join(earlier.WriteOutputFile(), os.Truncate(earlier.GetReservedPath(layout.MarkerFileName), 0)))
	m.expectProgress(expected)
}
