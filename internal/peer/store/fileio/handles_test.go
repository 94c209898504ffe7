//go:build unix

package fileio

import (
	"fmt"
	"os"
	"syscall"
	"testing"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
)

func TestHandleCacheShrinksWhenDescriptorsRunOut(t *testing.T) {
	const freeDescriptorCount = 6
	fileSystem := disktest.New()
	var cache HandleCache
	for index := range 100 {
		err := cache.UseFile(index, func() (disk.File, error) {
			if fileSystem.Counters().OpenFileCount >= freeDescriptorCount {
				return nil, syscall.EMFILE
			}
			return fileSystem.OpenFile(fmt.Sprint("/", index), os.O_RDWR|os.O_CREATE, 0o600)
		}, disk.File.Sync)
		if err != nil {
			t.Fatal(err)
		}
	}
	if actual := fileSystem.Counters().OpenFileCount; actual > freeDescriptorCount/2 {
		t.Errorf("%d files are open, expected at most %d", actual, freeDescriptorCount/2)
	}
}
