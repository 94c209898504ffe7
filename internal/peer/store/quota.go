package store

import (
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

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
	path := s.version.getReservedPath(quotaProbeName)
	if failure, ok := errors.AsType[*fs.PathError](writeErr); ok && strings.HasPrefix(failure.Path, s.config.StateDirectory+string(filepath.Separator)) {
		path = filepath.Join(s.config.StateDirectory, quotaProbeName)
	}
	if freeBytes, _ := s.version.FreeSpace(filepath.Dir(path)); freeBytes < size { // zero after an error
		return true
	}
	if time.Now().Before(s.nextQuotaProbe) {
		return false
	}
	for reclaimable := s.version.listReclaimableFiles(); disk.IsFull(s.version.writeQuotaProbe(path, size)); {
		var freedBytes int64
		for ; len(reclaimable) > 0 && freedBytes < size; reclaimable = reclaimable[1:] {
			freedBytes += s.version.measureFiles(reclaimable[:1])
			_ = s.version.removeFile(reclaimable[0]) // The next probe shows the result.
		}
		if freedBytes == 0 {
			s.nextQuotaProbe = time.Now().Add(quotaProbeInterval)
			return false
		}
	}
	return true
}

// writeQuotaProbe does not sync: a local volume charges its quota at the write, and NFS by the close.
func (l location) writeQuotaProbe(path string, size int64) error {
	err := l.useFileAt(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600, func(file disk.File) error {
		return writeIncompressible(file, size)
	})
	return errors.Join(err, ignoreNotExist(l.Remove(path)))
}

// writeIncompressible fills file with size bytes that no volume can store in less space.
func writeIncompressible(file disk.File, size int64) error {
	_, err := io.CopyN(io.NewOffsetWriter(file, 0), rand.NewChaCha8([32]byte{}), size)
	return err
}
