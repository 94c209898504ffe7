package store

import (
	"os"
	"path/filepath"
	"testing"

	"pollen/internal/peer/store/copies"
	"pollen/internal/peer/store/output"
	"pollen/internal/platform/disk"
)

// newMemberWithKnownCopy returns a member whose former output directory has its own copy of the taken-down film. If
// isImported, only the move has seen that copy, and otherwise only a search.
func newMemberWithKnownCopy(t *testing.T, isImported bool) (m *member, former, copyPath string) {
	if isImported {
		m = newImportingMember(t, disk.OS{}, publishDefaultPack(t))
		former, copyPath = m.settings.OutputDirectory, m.getPath(filmPath)
	} else {
		m = newCompleteMember(t, disk.OS{}, publishDefaultPack(t))
		former, copyPath = m.settings.OutputDirectory, m.getPath("saved")
		m.saveFilmCopy("saved")
	}
	m.takeDown(m.source.getDigest(filmPath))
	if requireSuccess(t, m.applyTakedowns(t.TempDir())); !isImported {
		m.expectCopies(copyPath)
	}
	return m, former, copyPath
}

func TestKnownCopyWithholdsTheConfirmationWhileItIsUnplugged(t *testing.T) {
	for _, isImported := range []bool{true, false} {
		m, former, copyPath := newMemberWithKnownCopy(t, isImported)
		reconnect := unplugDirectory(t, former)
		m.expectCopies(former)
		requireSuccess(t, os.Mkdir(former, 0o700)) // its mount point, or another drive
		m.overwriteFile(filepath.Join(former, "other"), 0, []byte("other"))
		m.expectCopies(former)
		requireSuccess(t, os.RemoveAll(former))
		reconnect()
		m.expectCopies(copyPath)

		requireSuccess(t, os.Remove(copyPath))
		m.expectCopies()
		unplugDirectory(t, former)
		m.expectCopies()
	}
}

func TestDriveCanBeUnpluggedRightAfterItsCopyIsDeleted(t *testing.T) {
	m, former, _ := newMemberWithKnownCopy(t, true)
	_, err := copies.Delete(m.settings.FS(), m.settings.StateDirectory)
	requireSuccess(t, err)
	unplugDirectory(t, former)
	m.expectCopies()
}

func TestDeletedDirectoryWithAKnownCopyNeedsADeclaration(t *testing.T) {
	m, former, _ := newMemberWithKnownCopy(t, true)
	requireSuccess(t, os.RemoveAll(former))
	if _, err := copies.Delete(m.settings.FS(), m.settings.StateDirectory); err == nil {
		t.Error("DeleteCopies succeeded, expected an error that names the directory")
	}
	if err := output.ForgetDirectories(m.settings.FS(), m.settings.StateDirectory, t.TempDir()); err == nil {
		t.Error("ForgetDirectories accepted an unknown directory, expected a refusal")
	}
	m.expectCopies(former)
	requireSuccess(t, output.ForgetDirectories(m.settings.FS(), m.settings.StateDirectory, former))
	m.expectCopies()
}

func TestUnpluggedCopyOfAnotherFilmWithholdsNoConfirmation(t *testing.T) {
	m := newImportingMember(t, disk.OS{}, publishDefaultPack(t))
	former := m.settings.OutputDirectory
	m.takeDown(m.source.getDigest("z.mp4"))
	requireSuccess(t, m.applyTakedowns(t.TempDir()))
	unplugDirectory(t, former)
	m.expectCopies()
}

func TestUnsearchedFileOfATakenDownSizeWithholdsTheConfirmationWhileItIsUnplugged(t *testing.T) {
	for _, isCopy := range []bool{true, false} {
		m := newCompleteMember(t, disk.OS{}, publishDefaultPack(t))
		former, savedPath, contents := m.settings.OutputDirectory, m.getPath("saved"), m.source.files[filmPath]
		if !isCopy {
			contents = changeFourBytes(contents)
		}
		m.saveFile("saved", contents)
		m.closeStore()
		requireSuccess(t, m.moveOutput(t.TempDir()))
		reconnect := unplugDirectory(t, former)
		m.takeDown(m.source.getDigest(filmPath))
		requireSuccess(t, m.applyTakedowns(m.settings.OutputDirectory))
		m.expectCopies(former)
		if reconnect(); isCopy {
			m.expectCopies(savedPath)
			requireSuccess(t, os.Remove(savedPath))
		}
		m.expectCopies()
		unplugDirectory(t, former)
		m.expectCopies()
	}
}

func TestKnownCopyThatIsMovedByHandWithTheOutputNeedsNoDeclaration(t *testing.T) {
	m, former, _ := newMemberWithKnownCopy(t, true)
	requireSuccess(t, m.applyTakedowns(former))
	m.closeStore()
	requireSuccess(t, os.Rename(former, former+"-renamed"))
	requireSuccess(t, m.applyTakedowns(former+"-renamed"))
	m.expectCopies(filmPath)
	requireSuccess(t, os.Remove(m.getPath(filmPath)))
	m.expectCopies()
}
