package entries

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/host"
)

// The file is an array of records of two big-endian 64-bit integers. The first has
// formatVersion and the Unix time of the boot in seconds. Each other one is a slot: a
// FlowID and its expiry in nanoseconds since boot, a clock that cannot be set.
const (
	fileName      = "router-entries"
	formatVersion = 1
	recordBytes   = 16
	maxFileBytes  = 8 << 20
	// maxUnsyncedCount is the number of records that a loss of power can lose. A sync for
	// each one would delay every dial by the disk's queue.
	maxUnsyncedCount = 32
	// bootTimeTolerance is the drift of the wall clock that does not count as a reboot.
	bootTimeTolerance = 2 * time.Second
)

// slotFile mirrors a Table's slots on disk. It is safe for concurrent use.
type slotFile struct {
	host      host.Host
	hasFailed atomic.Bool // in the last operation

	mutex         sync.Mutex
	path          string // "" if nothing is recorded
	initialData   []byte
	file          disk.File // nil until the first flow is recorded
	unsyncedCount int
}

// openSlotFile also returns the slots of earlier processes. A missing or unreadable file has none.
func openSlotFile(machine host.Host, directory string) (*slotFile, []slot) {
	f := &slotFile{host: machine}
	if directory == "" {
		return f, nil
	}
	path, uptime := filepath.Join(directory, fileName), machine.LocalTime()
	bootTime := machine.WallTime().Add(-uptime)
	saved, _ := disk.ReadFile(machine.FS(), path, maxFileBytes)
	slots := decodeSlots(saved, bootTime, uptime)
	data := appendRecord(nil, formatVersion, bootTime.Unix())
	for _, slot := range slots {
		data = appendRecord(data, uint64(slot.flow), int64(slot.expiryTime))
	}
	// Expired slots reserve the space, so that a disk that fills up still takes the records.
	f.path, f.initialData = path, append(data, make([]byte, max(Limit-len(slots), 0)*recordBytes)...)
	return f, slots
}

func appendRecord(data []byte, key uint64, value int64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(data, key), uint64(value))
}

func decodeRecord(data []byte) (key uint64, value int64) {
	return binary.BigEndian.Uint64(data), int64(binary.BigEndian.Uint64(data[8:]))
}

// decodeSlots returns the slots in data that may be unexpired at uptime.
func decodeSlots(data []byte, bootTime time.Time, uptime time.Duration) (slots []slot) {
	if len(data) < recordBytes {
		return nil
	}
	version, savedBootSeconds := decodeRecord(data)
	if version != formatVersion {
		return nil
	}
	var lastUseTime time.Duration
	for data = data[recordBytes:]; len(data) >= recordBytes; data = data[recordBytes:] {
		flow, expiryTime := decodeRecord(data)
		slots = append(slots, slot{FlowID(flow), time.Duration(expiryTime)})
		lastUseTime = max(lastUseTime, time.Duration(expiryTime)-Lifetime)
	}
	hasClockRestarted := lastUseTime > uptime
	if hasClockRestarted {
		for index := range slots {
			slots[index].expiryTime -= lastUseTime // The last use was before this boot.
		}
	}
	if hasClockRestarted || bootTime.Sub(time.Unix(savedBootSeconds, 0)).Abs() > bootTimeTolerance {
		slots = append(slots, slices.Repeat([]slot{{UniqueFlow, Lifetime}}, maxUnsyncedCount)...)
	}
	return slices.DeleteFunc(slots, func(slot slot) bool { return slot.expiryTime < uptime || slot.expiryTime > uptime+Lifetime })
}

func (f *slotFile) recordFlow(slotIndex int, flow FlowID) (isRecorded bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.path != "" {
		f.hasFailed.Store(f.writeSlotLocked(slotIndex, flow) != nil)
	}
	return !f.hasFailed.Load()
}

func (f *slotFile) writeSlotLocked(slotIndex int, flow FlowID) error {
	if f.file == nil {
		if err := disk.ReplaceFile(f.host.FS(), f.path, f.initialData, 0o600); err != nil {
			return err
		}
		file, err := f.host.FS().OpenFile(f.path, os.O_RDWR, 0)
		if err != nil {
			return err
		}
		f.file, f.initialData = file, nil
	}
	_, err := f.file.WriteAt(appendRecord(nil, uint64(flow), int64(f.host.LocalTime()+Lifetime)), int64(1+slotIndex)*recordBytes)
	f.unsyncedCount++
	if err == nil && f.unsyncedCount > maxUnsyncedCount {
		f.unsyncedCount, err = 0, f.file.Sync()
	}
	return err
}

func (f *slotFile) close() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.file != nil {
		_ = f.file.Close() // The next process allows for the unsynced records.
	}
	f.path, f.file = "", nil
}
