package ledger

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"

	"pollen/internal/protocol/wire"
)

const (
	// positionDirectoryName identifies the format: the run, the sequence number and their CRC-32, little-endian.
	positionDirectoryName = "ledger-positions-1"
	positionSize          = 16
)

// positionFile is a marker that outlasts a reboot. It is written after the ledger's sync and is never
// synced, so it can be behind the ledger, and is ahead only of one that has lost a change.
type positionFile struct{ *os.File }

// openPositionFile returns the position that the file for key had, or zero. It reports no error,
// because without the file the machine only gives less evidence.
func openPositionFile(cacheDirectory string, key uint64) (file positionFile, stored wire.LedgerPosition) {
	directory := filepath.Join(cacheDirectory, positionDirectoryName)
	if cacheDirectory == "" || os.MkdirAll(directory, 0o700) != nil {
		return file, stored
	}
	file.File, _ = os.OpenFile(filepath.Join(directory, fmt.Sprintf("%x", key)), os.O_RDWR|os.O_CREATE, 0o600) // A nil file fails every call.
	var data [positionSize + crc32.Size]byte
	if _, err := file.ReadAt(data[:], 0); err == nil && crc32.ChecksumIEEE(data[:positionSize]) == binary.LittleEndian.Uint32(data[positionSize:]) {
		stored = wire.LedgerPosition{Run: binary.LittleEndian.Uint64(data[:]), Sequence: binary.LittleEndian.Uint64(data[8:])}
	}
	return file, stored
}

func (f positionFile) writePosition(position wire.LedgerPosition) {
	data := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, position.Run), position.Sequence)
	_, _ = f.WriteAt(binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data)), 0)
}
