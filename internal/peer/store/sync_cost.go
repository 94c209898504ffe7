package store

import "time"

// minVolumeSyncFileCount is the size of a commit from which one sync of the whole volume may replace one for each
// file (journal/many-files.md).
const minVolumeSyncFileCount = 256

// syncCost has the last measured duration of both ways to sync a commit of at least minVolumeSyncFileCount files.
// A sync of the volume also waits for other programs' writes, so its duration does not depend on the number of files.
type syncCost struct {
	perFile, volume time.Duration // zero until measured
}

// prefersVolume reports whether a sync of the volume is expected to end before those of fileCount files.
func (c syncCost) prefersVolume(fileCount int) bool {
	return fileCount >= minVolumeSyncFileCount && c.volume < c.perFile*time.Duration(fileCount)
}

// recordFileSyncs takes the duration of the syncs of fileCount files.
func (c *syncCost) recordFileSyncs(fileCount int, duration time.Duration) {
	if fileCount >= minVolumeSyncFileCount {
		c.perFile = duration / time.Duration(fileCount)
	}
}
