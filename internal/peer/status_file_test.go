package peer

import (
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/host"
)

func TestStatusIsUpdatedWhenNoFileCanBeCreated(t *testing.T) {
	p := &Peer{config: Config{StateDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}}
	p.writeStatusFile(Status{Time: time.Now(), State: "downloading"}, replaceStatusFile)
	// A directory under the temporary name fails the write, as a full disk does.
	if err := os.Mkdir(filepath.Join(p.config.StateDirectory, statusFileName+".new"), 0o700); err != nil {
		t.Fatal(err)
	}
	p.writeStatusFile(Status{Time: time.Now(), State: "paused"}, replaceStatusFile)
	if actual, err := readStatusFile(p.config.StateDirectory); err != nil || actual.State != "paused" {
		t.Errorf("State = %q, %v, expected paused", actual.State, err)
	}
}

func TestShorterStatusOverwritesTheWholeFile(t *testing.T) {
	p := &Peer{config: Config{StateDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}}
	p.writeStatusFile(Status{Time: time.Now(), State: "paused", Cause: "the disk is full"}, replaceStatusFile)
	p.writeStatusFile(Status{Time: time.Now(), State: "paused"}, overwriteStatusFile)
	if actual, err := readStatusFile(p.config.StateDirectory); err != nil || actual.Cause != "" {
		t.Errorf("Cause = %q, %v, expected none", actual.Cause, err)
	}
}

// fullVolume refuses every write and truncation while isFull is set.
type fullVolume struct {
	disk.OS
	isFull *atomic.Bool
}

func (v fullVolume) OpenFile(path string, flag int, permissions fs.FileMode) (disk.File, error) {
	if v.isFull.Load() && flag != os.O_RDONLY {
		return nil, disk.ErrFull
	}
	return v.OS.OpenFile(path, flag, permissions)
}

func TestStatusNamesAFullDiskThatRefusesOverwrites(t *testing.T) {
	t.Parallel()
	volume, stateDirectory := fullVolume{isFull: new(atomic.Bool)}, t.TempDir()
	runDevice(t, coordinatortest.StartCluster(t, 1), Config{StateDirectory: stateDirectory, Host: host.Host{FileSystem: volume}, ListenAddress: "127.0.0.1:0"}, time.Minute)
	for _, isFull := range []bool{false, true, false} {
		volume.isFull.Store(isFull)
		coordinatortest.WaitUntil(t, fmt.Sprintf("the status of a running peer names the disk space: %t", isFull), func() bool {
			status, err := ReadStatus(stateDirectory)
			return err == nil && status.Member == 1 && status.State != StateStopped && strings.Contains(status.Cause, "disk space") == isFull
		})
	}
}
