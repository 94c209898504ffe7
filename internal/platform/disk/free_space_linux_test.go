package disk

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestFreeSpaceCountsFragments(t *testing.T) {
	for _, volume := range []unix.Statfs_t{{Bsize: 1 << 20, Frsize: 4096}, {Bsize: 4096}} {
		if actual := getBlockUnit(&volume); actual != 4096 {
			t.Errorf("Bsize %d and Frsize %d: actual unit %d, expected 4096", volume.Bsize, volume.Frsize, actual)
		}
	}
}

func TestVolumeWithoutCapacityIsNotFull(t *testing.T) {
	if actual, err := (OS{}).FreeSpace("/proc"); err != nil || actual < 1<<50 {
		t.Errorf("actual %d bytes and error %v, expected UnknownSpace", actual, err)
	}
}
