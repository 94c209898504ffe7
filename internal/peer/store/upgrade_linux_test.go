package store

import (
	"archive/zip"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/ownership"
	"pollen/internal/peer/store/purge"
	"pollen/internal/peer/store/selection"
	"pollen/internal/peer/store/takedown"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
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
	requireSuccess(t, m.convertState())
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

// Only 0.4.0 recorded which files it wrote.
func TestCorrectionAfterAnUpgradeHidesOnlyRecordedDownloads(t *testing.T) {
	for name, hasRecord := range map[string]bool{"0.1.0": false, "0.2.0": false, "0.3.0": false, "0.4.0": true, "0.4.0-move": true} {
		t.Run(name, func(t *testing.T) {
			m := openReleasedMember(t, name)
			expected, expectedCopies := m.source.files, []string{downloadedPath, ownPath}
			published := publishPack(t, expected, manifest.BuildOptions{})
			if hasRecord {
				expected, expectedCopies = changeFile(expected, downloadedPath, nil), expectedCopies[1:]
			}
			m.completeVersion(m.source.publishChange(t, downloadedPath, nil).publishChange(t, ownPath, nil))
			m.expectOutput(expected)
			if name == "0.4.0-move" {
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
				if base := filepath.Base(path); base == "imported.json" || base == "leftovers.json" || filepath.Ext(base) == ".json" && filepath.Dir(path) == "output/.pollen" {
					t.Errorf("%s exists, expected it to be converted", path)
				}
			}
		})
	}
}

func TestRemoveDeletesAFileOfAReleaseWithoutARecord(t *testing.T) {
	for _, name := range []string{"0.1.0", "0.3.0"} {
		t.Run(name, func(t *testing.T) {
			m := openReleasedMember(t, name)
			m.applyPreference(selection.PreferRemove, "films")
			m.expectAllFilesExcept(downloadedPath)
		})
	}
}

// copyReleasedMember returns a durable copy of an archive of testdata/record_member.sh, at the paths that it stores.
func copyReleasedMember(t *testing.T, name string) *disktest.FS {
	archive, err := zip.OpenReader("testdata/member-" + name + ".zip")
	requireSuccess(t, err)
	defer archive.Close()
	fileSystem := disktest.New()
	requireSuccess(t, fs.WalkDir(archive, ".", func(path string, entry fs.DirEntry, err error) error {
		if target := filepath.Join("/proc/self/cwd", path); err == nil && entry.IsDir() {
			err = disk.MakeDirectories(fileSystem, target, 0o700)
		} else if err == nil {
			data, readErr := fs.ReadFile(archive, path)
			err = errors.Join(readErr, disk.ReplaceFile(fileSystem, target, data, 0o600))
		}
		return err
	}))
	return fileSystem
}

// listFormerFiles omits the marker and the lists, which a crash during the last cleanup can leave.
func listFormerFiles(fileSystem disk.FS) []string {
	return slices.DeleteFunc(listFilePaths(fileSystem, "/proc/self/cwd/former"), func(path string) bool { return filepath.Base(filepath.Dir(path)) == layout.DefaultStateName })
}

func TestCrashAtEveryWriteOfAnUpgradeLosesNothing(t *testing.T) {
	skipIfShort(t)
	for _, name := range []string{"0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.4.0-move"} {
		t.Run(name, func(t *testing.T) {
			released, reference := copyReleasedMember(t, name), openReleasedMember(t, name)
			expectedEntries, err := ownership.ReadWrittenList(reference.version.Location)
			requireSuccess(t, err)
			expectedFormerPaths := listFormerFiles(disk.OS{})
			upgrade := func(fileSystem *disktest.FS) (*member, error) {
				m := &member{t: t, source: reference.source, settings: reference.settings}
				m.settings.FileSystem = fileSystem
				if err := m.convertState(); err != nil {
					return m, err
				}
				if err := m.openStore(); err != nil {
					return m, err
				}
				return m, m.Flush()
			}
			disktest.CrashAtEveryWrite(released, func(fileSystem *disktest.FS) { _, _ = upgrade(fileSystem) }, func(fileSystem *disktest.FS, fault string) {
				m, err := upgrade(fileSystem)
				if err != nil || m.Status().State != Complete {
					t.Fatalf("%s: actual error %v, expected a complete pack", fault, err)
				}
				if actual, err := ownership.ReadWrittenList(m.version.Location); err != nil || !maps.Equal(actual, expectedEntries) {
					t.Fatalf("%s: actual written list %v and error %v, expected %v", fault, actual, err, expectedEntries)
				}
				if actual := listFormerFiles(fileSystem); !slices.Equal(actual, expectedFormerPaths) {
					t.Fatalf("%s: the former directory has %q, expected %q", fault, actual, expectedFormerPaths)
				}
			})
		})
	}
}
