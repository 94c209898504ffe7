package store

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pollen/internal/peer/store/edits"
	"pollen/internal/peer/store/lineage"
	"pollen/internal/peer/store/selection"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

// restrictedDirectoryDisk refuses MakeDirectory below directory.
type restrictedDirectoryDisk struct {
	disk.FS
	directory string
}

func (d restrictedDirectoryDisk) containsPath(path string) bool {
	return strings.HasPrefix(path, d.directory+string(filepath.Separator))
}

func (d restrictedDirectoryDisk) MakeDirectory(path string, permissions fs.FileMode) error {
	if d.containsPath(path) {
		return &fs.PathError{Op: "mkdir", Path: path, Err: fs.ErrPermission}
	}
	return d.FS.MakeDirectory(path, permissions)
}

func TestReadOnlyDirectoryDelaysOnlyItsNewSubdirectory(t *testing.T) {
	const blockedPath = "films/new/clip"
	fileSystem := disktest.New()
	m := newCompleteMember(t, fileSystem, publishDefaultPack(t))
	m.settings.FileSystem = restrictedDirectoryDisk{fileSystem, m.getPath("films")}
	m.switchVersion(m.source.publishChange(t, blockedPath, []byte("clip")).publishChange(t, "other/added", []byte("added")))
	m.fetchSelection()
	m.expectOutput(changeFile(m.source.files, blockedPath, nil))
	if actual := m.Status().LockedFiles; !slices.Equal(actual, []string{blockedPath}) {
		t.Errorf("locked files: actual %q, expected %q", actual, blockedPath)
	}
	m.settings.FileSystem = fileSystem
	m.reopenStore()
	m.expectFetchedCount(0)
}

func TestOwnFileAtThePathOfARemovedDirectoryDelaysNothing(t *testing.T) {
	m := newCompleteMember(t, disk.OS{}, publishDefaultPack(t))
	m.applyPreference(selection.PreferRemove, "stills")
	requireSuccess(t, errors.Join(os.RemoveAll(m.getPath("stills")), os.WriteFile(m.getPath("stills"), []byte("own"), 0o600)))
	m.switchVersion(m.source.publishChange(t, "added", []byte("added")))
	m.fetchSelection()
	m.expectOutput(changeFile(changeFile(m.source.files, "stills/d", nil), "stills", []byte("own")))
}

func TestSkippedFileThatIsRestoredAtItsEditLimitIsKept(t *testing.T) {
	film := generateBytes("film", edits.EditedCopiesSize/2)
	source := publishPack(t, map[string][]byte{"film": film}, manifest.BuildOptions{PieceSize: manifest.MaxPieceSize})
	addTag := func(number int) []byte { return slices.Concat(fmt.Append(nil, "tag", number), film[4:]) }
	for _, isTakenDown := range []bool{false, true} {
		m := newCompleteMember(t, disktest.New(), source)
		for number := range 3 {
			m.saveFile("film", addTag(number))
			m.fetchSelection()
		}
		m.applyPreference(selection.PreferSkip, "film")
		m.saveFile("film", film)
		m.fetchSelection()
		expected := map[string][]byte{"film (edited)": addTag(0), "film (edited 2)": addTag(1), "film": film}
		m.expectOutput(expected)
		if isTakenDown {
			m.takeDown(source.getDigest("film"))
			m.fetchSelection()
			delete(expected, "film")
		} else {
			m.applyPreference(selection.PreferNormal, "film")
			m.expectFetchedCount(0)
		}
		m.expectOutput(expected)
	}
}

func TestCorrectionCountsEmbargoedFilesByEmbargo(t *testing.T) {
	const filmPath = "films/new" // It is under another embargo than premierePath.
	for name, test := range map[string]struct {
		contents        map[string]string // An empty text withdraws the file.
		expected        lineage.Correction
		expectedChanges []lineage.Change
	}{
		"replaced":           {map[string]string{premierePath: "new cut"}, lineage.Correction{ReplacedCount: 1}, []lineage.Change{lineage.ChangeReplaced}},
		"added":              {map[string]string{"other": "other"}, lineage.Correction{AddedCount: 1}, []lineage.Change{lineage.ChangeAdded}},
		"two embargoes":      {map[string]string{premierePath: "", "other": "other"}, lineage.Correction{AddedCount: 1, WithdrawnCount: 1}, []lineage.Change{lineage.ChangeAdded}},
		"replaced and added": {map[string]string{filmPath: "new cut", "other": "other"}, lineage.Correction{AddedCount: 1, ReplacedCount: 1}, []lineage.Change{"changed", "changed"}},
	} {
		files := changeFile(generateFiles(), filmPath, []byte("the first cut"))
		m := newPreloadedMember(t, disktest.New(), publishEncrypted(t, files, nil))
		files = maps.Clone(files)
		for path, text := range test.contents {
			if files[path] = []byte(text); text == "" {
				delete(files, path)
			}
		}
		m.switchVersion(publishEncrypted(t, files, m.source.Source))
		m.fetchSelection()
		actual, changes := m.Status().Correction, slices.Collect(maps.Values(m.pack.changes.Files))
		if actual != test.expected || !slices.Equal(changes, test.expectedChanges) {
			t.Errorf("%s: actual %+v and %q, expected %+v and %q", name, actual, changes, test.expected, test.expectedChanges)
		}
	}
}
