package publish_test

import (
	"errors"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"pollen/internal/operator"
	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/publish"
	"pollen/internal/operator/roster"
	"pollen/internal/protocol/changelog/bucket/buckettest"
	"pollen/internal/protocol/manifest"
)

// readTree returns the contents of each file below root, by slash-separated path.
func readTree(t *testing.T, root string) operatortest.SourceFiles {
	files := operatortest.SourceFiles{}
	operatortest.RequireNoError(t, fs.WalkDir(os.DirFS(root), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		contents, err := os.ReadFile(filepath.Join(root, path))
		files[path] = string(contents)
		return err
	}))
	return files
}

func openDefaultPack(t *testing.T, directory *operator.Directory) *manifest.Source {
	source, err := directory.OpenSource(directory.Catalog().Manifest)
	operatortest.RequireNoError(t, err)
	return source
}

func expectServedFiles(t *testing.T, directory *operator.Directory, expected operatortest.SourceFiles) {
	t.Helper()
	if actual := readTree(t, openDefaultPack(t, directory).Directory()); !maps.Equal(actual, expected) {
		t.Errorf("actual served files %q, expected %q", actual, expected)
	}
}

func publishURL(t *testing.T, directory *operator.Directory, url string) (report *manifest.Report) {
	t.Helper()
	_, err := publish.DefaultPack(t.Context(), directory, url, manifest.BuildOptions{Review: func(reviewed *manifest.Report) error {
		report = reviewed
		return nil
	}})
	operatortest.RequireNoError(t, err)
	return report
}

// copyAsOrigin does what an origin does for the default pack.
func copyAsOrigin(t *testing.T, directory *operator.Directory) error {
	storage, err := directory.OpenSourceBucket(directory.FindSourceURL(directory.Catalog().Manifest))
	operatortest.RequireNoError(t, err)
	copied, err := directory.OpenMirror(t.Context(), storage)
	operatortest.RequireNoError(t, err)
	return errors.Join(copied.CopyFiles(t.Context(), openDefaultPack(t, directory).Table().Files, false), copied.Close())
}

func TestUnsignedPublicationFromABucketChangesNothing(t *testing.T) {
	mock := buckettest.StartMock(t, map[string]string{"films/Tide": "first cut", "films/Moth": "withdrawn", "films/Salt": "unchanged"})
	directory, url, errRefused := operatortest.InitDirectory(t), mock.URL+"/films", errors.New("refused")
	publishURL(t, directory, url)
	before := readTree(t, directory.Path)
	mock.PutObject("films/Tide", "final cut")
	mock.PutObject("films/Moth", "")
	mock.PutObject("films/Moth/Part 1", "added")
	_, err := publish.DefaultPack(t.Context(), directory, url, manifest.BuildOptions{Review: func(*manifest.Report) error {
		expectServedFiles(t, directory, operatortest.SourceFiles{"Tide": "first cut", "Moth": "withdrawn", "Salt": "unchanged"})
		return errRefused
	}})
	if after := readTree(t, directory.Path); !errors.Is(err, errRefused) || !maps.Equal(after, before) {
		t.Errorf("actual error %v and files %q, expected the refusal and %q unchanged", err, slices.Sorted(maps.Keys(after)), slices.Sorted(maps.Keys(before)))
	}
	mock.TakeReadKeys()
	publishURL(t, directory, url)
	expectServedFiles(t, directory, operatortest.SourceFiles{"Tide": "final cut", "Moth/Part 1": "added", "Salt": "unchanged"})
	if actual, expected := mock.TakeReadKeys(), []string{"films/Moth/Part 1", "films/Tide"}; !slices.Equal(actual, expected) {
		t.Errorf("actual downloads %q, expected %q", actual, expected)
	}
}

