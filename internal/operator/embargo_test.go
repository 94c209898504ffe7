package operator

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"pollen/internal/protocol/manifest"
)

type sourceFiles = map[string]string

// publishEmbargoed is publishDeclared that names every file in OutsidePaths, unless target has a path of its own.
func publishEmbargoed(t *testing.T, directory *Directory, target PackOptions, files sourceFiles) (*manifest.Report, error) {
	if target.OutsidePaths == nil && target.JoinedPaths == nil {
		target.OutsidePaths = slices.Collect(maps.Keys(files))
	}
	_, report, err := publishDeclared(t, directory, target, files)
	return report, err
}

// publishDeclared creates a directory for a path that ends in a slash.
func publishDeclared(t *testing.T, directory *Directory, target PackOptions, files sourceFiles) (source *manifest.Source, report *manifest.Report, err error) {
	source, err = directory.PublishPack(t.Context(), target, writeSourceFiles(t, files), manifest.BuildOptions{Review: func(reviewed *manifest.Report) error {
		report = reviewed
		return nil
	}})
	return source, report, err
}

func writeSourceFiles(t *testing.T, files sourceFiles) (root string) {
	root = t.TempDir()
	for path, contents := range files {
		parent, name := filepath.Split(path)
		if requireNoError(t, os.MkdirAll(filepath.Join(root, parent), 0o700)); name != "" {
			requireNoError(t, os.WriteFile(filepath.Join(root, path), []byte(contents), 0o600))
		}
	}
	return root
}

// expectEmbargoes publishes files, and takes the space-separated paths of each embargo.
func expectEmbargoes(t *testing.T, directory *Directory, target PackOptions, files sourceFiles, expected ...string) *manifest.Report {
	t.Helper()
	report, err := publishEmbargoed(t, directory, target, files)
	encrypted, listErr := directory.ListEncryptedFiles()
	requireNoError(t, errors.Join(err, listErr))
	var actual []string
	for _, entry := range directory.Catalog().Embargoes {
		var paths []string
		for _, file := range encrypted[entry.ID] {
			paths = append(paths, file.Path)
		}
		actual = append(actual, strings.Join(paths, " "))
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("files %q: the embargoes have %q, expected %q", files, actual, expected)
	}
	return report
}

func listUndeclaredPaths(report *manifest.Report) (paths []string) {
	for _, problem := range cmp.Or(report, new(manifest.Report)).Undeclared {
		paths = append(paths, problem.Path)
	}
	return paths
}

func TestCorrectionsKeepFilesUnderTheirEmbargo(t *testing.T) {
	directory, moth := initWithTwoMembers(t), PackOptions{Embargoes: []string{"Moth*"}}
	expectEmbargoes(t, directory, moth, sourceFiles{"a": "clear", "Moth.mkv": "film"}, "Moth.mkv")
	expectEmbargoes(t, directory, moth, sourceFiles{"a": "clear", "Moth.mkv": "film"}, "Moth.mkv")
	if current := directory.Catalog(); current.PackVersion() != 1 || bytes.Contains(current.Signed(), []byte("Moth")) {
		t.Errorf("catalog %q, expected version 1 and no title", current.Signed())
	}
	expectEmbargoes(t, directory, PackOptions{}, sourceFiles{"a": "clear", "M.mkv": "film", "Moth.srt": "added"}, "M.mkv Moth.srt")
	expectEmbargoes(t, directory, PackOptions{}, sourceFiles{"a": "clear", "M.mkv": "new cut", "Moth.srt": "added"}, "M.mkv Moth.srt")
	expectUndeclared(t, directory, PackOptions{}, sourceFiles{"a": "clear", "N.mkv": "third cut", "Moth.srt": "added"}, "N.mkv")
	expectEmbargoes(t, directory, PackOptions{}, sourceFiles{"a": "clear", "Moth.srt": "added"}, "Moth.srt")
	expectEmbargoes(t, directory, PackOptions{Name: "Mistyped"}, sourceFiles{"b": "added"}, "Moth.srt Mistyped/b")
	expectEmbargoes(t, directory, PackOptions{Name: "Mistyped"}, sourceFiles{"b": "film"}, "Moth.srt Mistyped/b") // withdrawn contents

	requireNoError(t, directory.ReleaseEmbargo(1))
	expectEmbargoes(t, directory, PackOptions{}, sourceFiles{"Moth.mkv": "fourth cut", "renamed.srt": "added"}, "renamed.srt Mistyped/b")
	_, err := publishEmbargoed(t, directory, moth, sourceFiles{"Moth.mkv": "fifth cut"})
	assertErrorContains(t, err, "has ended")
	moth.ReleaseTime = time.Now().Add(time.Hour)
	expectEmbargoes(t, directory, moth, sourceFiles{"Moth 2.mkv": "sequel"}, "Mistyped/b", "Moth 2.mkv")
}

