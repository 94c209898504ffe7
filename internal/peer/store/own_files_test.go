package store

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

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
	if count := m.completeDownload(); count > 1+edgePieceCount {
		t.Errorf("fetched %d pieces, expected at most %d", count, 1+edgePieceCount)
	}
	m.expectOutput(m.source.files)
}

func TestRenamedOutputKeepsAnOwnCopyOfTheCutBeforeARemovedOne(t *testing.T) {
	original := publishDefaultPack(t)
	m := newCompleteMember(t, disk.OS{}, original)
	m.switchVersion(original.publishChange(t, "z.mp4", []byte("new cut")))
	m.completeDownload()
	m.applyPreference(PreferRemove, "z.mp4")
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
		"z.mp4": func(m *member) { m.applyPreference(PreferRemove, "z.mp4", filmPath) },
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
	m.applyPreference(PreferRemove, smallPath)
	m.closeStore()
	m.saveFile(smallPath, m.source.files[smallPath])
	requireSuccess(t, m.moveOutput(m.settings.OutputDirectory))
	_ = m.version.Remove(m.version.getPartialPath(slices.IndexFunc(m.source.Table().Files, func(file manifest.File) bool { return file.Path == smallPath })))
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
