package store

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pollen/internal/peer/store/former"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/output"
	"pollen/internal/peer/store/selection"
	"pollen/internal/peer/store/space"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

// copyOutput copies the output directory with new timestamps, and returns the copy.
func (m *member) copyOutput() string {
	directory := filepath.Join(m.t.TempDir(), "copy")
	requireSuccess(m.t, os.CopyFS(directory, os.DirFS(m.settings.OutputDirectory)))
	return directory
}

// moveByCopying replaces the output directory by a copyOutput, as "cp -r" and "rm -r" do.
func (m *member) moveByCopying() {
	m.closeStore()
	directory := m.copyOutput()
	requireSuccess(m.t, errors.Join(os.RemoveAll(m.settings.OutputDirectory), m.moveOutput(directory)))
}

// unplugDirectory hides directory until the returned function is called.
func unplugDirectory(t *testing.T, directory string) (reconnect func()) {
	hidden := filepath.Join(t.TempDir(), "unplugged")
	requireSuccess(t, os.Rename(directory, hidden))
	return func() { requireSuccess(t, os.Rename(hidden, directory)) }
}

func TestBlockedMoveWaitsForEitherUnpluggedDrive(t *testing.T) {
	for _, isSourceUnplugged := range []bool{true, false} {
		m, expected := newUnfinishedMember(t, disk.OS{}, publishDefaultPack(t))
		source, target := m.settings.OutputDirectory, t.TempDir()
		m.overwriteFile(filepath.Join(target, "a.srt"), 0, generateBytes("foreign", len(m.source.files["a.srt"])))
		expectConflict(t, m.moveOutput(target), m.getPath("a.srt"))
		reconnect := unplugDirectory(t, map[bool]string{true: source, false: target}[isSourceUnplugged])
		expectError(t, m.moveOutput(target), layout.ErrOutputUnavailable)
		reconnect()
		requireSuccess(t, errors.Join(os.Remove(m.getPath("a.srt")), m.moveOutput(target)))
		m.expectProgress(expected)
	}
}

// A takedown must search the target once its drive is connected again.
func TestAbandonedTargetOnAnUnpluggedDriveBecomesAFormerOutput(t *testing.T) {
	m, _ := newUnfinishedMember(t, disk.OS{}, publishDefaultPack(t))
	source, target, backup := m.settings.OutputDirectory, t.TempDir(), t.TempDir()
	requireSuccess(t, os.CopyFS(backup, os.DirFS(source)))
	ctx, cancel := context.WithCancel(t.Context())
	expectError(t, output.MoveFiles(ctx, disk.OS{}, m.settings.StateDirectory, target, func(float64) { cancel() }), context.Canceled)
	unplugDirectory(t, target)
	requireSuccess(t, errors.Join(os.RemoveAll(source), os.CopyFS(source, os.DirFS(backup)), m.moveOutput(source)))
	outputs, err := former.ListOutputs(layout.Location{FS: disk.OS{}, StateDirectory: m.settings.StateDirectory})
	if !slices.ContainsFunc(outputs, func(entry former.Output) bool { return entry.Directory == target }) {
		t.Errorf("former outputs %+v and error %v, expected %s among them", outputs, err, target)
	}
}

func TestMoveDoesNotCreateItsUnpluggedTargetAgain(t *testing.T) {
	for _, hasBegun := range []bool{false, true} {
		m, expected := newUnfinishedMember(t, disk.OS{}, publishDefaultPack(t))
		target := t.TempDir()
		if hasBegun {
			ctx, cancel := context.WithCancel(t.Context())
			expectError(t, output.MoveFiles(ctx, disk.OS{}, m.settings.StateDirectory, target, func(float64) { cancel() }), context.Canceled)
		} else {
			requireSuccess(t, output.PrepareMove(disk.OS{}, m.settings.StateDirectory, target))
		}
		reconnect := unplugDirectory(t, target)
		expectError(t, m.moveOutput(target), layout.ErrOutputUnavailable)
		_, err := os.Lstat(target)
		expectError(t, err, fs.ErrNotExist)
		reconnect()
		requireSuccess(t, m.moveOutput(target))
		m.expectProgress(expected)
	}
}

