package operator

import (
	"testing"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/changelog"
)

func TestServerOfAMovedLogIsNoRestoredBackup(t *testing.T) {
	directory, err := Init(t.TempDir(), InitOptions{})
	if err != nil {
		t.Fatal(err)
	}
	target := changelog.Directory{FS: disk.OS{}, Path: t.TempDir()}
	if directory.removeLocalLog(t.Context(), target) == nil {
		t.Fatal("the log was deleted although its target is empty")
	}
	if err = changelog.Transfer(t.Context(), directory.storage, target, directory.Catalogs.OperatorKey()); err == nil {
		err = directory.removeLocalLog(t.Context(), target)
	}
	if err == nil {
		directory, err = OpenWithoutBucket(directory.Path)
	}
	if err != nil {
		t.Fatal(err)
	}
	if isCopy, _ := directory.isCopy(); isCopy {
		t.Error("the server counts as a restored backup, so it would withhold an overdue release")
	}
}
