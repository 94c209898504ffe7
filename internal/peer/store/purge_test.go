package store

import (
	"errors"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/peer/store/copies"
	"pollen/internal/peer/store/edits"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/output"
	"pollen/internal/peer/store/ownership"
	"pollen/internal/peer/store/purge"
	"pollen/internal/peer/store/selection"
	"pollen/internal/peer/store/takedown"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
)

func (p *testPack) getDigest(tablePath string) manifest.Digest {
	index, _ := p.Table().FindPath(tablePath)
	return p.Table().Files[index].Digest
}

// takeDown stores a takedown of digest as a peer does when m.source is published.
func (m *member) takeDown(digest manifest.Digest) {
	m.t.Helper()
	versions := map[string]uint64{m.settings.PackName: m.source.header.Version}
	takedowns, err := takedown.Prepare(m.settings.FS(), m.settings.StateDirectory, []manifest.Digest{digest}, versions)
	if index := slices.IndexFunc(m.source.Table().Files, func(file manifest.File) bool { return file.Digest == digest }); index >= 0 {
		takedowns.Sizes = []int64{m.source.Table().Files[index].Size}
	}
	requireSuccess(m.t, errors.Join(err, purge.SetTakedowns(m.settings.FS(), m.settings.StateDirectory, takedowns, nil)))
}

func getWrittenListPath(l layout.Location) string {
	path, _ := ownership.ReadWrittenListPath(l)
	return path
}

func (m *member) findCopies() (paths []string, err error) {
	result, err := new(copies.Finder).FindCopies(m.settings.FS(), m.settings.StateDirectory, m.settings.OutputDirectory)
	for _, found := range result.Copies {
		paths = append(paths, found.Path)
	}
	return paths, err
}

func (m *member) listCopies() []string {
	m.t.Helper()
	paths, err := m.findCopies()
	requireSuccess(m.t, err)
	return paths
}

// isConfirmed is the condition under which a peer confirms the takedowns.
func (m *member) isConfirmed() bool {
	paths, err := m.findCopies()
	return m.Status().TakedownsID != 0 && len(paths) == 0 && err == nil
}

// findFilm returns a file of m with the middle of the film of generateFiles, or "".
func (m *member) findFilm() string {
	return findBytes(m.settings.FS(), filepath.Dir(m.settings.OutputDirectory), generateFiles()[filmPath][5000:5100])
}

func (m *member) expectTakedown(isDeleted, isConfirmed bool) {
	m.t.Helper()
	if found, status := m.findFilm(), m.Status(); (found == "") != isDeleted || m.isConfirmed() != isConfirmed {
		m.t.Fatalf("the film is in %q with status %+v, expected deleted: %v, confirmed: %v", found, status, isDeleted, isConfirmed)
	}
}

func TestTakedownNamesAnUnlistedCopyUntilTheMemberDeletesIt(t *testing.T) {
	for _, hasTable := range []bool{false, true} {
		m := newMember(t, disktest.New(), publishDefaultPack(t))
		m.reopenStore()
		m.loseStateAndHiddenFiles()
		if m.reopenStore(); hasTable {
			m.completeDownload()
		}
		m.takeDown(m.source.getDigest(filmPath))
		requireSuccess(t, errors.Join(m.Flush(), m.Flush()))
		m.expectOutput(m.source.files)
		m.expectTakedown(false, false)
		if _, err := copies.Delete(m.settings.FS(), m.settings.StateDirectory, filmPath, "z.mp4"); err == nil {
			t.Error("DeleteCopies accepted z.mp4, expected a refusal")
		}
		m.expectOutput(m.source.files)
		deleted, err := copies.Delete(m.settings.FS(), m.settings.StateDirectory)
		if err != nil || !slices.Equal(deleted, []string{filmPath}) {
			t.Errorf("deleted: actual %q and %v, expected the film", deleted, err)
		}
		m.expectTakedown(true, true)
		m.fetchSelection()
		m.expectAllFilesExcept(filmPath)
	}
}

