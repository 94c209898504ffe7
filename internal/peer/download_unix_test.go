//go:build unix

package peer

import (
	"io/fs"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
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

func TestAnyFaultPausesANewPackOnceAStoreHasOpened(t *testing.T) {
	pack := &memberPack{peer: new(Peer)}
	pack.peer.config.Host.FileSystem = disktest.New()
	pack.peer.hasOpenedStore.Store(true)
	for _, cause := range []syscall.Errno{syscall.EROFS, syscall.ESTALE} {
		if !pack.isStorageFaultTransient(&fs.PathError{Op: "mkdir", Path: "packs", Err: cause}) {
			t.Errorf("isStorageFaultTransient(%v): actual false, expected true", cause)
		}
	}
}

// unreadableIdentityDisk fails to open an identity file with EIO, until the status beside it is paused by that error.
type unreadableIdentityDisk struct {
	disk.OS
	hasPaused bool
}

func (d *unreadableIdentityDisk) OpenFile(path string, flag int, permissions fs.FileMode) (disk.File, error) {
	if filepath.Base(path) == identityFileName && !d.hasPaused {
		status, _ := readStatusFile(filepath.Dir(path)) // zero before the first status
		if d.hasPaused = status.State == wire.StatePaused.String() && strings.Contains(status.Cause, syscall.EIO.Error()); !d.hasPaused {
			return nil, &fs.PathError{Op: "open", Path: path, Err: syscall.EIO}
		}
	}
	return d.OS.OpenFile(path, flag, permissions)
}

func TestReadErrorOfTheIdentityPausesTheStart(t *testing.T) {
	t.Parallel()
	// The peer is never run, so it dials no address.
	config := Config{Invitation: identitytest.NewAuthority(t).Invite(1, []string{"127.0.0.1:1"}), OutputDirectory: t.TempDir(), ListenAddress: "127.0.0.1:0"}
	config.Host.FileSystem = new(unreadableIdentityDisk)
	p, err := NewWithRetry(t.Context(), config)
	if err == nil {
		err = p.closeResources()
	}
	if err != nil {
		t.Fatal(err)
	}
}