func TestPublicationThatIsKilledAfterItsEntryIsCompleted(t *testing.T) {
	for _, successor := range []string{"origin", "dry run"} {
		mock, directory := buckettest.StartMock(t, map[string]string{"Tide": "first cut"}), operatortest.InitDirectory(t)
		publishURL(t, directory, mock.URL)
		mock.PutObject("Tide", "final cut")
		statePath, imagePath := filepath.Join(directory.Path, "state"), filepath.Join(t.TempDir(), "state")
		_, err := publish.DefaultPack(t.Context(), directory, mock.URL, manifest.BuildOptions{Review: func(*manifest.Report) error {
			return copyWithTimes(statePath, imagePath)
		}})
		operatortest.RequireNoError(t, errors.Join(err, os.RemoveAll(statePath), os.Rename(imagePath, statePath)))
		mock.PutObject("Tide", "later cut")
		if successor == "origin" {
			operatortest.RequireNoError(t, copyAsOrigin(t, directory))
		} else {
			_, _ = publish.DefaultPack(t.Context(), directory, mock.URL, manifest.BuildOptions{Review: func(*manifest.Report) error { return errors.New("dry run") }})
		}
		expectServedFiles(t, directory, operatortest.SourceFiles{"Tide": "final cut"})
	}
}

func copyWithTimes(sourcePath, targetPath string) error {
	return errors.Join(os.CopyFS(targetPath, os.DirFS(sourcePath)), fs.WalkDir(os.DirFS(sourcePath), ".", func(path string, _ fs.DirEntry, _ error) error {
		info, err := os.Stat(filepath.Join(sourcePath, path))
		if err != nil {
			return err
		}
		return os.Chtimes(filepath.Join(targetPath, path), info.ModTime(), info.ModTime())
	}))
}

func TestFailedDownloadKeepsTheServedFilesAndItsProgress(t *testing.T) {
	mock, directory := buckettest.StartMock(t, map[string]string{"Tide": "first cut"}), operatortest.InitDirectory(t)
	publishURL(t, directory, mock.URL)
	mock.PutObject("Tide", "final cut")
	mock.PutObject("Moth", "added")
	mock.SetInterceptor(func(writer http.ResponseWriter, _ *http.Request, key string, serve func(http.ResponseWriter)) {
		if key == "Moth" { // Its retries outlast the other download.
			writer.WriteHeader(http.StatusServiceUnavailable)
		} else {
			serve(writer)
		}
	})
	_, err := publish.DefaultPack(t.Context(), directory, mock.URL, manifest.BuildOptions{})
	operatortest.AssertErrorContains(t, err, "Moth")
	expectServedFiles(t, directory, operatortest.SourceFiles{"Tide": "first cut"})
	mock.SetInterceptor(nil)
	publishURL(t, directory, mock.URL)
	expectServedFiles(t, directory, operatortest.SourceFiles{"Tide": "final cut", "Moth": "added"})
}

func TestOmittedObjectsAreReportedAndNotDownloaded(t *testing.T) {
	mock := buckettest.StartMock(t, map[string]string{"Tide": "film", "Masters/Take": "1", "Masters/take": "2", `Masters/a\b`: "3", "Extras/.DS_Store": "4", "Extras/Notes": "5"})
	directory := operatortest.InitDirectory(t)
	path := filepath.Join(directory.Path, operator.ConfigFileName)
	operatortest.RequireNoError(t, os.WriteFile(path, []byte("exclude = ['/masters']\n"+readTree(t, directory.Path)[operator.ConfigFileName]), 0o644))
	report := publishURL(t, directory, mock.URL)
	actual := [][]string{mock.TakeReadKeys(), report.ExcludedPaths, report.SystemPaths, report.UnusedPatterns}
	if expected := [][]string{{"Extras/Notes", "Tide"}, {"Masters"}, {"Extras/.DS_Store"}, nil}; !slices.EqualFunc(actual, expected, slices.Equal) {
		t.Errorf("actual downloads, exclusions, system entries and unused patterns %q, expected %q", actual, expected)
	}
}

func TestOriginCopiesAPrefixWithEscapes(t *testing.T) {
	for prefix, escaped := range map[string]string{"100% Docs": "100%25%20Docs", "Day #2": "Day%20%232", "Day ": "Day%20"} {
		mock, directory := buckettest.StartMock(t, map[string]string{prefix + "/Tide": "film", "Day/Moth": "other film"}), operatortest.InitDirectory(t)
		publishURL(t, directory, mock.URL+"/"+escaped)
		operatortest.RequireNoError(t, os.RemoveAll(filepath.Join(directory.Path, "state")))
		operatortest.RequireNoError(t, copyAsOrigin(t, directory))
		expectServedFiles(t, directory, operatortest.SourceFiles{"Tide": "film"})
	}
}

