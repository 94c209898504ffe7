package publish_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"pollen/internal/operator/operatortest"
	"pollen/internal/protocol/changelog/bucket/buckettest"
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
