package peer

import (
	"io/fs"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/peer/swap"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

// fullLedgerDisk fails the writes of the ledger while isFull is set.
type fullLedgerDisk struct {
	disk.OS
	isFull *atomic.Bool
}

type fullLedgerFile struct {
	disk.File
	isFull *atomic.Bool
}

func (d fullLedgerDisk) OpenFile(path string, flag int, permissions fs.FileMode) (disk.File, error) {
	file, err := d.OS.OpenFile(path, flag, permissions)
	if err == nil && strings.HasPrefix(filepath.Base(path), ledgerFileName) {
		return fullLedgerFile{file, d.isFull}, nil
	}
	return file, err
}

func (f fullLedgerFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.isFull.Load() {
		return 0, disk.ErrFull
	}
	return f.File.WriteAt(data, offset)
}

func TestFullDiskOfTheLedgerIsNamedUntilItHasSpace(t *testing.T) {
	cluster, isFull := coordinatortest.StartCluster(t, 1), new(atomic.Bool)
	cluster.PublishCatalog(0, catalog.Catalog{Sequence: 2, MemberCount: 2, Budget: 20e6, Manifest: &manifest.Header{
		Version: 1, PieceSize: 1024, TableSize: 1, TotalSize: 1 << 20, Published: time.Now(), Deadline: time.Now().Add(time.Hour),
	}})
	config := Config{StateDirectory: t.TempDir(), ListenAddress: "127.0.0.1:0"}
	config.Host.FileSystem = fullLedgerDisk{isFull: isFull}
	device := runDevice(t, cluster, config, coordinatortest.Timeout)
	isDownloading := func() bool { return device.Status().State == wire.StateDownloading.String() }
	coordinatortest.WaitUntil(t, "the member downloads", isDownloading)

	isFull.Store(true)
	device.ledger.Put(2, new(swap.Account).Encode())
	if err := device.ledger.Sync(); !disk.IsFull(err) {
		t.Fatalf("Sync = %v, expected the error of a full disk", err)
	}
	status, stall := device.Status(), device.buildCoordinatorReport().Stall
	if status.State != wire.StatePaused.String() || !strings.Contains(status.Cause, config.StateDirectory) || stall != wire.StallDiskFull {
		t.Errorf("actual state %q, cause %q and stall %v, expected a pause for the full state directory", status.State, status.Cause, stall)
	}
	isFull.Store(false)
	coordinatortest.WaitUntil(t, "the member downloads again, although no partner causes a sync", isDownloading)
}
