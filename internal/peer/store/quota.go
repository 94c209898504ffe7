package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/reclaim"
	"pollen/internal/platform/disk"
)

// A quota, or a volume that reports no capacity, refuses writes although FreeSpace is ample. Only
// a write can show that such a limit has been lifted.
const (
	quotaProbeName     = "quota-probe"
	maxQuotaProbeSize  = 4 << 20
	quotaProbeInterval = 5 * time.Second
)

// recoverQuota reports whether the store may resume after writeErr, for which disk.IsFull holds. Unless the volume
// reports the shortage itself, that takes a successful probe, for which it deletes reclaimable files.
func (s *Store) recoverQuota(writeErr error) bool {
	missingBytes := s.config.Header.PieceOffset(s.held.Len() - s.held.Count())
	size := min(max(missingBytes, int64(s.config.Header.PieceSize)), maxQuotaProbeSize)
	path := s.version.GetReservedPath(quotaProbeName)
	if failure, ok := errors.AsType[*fs.PathError](writeErr); ok && strings.HasPrefix(failure.Path, s.config.StateDirectory+string(filepath.Separator)) {
		path = filepath.Join(s.config.StateDirectory, quotaProbeName)
	}
	if freeBytes, _ := s.version.FreeSpace(filepath.Dir(path)); freeBytes < size { // zero after an error
		return true
	}
	if time.Now().Before(s.nextQuotaProbe) {
		return false
	}
	for reclaimable := reclaim.ListFiles(s.version.Location); disk.IsFull(writeQuotaProbe(s.version.Location, path, size)); {
		var freedBytes int64
		for ; len(reclaimable) > 0 && freedBytes < size; reclaimable = reclaimable[1:] {
			freedBytes += fileio.MeasureFiles(s.version.FS, reclaimable[:1])
			_ = fileio.RemoveFile(s.version.FS, reclaimable[0]) // The next probe shows the result.
		}
		if freedBytes == 0 {
			s.nextQuotaProbe = time.Now().Add(quotaProbeInterval)
			return false
		}
	}
	return true
}

// writeQuotaProbe does not sync: a local volume charges its quota at the write, and NFS by the close.
func writeQuotaProbe(l layout.Location, path string, size int64) error {
	err := fileio.UseFile(l.FS, path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600, func(file disk.File) error {
		return fileio.WriteIncompressible(file, size)
	})
	return errors.Join(err, fileio.IgnoreNotExist(l.Remove(path)))
}