func TestJoiningAnEmbargoNeedsConfirmationIfNoServerAnswers(t *testing.T) {
	directory := initDirectory(t)
	publishFiles(t, directory, PackOptions{Embargoes: []string{"Moth*"}}, sourceFiles{"Moth": "film"})
	for seed, areServersSilent := range []bool{false, true} {
		directory.AreServersSilent = areServersSilent
		if report := expectEmbargoes(t, directory, newJoiningPack("", 1, AllPaths), sourceFiles{"Moth": generateFilm(byte(seed))}, "Moth"); report.MayUseReleasedKey != areServersSilent {
			t.Errorf("actual MayUseReleasedKey %t, expected %t", report.MayUseReleasedKey, areServersSilent)
		}
	}
}

func TestRestoredDirectoryKeepsAnEmbargoAndCanReleaseIt(t *testing.T) {
	original, releaseTime := initWithTwoMembers(t), time.Now().Add(time.Hour)
	backup := copyDirectory(t, original)
	expectEmbargoes(t, original, PackOptions{Embargoes: []string{"*", "b"}, ReleaseTime: releaseTime}, sourceFiles{"a/c": "1", "b": "2"}, "a/c", "b")
	backup.Catalogs.Add(original.Catalog())
	requireNoError(t, backup.recoverAt(time.Now()))
	expectEmbargoes(t, backup, PackOptions{}, sourceFiles{"a/c": "3", "b": "2"}, "a/c", "b")
	requireNoError(t, backup.ScheduleRelease(2, time.Time{}))
	schedule := backup.NewReleaseSchedule()
	for expected, now := range []time.Time{releaseTime.Add(-time.Second), releaseTime} {
		if requireNoError(t, schedule.ReleaseDueKeys(now)); backup.Catalogs.ReleasedKeys().Len() != expected {
			t.Errorf("%d keys are released at %v, expected %d", backup.Catalogs.ReleasedKeys().Len(), now, expected)
		}
	}
}

func TestPublishRefusesAnEmbargoThatWouldNotHold(t *testing.T) {
	directory := initWithTwoMembers(t)
	expectEmbargoes(t, directory, PackOptions{Embargoes: []string{"banned"}}, sourceFiles{"public": "1", "banned": "2"}, "banned")
	plan, err := directory.PlanTakedown([]string{"banned"})
	requireNoError(t, errors.Join(err, directory.AddTakedown(plan, time.Time{})))
	unchanged := directory.Catalog()
	directory.Config.Order = []string{"Moth*"}
	for patterns, expected := range map[string]string{
		"Mohh*": "selects no file", "Moth.mkv *.mkv": "selects no file", "public": "already published", "empty": "empty directory",
		"renamed": "taken down", "Moth*": "order pattern", "!Moth": "not a pattern",
	} {
		_, err := publishEmbargoed(t, directory, PackOptions{Embargoes: strings.Fields(patterns)}, sourceFiles{"public": "1", "renamed": "2", "Moth.mkv": "3", "empty/": ""})
		assertErrorContains(t, err, expected)
	}
	_, err = publishEmbargoed(t, directory, PackOptions{Embargoes: []string{"moved"}}, sourceFiles{"moved": "1"})
	assertErrorContains(t, err, "under another name")
	if !directory.Catalog().IsSame(unchanged) {
		t.Error("a refused publication changed the catalog")
	}
}
