package viewer

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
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
	"pollen/internal/protocol/wire"
)

const (
	countsFileName = "playback"
	countsVersion  = 3
	// maxDowntime separates a restart from a later visit, which counts from zero.
	maxDowntime = time.Hour
	// saveRetryInterval is the time after which a failed write of the counts is repeated.
	saveRetryInterval = 250 * time.Millisecond
)

// playbackCounts accounts for every segment from FirstSegment up to NextSegment.
type playbackCounts struct {
	// NextSegment is the lowest segment without an outcome. It is zero while none is owed:
	// before the viewer joins a stream, and after its player has gone.
	NextSegment              uint64
	OnTimeCount, MissedCount int
	// FirstSegment is zero if unknown. Before the viewer joins, it is waitingPeriod.firstUnknown.
	FirstSegment uint64
}

// isWaiting reports whether an open player waits for a stream to start.
func (c playbackCounts) isWaiting() bool {
	return c.FirstSegment != 0 && c == playbackCounts{FirstSegment: c.FirstSegment}
}

// closeCountsLocked records that the player has gone, so that the next one counts from zero.
func (v *Viewer) closeCountsLocked() {
	v.counts.NextSegment, v.counts.FirstSegment, v.expiredCounts = 0, 0, playbackCounts{}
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

// recountAsMissed returns the counts after lostCount released segments have become
// unavailable to the player.
func (c playbackCounts) recountAsMissed(lostCount int) playbackCounts {
	lostCount = min(lostCount, c.OnTimeCount)
	c.OnTimeCount, c.MissedCount = c.OnTimeCount-lostCount, c.MissedCount+lostCount
	return c
}

// addUnknownAsMissed returns counts that cover every segment of epochs. After a takeover,
// the replaced feed's last segments may become known only once later ones have played.
func (c playbackCounts) addUnknownAsMissed(epochs []wire.SegmentRange) playbackCounts {
	publishedCount := 0
	for _, segments := range epochs {
		if first, end := max(segments.Epoch, c.FirstSegment), min(segments.NextSegment, c.NextSegment); c.FirstSegment != 0 && first < end {
			publishedCount += int(end - first)
		}
	}
	c.MissedCount = max(c.MissedCount, publishedCount-c.OnTimeCount)
	return c
}

// countsRecord is the whole file, in little-endian byte order. It lies within one sector
// and is overwritten in place, so that it survives SIGKILL without waiting for a sync.
type countsRecord struct {
	Version                  uint32
	NextSegment              uint64
	OnTimeCount, MissedCount uint32
	SavedAt                  int64      // Unix time in seconds
	Checksum                 uint32     // CRC-32 of the record with this field zero
	FirstSegment             uint64     // absent in version 1
	Uptime                   bootUptime // absent before version 3
}

// bootUptime is a local time, and the boot in which it was read.
type bootUptime struct {
	BootHash  uint64 // zero if the system has no boot ID
	LocalTime time.Duration
}

func readBootUptime(machine host.Host) bootUptime {
	bootID := machine.ReadBootID()
	if bootID == "" {
		return bootUptime{}
	}
	hash := sha256.Sum256([]byte(bootID))
	return bootUptime{binary.LittleEndian.Uint64(hash[:]), machine.LocalTime()}
}

func (r countsRecord) encodeFields() []byte {
	data, _ := binary.Append(nil, binary.LittleEndian, r) // It accepts every fixed-size value.
	if r.Version < 3 {
		data = data[:len(data)-binary.Size(r.Uptime)]
	}
	if r.Version == 1 {
		return data[:len(data)-binary.Size(r.FirstSegment)]
	}
	return data
}

func (r countsRecord) computeChecksum() uint32 {
	r.Checksum = 0
	return crc32.ChecksumIEEE(r.encodeFields())
}

func encodeCounts(counts playbackCounts, machine host.Host) []byte {
	record := countsRecord{
		countsVersion, counts.NextSegment, uint32(counts.OnTimeCount), uint32(counts.MissedCount),
		machine.WallTime().Unix(), 0, counts.FirstSegment, readBootUptime(machine),
	}
	record.Checksum = record.computeChecksum()
	return record.encodeFields()
}

// decodeCounts also returns the age of the record: by the uptime within one boot, and otherwise by the wall clock.
func decodeCounts(data []byte, machine host.Host) (counts playbackCounts, age time.Duration, err error) {
	var record countsRecord
	_, err = binary.Decode(slices.Concat(data, make([]byte, binary.Size(record))), binary.LittleEndian, &record)
	switch {
	case err != nil || len(data) != len(record.encodeFields()) || record.Checksum != record.computeChecksum() || record.NextSegment > live.MaxSequence:
		return counts, 0, errors.New("the record is damaged")
	case record.Version > countsVersion:
		return counts, 0, fmt.Errorf("the record has version %d, expected at most %d", record.Version, countsVersion)
	}
	age = machine.WallTime().Sub(time.Unix(record.SavedAt, 0))
	if saved, now := record.Uptime, readBootUptime(machine); saved.BootHash != 0 && saved.BootHash == now.BootHash && saved.LocalTime <= now.LocalTime {
		age = now.LocalTime - saved.LocalTime
	}
	return playbackCounts{record.NextSegment, int(record.OnTimeCount), int(record.MissedCount), record.FirstSegment}, age, nil
}

// loadCounts restores the counts of the previous process, if any, as recent or as expired.
func (v *Viewer) loadCounts() {
	const sizeLimit = 512
	path := filepath.Join(v.config.StateDirectory, countsFileName)
	data, err := disk.ReadFile(v.config.Host.FS(), path, sizeLimit)
	if err == nil {
		var age time.Duration
		v.counts, age, err = decodeCounts(data, v.config.Host)
		v.countsSavedAt = v.config.Host.LocalTime() - max(0, age)
		if age > maxDowntime {
			v.counts, v.expiredCounts = playbackCounts{}, v.counts
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		v.config.Logger.Warn("live segments are counted from zero", "path", path, "cause", err)
	}
}

// restoreExpiredCountsLocked must precede each join. It continues from expiredCounts if
// stream shows that maxDowntime has not passed, which means that the wall clock stepped.
func (s *session) restoreExpiredCountsLocked(stream live.Stream) {
	v := s.viewer
	if next := v.expiredCounts.NextSegment; next != 0 && stream.NextSegment <= next+uint64(maxDowntime/stream.ChunkDuration) {
		v.counts, s.playout = v.expiredCounts, live.ResumePlayout(next)
	}
	v.expiredCounts = playbackCounts{}
}

// saveCounts saves the counts and the timeline whenever they change, and finally when ctx is cancelled. An
// outdated record is safe: the next process reports the later segments as missed.
func (v *Viewer) saveCounts(ctx context.Context, saved playbackCounts) {
	// A missing or empty file is written at once. That reserves the space, in case the disk fills up.
	hasRecord := hasCountsRecord(v.config.Host.FS(), v.config.StateDirectory)
	var retryTimer <-chan time.Time
	var savedTimeline hls.Timeline
	if !hasRecord {
		retryTimer = time.After(0)
	}
	for isRunning := true; isRunning; {
		select {
		case <-ctx.Done():
			isRunning = false
		case <-v.countsChanged:
		case <-retryTimer:
		}
		retryTimer, savedTimeline = nil, v.saveTimeline(savedTimeline)
		counts := v.computeFinalCounts()
		if hasRecord && counts == saved && (!counts.isWaiting() || !isRunning) { // The record's time dates a waiting period.
			continue
		}
		if err := writeCounts(v.config.Host, v.config.StateDirectory, counts, !hasRecord || saved.NextSegment == 0); err != nil {
			v.config.Logger.Debug("could not save the counts of live segments", "error", err)
			retryTimer = time.After(saveRetryInterval)
			continue
		}
		saved, hasRecord = counts, true
	}
}

// computeFinalCounts returns the counts that hold if the process ends now, which would
// lose the released segments that the player has not fetched.
func (v *Viewer) computeFinalCounts() playbackCounts {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.counts.recountAsMissed(v.window.CountUnserved())
}

// ReserveCounts creates the record of the counts unless stateDirectory has one. A full disk then lets a Viewer overwrite it.
func ReserveCounts(machine host.Host, stateDirectory string) error {
	if hasCountsRecord(machine.FS(), stateDirectory) {
		return nil
	}
	return writeCounts(machine, stateDirectory, playbackCounts{}, true)
}

func hasCountsRecord(fileSystem disk.FS, directory string) bool {
	info, err := fileSystem.Lstat(filepath.Join(directory, countsFileName))
	return err == nil && info.Size > 0
}

func writeCounts(machine host.Host, directory string, counts playbackCounts, mayCreateFile bool) error {
	fileSystem := machine.FS()
	file, err := fileSystem.OpenFile(filepath.Join(directory, countsFileName), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	err = errors.Join(disk.WriteAndSync(file, encodeCounts(counts, machine), 0), file.Close())
	if err != nil || !mayCreateFile {
		return err
	}
	return fileSystem.SyncDirectory(directory)
}
