package viewer

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"pollen/internal/live"
	"pollen/internal/live/hls"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/host"
)

const (
	countsFileName = "playback"
	countsVersion  = 4
	// The file has two slots, which are overwritten in turn. A save thus survives SIGKILL without waiting for
	// a sync, a full disk takes it, and a torn one leaves the previous. countsSlotSize exceeds every record.
	countsSlotSize  = 1 << 10
	countsSlotCount = 2
	// saveRetryInterval is the time after which a failed write of the counts is repeated.
	saveRetryInterval = 250 * time.Millisecond
)

var errCountsDamaged = errors.New("the record is damaged, or of a later release")

// countsHeader starts a slot, in little-endian byte order. An encoded live.Tally and zeros follow.
type countsHeader struct{ Version, Generation, Size, Checksum uint32 }

func encodeSlot(payload []byte, generation uint32) []byte {
	header := countsHeader{countsVersion, generation, uint32(len(payload)), crc32.Update(generation, crc32.IEEETable, payload)}
	data, _ := binary.Append(nil, binary.LittleEndian, header) // It accepts every fixed-size value.
	return append(append(data, payload...), make([]byte, max(0, countsSlotSize-len(data)-len(payload)))...)
}

// decodeCounts returns the latest intact slot, and the generation of the next save.
func decodeCounts(data []byte) (tally live.Tally, nextGeneration uint32, err error) {
	for slot := range slices.Chunk(data, countsSlotSize) {
		var header countsHeader
		headerSize, _ := binary.Decode(slot, binary.LittleEndian, &header) // A short slot has version zero.
		payload := slot[headerSize:][:min(int64(header.Size), int64(len(slot)-headerSize))]
		if header.Version == countsVersion && header.Generation >= nextGeneration && header.Checksum == crc32.Update(header.Generation, crc32.IEEETable, payload) {
			tally, err = live.DecodeTally(payload)
			nextGeneration = header.Generation + 1
		}
	}
	if nextGeneration == 0 {
		err = errCountsDamaged
	}
	return tally, nextGeneration, err
}

// loadCounts restores the counts of the previous process, if any.
func (v *Viewer) loadCounts() {
	path := filepath.Join(v.config.StateDirectory, countsFileName)
	data, err := disk.ReadFile(v.config.Host.FS(), path, countsSlotCount*countsSlotSize)
	if err == nil {
		v.tally, v.countsGeneration, err = decodeCounts(data)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		v.config.Logger.Warn("live segments are counted from zero", "path", path, "cause", err)
	}
	v.window.RestoreReleases(v.tally.ListPlayed())
}

// RecountAsMissed implements hls.Viewer.
func (v *Viewer) RecountAsMissed(segment uint64) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.tally.RecountAsMissed(segment)
	v.countsChanged.Notify()
}

// getCountsLocked includes an unknown end as an interruption, until the stream resumes and its ranges account for the gap.
func (v *Viewer) getCountsLocked() live.Counts {
	counts := v.tally.Counts()
	if v.session.hasUnknownEndLocked() {
		counts.InterruptionCount++
	}
	return counts
}

// closeCountsLocked records that the player has gone, so that nothing is owed until the next one.
func (v *Viewer) closeCountsLocked() {
	if v.session.hasUnknownEndLocked() {
		v.tally.AddInterruption()
	}
	v.tally.Close()
	v.countsChanged.Notify()
}

// closeRestoredCounts closes the counts of the previous process, unless a player has continued them.
func (v *Viewer) closeRestoredCounts() {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.session == nil {
		v.closeCountsLocked()
	}
}

// saveCounts saves the counts and the timeline whenever they differ from saved, and finally when ctx is
// cancelled. An outdated record is safe: the next process reports the later segments as missed.
func (v *Viewer) saveCounts(ctx context.Context, saved []byte) {
	// A missing or empty file is written at once. That reserves the space, in case the disk fills up.
	hasRecord := hasCountsRecord(v.config.Host.FS(), v.config.StateDirectory)
	var retryTimer <-chan time.Time
	var savedTimeline hls.Timeline
	if !hasRecord {
		retryTimer = time.After(0)
	}
	for isRunning, isDurable := true, false; isRunning; {
		select {
		case <-ctx.Done():
			isRunning = false
		case <-v.countsChanged:
		case <-retryTimer:
		}
		retryTimer, savedTimeline = nil, v.saveTimeline(savedTimeline)
		v.mutex.Lock()
		record, isOpening := v.tally.Encode(), v.openingSaveDeadline != 0
		v.mutex.Unlock()
		if hasRecord && bytes.Equal(record, saved) {
			continue
		}
		if err := writeCounts(v.config.Host, v.config.StateDirectory, record, v.countsGeneration, !isDurable); err != nil {
			v.config.Logger.Debug("could not save the counts of live segments", "error", err)
			retryTimer = time.After(saveRetryInterval)
			continue
		}
		saved, hasRecord, isDurable, v.countsGeneration = record, true, true, v.countsGeneration+1
		if isOpening {
			v.mutex.Lock()
			v.openingSaveDeadline = 0
			v.mutex.Unlock()
			v.playoutChanged.Notify()
		}
	}
}

// ReserveCounts creates the record of the counts unless stateDirectory has one. A full disk then lets a Viewer overwrite it.
func ReserveCounts(machine host.Host, stateDirectory string) error {
	if hasCountsRecord(machine.FS(), stateDirectory) {
		return nil
	}
	return writeCounts(machine, stateDirectory, new(live.Tally).Encode(), 0, true)
}

func hasCountsRecord(fileSystem disk.FS, directory string) bool {
	info, err := fileSystem.Lstat(filepath.Join(directory, countsFileName))
	return err == nil && info.Size > 0
}

func writeCounts(machine host.Host, directory string, record []byte, generation uint32, mayCreateFile bool) error {
	fileSystem := machine.FS()
	file, err := fileSystem.OpenFile(filepath.Join(directory, countsFileName), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	data := encodeSlot(record, generation)
	if generation == 0 {
		data = slices.Repeat(data, countsSlotCount)
	}
	err = errors.Join(disk.WriteAndSync(file, data, int64(generation%countsSlotCount)*countsSlotSize), file.Close())
	if err != nil || !mayCreateFile {
		return err
	}
	return fileSystem.SyncDirectory(directory)
}
