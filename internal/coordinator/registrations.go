package coordinator

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/host"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

const (
	registrationsFileName    = "registrations"
	registrationsFileVersion = 1
	maxRegistrationsFileSize = 1 << 30
	// maxRebootTime is the longest stop after which a file without a marker still counts as the one that was saved.
	maxRebootTime = 10 * time.Minute
	// firstStartMarker stands in until the first start has saved the file, so that a kill meanwhile leaves the next start the first.
	firstStartMarker = "first"
)

// registrationsHeader starts the file. It and each registrationEntry after it are followed by their CRC-32.
type registrationsHeader struct {
	Version uint32
	// ID, StartTime and IsFirstStart are those of wire.RecordOrigin.
	ID           uint64
	StartTime    int64
	IsFirstStart bool
	// WriteCountOffset plus the number of entries counts every entry that was ever written under ID.
	WriteCountOffset uint64
	// StopTime is the Unix time of Close, or 0 if a process may have had the file open since.
	StopTime int64
}

type registrationEntry struct {
	Member     identity.MemberID
	Generation uint64
}

// RegistrationLog has the newest process of each member that has registered with one coordinator. It lets a dashboard tell
// a member that never came from one whose reports a restart has lost. It is safe for concurrent use, and nil keeps nothing.
//
// An entry is written, without a sync, before its member gets an answer. A marker in volatile memory counts the entries, so a file
// that was restored, truncated or not written is detected until a reboot. After one, only a file that Close has just saved
// counts as whole. Any other gets a new wire.RecordOrigin.
type RegistrationLog struct {
	machine               host.Host
	path, markerDirectory string
	wasIncomplete         bool

	mutex       sync.Mutex
	header      registrationsHeader
	generations map[identity.MemberID]uint64
	writeCount  uint64
	// file is nil after a failed write. size is the offset of its next entry.
	file disk.File
	size int64
}

// OpenRegistrationLog opens the log in stateDirectory. name identifies the coordinator among all on the machine, and isFirstStart says that it
// has never run. The log is usable after an error, but the next process then takes it for incomplete. The caller must call Close.
func OpenRegistrationLog(machine host.Host, stateDirectory, name string, isFirstStart bool) (*RegistrationLog, error) {
	digest := sha256.Sum256([]byte(name))
	l := &RegistrationLog{
		machine: machine, path: filepath.Join(stateDirectory, registrationsFileName), markerDirectory: fmt.Sprintf("pollen-registrations-%x/", digest[:12]),
		generations: map[identity.MemberID]uint64{},
	}
	data, err := disk.ReadFile(machine.FS(), l.path, maxRegistrationsFileSize)
	markers, now := machine.ListMarkers(l.markerDirectory), machine.WallTime()
	if isFirstStart && errors.Is(err, fs.ErrNotExist) && len(markers) == 0 {
		markers = []string{firstStartMarker}
		machine.ReplaceMarker(l.markerDirectory+firstStartMarker, l.markerDirectory+firstStartMarker)
	}
	isWhole := l.decodeFile(data)
	if stoppedTime := now.Sub(time.Unix(l.header.StopTime, 0)); len(markers) == 0 {
		isWhole = isWhole && stoppedTime >= 0 && stoppedTime <= maxRebootTime
	}
	if !isWhole || slices.ContainsFunc(markers, l.lacksEntries) {
		isFirstStart = slices.Equal(markers, []string{firstStartMarker})
		l.wasIncomplete = err == nil && !isFirstStart
		l.header = registrationsHeader{Version: registrationsFileVersion, ID: max(rand.Uint64(), 1), StartTime: now.Unix(), IsFirstStart: isFirstStart}
	}
	if err = l.saveFile(0); err == nil {
		l.file, err = machine.FS().OpenFile(l.path, os.O_WRONLY, 0o600)
	}
	for _, previous := range append(markers, l.formatMarker()) {
		l.replaceMarker(previous)
	}
	if err != nil {
		l.file = nil
		return l, fmt.Errorf("open the record of registered members: %w", err)
	}
	return l, nil
}

// WasIncomplete reports whether the file existed, but may have been an old copy. So may every other file on its disk.
func (l *RegistrationLog) WasIncomplete() bool { return l.wasIncomplete }

