package store

import (
	"math"
	"sync"
	"time"
)

// journal/bugs/commit-waits-for-other-programs.md has the measurements behind these values.
const (
	// minVolumeSyncFileCount is the size of a commit from which it may begin with one sync of the whole volume (journal/many-files.md).
	minVolumeSyncFileCount = 256
	// maxDirtyBytesPerFile is about what a drive writes in the time of one file's sync, or less.
	maxDirtyBytesPerFile = 64 << 10
	// maxConcurrentSyncs exceeds the number of workers, because a sync waits for the drive and not for a core.
	maxConcurrentSyncs = 64
	// assumedWriteRate is that of a slow drive, in bytes per second.
	assumedWriteRate = 50e6
	// minSyncSaving is the time that a commit must expect to save by changing from its files to the volume.
	minSyncSaving = 2 * time.Second
)

// syncCost has the last measured duration of both ways to sync a commit of at least minVolumeSyncFileCount files.
// A sync of the volume also waits for other programs' writes, so its duration does not depend on the number of files.
// It cannot be abandoned either, because the files' syncs would wait behind those writes.
type syncCost struct {
	perFile, volume time.Duration // zero until measured
}

// prefersVolume reports whether a sync of the volume, with at most dirtyBytes to write, is expected to end before those of fileCount files.
func (c syncCost) prefersVolume(fileCount int, dirtyBytes int64) bool {
	return fileCount >= minVolumeSyncFileCount && dirtyBytes <= int64(fileCount)*maxDirtyBytesPerFile && c.volume < c.perFile*time.Duration(fileCount)
}

// recordFileSyncs takes the duration of the syncs of fileCount files.
func (c *syncCost) recordFileSyncs(fileCount int, duration time.Duration) {
	if fileCount >= minVolumeSyncFileCount {
		c.perFile = duration / time.Duration(fileCount)
	}
}

func (p *pack) countSyncWorkers() int {
	if p.workerCount < defaultWorkerCount {
		return p.workerCount
	}
	return maxConcurrentSyncs
}

// measureDirtyBytes returns math.MaxInt64 unless the volume can be synced, and is worth a measurement for fileCount files.
func (p *pack) measureDirtyBytes(fileCount int) int64 {
	if p.volume == nil || fileCount <= 2*p.workerCount {
		return math.MaxInt64
	}
	dirtyBytes, err := p.volume.MeasureDirtyBytes()
	if err != nil {
		return math.MaxInt64
	}
	return dirtyBytes
}

// syncProgress predicts the remaining duration of one commit's syncs. Beside a program that keeps the
// drive's queue full, each waits for that queue, while a sync of the volume waits once. It is safe for concurrent use.
type syncProgress struct {
	start                  time.Time
	workerCount, taskCount int
	// volumeSeconds is the expected duration of a sync of the volume.
	volumeSeconds float64

	mutex         sync.Mutex
	finishedCount int
	isSlower      bool
}

// runTask calls task unless isSlower is set, and sets that once the remaining tasks would outlast a sync of the volume.
func (s *syncProgress) runTask(task func() error) error {
	if s.isSlowerThanVolume() {
		return nil
	}
	start := time.Now()
	err := task()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.finishedCount++
	// The first tasks can wait for one journal commit, and a later one can be an outlier, so both the mean and the last must be slow.
	perTask := min(time.Since(s.start)/time.Duration(s.finishedCount), time.Since(start)/time.Duration(s.workerCount))
	remaining := perTask * time.Duration(s.taskCount-s.finishedCount)
	s.isSlower = s.isSlower || s.finishedCount > 2*s.workerCount && (remaining-minSyncSaving).Seconds() > s.volumeSeconds
	return err
}

func (s *syncProgress) isSlowerThanVolume() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isSlower
}