func TestOwnCopyAtAPathOfThePackStaysAndWithholdsTheConfirmation(t *testing.T) {
	original := publishDefaultPack(t)
	for _, next := range []*testPack{original, original.publishChange(t, "added", []byte("added")), original.publishChange(t, filmPath, nil)} {
		m := newCompleteMember(t, disktest.New(), original)
		m.takeDown(original.getDigest(filmPath))
		requireSuccess(t, m.Flush())
		m.expectTakedown(true, true)
		m.saveFile(filmPath, original.files[filmPath])
		m.switchVersion(next)
		m.fetchSelection()
		m.expectTakedown(false, false)
		if actual := m.listCopies(); !slices.Equal(actual, []string{filmPath}) {
			t.Errorf("copies: actual %q, expected %q", actual, filmPath)
		}
		requireSuccess(t, errors.Join(m.version.Remove(m.getPath(filmPath)), m.Flush()))
		m.expectTakedown(true, true)
	}
}

func TestTakedownFindsTheFileOfAnInactivePackAfterACopyByHand(t *testing.T) {
	m := newMember(t, disk.OS{}, publishDefaultPack(t))
	m.settings.PackName = "jury"
	m.reopenStore()
	m.fetchSelection()
	requireSuccess(t, os.Remove(m.version.GetStatePath(edits.StampsFileName)))
	m.moveByCopying()
	_, prepareErr := output.PrepareLocation(disk.OS{}, m.settings.StateDirectory, m.settings.OutputDirectory)
	_, err := layout.SetActivePacks(disk.OS{}, m.settings.StateDirectory, nil)
	requireSuccess(t, errors.Join(prepareErr, err))
	m.takeDown(m.source.getDigest(filmPath))
	if found := m.findFilm(); found != "" {
		t.Fatalf("the film is in %q, expected it nowhere", found)
	}
	ownPath := path.Join("jury", filmPath)
	m.saveFile(ownPath, m.source.files[filmPath])
	m.takeDown(m.source.getDigest(filmPath))
	if actual, err := m.findCopies(); err != nil || !slices.Equal(actual, []string{ownPath}) {
		t.Errorf("copies: actual %q, %v, expected %q", actual, err, ownPath)
	}
}

func TestUnreadableFileDoesNotEscapeATakedownAsAnEdit(t *testing.T) {
	original, fileSystem := publishDefaultPack(t), disktest.New()
	m := newCompleteMember(t, fileSystem, original)
	m.overwriteFile(m.getPath(filmPath), 0, original.files[filmPath]) // only new timestamps
	m.settings.FileSystem = unreadableFileDisk{fileSystem, m.getPath(filmPath)}
	m.switchVersion(original.publishChange(t, filmPath, nil))
	m.takeDown(original.getDigest(filmPath))
	m.fetchSelection()
	m.settings.FileSystem = fileSystem
	m.expectTakedown(false, false)
	m.reopenStore()
	requireSuccess(t, m.Flush())
	m.expectTakedown(true, true)
}

// unreadableFileDisk refuses to open the file at path, but can rename it.
type unreadableFileDisk struct {
	disk.FS
	path string
}

func (d unreadableFileDisk) OpenFile(path string, flag int, permissions os.FileMode) (disk.File, error) {
	if _, err := d.Lstat(path); err == nil && path == d.path {
		return nil, os.ErrPermission
	}
	return d.FS.OpenFile(path, flag, permissions)
}

func TestPausedStoreAppliesATakedown(t *testing.T) {
	original := publishDefaultPack(t)
	correction := original.publishChange(t, "notes", []byte("notes"))
	synctest.Test(t, func(t *testing.T) {
		m := newCompleteMember(t, disktest.New(), original)
		m.saveFile("notes", []byte("the member's own notes"))
		m.switchVersion(correction)
		defer m.startRun()()
		for piece := range correction.header.TablePieceCount() {
			requireSuccess(t, m.writePiece(piece))
		}
		time.Sleep(time.Minute)
		m.expectState(Paused)
		m.takeDown(original.getDigest(filmPath))
		time.Sleep(time.Minute)
		m.expectState(Paused)
		m.expectTakedown(true, true)
	})
}