func (l *RegistrationLog) formatMarker() string {
	return fmt.Sprintf("%x-%d", l.header.ID, l.writeCount)
}

func (l *RegistrationLog) replaceMarker(previous string) {
	l.machine.ReplaceMarker(l.markerDirectory+previous, l.markerDirectory+l.formatMarker())
}

// lacksEntries reports whether marker is of another file, or of a later state of this one.
func (l *RegistrationLog) lacksEntries(marker string) bool {
	var id, writeCount uint64
	_, err := fmt.Sscanf(marker, "%x-%d", &id, &writeCount)
	return err != nil || id != l.header.ID || writeCount > l.writeCount
}

func appendChecked(data []byte, value any) []byte {
	extended, _ := binary.Append(data, binary.BigEndian, value) // Both types have a fixed size.
	return binary.BigEndian.AppendUint32(extended, crc32.ChecksumIEEE(extended[len(data):]))
}

// decodeChecked reverses appendChecked, and returns the rest of data.
func decodeChecked(data []byte, value any) (rest []byte, isValid bool) {
	size, err := binary.Decode(data, binary.BigEndian, value)
	if err != nil || len(data) < size+crc32.Size || binary.BigEndian.Uint32(data[size:]) != crc32.ChecksumIEEE(data[:size]) {
		return nil, false
	}
	return data[size+crc32.Size:], true
}

// decodeFile keeps the entries before any damage. It returns false if the header is invalid or a closed file is damaged.
// The marker shows whether an open file has lost an entry, or only the part of one that a crash has interrupted.
func (l *RegistrationLog) decodeFile(data []byte) (isValid bool) {
	if data, isValid = decodeChecked(data, &l.header); !isValid || l.header.Version != registrationsFileVersion {
		return false
	}
	for l.writeCount = l.header.WriteCountOffset; len(data) > 0; l.writeCount++ {
		var entry registrationEntry
		if data, isValid = decodeChecked(data, &entry); !isValid {
			return l.header.StopTime == 0
		}
		l.generations[entry.Member] = entry.Generation
	}
	return true
}

// saveFile durably replaces the file with one entry for each member.
func (l *RegistrationLog) saveFile(stopTime int64) error {
	l.header.WriteCountOffset, l.header.StopTime = l.writeCount-uint64(len(l.generations)), stopTime
	data := appendChecked(nil, l.header)
	for member, generation := range l.generations {
		data = appendChecked(data, registrationEntry{member, generation})
	}
	l.size = int64(len(data))
	return disk.ReplaceFile(l.machine.FS(), l.path, data, 0o600)
}

// addRegistration ignores a failed write, after which the marker is ahead of the file until Close.
func (l *RegistrationLog) addRegistration(member identity.MemberID, generation uint64) {
	if l == nil {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if known, exists := l.generations[member]; exists && known >= generation {
		return
	}
	if data := appendChecked(nil, registrationEntry{member, generation}); l.file != nil {
		if _, err := l.file.WriteAt(data, l.size); err != nil {
			_, l.file = l.file.Close(), nil
		}
		l.size += int64(len(data))
	}
	previous := l.formatMarker()
	l.generations[member], l.writeCount = generation, l.writeCount+1
	l.replaceMarker(previous)
}

func (l *RegistrationLog) copyGenerations() map[identity.MemberID]uint64 {
	if l == nil {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return maps.Clone(l.generations)
}

func (l *RegistrationLog) describeOrigin() wire.RecordOrigin {
	if l == nil {
		return wire.RecordOrigin{}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return wire.RecordOrigin{ID: l.header.ID, StartTime: l.header.StartTime, IsFirstStart: l.header.IsFirstStart}
}

// Close saves the log so that it also outlasts a reboot. No coordinator may still use it.
func (l *RegistrationLog) Close() error {
	if l == nil {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.file != nil {
		_, l.file = l.file.Close(), nil // saveFile replaces it.
	}
	if err := l.saveFile(l.machine.WallTime().Unix()); err != nil {
		return fmt.Errorf("save the record of registered members: %w", err)
	}
	return nil
}
