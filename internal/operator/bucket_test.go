package operator_test

import (
	"testing"

	"pollen/internal/operator"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/changelog"
)

func TestServerOfAMovedLogIsNoRestoredBackup(t *testing.T) {
	directory, err := operator.Init(t.TempDir(), operator.InitOptions{})
	if err != nil {
		t.Fatal(err)
	}
	target := changelog.Directory{FS: disk.OS{}, Path: t.TempDir()}
	if directory.RemoveLocalLog(t.Context(), target) == nil {
		t.Fatal("the log was deleted although its target is empty")
	}
	if err = changelog.Transfer(t.Context(), directory.Storage(), target, directory.Catalogs.OperatorKey()); err == nil {
		err = directory.RemoveLocalLog(t.Context(), target)
	}
	if err == nil {
		directory, err = operator.OpenWithoutBucket(directory.Path)
	}
	if err != nil {
		t.Fatal(err)
	}
	if isCopy, _ := directory.IsCopy(); isCopy {
		t.Error("the server counts as a restored backup, so it would withhold an overdue release")
	}
}