func TestDirectoryWithOneCopiedFileIsNotTheMissingOutput(t *testing.T) {
	m, _ := newUnfinishedMember(t, disk.OS{}, publishDefaultPack(t))
	target := t.TempDir()
	m.overwriteFile(filepath.Join(target, "a.srt"), 0, m.source.files["a.srt"])
	unplugDirectory(t, m.settings.OutputDirectory)
	expectError(t, m.moveOutput(target), layout.ErrOutputUnavailable)
	requireSuccess(t, errors.Join(output.Reset(disk.OS{}, m.settings.StateDirectory, target), m.moveOutput(target)))
	m.reopenStore()
	m.completeDownload()
}

func TestEarlierCopyOfTheOutputNeitherLosesNorAddsPieces(t *testing.T) {
	for _, isOriginalLost := range []bool{false, true} {
		m, earlier := newUnfinishedMember(t, disk.OS{}, publishDefaultPack(t))
		target := m.copyOutput()
		m.expectProgress(earlier)
		m.closeStore()
		expected := m.Held()
		if isOriginalLost {
			expected = earlier
			requireSuccess(t, os.RemoveAll(m.settings.OutputDirectory))
		}
		requireSuccess(t, m.moveOutput(target))
		m.expectProgress(expected)
		m.expectOutput(m.source.files)
	}
}

func TestMoveBetweenNestedDirectoriesOfThePackIsRefused(t *testing.T) {
	credits := generateBytes("credits", 5000)
	source := publishPack(t, map[string][]byte{"credits": credits, "output/credits": credits}, manifest.BuildOptions{PieceSize: testPieceSize})
	for _, relativePath := range []string{"output", ".."} {
		m := newCompleteMember(t, disk.OS{}, source)
		m.closeStore()
		original, target := m.settings.OutputDirectory, m.getPath(relativePath)
		expectErrorType[*output.NestedError](t, output.CheckTarget(disk.OS{}, m.settings.StateDirectory, target))
		expectErrorType[*output.NestedError](t, m.moveOutput(target))
		requireSuccess(t, m.moveOutput(original))
		m.expectProgress(m.Held())
	}
}

func TestMoveLeavesOwnFilesAtTheFormerPathsOfThePack(t *testing.T) {
	m := newCompleteMember(t, disk.OS{}, publishDefaultPack(t))
	m.applyPreference(selection.PreferRemove, "z.mp4")
	m.switchVersion(m.source.publishChange(t, "stills/d", nil))
	m.fetchSelection()
	m.closeStore()
	requireSuccess(t, os.Mkdir(m.getPath("stills"), 0o700))
	ownFiles, former := map[string][]byte{"z.mp4": generateBytes("own", 9000), "stills/d": []byte("own")}, *m
	for path, contents := range ownFiles {
		m.saveFile(path, contents)
	}
	requireSuccess(t, m.moveOutput(t.TempDir()))
	former.expectOutput(ownFiles)
	m.expectOutput(changeFile(m.source.files, "z.mp4", nil))
}

// caseInsensitiveDisk finds a file below directory under any letter case of its name.
type caseInsensitiveDisk struct {
	disk.OS
	directory string
}

func (d caseInsensitiveDisk) resolvePath(path string) string {
	names, _ := d.ListDirectory(filepath.Dir(path))
	for _, name := range names {
		if strings.HasPrefix(path, d.directory) && strings.EqualFold(name, filepath.Base(path)) {
			return filepath.Join(filepath.Dir(path), name)
		}
	}
	return path
}

func (d caseInsensitiveDisk) Lstat(path string) (disk.Info, error) {
	return d.OS.Lstat(d.resolvePath(path))
}

