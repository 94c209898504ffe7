package store

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/output"
	"pollen/internal/peer/store/selection"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

func TestFileThatIsImportedAfterALostStateIsRetainedAndReused(t *testing.T) {
	original := publishDefaultPack(t)
	film, withdrawal := original.files[filmPath], original.publishChange(t, filmPath, nil)
	m := newMember(t, disktest.New(), original)
	m.reopenStore()
	m.loseState()
	m.reopenStore()
	m.completeDownload()
	m.switchVersion(withdrawal)
	m.completeDownload()
	m.expectOutput(withdrawal.files)
	m.switchVersion(withdrawal.publishChange(t, filmPath, slices.Concat(film[:5000], []byte("edit"), film[5004:])))
	if count := m.completeDownload(); count > 1+layout.EdgePieceCount {
		t.Errorf("fetched %d pieces, expected at most %d", count, 1+layout.EdgePieceCount)
	}
	m.expectOutput(m.source.files)
}

func TestRenamedOutputKeepsAnOwnCopyOfTheCutBeforeARemovedOne(t *testing.T) {
	original := publishDefaultPack(t)
	m := newCompleteMember(t, disk.OS{}, original)
	m.switchVersion(original.publishChange(t, "z.mp4", []byte("new cut")))
	m.completeDownload()
	m.applyPreference(selection.PreferRemove, "z.mp4")
	m.saveFile("z.mp4", original.files["z.mp4"])
	m.closeStore()
	renamed := filepath.Join(t.TempDir(), "renamed")
	requireSuccess(t, errors.Join(os.Rename(m.settings.OutputDirectory, renamed), m.moveOutput(renamed)))
	m.reopenStore()
	requireSuccess(t, errors.Join(m.Flush(), m.Flush()))
	m.expectOutput(original.files)
}

// fixedTimesDisk has the timestamps of exFAT after a program has restored the modification time.
type fixedTimesDisk struct{ disk.FS }

func (d fixedTimesDisk) Lstat(path string) (disk.Info, error) {
	info, err := d.FS.Lstat(path)
	if err == nil {
		info.Modified, info.Changed = 1, 1
	}
	return info, err
}

func TestEditThatRestoresTheTimestampsIsNeverDeleted(t *testing.T) {
	original := publishDefaultPack(t)
	for keptPath, deleteFile := range map[string]func(*member){
		"z.mp4": func(m *member) { m.applyPreference(selection.PreferRemove, "z.mp4", filmPath) },
		"z (edited).mp4": func(m *member) {
			m.switchVersion(original.publishChange(t, "z.mp4", nil).publishChange(t, filmPath, nil))
			m.fetchSelection()
		},
	} {
		m := newCompleteMember(t, fixedTimesDisk{disktest.New()}, original)
		m.overwriteFile(m.getPath("z.mp4"), 5000, []byte("edit"))
		edit, err := m.readOutput("z.mp4")
		deleteFile(m)
		requireSuccess(t, errors.Join(err, m.Flush(), m.Flush()))
		m.expectOutput(changeFile(changeFile(changeFile(original.files, filmPath, nil), "z.mp4", nil), keptPath, edit))
	}
}

// All pieces of "films/extras/c" are shared, so the pack accepts a copy of it without an import.
func TestEarlierRemovalSparesACopyThatTheMemberSavesLater(t *testing.T) {
	const smallPath = "films/extras/c"
	m := newCompleteMember(t, disktest.New(), publishDefaultPack(t))
	m.applyPreference(selection.PreferRemove, smallPath)
	m.closeStore()
	m.saveFile(smallPath, m.source.files[smallPath])
	requireSuccess(t, m.moveOutput(m.settings.OutputDirectory))
	_ = m.version.Remove(m.version.GetPartialPath(slices.IndexFunc(m.source.Table().Files, func(file manifest.File) bool { return file.Path == smallPath })))
	m.reopenStore()
	requireSuccess(t, errors.Join(m.Flush(), m.Flush(), m.Flush()))
	m.expectOutput(m.source.files)
}

func TestFilmThatMovesToAnotherPackIsImportedByItsDigest(t *testing.T) {
	for _, isWithdrawn := range []bool{false, true} {
		m := newCompleteMember(t, disktest.New(), publishDefaultPack(t))
		film := m.source.files[filmPath]
		if isWithdrawn {
			m.expectWithdrawal(filmPath, false)
		}
		m.settings.PackName = "Winners"
		m.switchVersion(publishPack(t, map[string][]byte{"first prize.mp4": film}, manifest.BuildOptions{PieceSize: 2 * testPieceSize}))
		if actual, expected := m.fetchSelection(), m.source.header.TablePieceCount(); actual > expected {
			t.Errorf("isWithdrawn %v: fetched %d pieces, expected at most the table's %d", isWithdrawn, actual, expected)
		}
		requireSuccess(t, m.compareFiles(map[string][]byte{"Winners/first prize.mp4": film}))
	}
}

func TestCopyThatIsSavedRightAfterItsPathWasVacatedIsTheMembersOwn(t *testing.T) {
	for name, vacate := range map[string]func(*member){
		"removal": func(m *member) {
			m.setPreference(selection.PreferRemove, filmPath)
			requireSuccess(t, errors.Join(m.reloadSelection(), m.removeFiles()))
		},
		"withdrawal": func(m *member) {
			m.switchVersion(m.source.publishChange(t, filmPath, nil))
			requireSuccess(t, errors.Join(m.writePiece(0), m.commitPending(), m.reloadStorage()))
		},
		"deletion by hand before an exit": func(m *member) {
			m.closeStore()
			requireSuccess(t, errors.Join(m.version.Remove(m.getPath(filmPath)), output.EndAbsentFiles(m.settings.FS(), m.settings.StateDirectory)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			original := publishDefaultPack(t)
			m := newCompleteMember(t, disktest.New(), original)
			vacate(m)
			m.closeStore()
			m.saveFilmCopy(filmPath)
			m.takeDown(original.getDigest(filmPath))
			m.reopenStore()
			requireSuccess(t, errors.Join(m.Flush(), m.Flush()))
			m.expectCopies(filmPath)
		})
	}
}

func TestOwnFileDoesNotStandInForALockedFileThatIsRenamedToItsPath(t *testing.T) {
	const size = 8 * testPieceSize
	fileSystem, files := disktest.New(), map[string][]byte{"own": generateBytes("own", size), "played": generateBytes("played", size)}
	m := newMember(t, fileSystem, publishPack(t, files, manifest.BuildOptions{PieceSize: testPieceSize}))
	m.reopenStore()
	m.saveFile("own", files["own"])
	m.completeDownload()
	fileSystem.OpenElsewhere(m.getPath("played"), false)
	var withdrawn []int
	m.settings.OnWithdrawn = func(pieces []int) { withdrawn = slices.Concat(withdrawn, pieces) }
	m.switchVersion(publishPack(t, renameFiles(files, "own", "played", "played", "own"), manifest.BuildOptions{Previous: m.source.Source}))
	_ = m.deliverPieces(0) // The own file is in the way.
	if err := m.checkHeldPieces(); err != nil || len(withdrawn) > 0 {
		t.Errorf("withdrawn pieces %v and error %v, expected that only stored pieces are held", withdrawn, err)
	}
}
