package layout

import (
	"cmp"
	"errors"
	"fmt"
	"os"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/platform/disk"
)

// RetryRead returns the result of read, which must open its file anew. It repeats read after an I/O error, and returns
// fileio.ErrBadSector if that recurs between two successful probes of the volume. Any other I/O error proves nothing
// about the stored bytes, since a drive that is being unplugged returns it for every file.
func (l Location) RetryRead(read func() error) error {
	for range 2 {
		readErr := read()
		if !disk.IsMediumError(readErr) {
			return readErr
		}
		if err := l.probeVolumes(); err != nil {
			return fmt.Errorf("%w, and the drive does not work: %v", readErr, err) //nolint:errorlint // A missing marker must not pass for a missing file.
		}
	}
	return fileio.ErrBadSector
}

// probeVolumes reads, rewrites and syncs the marker, and syncs the state directory. A failed drive still answers
// stat calls from the cache.
func (l Location) probeVolumes() error {
	path := l.GetReservedPath(MarkerFileName)
	contents, err := disk.ReadFile(l, path, maxMarkerSize)
	if err != nil {
		return err
	}
	err = fileio.UseFile(l.FS, path, os.O_WRONLY, 0, func(file disk.File) error { return disk.WriteAndSync(file, contents, 0) })
	if disk.IsFull(err) || errors.Is(err, os.ErrPermission) { // The volume has answered.
		err = nil
	}
	return cmp.Or(err, l.SyncDirectory(l.StateDirectory))
}