func TestTakedownNeedsNoFileTableOfACorrectionAndKeepsSharedAndOwedPieces(t *testing.T) {
	original := publishDefaultPack(t)
	correction, prepared := original.publishChange(t, "zz", []byte("added")), disktest.New()
	first, last := newCompleteMember(t, prepared, original).getFilmPieces()
	for writeNumber, hasCrashed := 1, true; hasCrashed; writeNumber++ {
		fileSystem := prepared.Clone()
		m := newMember(t, fileSystem, correction)
		m.settings.FindOwedPieces = func(header manifest.Header) (*bitmap.Bitmap, bool) {
			owed := bitmap.New(header.PieceCount())
			if header.Root == original.header.Root {
				owed.Set(first + 1)
			}
			return owed, false
		}
		m.reopenStore()
		m.takeDown(original.getDigest(filmPath))
		fileSystem.CrashAt(writeNumber)
		_ = m.Flush() // A purge reports no error, and is repeated.
		_, err := fileSystem.Lstat(m.settings.StateDirectory)
		hasCrashed = errors.Is(err, disktest.ErrCrashed)
		fileSystem.LosePower(rand.New(rand.NewPCG(uint64(writeNumber), 0)))
		m.reopenStore()
		requireSuccess(t, m.Flush())
		m.expectTakedown(true, false) // The owed piece remains.
		requireSuccess(t, m.checkSupersededPieces(original, []int{first, first + 1, last}))
		m.settings.FindOwedPieces = nil
		m.reopenStore()
		requireSuccess(t, m.Flush())
		m.expectTakedown(true, true)
		m.fetchSelection()
		m.expectTakedown(true, true)
		m.expectAllFilesExcept(filmPath)
	}
}

func TestPackThatCannotBeOpenedIsPurged(t *testing.T) {
	m := newCompleteMember(t, disktest.New(), publishDefaultPack(t))
	m.closeStore()
	m.takeDown(m.source.getDigest(filmPath))
	requireSuccess(t, purge.ApplyToPack(m.settings.FS(), m.settings.StateDirectory, "", purge.FindNoOwedPieces, nil))
	m.expectTakedown(true, false)
	m.reopenStore()
	if count := m.fetchSelection(); count != 0 {
		t.Errorf("fetched %d pieces, expected none", count)
	}
	m.expectAllFilesExcept(filmPath)
}

func TestLockedTakenDownFileKeepsThePackFromBeingComplete(t *testing.T) {
	fileSystem := disktest.New()
	m := newCompleteMember(t, fileSystem, publishDefaultPack(t))
	fileSystem.OpenElsewhere(m.getPath(filmPath), false)
	m.takeDown(m.source.getDigest(filmPath))
	requireSuccess(t, m.Flush())
	m.expectState(Verifying)
	m.expectTakedown(false, false)
}

func TestTakedownDeletesRetainedFilesThatItCannotName(t *testing.T) {
	original := publishDefaultPack(t)
	withdrawal := original.publishChange(t, filmPath, nil)
	for _, first := range []*testPack{original, original.removeDigests(t)} {
		m := newCompleteMember(t, disktest.New(), first)
		m.source = withdrawal
		m.takeDown(withdrawal.getDigest("a.srt"))
		m.reopenStore()
		m.fetchSelection()
		m.expectTakedown(true, true)

		t.Log("a file that is withdrawn after the takedown is retained")
		m.switchVersion(withdrawal.publishChange(t, "z.mp4", nil))
		m.takeDown(withdrawal.getDigest("a.srt"))
		m.fetchSelection()
		if findBytes(m.settings.FS(), m.settings.OutputDirectory, original.files["z.mp4"]) == "" {
			t.Error("the withdrawn file is deleted, expected it to be retained")
		}
	}
}

