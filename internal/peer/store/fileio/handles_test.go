//go:build unix

package fileio

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"
	"testing"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
)

func TestHandleCacheShrinksWhenDescriptorsRunOut(t *testing.T) {
	const freeDescriptorCount = 6
	fileSystem := disktest.New()
	cache := NewHandleCache(nil)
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

func TestCachesOfOnePoolShareItsCapacity(t *testing.T) {
	fileSystem, pool := disktest.New(), new(HandlePool)
	var group sync.WaitGroup
	for cacheIndex := range 4 {
		cache := NewHandleCache(pool)
		group.Go(func() {
			for index := range MaxOpenFiles {
				open := func() (disk.File, error) {
					return fileSystem.OpenFile(fmt.Sprint("/", cacheIndex, "-", index), os.O_RDWR|os.O_CREATE, 0o600)
				}
				if err := errors.Join(cache.UseFile(index, open, disk.File.Sync), cache.CloseFile(index-MaxOpenFiles/2)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	group.Wait()
	if actual := fileSystem.Counters().OpenFileCount; actual > MaxOpenFiles {
		t.Errorf("%d files are open, expected at most %d", actual, MaxOpenFiles)
	}
}
