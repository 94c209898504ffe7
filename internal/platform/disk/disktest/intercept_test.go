package disktest

import (
	"os"
	"path/filepath"
	"testing"

	"pollen/internal/platform/disk"
)

func TestInterceptedFilesAreComparable(t *testing.T) {
	fileSystem, path := Intercept(disk.OS{}, func(Call) error { return nil }), filepath.Join(t.TempDir(), "file")
	var files [2]disk.File
	for index := range files {
		file, err := fileSystem.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		files[index] = file
	}
	if files[0] == files[1] {
		t.Error("two handles of one path are equal")
	}
}
