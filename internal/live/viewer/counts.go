package viewer

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"pollen/internal/live"
	"pollen/internal/live/hls"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/host"
)

const (
	countsFileName = "playback"
	countsVersion  = 4
	// countsFileSize exceeds every record. The file is overwritten in place, so that it survives SIGKILL
	// without waiting for a sync, and a full disk takes it.
	countsFileSize = 1 << 10
	// saveRetryInterval is the time after which a failed write of the counts is repeated.
	saveRetryInterval = 250 * time.Millisecond
)

var errCountsDamaged = errors.New("the record is damaged")

// countsHeader precedes the encoded live.Tally, in little-endian byte order. Zeros follow that.
type countsHeader struct{ Version, Size, Checksum uint32 }

func encodeCounts(tally *live.Tally) []byte {
	payload := tally.Encode()
	data, _ := binary.Append(nil, binary.LittleEndian, countsHeader{countsVersion, uint32(len(payload)), crc32.ChecksumIEEE(payload)}) // It accepts every fixed-size value.
	return append(append(data, payload...), make([]byte, max(0, countsFileSize-len(data)-len(payload)))...)
}

func decodeCounts(data []byte) (live.Tally, error) {
	var header countsHeader
	headerSize, err := binary.Decode(data, binary.LittleEndian, &header)
	switch payload := data[headerSize:]; {
	case err == nil && header.Version < countsVersion:
		return decodeLegacyCounts(data)
	case header.Version > countsVersion:
		return live.Tally{}, fmt.Errorf("the record has version %d, expected at most %d", header.Version, countsVersion)
	case err != nil || int64(header.Size) > int64(len(payload)) || header.Checksum != crc32.ChecksumIEEE(payload[:header.Size]):
		return live.Tally{}, errCountsDamaged
	default:
		return live.DecodeTally(payload[:header.Size])
	}
}

// loadCounts restores the counts of the previous process, if any.
func (v *Viewer) loadCounts() {
	path := filepath.Join(v.config.StateDirectory, countsFileName)
	data, err := disk.ReadFile(v.config.Host.FS(), path, countsFileSize)
	if err == nil {
		v.tally, err = decodeCounts(data)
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

// closeCountsLocked records that the player has gone, so that nothing is owed until the next one.
func (v *Viewer) closeCountsLocked() {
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
		record, isOpening := encodeCounts(&v.tally), v.openingSaveDeadline != 0
		v.mutex.Unlock()
		if hasRecord && bytes.Equal(record, saved) {
			continue
		}
		if err := writeCounts(v.config.Host, v.config.StateDirectory, record, !isDurable); err != nil {
			v.config.Logger.Debug("could not save the counts of live segments", "error", err)
			retryTimer = time.After(saveRetryInterval)
			continue
		}
		saved, hasRecord, isDurable = record, true, true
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
	return writeCounts(machine, stateDirectory, encodeCounts(&live.Tally{}), true)
}

func hasCountsRecord(fileSystem disk.FS, directory string) bool {
	info, err := fileSystem.Lstat(filepath.Join(directory, countsFileName))
	return err == nil && info.Size > 0
}

func writeCounts(machine host.Host, directory string, record []byte, mayCreateFile bool) error {
	fileSystem := machine.FS()
	file, err := fileSystem.OpenFile(filepath.Join(directory, countsFileName), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	err = errors.Join(disk.WriteAndSync(file, record, 0), file.Close())
	if err != nil || !mayCreateFile {
		return err
	}
	return fileSystem.SyncDirectory(directory)
}
