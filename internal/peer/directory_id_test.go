package peer

import (
	"os"
	"testing"

	"pollen/internal/platform/disk"
)

func TestDirectoryIDSurvivesARestartButNotACopy(t *testing.T) {
	loadID := func(stateDirectory string) uint64 {
		id, err := loadDirectoryID(disk.OS{}, stateDirectory)
		if id == 0 || err != nil {
			t.Fatalf("loadDirectoryID(%s) = %d, %v, expected an ID", stateDirectory, id, err)
		}
		return id
	}
	original, copied := t.TempDir(), t.TempDir()
	expected := loadID(original)
	if err := os.CopyFS(copied, os.DirFS(original)); err != nil {
		t.Fatal(err)
	}
	if actual, copyID := loadID(original), loadID(copied); actual != expected || copyID == expected {
		t.Errorf("actual IDs %d and %d of the original and its copy, expected %d and another", actual, copyID, expected)
	}
}