func (d caseInsensitiveDisk) OpenFile(path string, flag int, permissions fs.FileMode) (disk.File, error) {
	return d.OS.OpenFile(d.resolvePath(path), flag, permissions)
}

func (d caseInsensitiveDisk) IsSameFile(path, otherPath string) bool {
	return d.OS.IsSameFile(d.resolvePath(path), d.resolvePath(otherPath))
}

func (d caseInsensitiveDisk) AllocatedSize(path string) (int64, error) {
	return d.OS.AllocatedSize(d.resolvePath(path))
}

func (d caseInsensitiveDisk) RenameExclusive(oldPath, newPath string) error {
	return d.OS.RenameExclusive(d.resolvePath(oldPath), newPath)
}

func TestMoveKeepsTheCorrectedLetterCase(t *testing.T) {
	for _, correctionDisk := range []disk.FS{disk.OS{}, caseInsensitiveDisk{}} {
		m := newCompleteMember(t, disk.OS{}, publishDefaultPack(t))
		m.closeStore()
		m.settings.FileSystem = correctionDisk
		m.reopenStore()
		m.switchVersion(publishPack(t, renameFiles(m.source.files, "z.mp4", "Z.mp4"), manifest.BuildOptions{Previous: m.source.Source}))
		m.completeDownload()
		m.closeStore()
		m.settings.FileSystem = caseInsensitiveDisk{directory: m.settings.OutputDirectory}
		requireSuccess(t, m.moveOutput(t.TempDir()))
		m.expectOutput(m.source.files)
	}
}

func TestLockedFileIsCopiedByAMoveAndDeletedLater(t *testing.T) {
	for _, isUndone := range []bool{false, true} {
		fileSystem := disktest.New()
		m := newCompleteMember(t, fileSystem, publishDefaultPack(t))
		m.closeStore()
		original, lockedPath := m.settings.OutputDirectory, m.getPath("z.mp4")
		fileSystem.OpenElsewhere(lockedPath, false)
		requireSuccess(t, m.moveOutput(original+"-new"))
		m.expectProgress(m.Held())
		if actual := m.Status().LockedFiles; !slices.Equal(actual, []string{lockedPath}) {
			t.Errorf("locked files: actual %q, expected %q", actual, lockedPath)
		}
		m.closeStore()
		if fileSystem.OpenElsewhere("", false); isUndone {
			requireSuccess(t, m.moveOutput(original))
		}
		m.expectProgress(m.Held())
		if _, err := fileSystem.Lstat(lockedPath); (err == nil) != isUndone {
			t.Errorf("Lstat(%s) = %v after a move that was undone: %v", lockedPath, err, isUndone)
		}
	}
}

func TestOutdatedLeftoverIsDeletedAfterAMoveBack(t *testing.T) {
	for _, isLockedOnReturn := range []bool{false, true} {
		fileSystem := disktest.New()
		m := newCompleteMember(t, fileSystem, publishDefaultPack(t))
		m.closeStore()
		original := m.settings.OutputDirectory
		fileSystem.OpenElsewhere(m.getPath("z.mp4"), false)
		requireSuccess(t, m.moveOutput(original+"-new"))
		m.switchVersion(m.source.publishChange(t, "z.mp4", map[bool][]byte{false: []byte("replaced")}[isLockedOnReturn]))
		m.completeDownload()
		if m.closeStore(); !isLockedOnReturn {
			fileSystem.OpenElsewhere("", false)
		}
		requireSuccess(t, m.moveOutput(original))
		fileSystem.OpenElsewhere("", false)
		m.expectProgress(m.Held())
		m.expectOutput(m.source.files)
	}
}

// limitTargetVolume creates a directory on a second volume of capacity bytes.
func (m *member) limitTargetVolume(capacity int64) (target string) {
	target = m.settings.OutputDirectory + otherVolumeSuffix
	requireSuccess(m.t, disk.MakeDirectories(m.settings.FS(), target, 0o700))
	m.settings.FileSystem = quotaDisk{twoVolumeDisk{m.settings.FileSystem}, target, capacity}
	return target
}

