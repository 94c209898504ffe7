package store

import (
	"errors"
	"fmt"
	"io/fs"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/peer/store/space"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

// hiddenQuotaDisk refuses large writes while isExhausted is set, and still reports free space.
type hiddenQuotaDisk struct {
	disk.FS
	isExhausted *atomic.Bool
}

type hiddenQuotaFile struct {
	disk.File
	volume hiddenQuotaDisk
	path   string
}

func (d hiddenQuotaDisk) OpenFile(path string, flag int, permissions fs.FileMode) (disk.File, error) {
	file, err := d.FS.OpenFile(path, flag, permissions)
	return hiddenQuotaFile{file, d, path}, err
}

func (f hiddenQuotaFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.volume.isExhausted.Load() && len(data) >= 32<<10 {
		return 0, &fs.PathError{Op: "write", Path: f.path, Err: disk.ErrFull}
	}
	return f.File.WriteAt(data, offset)
}

func TestPauseForAQuotaLastsUntilItIsRaised(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		volume := hiddenQuotaDisk{disktest.New(), new(atomic.Bool)}
		m := newMember(t, volume, publishLargePieces(t))
		m.reopenStore()
		m.deliverTable()
		volume.isExhausted.Store(true)
		stop := m.startRun()
		defer func() { stop() }()
		expectError(t, m.writePiece(len(m.source.pieces)/2), disk.ErrFull)
		for range 60 {
			time.Sleep(resumeInterval * 3 / 2)
			m.expectState(Paused)
			expectError(t, m.Status().Cause, space.ErrNoSpace)
		}
		volume.isExhausted.Store(false)
		time.Sleep(10 * time.Second)
		m.expectState(Downloading)
		stop()
		m.completeDownload()
		if _, err := volume.Lstat(m.version.GetReservedPath("quota-probe")); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("actual error %v for the probe, expected that it is deleted", err)
		}
	})
}

const largeClusterSize = 128 << 10

// largeClusterDisk has room for a pack's bytes, but not for a cluster for each of its files.
type largeClusterDisk struct{ disk.FS }

func (largeClusterDisk) AllocationUnit(string) int64     { return largeClusterSize }
func (largeClusterDisk) FreeSpace(string) (int64, error) { return 50 * largeClusterSize, nil }

func TestRequiredSpaceCountsWholeClusters(t *testing.T) {
	const fileCount = 100
	files := map[string][]byte{}
	for index := range fileCount {
		path := fmt.Sprintf("subtitle%d.srt", index)
		files[path] = generateBytes(path, 3000)
	}
	m := newMember(t, largeClusterDisk{disktest.New()}, publishPack(t, files, manifest.BuildOptions{}))
	m.reopenStore()
	m.deliverTable()
	m.expectState(Paused)
	const expected = fileCount * largeClusterSize
	if shortage, ok := errors.AsType[*space.ShortageError](m.Status().Cause); !ok || shortage.RequiredBytes > expected || shortage.RequiredBytes < expected-largeClusterSize {
		t.Errorf("actual cause %v, expected a requirement of %d bytes", m.Status().Cause, expected)
	}
}
