package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"pollen/internal/peer/store/edits"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/space"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

// saveFile replaces a file of the output, as an editor does.
func (m *member) saveFile(path string, contents []byte) {
	m.t.Helper()
	requireSuccess(m.t, disk.ReplaceFile(m.settings.FileSystem, m.getPath(path), contents, 0o600))
}

// pinnedDisk refuses to rename or remove the file at path.
type pinnedDisk struct {
	disk.FS
	path string
}

func (d pinnedDisk) checkPath(path string, operation func() error) error {
	if path == d.path {
		return fmt.Errorf("%s was about to leave its name", path)
	}
	return operation()
}

func (d pinnedDisk) Rename(oldPath, newPath string) error {
	return d.checkPath(oldPath, func() error { return d.FS.Rename(oldPath, newPath) })
}

func (d pinnedDisk) RenameExclusive(oldPath, newPath string) error {
	return d.checkPath(oldPath, func() error { return d.FS.RenameExclusive(oldPath, newPath) })
}

func (d pinnedDisk) Remove(path string) error {
	return d.checkPath(path, func() error { return d.FS.Remove(path) })
}

func TestIntactFileNeverLeavesItsName(t *testing.T) {
	original := publishDefaultPack(t)
	correctSubtitle := func(contents []byte) func(*member) {
		return func(m *member) {
			m.switchVersion(original.publishChange(t, "a.srt", contents))
			requireSuccess(t, m.deliverPieces(0))
		}
	}
	for name, changeSubtitle := range map[string]func(*member){
		"deleted":              func(m *member) { requireSuccess(t, m.version.Remove(m.getPath("a.srt"))) },
		"edited":               func(m *member) { m.overwriteFile(m.getPath("a.srt"), 0, []byte("edit")) },
		"shortened":            func(m *member) { m.saveFile("a.srt", []byte("edit")) },
		"corrected":            correctSubtitle(generateBytes("corrected", 811)),
		"corrected, same size": correctSubtitle(generateBytes("corrected", 700)),
		"withdrawn":            correctSubtitle(nil),
	} {
		t.Run(name, func(t *testing.T) {
			m := newCompleteMember(t, disktest.New(), original)
			m.settings.FileSystem = pinnedDisk{m.settings.FileSystem, m.getPath(filmPath)}
			m.reopenStore()
			m.completeDownload()
			changeSubtitle(m)
			for range 2 {
				requireSuccess(t, m.Flush())
				if actual, expected := m.Status().FinishedFileCount, len(original.files)-1; actual < expected {
					t.Errorf("%d finished files without a server, expected at least %d", actual, expected)
				}
				m.reopenStore()
			}
			if count := m.completeDownload(); count > 2 {
				t.Errorf("fetched %d pieces, expected only those of the subtitle", count)
			}
		})
	}
}

func TestEditIsKeptUnderAnotherName(t *testing.T) {
	t.Parallel()
	original := publishDefaultPack(t)
	for _, path := range []string{"a.srt", filmPath} {
		contents := original.files[path]
		renamed := changeFile(changeFile(original.files, path, nil), path+".new", contents)
		versions := map[string]*testPack{
			"no correction":       original,
			"unrelated":           original.publishChange(t, "notes", []byte("notes")),
			"replaced":            original.publishChange(t, path, generateBytes("corrected", len(contents)+1)),
			"replaced, same size": original.publishChange(t, path, generateBytes("corrected", len(contents))),
			"withdrawn":           original.publishChange(t, path, nil),
			"renamed":             publishPack(t, renamed, manifest.BuildOptions{Previous: original.Source}),
		}
		editList := map[string][]byte{
			"same size": slices.Concat(contents[:600], []byte("edit"), contents[604:]),
			"appended":  slices.Concat(contents, []byte("edit")),
			"truncated": contents[:600],
		}
		for versionName, version := range versions {
			for editName, edit := range editList {
				for _, isRunning := range []bool{false, true} {
					t.Run(fmt.Sprintf("%s, %s, %s, running %v", path, editName, versionName, isRunning), func(t *testing.T) {
						m := newCompleteMember(t, disktest.New(), original)
						m.saveFile(path, edit)
						if isRunning {
							requireSuccess(t, m.Flush())
						}
						if !isRunning || version != original {
							m.switchVersion(version)
						}
						m.completeDownload()
						m.expectOutput(changeFile(version.files, layout.GetEditedPath(path, 1), edit))
					})
				}
			}
		}
	}
}