func TestMoveNeedsSpaceOnlyForTheFilesThatTheTargetLacks(t *testing.T) {
	for copiedPath, capacity := range map[string]int64{"a.srt": 15_000, "z.mp4": 25_000} {
		m := newCompleteMember(t, disktest.New(), publishDefaultPack(t))
		m.closeStore()
		target := m.limitTargetVolume(capacity)
		m.overwriteFile(filepath.Join(target, copiedPath), 0, m.source.files[copiedPath])
		if err := output.CheckTarget(m.settings.FS(), m.settings.StateDirectory, target); copiedPath == "a.srt" {
			expectError(t, err, space.ErrNoSpace)
		} else {
			requireSuccess(t, errors.Join(err, m.moveOutput(target)))
			m.expectOutput(m.source.files)
		}
	}
}

// sparseSourceDisk hides that the fake disk allocates unwritten bytes, except on the second volume.
type sparseSourceDisk struct{ disk.FS }

func (d sparseSourceDisk) AllocatedSize(path string) (int64, error) {
	if strings.Contains(path, otherVolumeSuffix) {
		return d.FS.AllocatedSize(path)
	}
	return 0, nil
}

func TestRemovedFileTakesNoSpaceOnATargetWithoutSparseFiles(t *testing.T) {
	const capacity = 15_000
	t.Parallel()
	source := publishDefaultPack(t)
	for writeNumber, hasCrashed := 1, true; hasCrashed; writeNumber++ {
		fileSystem := disktest.New()
		m := newCompleteMember(t, sparseSourceDisk{fileSystem}, source)
		m.applyPreference(selection.PreferRemove, filmPath)
		m.closeStore()
		expected, target := m.Held(), m.limitTargetVolume(capacity)
		requireSuccess(t, output.CheckTarget(m.settings.FS(), m.settings.StateDirectory, target))
		fileSystem.CrashAt(writeNumber)
		hasCrashed = errors.Is(m.moveOutput(target), disktest.ErrCrashed)
		fileSystem.LosePower(rand.New(rand.NewPCG(uint64(writeNumber), 0)))
		requireSuccess(t, m.moveOutput(target))
		m.reopenStore()
		requireSuccess(t, m.Flush())
		m.expectAllFilesExcept(filmPath)
		if freeBytes, _ := m.version.FreeSpace(target); freeBytes < 0 || !m.Held().Equal(expected) {
			t.Fatalf("crash at write %d: %d bytes are free and %d pieces held, expected at least 0 and %d", writeNumber, freeBytes, m.Held().Count(), expected.Count())
		}
	}
}

func TestDamagedRecordIsRebuiltBeforeAMove(t *testing.T) {
	m, expected := newUnfinishedMember(t, disk.OS{}, publishDefaultPack(t))
	m.overwriteFile(m.version.GetStatePath(layout.RecordFileName), 0, []byte("damage"))
	requireSuccess(t, m.moveOutput(t.TempDir()))
	m.expectProgress(expected)
}

func TestRefusedTargetWithAnotherCutIsNoMoveByHand(t *testing.T) {
	m, target := newCompleteMember(t, disk.OS{}, publishDefaultPack(t)), t.TempDir()
	m.closeStore()
	source := m.settings.OutputDirectory
	for path, contents := range changeFile(m.source.files, filmPath, generateBytes("own cut", 99)) {
		requireSuccess(t, os.MkdirAll(filepath.Dir(filepath.Join(target, path)), 0o700))
		requireSuccess(t, os.WriteFile(filepath.Join(target, path), contents, 0o600))
	}
	if m.moveOutput(target) == nil {
		t.Fatal("the move succeeded, expected a conflict")
	}
	unplugDirectory(t, source)
	expectError(t, m.moveOutput(target), layout.ErrOutputUnavailable)
}