func TestChangeLogIsNotPublishedUnderAnyURL(t *testing.T) {
	directory, objects := operatortest.InitDirectory(t), map[string]string{"Tide": "film"}
	for path, contents := range readTree(t, filepath.Join(directory.Path, "log")) {
		objects["private/"+path] = contents
	}
	_, err := publish.DefaultPack(t.Context(), directory, buckettest.StartMock(t, objects).URL, manifest.BuildOptions{})
	operatortest.AssertErrorContains(t, err, "contains the change log")
}

func TestBucketOfAGroupIsNotPublishedToEverybody(t *testing.T) {
	mock, directory := buckettest.StartMock(t, map[string]string{"Screener": "film"}), operatortest.InitWithTwoMembers(t)
	_, err := roster.SetGroup(directory, "jury", roster.Reference("a@example.org"), true)
	operatortest.RequireNoError(t, err)
	operatortest.PublishFiles(t, directory, publish.PackOptions{}, operatortest.SourceFiles{"Tide": "public film"})
	_, err = publish.Pack(t.Context(), directory, publish.PackOptions{Name: "Jury", Group: "jury"}, mock.URL, manifest.BuildOptions{})
	operatortest.RequireNoError(t, err)
	_, err = publish.DefaultPack(t.Context(), directory, mock.URL, manifest.BuildOptions{})
	operatortest.AssertErrorContains(t, err, `the source directory of pack "Jury"`)
}

func TestDamagedDownloadIsNeitherPublishedNorFinal(t *testing.T) {
	mock, directory := buckettest.StartMock(t, map[string]string{"Tide": "film"}), operatortest.InitDirectory(t)
	var mustDamage atomic.Bool
	mock.SetInterceptor(func(writer http.ResponseWriter, _ *http.Request, key string, serve func(http.ResponseWriter)) {
		buckettest.ChangeBody(writer, serve, func(body []byte) []byte {
			if key != "" && mustDamage.Swap(false) {
				return []byte(strings.ToUpper(string(body)))
			}
			return body
		})
	})
	mustDamage.Store(true)
	publishURL(t, directory, mock.URL)
	expectServedFiles(t, directory, operatortest.SourceFiles{"Tide": "film"})

	operatortest.RequireNoError(t, os.RemoveAll(filepath.Join(directory.Path, "state")))
	mustDamage.Store(true)
	operatortest.AssertErrorContains(t, copyAsOrigin(t, directory), "differs")
	operatortest.RequireNoError(t, copyAsOrigin(t, directory))
	expectServedFiles(t, directory, operatortest.SourceFiles{"Tide": "film"})
}

func TestMistypedPackNameReplacesNoServedFile(t *testing.T) {
	mock, directory := buckettest.StartMock(t, map[string]string{"Tide": "first cut"}), operatortest.InitDirectory(t)
	publishURL(t, directory, mock.URL)
	mock.PutObject("Tide", "final cut")
	_, err := publish.Pack(t.Context(), directory, publish.PackOptions{Name: "Day 1"}, mock.URL, manifest.BuildOptions{})
	operatortest.AssertErrorContains(t, err, "the source of the default pack")
	expectServedFiles(t, directory, operatortest.SourceFiles{"Tide": "first cut"})
}

func TestDirectoryMarkersAreNoFiles(t *testing.T) {
	objects := map[string]string{"Extras/": "", "Extras": "", "Extras_$folder$": "", "Extras/.bzEmpty": "", "Extras/Notes": "text", "Empty": ""}
	directory := operatortest.InitDirectory(t)
	publishURL(t, directory, buckettest.StartMock(t, objects).URL)
	expectServedFiles(t, directory, operatortest.SourceFiles{"Extras/Notes": "text", "Empty": ""})
}