func TestSecondEditDoesNotReplaceTheFirst(t *testing.T) {
	runOnBothDisks(t, func(_ *testing.T, m *member) {
		m.completeDownload()
		expected := m.source.files
		for _, editedPath := range []string{"a (edited).srt", "a (edited 2).srt"} {
			m.saveFile("a.srt", []byte(editedPath))
			m.completeDownload()
			expected = changeFile(expected, editedPath, []byte(editedPath))
			m.expectOutput(expected)
		}
	})
}

func TestEditsAreToldByTheirHashesWithoutMetadata(t *testing.T) {
	original := publishDefaultPack(t)
	m := newCompleteMember(t, disktest.New(), original)
	requireSuccess(t, m.version.Remove(m.version.GetStatePath(edits.StampsFileName)))
	edit := slices.Concat(original.files["z.mp4"][:5000], make([]byte, 4000))
	m.saveFile("z.mp4", edit)
	m.switchVersion(publishCorrection(t, original))
	m.completeDownload()
	m.expectOutput(changeFile(m.source.files, "z (edited).mp4", edit))
}

func TestEditIsNotOverwrittenWithoutSpaceForACopy(t *testing.T) {
	m := newCompleteMember(t, disktest.New(), publishDefaultPack(t))
	m.saveFile(filmPath, []byte("edit"))
	m.settings.FileSystem = smallDisk{m.settings.FileSystem}
	m.reopenStore()
	if err := m.Flush(); !errors.Is(err, space.ErrNoSpace) {
		t.Errorf("Flush = %v, expected ErrNoSpace", err)
	}
	m.expectOutput(changeFile(m.source.files, filmPath, []byte("edit")))
}

func TestEditsSurviveACrashAtEveryWrite(t *testing.T) {
	t.Parallel()
	skipIfShort(t)
	original := publishDefaultPack(t)
	editList := map[string][]byte{
		"a.srt":  slices.Concat(original.files["a.srt"], []byte("edit")),
		filmPath: slices.Concat(original.files[filmPath][:5000], []byte("edit"), original.files[filmPath][5004:]),
		"z.mp4":  []byte("edit"),
	}
	for _, version := range []*testPack{original, publishCorrection(t, original)} {
		for writeNumber, crashed := 1, true; crashed; writeNumber++ {
			for _, random := range []*rand.Rand{nil, rand.New(rand.NewPCG(uint64(writeNumber), 0))} {
				fileSystem := disktest.New()
				m, expected := newCompleteMember(t, fileSystem, original), version.files
				for _, path := range []string{"a.srt", filmPath, "z.mp4"} {
					m.saveFile(path, editList[path])
					expected = changeFile(expected, layout.GetEditedPath(path, 1), editList[path])
				}
				m.closeStore()
				m.source = version
				fileSystem.CrashAt(writeNumber)
				err := m.openStore()
				for round := 0; round < 3 && err == nil; round++ {
					err = m.deliverPieces(version.shufflePieces(1)...)
				}
				crashed = errors.Is(err, disktest.ErrCrashed)
				if !crashed {
					requireSuccess(t, err)
					m.expectState(Complete)
				}
				fileSystem.LosePower(random)
				m.reopenStore()
				m.completeDownload()
				m.expectOutput(expected)
			}
		}
	}
}

func TestEditedPath(t *testing.T) {
	for path, expected := range map[string]string{
		"a.b/c.en.srt":                     "a.b/c.en (edited 2).srt",
		"a.b/README":                       "a.b/README (edited 2)",
		".profile":                         ".profile (edited 2)",
		strings.Repeat("é", 125) + ".webm": strings.Repeat("é", 119) + " (edited 2).webm",
	} {
		if actual := layout.GetEditedPath(path, 2); actual != expected {
			t.Errorf("getEditedPath(%q, 2) = %q, expected %q", path, actual, expected)
		}
	}
}

func TestRepeatedEditIsKeptOnce(t *testing.T) {
	m := newCompleteMember(t, disktest.New(), publishDefaultPack(t))
	expected := m.source.files
	for round := range 5 {
		edit := slices.Concat([]byte(fmt.Sprint("tag", round%2)), m.source.files[filmPath][4:])
		m.saveFile(filmPath, edit)
		m.completeDownload()
		expected = changeFile(expected, layout.GetEditedPath(filmPath, 1+round%2), edit)
		m.expectOutput(expected)
	}
}

func TestIntactNeighbourOfAnEditIsToldByItsDigest(t *testing.T) {
	m := newCompleteMember(t, disktest.New(), publishDefaultPack(t))
	requireSuccess(t, m.version.Remove(m.version.GetStatePath(edits.StampsFileName)))
	m.saveFile("films/extras/b", []byte("edit"))
	m.followCorrection(changeFile(m.source.files, "films/extras/c", nil))
	m.completeDownload()
	m.expectOutput(changeFile(m.source.files, "films/extras/b (edited)", []byte("edit")))
}