func TestTakedownDeletesThePartialFilesOfALostState(t *testing.T) {
	original := publishDefaultPack(t)
	m := newMember(t, disktest.New(), original)
	m.reopenStore()
	requireSuccess(t, m.deliverPieces(0, 1, 2, 3, 4, 5, 6, 7, 8))
	m.expectTakedown(false, false)
	m.closeStore()
	requireSuccess(t, m.version.Remove(filepath.Join(m.settings.StateDirectory, layout.OutputFileName)))
	m.settings.StateDirectory += "-new"
	m.switchVersion(original.publishChange(t, filmPath, nil))
	m.takeDown(original.getDigest(filmPath))
	m.fetchSelection()
	if found := findBytes(m.settings.FS(), m.settings.OutputDirectory, original.files[filmPath][5000:5100]); found != "" || m.Status().TakedownsID == 0 {
		t.Errorf("the film is in %q with status %+v, expected a true confirmation", found, m.Status())
	}
}

func TestTakedownSparesTheRetainedFilesThatACorrectionHasYetToImport(t *testing.T) {
	original := publishDefaultPack(t)
	film := original.files[filmPath]
	withdrawal := original.publishChange(t, filmPath, nil)
	restored := withdrawal.publishChange(t, filmPath, slices.Concat(film[:5000], []byte("edit"), film[5004:]))
	for _, hasOpenedCorrection := range []bool{false, true} {
		m := newCompleteMember(t, disktest.New(), original)
		m.switchVersion(withdrawal)
		m.completeDownload()
		if m.source = restored; hasOpenedCorrection {
			m.reopenStore()
		}
		m.takeDown(original.getDigest("z.mp4"))
		requireSuccess(t, errors.Join(m.Flush(), m.Flush()))
		if found := findBytes(m.settings.FS(), m.settings.OutputDirectory, original.files["z.mp4"][5000:5100]); found != "" && m.isConfirmed() {
			t.Errorf("the takedown is confirmed beside %s", found)
		}
		m.reopenStore()
		if count := m.fetchSelection(); count > 1+layout.EdgePieceCount {
			t.Errorf("fetched %d pieces, expected at most %d", count, 1+layout.EdgePieceCount)
		}
		requireSuccess(t, m.Flush())
		m.expectTakedown(true, true)
	}
}

func TestOwnCopyOutlastsTheVersionThatDeletedTheFile(t *testing.T) {
	original := publishDefaultPack(t)
	m := newCompleteMember(t, disktest.New(), original)
	m.takeDown(original.getDigest(filmPath))
	requireSuccess(t, m.Flush())
	m.saveFile(filmPath, original.files[filmPath])
	m.switchVersion(original.publishChange(t, "added", []byte("added")))
	m.fetchSelection()
	requireSuccess(t, m.removeSuperseded(m.superseded[0]))
	m.reopenStore()
	requireSuccess(t, m.Flush())
	m.expectTakedown(false, false)
}

func TestPurgeSparesThePartialFilesOfAnotherDownload(t *testing.T) {
	m := newCompleteMember(t, disk.OS{}, publishDefaultPack(t))
	m.closeStore()
	other := m.newOtherMember()
	other.reopenStore()
	requireSuccess(t, errors.Join(other.deliverPieces(0, 1, 2, 3, 4), other.Close()))
	m.takeDown(m.source.getDigest(filmPath))
	expectErrorType[*output.InUseError](t, purge.ApplyToPack(disk.OS{}, m.settings.StateDirectory, "", purge.FindNoOwedPieces, nil))
	other.expectProgress(other.Held())
}

func TestTakedownSparesThePredecessorOfASkippedFileUnlessItIsListed(t *testing.T) {
	original := publishDefaultPack(t)
	film := original.files[filmPath]
	correction := original.publishChange(t, filmPath, slices.Concat(film[:5000], []byte("edit"), film[5004:]))
	for _, takenDownPath := range []string{"z.mp4", filmPath} {
		m := newMember(t, disktest.New(), original)
		m.reopenStore()
		m.deliverTable()
		first, last := m.getFilmPieces()
		for piece := first; piece < last-1; piece++ {
			requireSuccess(t, m.deliverPieces(piece))
		}
		m.applyPreference(selection.PreferSkip, filmPath)
		m.source = correction
		m.takeDown(original.getDigest(takenDownPath))
		m.reopenStore()
		m.fetchSelection()
		requireSuccess(t, errors.Join(m.Flush(), m.Flush()))
		if m.Status().TakedownsID == 0 {
			t.Errorf("%s: the takedown is not confirmed", takenDownPath)
		}
		m.applyPreference(selection.PreferNormal, filmPath)
		count := m.fetchSelection()
		if isReused := count <= 2+layout.EdgePieceCount; isReused != (takenDownPath != filmPath) {
			t.Errorf("%s is taken down: fetched %d of the film's %d pieces", takenDownPath, count, last-first+1)
		}
	}
}

