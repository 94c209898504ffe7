package store

import (
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pollen/internal/peer/store/copies"
	"pollen/internal/peer/store/layout"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

func (m *member) saveFilmCopy(path string) {
	m.t.Helper()
	requireSuccess(m.t, disk.MakeDirectories(m.settings.FS(), filepath.Dir(m.getPath(path)), 0o700))
	m.saveFile(path, generateFiles()[filmPath])
}

func (m *member) expectCopies(expected ...string) {
	m.t.Helper()
	if actual := m.listCopies(); !slices.Equal(actual, expected) || m.isConfirmed() != (len(expected) == 0) {
		m.t.Fatalf("copies: actual %q with confirmation %t, expected %q", actual, m.isConfirmed(), expected)
	}
}

func TestTakedownIsConfirmedBesideAnEditOfTheSameSize(t *testing.T) {
	m := newCompleteMember(t, disktest.New(), publishDefaultPack(t))
	m.overwriteFile(m.getPath(filmPath), 5000, []byte("edit"))
	m.takeDown(m.source.getDigest(filmPath))
	requireSuccess(t, m.applyTakedowns(m.settings.OutputDirectory))
	m.expectCopies()
	requireSuccess(t, m.compareFiles(map[string][]byte{filmPath: changeFourBytes(m.source.files[filmPath])}))
}

func TestTakedownNamesACopyInANestedHiddenDirectory(t *testing.T) {
	const copyPath = "backup/" + layout.DefaultStateName + "/partial-1/2"
	m := newCompleteMember(t, disktest.New(), publishDefaultPack(t))
	m.saveFilmCopy(copyPath)
	m.takeDown(m.source.getDigest(filmPath))
	requireSuccess(t, m.applyTakedowns(m.settings.OutputDirectory))
	m.expectCopies(copyPath)
}

func TestUnreadableDirectoryWithholdsTheConfirmation(t *testing.T) {
	for _, test := range []struct {
		name, deniedOperation, directory string
		isFormer, isConfirmed            bool
	}{
		{name: "no read permission", deniedOperation: "open", directory: "saved"},
		{name: "no search permission", deniedOperation: "lstat", directory: "saved"},
		{name: "former output directory", deniedOperation: "open", directory: ".", isFormer: true},
		{name: "system directory", deniedOperation: "open", directory: "lost+found", isConfirmed: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			deniedDirectory := ""
			m := newCompleteMember(t, refusingDisk{disktest.New(), func(operation, path, _ string) error {
				if deniedDirectory != "" && operation == test.deniedOperation && strings.HasPrefix(path, deniedDirectory+string(filepath.Separator)) {
					return fs.ErrPermission
				}
				return nil
			}}, publishDefaultPack(t))
			m.saveFilmCopy(test.directory + "/copy")
			m.takeDown(m.source.getDigest(filmPath))
			directory, expected, outputDirectory := m.getPath(test.directory), test.directory, m.settings.OutputDirectory
			if test.isFormer {
				expected, outputDirectory = directory, outputDirectory+"-new"
			}
			requireSuccess(t, m.applyTakedowns(outputDirectory))
			if deniedDirectory = directory; test.isConfirmed {
				m.expectCopies()
				return
			}
			m.expectCopies(expected)
			if deleted, err := copies.Delete(m.settings.FS(), m.settings.StateDirectory); len(deleted) > 0 || err == nil {
				t.Errorf("DeleteCopies: actual %q and error %v, expected only an error", deleted, err)
			}
			deniedDirectory = ""
			_, err := copies.Delete(m.settings.FS(), m.settings.StateDirectory)
			requireSuccess(t, err)
			m.expectCopies()
		})
	}
}

func TestWithdrawnFileWithoutADigestIsNamedByItsPathAndSize(t *testing.T) {
	m := newUpgradedMember(t, publishDefaultPack(t).removeDigests(t))
	film := m.source.files[filmPath]
	m.saveFile("unrelated", generateBytes("unrelated", len(film)))
	m.saveFile(layout.GetEditedPath(filmPath, 2), film)
	m.completeVersion(m.source.publishChange(t, filmPath, nil))
	m.takeDown(manifest.ComputeNameDigest(filmPath, int64(len(film))))
	requireSuccess(t, m.applyTakedowns(m.settings.OutputDirectory))
	m.expectCopies(layout.GetEditedPath(filmPath, 2), filmPath)
	_, err := copies.Delete(m.settings.FS(), m.settings.StateDirectory)
	requireSuccess(t, err)
	m.expectTakedown(true, true)
}
