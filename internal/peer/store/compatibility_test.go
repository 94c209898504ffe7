package store

import (
	"archive/zip"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"pollen/internal/migrations"
	"pollen/internal/peer/store/layout"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

// The archive has the directory of a member that ran release 0.2.0, and the source of
// version 2. The member completed version 1, removed "removed" and skipped "harbour". Version 2
// withdrew "withdrawn".
func TestStateOfThePreviousReleaseOpensWhole(t *testing.T) {
	archive, err := zip.OpenReader("testdata/selection-0.2.0.zip")
	requireSuccess(t, err)
	defer archive.Close()
	directory := t.TempDir()
	requireSuccess(t, os.CopyFS(directory, archive))
	readFile := func(path string) []byte {
		data, err := fs.ReadFile(archive, path)
		requireSuccess(t, err)
		return data
	}
	m := newMember(t, disk.OS{}, nil)
	m.settings.OutputDirectory = filepath.Join(directory, "output")
	m.settings.StateDirectory = m.getPath(layout.DefaultStateName)
	requireSuccess(t, m.convertState())
	stored, err := layout.Location{FS: disk.OS{}, StateDirectory: m.settings.StateDirectory}.ReadActiveLayout()
	// An unreadable time restarts the retention period, which has ended since.
	requireSuccess(t, errors.Join(err, os.Truncate(m.getPath(".pollen/pack-1/retired"), 0)))
	source, err := manifest.OpenSource(filepath.Join(directory, "source"), stored.Header, stored.Table.Encode())
	requireSuccess(t, err)
	files := map[string][]byte{}
	for _, file := range stored.Table.Files {
		files[file.Path] = readFile("source/" + file.Path)
	}
	m.switchVersion(newTestPack(t, source, files))
	if count := m.fetchSelection(); count != 0 {
		t.Errorf("fetched %d pieces, expected none", count)
	}
	m.expectAllFilesExcept("removed")

	files = renameFiles(changeFile(files, "withdrawn", readFile("withdrawn")), "harbour/film", "port/film", "removed", "renamed")
	m.switchVersion(publishPack(t, files, manifest.BuildOptions{Previous: source}))
	if count := m.fetchSelection(); count > 2 {
		t.Errorf("fetched %d pieces, expected at most the two that the retained and the renamed file share", count)
	}
	// That release did not record who wrote the film, so it stays.
	m.expectOutput(changeFile(changeFile(files, "renamed", nil), "harbour/film", files["port/film"]))
}

func (m *member) convertState() error {
	return migrations.ConvertState(m.settings.Host, m.settings.StateDirectory)
}

// checkConversionWithCrashes calls check for each copy of the disk whose conversion was interrupted and repeated.
func (m *member) checkConversionWithCrashes(check func()) {
	m.closeStore()
	convert := func(fileSystem *disktest.FS) error {
		m.Store, m.settings.FileSystem = nil, fileSystem
		return m.convertState()
	}
	disktest.CrashAtEveryWrite(m.settings.FileSystem.(*disktest.FS), func(fileSystem *disktest.FS) { _ = convert(fileSystem) }, func(fileSystem *disktest.FS, fault string) {
		m.t.Log(fault)
		requireSuccess(m.t, convert(fileSystem))
		check()
	})
}

func TestRulesOfFormat1FollowACorrection(t *testing.T) {
	original := publishDefaultPack(t)
	renamed := publishPack(t, renameFiles(original.files, "z.mp4", "zz.mp4"), manifest.BuildOptions{Previous: original.Source})
	m, _ := openWithTable(t, disktest.New(), original)
	m.switchVersion(renamed)
	rules := []byte(`{"format":1,"rules":[{"path":"z.mp4","preference":"skip"}]}`)
	requireSuccess(t, disk.ReplaceFile(m.version, m.version.GetRulesPath(), rules, 0o600))
	m.checkConversionWithCrashes(func() {
		m.reopenStore()
		m.fetchSelection()
		m.expectAllFilesExcept("zz.mp4")
	})
}
