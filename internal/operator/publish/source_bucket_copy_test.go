package publish_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/publish"
	"pollen/internal/protocol/changelog/bucket/buckettest"
	"pollen/internal/protocol/manifest"
)

func TestDamagedCopyOfAnObjectIsNeverPublished(t *testing.T) {
	mock := buckettest.StartMock(t, map[string]string{"films/Tide": "intact"})
	directory, url := operatortest.InitDirectory(t), mock.URL+"/films"
	publishURL(t, directory, url)
	published := openDefaultPack(t, directory)
	path := filepath.Join(published.Directory(), "Tide")
	info, err := os.Stat(path)
	operatortest.RequireNoError(t, err)
	operatortest.RequireNoError(t, errors.Join(os.WriteFile(path, []byte("rotten"), 0o600), os.Chtimes(path, info.ModTime(), info.ModTime())))
	mock.PutObject("films/Trailer", "added")
	publishURL(t, directory, url)
	if actual, expected := openDefaultPack(t, directory).Table().Files[0], published.Table().Files[0]; actual.Differs(expected) {
		t.Errorf("actual file %+v, expected %+v", actual, expected)
	}
	expectServedFiles(t, directory, operatortest.SourceFiles{"Tide": "intact", "Trailer": "added"})
}

func TestPublicationRestoresNoCopyOfATakenDownFile(t *testing.T) {
	kept := operatortest.GenerateContents(1, 1<<20)
	mock := buckettest.StartMock(t, map[string]string{"films/Moth": kept, "films/Tide": operatortest.GenerateContents(2, 1<<20)})
	directory, url := operatortest.InitDirectory(t), mock.URL+"/films"
	publishURL(t, directory, url)
	operatortest.TakeDown(t, directory, "Tide", time.Time{})
	publishURL(t, directory, url)
	if files := readTree(t, openDefaultPack(t, directory).Directory()); len(files) != 1 || files["Moth"] != kept {
		t.Errorf("the copy has %d files, expected only Moth", len(files))
	}
}

func TestUnsignedFirstPublicationFromABucketLeavesNoPath(t *testing.T) {
	mock, directory := buckettest.StartMock(t, map[string]string{"films/Tide": "film"}), operatortest.InitDirectory(t)
	listPaths := func() (paths []string) {
		operatortest.RequireNoError(t, filepath.WalkDir(directory.Path, func(path string, _ fs.DirEntry, err error) error {
			paths = append(paths, path)
			return err
		}))
		return paths
	}
	operatortest.RequireNoError(t, directory.Apply())
	expected := listPaths()
	for prefix, expectedError := range map[string]string{"films": "dry run", "flims": "has no file"} {
		_, err := publish.DefaultPack(t.Context(), directory, mock.URL+"/"+prefix, manifest.BuildOptions{Review: func(*manifest.Report) error { return errors.New("dry run") }})
		operatortest.AssertErrorContains(t, err, expectedError)
		if actual := listPaths(); !slices.Equal(actual, expected) {
			t.Errorf("prefix %q: actual paths %q, expected %q", prefix, actual, expected)
		}
	}
}
