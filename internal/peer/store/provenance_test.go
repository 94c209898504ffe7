package store

import (
	"errors"
	"os"
	"path"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/selection"
	"pollen/internal/peer/store/space"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

func (m *member) completeVersion(source *testPack) {
	m.t.Helper()
	m.switchVersion(source)
	m.completeDownload()
}

// expectWithdrawal withdraws the file at tablePath, and checks that it stays only if isKept.
func (m *member) expectWithdrawal(tablePath string, isKept bool) {
	m.t.Helper()
	expected := m.source.files
	if m.completeVersion(m.source.publishChange(m.t, tablePath, nil)); !isKept {
		expected = m.source.files
	}
	m.expectOutput(expected)
}

func TestImportedFileStaysAndSuppliesItsRenamedSuccessor(t *testing.T) {
	original := publishDefaultPack(t)
	m := newImportingMember(t, disktest.New(), original)
	options := manifest.BuildOptions{Previous: original.Source, PieceSize: 2 * original.header.PieceSize}
	m.switchVersion(publishPack(t, renameFiles(original.files, filmPath, "films/moved.mp4"), options))
	m.expectFilmIsReused()
	m.expectOutput(changeFile(m.source.files, filmPath, original.files[filmPath]))
	m.completeVersion(m.source.publishChange(t, "films/moved.mp4", nil))
	m.expectOutput(original.files)
}

func TestFileDownloadedAfterTheRemovalOfAnImportIsNotKept(t *testing.T) {
	m := newImportingMember(t, disktest.New(), publishDefaultPack(t))
	m.applyPreference(selection.PreferRemove, filmPath)
	m.applyPreference(selection.PreferNormal, filmPath)
	m.completeDownload()
	m.expectWithdrawal(filmPath, false)
}

func TestUndoAndRedoKeepOneCopyOfAnImportedFile(t *testing.T) {
	m := newImportingMember(t, disktest.New(), publishDefaultPack(t))
	film := m.source.files[filmPath]
	for _, contents := range [][]byte{changeFourBytes(film), film, changeFourBytes(film)} {
		m.completeVersion(m.source.publishChange(t, filmPath, contents))
	}
	m.expectOutput(changeFile(m.source.files, layout.GetEditedPath(filmPath, 1), film))
}

func TestOwnCopyInTheTargetOfAMoveIsKept(t *testing.T) {
	m := newCompleteMember(t, disktest.New(), publishDefaultPack(t))
	m.closeStore()
	m.settings.OutputDirectory += "-moved"
	requireSuccess(t, disk.MakeDirectories(m.settings.FS(), m.getPath(path.Dir(filmPath)), 0o700))
	m.saveFile(filmPath, m.source.files[filmPath])
	requireSuccess(t, m.moveOutput(m.settings.OutputDirectory))
	m.expectWithdrawal(filmPath, true)
}

// undeletableDisk denies the permission to remove or rename the file at path.
type undeletableDisk struct {
	disk.FS
	path string
}

func (d undeletableDisk) Remove(path string) error {
	if path == d.path {
		return os.ErrPermission
	}
	return d.FS.Remove(path)
}

func (d undeletableDisk) RenameExclusive(oldPath, newPath string) error {
	if oldPath == d.path {
		return os.ErrPermission
	}
	return d.FS.RenameExclusive(oldPath, newPath)
}

func TestLeftoverIsNoImportAfterAMoveBack(t *testing.T) {
	fileSystem := disktest.New()
	m := newCompleteMember(t, fileSystem, publishDefaultPack(t))
	m.closeStore()
	source := m.settings.OutputDirectory
	m.settings.FileSystem = undeletableDisk{fileSystem, m.getPath(filmPath)}
	requireSuccess(t, errors.Join(m.moveOutput(source+"-moved"), m.moveOutput(source)))
	m.settings.FileSystem = fileSystem
	m.expectWithdrawal(filmPath, false)
}

func TestListOfAnotherMemberMakesNoFileDownloaded(t *testing.T) {
	m := newMember(t, disktest.New(), publishDefaultPack(t))
	m.settings.Member = 1
	m.reopenStore()
	m.loseState()
	m.settings.Member = 2
	m.completeVersion(m.source)
	m.expectWithdrawal(filmPath, true)
}

func TestTakedownDeletesAFilmThatLeftThePackWhileTheStateWasLost(t *testing.T) {
	original := publishDefaultPack(t)
	for _, contents := range [][]byte{nil, []byte("new cut")} {
		m := newCompleteMember(t, disktest.New(), original)
		m.loseState()
		m.completeVersion(original.publishChange(t, filmPath, contents))
		m.takeDown(original.getDigest(filmPath))
		m.completeVersion(m.source)
		m.expectTakedown(true, true)
		m.expectOutput(m.source.files)
	}
}

func TestDownloadedFileStaysListedWhileAnOlderVersionIsLoaded(t *testing.T) {
	original := publishDefaultPack(t)
	added := original.publishChange(t, "new.mp4", generateBytes("new", 9000))
	m := newCompleteMember(t, disktest.New(), added)
	m.loseState()
	m.completeVersion(original)
	m.completeVersion(added)
	m.expectWithdrawal("new.mp4", false)
}

func TestKeptFileWithholdsTheConfirmationAfterALostState(t *testing.T) {
	original := publishDefaultPack(t)
	m := newImportingMember(t, disktest.New(), original)
	m.switchVersion(original.publishChange(t, filmPath, []byte("new cut")))
	m.loseState()
	m.reopenStore()
	m.takeDown(original.getDigest(filmPath))
	m.completeVersion(m.source)
	requireSuccess(t, m.Flush())
	m.expectTakedown(false, false)
	if actual, expected := m.listCopies(), []string{layout.GetEditedPath(filmPath, 1)}; !slices.Equal(actual, expected) {
		t.Errorf("copies: actual %q, expected %q", actual, expected)
	}
}

func TestKeptFileYieldsItsDirectoryToAFile(t *testing.T) {
	m := newImportingMember(t, disk.OS{}, publishDefaultPack(t))
	film := m.source.files[filmPath]
	m.completeVersion(publishPack(t, map[string][]byte{"a.srt": []byte("text")}, manifest.BuildOptions{Previous: m.source.Source}))
	m.completeVersion(m.source.publishChange(t, "films", []byte("a file")))
	m.expectOutput(changeFile(m.source.files, "films (edited)/"+path.Base(filmPath), film))
}

func TestWithdrawnImportIsNamedIfAnotherPackNeedsItsPath(t *testing.T) {
	m := newImportingMember(t, disktest.New(), publishDefaultPack(t))
	expected := m.source.files
	m.expectWithdrawal(filmPath, true)
	m.settings.PackName = path.Dir(filmPath)
	m.switchVersion(publishPack(t, map[string][]byte{path.Base(filmPath): []byte("new cut")}, manifest.BuildOptions{}))
	expectConflict(t, m.deliverPieces(0), m.getPath(filmPath))
	m.expectOutput(expected)
}

// newReinstalledMember returns a member without a state, whose files come from a release with an empty marker.
func newReinstalledMember(t *testing.T) *member {
	m := newCompleteMember(t, disk.OS{}, publishDefaultPack(t))
	m.loseStateAndHiddenFiles()
	requireSuccess(t, os.Truncate(m.version.GetReservedPath(layout.MarkerFileName), 0))
	return m
}

func TestWithdrawnFilmOfAnEarlierReleaseWithholdsTheConfirmation(t *testing.T) {
	m := newReinstalledMember(t)
	requireSuccess(t, os.Mkdir(m.settings.StateDirectory, 0o700))
	if actual, expected := m.takeDownFilm(""), []string{filmPath}; !slices.Equal(actual, expected) {
		t.Errorf("copies: actual %q, expected %q", actual, expected)
	}
}

func TestFileDownloadedAfterTheLossOfAnImportIsNotKept(t *testing.T) {
	m := newImportingMember(t, disktest.New(), publishDefaultPack(t))
	requireSuccess(t, m.version.Remove(m.getPath(filmPath)))
	m.completeDownload()
	m.expectWithdrawal(filmPath, false)
}

// newMemberWithReplacedDrive has its own copies in an output directory whose path is the lost one plus suffix.
func newMemberWithReplacedDrive(t *testing.T, suffix string) *member {
	m := newCompleteMember(t, disk.OS{}, publishDefaultPack(t))
	m.closeStore()
	copied, target := m.copyOutput(), m.settings.OutputDirectory+suffix
	requireSuccess(t, errors.Join(os.RemoveAll(filepath.Join(copied, layout.DefaultStateName)), os.Chtimes(filepath.Join(copied, filmPath), time.Time{}, time.Now().Add(-time.Hour))))
	requireSuccess(t, errors.Join(os.RemoveAll(m.settings.OutputDirectory), os.Rename(copied, target), m.moveOutput(target)))
	m.completeVersion(m.source)
	return m
}

func TestOwnCopiesThatReplaceALostDriveAreKept(t *testing.T) {
	for _, suffix := range []string{"", "-new"} {
		newMemberWithReplacedDrive(t, suffix).expectWithdrawal(filmPath, true)
	}
}

func TestMoveBackLeavesTheOwnCopyInTheTarget(t *testing.T) {
	m := newCompleteMember(t, disktest.New(), publishDefaultPack(t))
	m.closeStore()
	source, target := m.settings.OutputDirectory, m.limitTargetVolume(15_000)
	ownPath := filepath.Join(target, "a.srt")
	m.overwriteFile(ownPath, 0, m.source.files["a.srt"])
	expectError(t, m.moveOutput(target), space.ErrNoSpace)
	requireSuccess(t, m.moveOutput(source))
	_, err := m.settings.FS().Lstat(ownPath)
	requireSuccess(t, err)
	m.expectOutput(m.source.files)
}

func TestUntrackedFileYieldsItsPathToAnotherPack(t *testing.T) {
	m := newCompleteMember(t, disktest.New(), publishDefaultPack(t))
	expected := map[string][]byte{filmPath: []byte("new cut")}
	m.loseState()
	m.settings.PackName = path.Dir(filmPath)
	m.switchVersion(publishPack(t, map[string][]byte{path.Base(filmPath): expected[filmPath]}, manifest.BuildOptions{}))
	m.fetchSelection()
	requireSuccess(t, m.compareFiles(expected))
}

func TestFileEditedBeforeAMoveByHandIsRepaired(t *testing.T) {
	m, edit := newCompleteMember(t, disk.OS{}, publishDefaultPack(t)), []byte("an edit")
	m.closeStore()
	m.saveFile(filmPath, edit)
	target := m.settings.OutputDirectory + "-moved"
	requireSuccess(t, errors.Join(os.Chtimes(m.getPath(filmPath), time.Time{}, time.Now().Add(time.Minute)), os.Rename(m.settings.OutputDirectory, target), m.moveOutput(target)))
	m.completeVersion(m.source)
	m.expectOutput(changeFile(m.source.files, layout.GetEditedPath(filmPath, 1), edit))
}

func TestDirectoryWithAnotherCutDoesNotReplaceAnUnpluggedOne(t *testing.T) {
	m, target := newCompleteMember(t, disk.OS{}, publishDefaultPack(t)), t.TempDir()
	m.closeStore()
	for tablePath, contents := range changeFile(m.source.files, filmPath, generateBytes("own cut", 99)) {
		ownPath := filepath.Join(target, tablePath)
		requireSuccess(t, errors.Join(os.MkdirAll(filepath.Dir(ownPath), 0o700), os.WriteFile(ownPath, contents, 0o600)))
	}
	unplugDirectory(t, m.settings.OutputDirectory)
	expectError(t, m.moveOutput(target), layout.ErrOutputUnavailable)
}

// limitedDisk reports freeBytes as its free space.
type limitedDisk struct {
	disk.FS
	freeBytes int64
}

func (d limitedDisk) FreeSpace(string) (int64, error) { return d.freeBytes, nil }

func TestTakedownKeepsThePredecessorOfASkippedFileUntilItsCopyFits(t *testing.T) {
	film, fileSystem := generateBytes("large", 2*space.MinFreeBytes), disktest.New()
	original := publishPack(t, changeFile(generateFiles(), filmPath, film), manifest.BuildOptions{PieceSize: space.MinFreeBytes / 16})
	m := newCompleteMember(t, fileSystem, original)
	m.applyPreference(selection.PreferSkip, filmPath)
	m.switchVersion(publishPack(t, changeFile(original.files, filmPath, changeFourBytes(film)), manifest.BuildOptions{Previous: original.Source, PieceSize: original.header.PieceSize}))
	m.fetchSelection()
	m.takeDown(original.getDigest("a.srt"))
	for _, freeBytes := range []int64{space.MinFreeBytes + 1, 9 * space.MinFreeBytes} {
		m.settings.FileSystem = limitedDisk{fileSystem, freeBytes}
		m.reopenStore()
		requireSuccess(t, errors.Join(m.Flush(), m.Flush()))
		if actual, expected := m.hasOutdatedFiles(), freeBytes < int64(len(film)); actual != expected {
			t.Errorf("predecessor is retained with %d free bytes: actual %v, expected %v", freeBytes, actual, expected)
		}
	}
}
