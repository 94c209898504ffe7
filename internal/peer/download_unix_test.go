//go:build unix

package peer

import (
	"io/fs"
	"syscall"
	"testing"

	"pollen/internal/platform/disk/disktest"
)

func TestReadErrorPausesAPackWithoutReadableProgress(t *testing.T) {
	pack := &memberPack{peer: new(Peer)}
	pack.peer.config.Host.FileSystem = disktest.New()
	for cause, expected := range map[syscall.Errno]bool{syscall.EIO: true, syscall.ENOTDIR: false} {
		if actual := pack.isStorageFaultTransient(&fs.PathError{Op: "read", Path: "header", Err: cause}); actual != expected {
			t.Errorf("isStorageFaultTransient(%v): actual %v, expected %v", cause, actual, expected)
		}
	}
}
