package store

import (
	"errors"
	"strings"
	"testing"

	"pollen/internal/peer/store/selection"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

func TestRemovalDeletesOnlyTheNamedOneOfSimilarPaths(t *testing.T) {
	files := map[string][]byte{}
	for _, path := range []string{"Istanbul", "İstanbul", "films/a", "films/\u200b"} {
		files[path] = generateBytes(path, 3000)
	}
	source := publishPack(t, files, manifest.BuildOptions{PieceSize: testPieceSize})
	for typed, removed := range map[string]string{"Istanbul": "Istanbul", "ISTANBUL": "Istanbul", "İSTANBUL": "İstanbul", "films/\u200b": "films/\u200b"} {
		m := newCompleteMember(t, disktest.New(), source)
		m.applyPreference(selection.PreferRemove, typed)
		m.expectAllFilesExcept(removed)
	}
}

func TestSkipOfEverythingCoversADefaultPackWithoutItsTable(t *testing.T) {
	named := newMember(t, disktest.New(), publishDefaultPack(t))
	m := *named
	named.settings.PackName = "Day 1"
	named.reopenStore()
	named.deliverTable()
	m.reopenStore()
	m.applyPreference(selection.PreferSkip, ".")
	if count := m.fetchSelection(); count != 0 {
		t.Errorf("fetched %d pieces, expected none", count)
	}
}

func TestGetFirstOnASkippedDirectoryMovesOnlyItsSelectedFiles(t *testing.T) {
	for _, directory := range []string{"films", "films/extras"} {
		m := newMember(t, disktest.New(), publishDefaultPack(t))
		m.reopenStore()
		m.deliverTable()
		m.setPreference(selection.PreferSkip, "films")
		m.setPreference(selection.PreferNormal, "films/extras/c")
		m.applyPreference(selection.PreferFirst, directory)
		m.fetchSelection()
		m.expectAllFilesExcept(filmPath, "films/extras/b")
		if index, _ := m.pack.FindFile("films/extras/c"); m.Selection().Preferences[index] != selection.PreferFirst {
			t.Errorf("%s: actual preference %s, expected %s", directory, m.Selection().Preferences[index], selection.PreferFirst)
		}
	}
}

func TestRemovalOfADirectorySparesAPreloadedFileThatWasHiddenInIt(t *testing.T) {
	m := newPreloadedMember(t, disktest.New(), publishEncrypted(t, generateFiles(), nil))
	requireSuccess(t, m.receiveKeys(filmsKey))
	m.applyPreference(selection.PreferRemove, "films")
	requireSuccess(t, m.receiveKeys(premiereKey))
	m.expectDelivered("a.srt", "empty", "films/extras/b", "stills/d", premierePath)
}

func TestKeysOfALaterFormatAreRefused(t *testing.T) {
	m := newPreloadedMember(t, disktest.New(), publishEncrypted(t, generateFiles(), nil))
	requireSuccess(t, m.receiveKeys(filmsKey))
	m.closeStore()
	m.overwriteFile(m.version.GetKeysPath(), 0, []byte("pollen keys 2\n"))
	if err := m.openStore(); err == nil || !strings.Contains(err.Error(), "format 2") {
		t.Errorf("actual error %v, expected one that names format 2", err)
	}
}

func TestSkipKeepsALockedFileThatWasRemovedAndRenamed(t *testing.T) {
	original := publishDefaultPack(t)
	renamed := publishPack(t, renameFiles(original.files, "z.mp4", "zz.mp4"), manifest.BuildOptions{Previous: original.Source})
	for _, isLockedUntilSkip := range []bool{true, false} {
		fileSystem, expected := disktest.New(), renamed.files
		m := newCompleteMember(t, fileSystem, original)
		fileSystem.OpenElsewhere(m.getPath("z.mp4"), false)
		m.applyPreference(selection.PreferRemove, "z.mp4")
		m.switchVersion(renamed)
		m.deliverTable()
		if !isLockedUntilSkip {
			fileSystem.OpenElsewhere("", false)
			requireSuccess(t, m.Flush())
			expected = changeFile(expected, "zz.mp4", nil)
		}
		m.setPreference(selection.PreferNormal, "zz.mp4")
		m.applyPreference(selection.PreferSkip, "zz.mp4")
		fileSystem.OpenElsewhere("", false)
		requireSuccess(t, errors.Join(m.Flush(), m.Flush()))
		m.expectOutput(expected)
	}
}
