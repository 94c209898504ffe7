package store

import (
	"archive/zip"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/output"
	"pollen/internal/peer/store/purge"
	"pollen/internal/peer/store/selection"
	"pollen/internal/peer/store/takedown"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
)

const downloadedPath, ownPath = "films/downloaded.mp4", "own.mp4"

// openReleasedMember opens an archive of testdata/record_member.sh, and checks that it lacks nothing.
func openReleasedMember(t *testing.T, name string) *member {
	archive, err := zip.OpenReader("testdata/member-" + name + ".zip")
	requireSuccess(t, err)
	defer archive.Close()
	t.Chdir(t.TempDir())
	requireSuccess(t, os.CopyFS(".", archive))
	m := newMember(t, disk.OS{}, nil)
	m.settings.StateDirectory, m.settings.OutputDirectory = "/proc/self/cwd/state", "/proc/self/cwd/output"
	stored, err := layout.Location{FS: disk.OS{}, StateDirectory: m.settings.StateDirectory}.ReadActiveLayout()
	requireSuccess(t, err)
	source, err := manifest.OpenSource("source", stored.Header, stored.Table.Encode())
	requireSuccess(t, err)
	files := map[string][]byte{}
	for _, file := range stored.Table.Files {
		files[file.Path], err = os.ReadFile(filepath.Join("source", file.Path))
		requireSuccess(t, err)
	}
	m.switchVersion(newTestPack(t, source, files))
	m.expectFetchedCount(0)
	return m
}

// Only bf0ac614 recorded which files it wrote.
func TestCorrectionAfterAnUpgradeHidesOnlyRecordedDownloads(t *testing.T) {
	for name, hasRecord := range map[string]bool{"b943de2": false, "e5322c3": false, "9608cf5": false, "bf0ac614": true, "bf0ac614-move": true} {
		t.Run(name, func(t *testing.T) {
			m := openReleasedMember(t, name)
			expected, expectedCopies := m.source.files, []string{downloadedPath, ownPath}
			published := publishPack(t, expected, manifest.BuildOptions{})
			if hasRecord {
				expected, expectedCopies = changeFile(expected, downloadedPath, nil), expectedCopies[1:]
			}
			m.completeVersion(m.source.publishChange(t, downloadedPath, nil).publishChange(t, ownPath, nil))
			m.expectOutput(expected)
			if name == "bf0ac614-move" {
				expectedCopies = append(expectedCopies, "/proc/self/cwd/former/"+ownPath)
				if actual := listFilePaths(disk.OS{}, "former"); !slices.Equal(actual, []string{"former/" + ownPath}) {
					t.Errorf("the former directory has %q, expected only %s", actual, ownPath)
				}
			}

			takedowns := takedown.Set{ID: 1, Digests: []manifest.Digest{published.getDigest(downloadedPath), published.getDigest(ownPath)}}
			requireSuccess(t, purge.SetTakedowns(disk.OS{}, m.settings.StateDirectory, takedowns, nil))
			m.completeVersion(m.source)
			m.expectOutput(expected)
			if actual := m.listCopies(); !slices.Equal(actual, expectedCopies) {
				t.Errorf("copies: actual %q, expected %q", actual, expectedCopies)
			}
			for _, path := range listFilePaths(disk.OS{}, ".") {
				if base := filepath.Base(path); base == output.ImportedFileName || base == output.LeftoversFileName || filepath.Ext(base) == ".json" && filepath.Dir(path) == "output/.pollen" {
					t.Errorf("%s exists, expected it to be converted", path)
				}
			}
		})
	}
}

func TestRemoveDeletesAFileOfAReleaseWithoutARecord(t *testing.T) {
	for _, name := range []string{"b943de2", "9608cf5"} {
		t.Run(name, func(t *testing.T) {
			m := openReleasedMember(t, name)
			m.applyPreference(selection.PreferRemove, "films")
			m.expectAllFilesExcept(downloadedPath)
		})
	}
}
