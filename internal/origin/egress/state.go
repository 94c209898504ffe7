package egress

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"os"
	"path/filepath"

	"github.com/fxamacker/cbor/v2"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/host"
)

const (
	fileName        = "egress"
	fileMagic       = "pollen egress 2\n"
	legacyFileMagic = "pollen egress 1\n"
	maxFileSize     = 16 << 20

	// IDLength is the number of base32 characters in an account's ID.
	IDLength = 10
	// UnconfirmedID is that of no account. A total with it stops every server until the operator starts a new one.
	UnconfirmedID = "unconfirmed"
	// legacyID is the ID of a file of format 1, and of a total that was signed without one.
	legacyID = "1"
)

// The reasons for which a stored count is not used.
var (
	errMissing    = errors.New("there was no stored count")
	errDamaged    = errors.New("the stored count was damaged")
	errMoved      = errors.New("the stored count has moved to another state directory")
	errCopied     = errors.New("the stored count was a copy or a restored backup")
	errRolledBack = errors.New("the stored count was rolled back to a snapshot")
)

// state is the content of an account's file.
type state struct {
	ID string `cbor:"1,keyasint"`
	// TotalID is the ID of the first origin's account, against whose total Count was last limited.
	TotalID string `cbor:"2,keyasint,omitempty"`
	// Count is never less than the bytes sent.
	Count int64 `cbor:"3,keyasint,omitempty"`
	// Held is this server's lease, and Granted has those that it gave, by account ID or as convertState describes.
	// It also has the counts from RecordOtherCount.
	Held    lease            `cbor:"4,keyasint"`
	Granted map[string]lease `cbor:"5,keyasint,omitempty"`
	// RequestSequence is that of the last wire.LeaseRequest that may have been sent.
	RequestSequence uint64 `cbor:"6,keyasint,omitempty"`
	// ResetCause says why this account replaced the previous one.
	ResetCause string `cbor:"7,keyasint,omitempty"`
	// StoredAt, in Unix seconds, and FileID, from disk.ReadFileID, describe the last write.
	StoredAt int64  `cbor:"8,keyasint,omitempty"`
	FileID   string `cbor:"9,keyasint,omitempty"`
	// Marker is that of the last write. loadState clears it if the machine no longer has it.
	Marker marker `cbor:"10,keyasint"`
	// Budget is that of the process that made the last write, in bytes per second.
	Budget int64 `cbor:"11,keyasint,omitempty"`
	// ConvertedAddress is that of an origin other than the first whose Count continues a file of format 1.
	ConvertedAddress string `cbor:"12,keyasint,omitempty"`
	// IsUnused means that PrepareAccount has created the account, and no server has opened it.
	IsUnused bool `cbor:"13,keyasint,omitempty"`
	// MergedID is that of this server's former account, whose count is part of Count.
	MergedID string `cbor:"14,keyasint,omitempty"`
	// ChargedPeriods has the latest periods that Count includes at the budget, oldest first.
	ChargedPeriods []chargedPeriod `cbor:"15,keyasint,omitempty"`
	// UnknownLeases has, by the checksum of its address, the bytes that a server may have leased in those periods, until it has stated its lease.
	UnknownLeases map[uint32]int64 `cbor:"16,keyasint,omitempty"`
	// StatementTime is the last catalog.EgressStart.StatementTime that was applied to UnknownLeases.
	StatementTime int64 `cbor:"17,keyasint,omitempty"`
}

// lease lets a server send until its count reaches Ceiling.
type lease struct {
	// Sequence is that of the last request that was granted.
	Sequence uint64 `cbor:"1,keyasint,omitempty"`
	Ceiling  int64  `cbor:"2,keyasint,omitempty"`
	// SentBytes and Limit are the server's count and the total at that request.
	SentBytes int64 `cbor:"3,keyasint,omitempty"`
	Limit     int64 `cbor:"4,keyasint,omitempty"`
	// Offset is the wire.LeaseRequest.Offset of that request.
	Offset int64 `cbor:"5,keyasint,omitempty"`
}

func drawID() string { return rand.Text()[:IDLength] }

func newState(cause error) state { return state{ID: drawID(), ResetCause: cause.Error()} }

// replaceState returns a new state. If former has never had a total, it keeps its counts for a first one, under
// their own IDs, because the original may still be running.
func replaceState(former state, cause error) state {
	next := newState(fmt.Errorf("%w, made at %d bytes", cause, former.Count))
	if former.TotalID == "" {
		next.Granted = map[string]lease{former.ID: {Ceiling: former.Count, SentBytes: former.Count}}
		maps.Copy(next.Granted, former.Granted)
	}
	return next
}