func TestTakedownDeletesAnUnlistedCutWhoseSuccessorIsSkipped(t *testing.T) {
	original := publishDefaultPack(t)
	m := newCompleteMember(t, disktest.New(), original)
	m.applyPreference(selection.PreferSkip, filmPath)
	m.source = original.publishChange(t, filmPath, generateBytes("another cut", 9999))
	m.takeDown(original.getDigest("z.mp4"))
	m.reopenStore()
	m.fetchSelection()
	requireSuccess(t, errors.Join(m.Flush(), m.Flush()))
	m.expectTakedown(true, true)
}

func TestTakedownAfterALostStateNeedsNoFileTable(t *testing.T) {
	m := newMember(t, disktest.New(), publishDefaultPack(t))
	m.reopenStore()
	m.loseState()
	m.reopenStore()
	m.takeDown(m.source.getDigest(filmPath))
	requireSuccess(t, m.Flush())
	m.expectOutput(changeFile(m.source.files, filmPath, nil))
	m.expectTakedown(true, true)
	m.fetchSelection()
	m.expectTakedown(true, true)
	m.expectAllFilesExcept(filmPath)
}

func TestCorrectedPackConfirmsBeforeItsFileTable(t *testing.T) {
	original := publishDefaultPack(t)
	for _, pieces := range [][]int{nil, {0}, {9}, {0, 9}} {
		m := newMember(t, disktest.New(), original)
		m.reopenStore()
		requireSuccess(t, m.deliverPieces(pieces...))
		m.switchVersion(original.publishChange(t, "new.srt", []byte("text")))
		m.takeDown(original.getDigest("a.srt"))
		requireSuccess(t, m.Flush())
		if !m.isConfirmed() {
			t.Errorf("the takedown is not confirmed with the pieces %v", pieces)
		}
	}
}

// flakyDisk fails the first attempt to open the file at path.
type flakyDisk struct {
	disk.FS
	path string
}

func (d *flakyDisk) OpenFile(path string, flag int, permissions os.FileMode) (disk.File, error) {
	if path == d.path {
		d.path = ""
		return nil, disk.ErrMedium
	}
	return d.FS.OpenFile(path, flag, permissions)
}

func TestPurgeKeepsASharedPieceAfterATransientReadError(t *testing.T) {
	m := newCompleteMember(t, disktest.New(), publishDefaultPack(t))
	m.closeStore()
	m.takeDown(m.source.getDigest(filmPath))
	requireSuccess(t, purge.ApplyToPack(&flakyDisk{m.settings.FS(), m.getPath(filmPath)}, m.settings.StateDirectory, "", purge.FindNoOwedPieces, nil))
	m.reopenStore()
	if count := m.fetchSelection(); count != 0 {
		t.Errorf("fetched %d pieces, expected none", count)
	}
}

func TestCorrectedPackWithholdsTheConfirmationBesideACutWithoutADigest(t *testing.T) {
	m := newCompleteMember(t, disktest.New(), publishDefaultPack(t).removeDigests(t))
	m.switchVersion(m.source.publishChange(t, filmPath, nil).publishChange(t, "final.mkv", []byte("new cut")))
	m.takeDown(m.source.getDigest("final.mkv"))
	requireSuccess(t, m.Flush())
	if _, err := m.readOutput(filmPath); err == nil && m.Status().TakedownsID != 0 {
		t.Errorf("TakedownsID beside %s: actual %d, expected 0", filmPath, m.Status().TakedownsID)
	}
}