// loadState returns the state in directory, or a new one if that is missing, damaged, a copy or rolled back.
func loadState(machine host.Host, directory string) (_ state, isNew bool, err error) {
	path := filepath.Join(directory, fileName)
	encoded, err := disk.ReadFile(machine.FS(), path, maxFileSize)
	if errors.Is(err, fs.ErrNotExist) {
		return newState(errMissing), true, nil
	}
	if err != nil {
		return newState(err), true, fmt.Errorf("read the egress count: %w", err)
	}
	stored, err := decodeState(encoded)
	if err != nil {
		return newState(err), true, nil
	}
	if stored.FileID != "" {
		if isOriginal, err := disk.HasFileID(path, stored.FileID); !isOriginal {
			return replaceState(stored, errCopied), true, err
		}
	}
	switch found := findMarker(machine, stored.Marker.Key); {
	case found.Sequence > stored.Marker.Sequence:
		return replaceState(stored, errRolledBack), true, nil
	case found == marker{}, found.Sequence+1 < stored.Marker.Sequence: // A process that could not write that directory has left an old one.
		stored.Marker = marker{}
	case found != stored.Marker: // The process ended between the write and the rename.
		replaceMarker(machine, found, stored.Marker)
	}
	return stored, false, nil
}

func decodeState(encoded []byte) (decoded state, err error) {
	end := len(encoded) - crc32.Size
	if end < 0 || binary.BigEndian.Uint32(encoded[end:]) != crc32.ChecksumIEEE(encoded[:end]) {
		return state{}, errDamaged
	}
	if count, isLegacy := bytes.CutPrefix(encoded[:end], []byte(legacyFileMagic)); isLegacy && len(count) == 8 {
		return state{ID: legacyID, Count: int64(binary.BigEndian.Uint64(count))}, nil
	}
	if payload, hasMagic := bytes.CutPrefix(encoded[:end], []byte(fileMagic)); !hasMagic || cbor.Unmarshal(payload, &decoded) != nil {
		return state{}, errDamaged
	}
	return decoded, nil
}

// storeState durably replaces the file in directory. The file contains its own ID, which
// is that of the temporary file that disk.ReplaceFile renames. It advances current.Marker.
func storeState(machine host.Host, directory string, current *state) (err error) {
	fileSystem, path, stored := machine.FS(), filepath.Join(directory, fileName), *current
	stored.StoredAt, stored.FileID, stored.Marker = machine.WallTime().Unix(), "", current.Marker.getSuccessor()
	if _, hasFileIDs := fileSystem.(disk.OS); hasFileIDs {
		if err = os.WriteFile(path+".tmp", nil, 0o600); err != nil {
			return err
		}
		if stored.FileID, err = disk.ReadFileID(path + ".tmp"); err != nil {
			return err
		}
		defer disk.EmptyOnceReplaced(path)()
	}
	payload, err := cbor.Marshal(stored)
	if err != nil {
		return err
	}
	encoded := append([]byte(fileMagic), payload...)
	if err := disk.ReplaceFile(fileSystem, path, binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded)), 0o600); err != nil {
		return err
	}
	replaceMarker(machine, current.Marker, stored.Marker)
	current.Marker = stored.Marker
	return nil
}

// PrepareAccount returns the ID of the account in stateDirectory, and creates one if there is none.
func PrepareAccount(stateDirectory string) (id string, err error) {
	stored, isNew, err := loadState(host.Host{}, stateDirectory)
	if err != nil || !isNew && stored.ID != legacyID {
		return stored.ID, err
	}
	lock, err := disk.LockDirectory(disk.OS{}, stateDirectory)
	if err != nil {
		return "", err
	}
	stored.ID, stored.IsUnused = drawID(), isNew
	return stored.ID, errors.Join(storeState(host.Host{}, stateDirectory, &stored), lock.Close())
}

// ReadCounts returns, by account, the counts in stateDirectory. It returns none while a server runs there, whose file includes a reservation.
func ReadCounts(stateDirectory string) map[string]int64 {
	counts := map[string]int64{}
	if _, err := os.Stat(stateDirectory); err != nil {
		return counts
	}
	lock, err := disk.LockDirectory(disk.OS{}, stateDirectory)
	if err != nil {
		return counts
	}
	defer lock.Close()
	stored, _, _ := loadState(host.Host{}, stateDirectory) // A failure gives no counts.
	counts[stored.ID] = stored.Count
	for id, granted := range stored.Granted {
		counts[id] = granted.SentBytes
	}
	return counts
}

// takeState removes the account with id from directory, and returns it. It fails if
// a server uses that directory.
func takeState(directory, id string) (_ state, ok bool) {
	if stored, _, _ := loadState(host.Host{}, directory); stored.ID != id {
		return state{}, false
	}
	lock, err := disk.LockDirectory(disk.OS{}, directory)
	if err != nil {
		return state{}, false
	}
	defer lock.Close()
	stored, _, _ := loadState(host.Host{}, directory) // A failure gives another ID.
	return stored, stored.ID == id && storeState(host.Host{}, directory, new(newState(errMoved))) == nil
}
