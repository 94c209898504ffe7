package viewer

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"pollen/internal/live"
)

// decodeLegacyCounts reads a record of versions 1 to 3, which is little-endian. Version 1 ends before
// FirstSegment, and version 3 has a boot time after it.
func decodeLegacyCounts(data []byte) (live.Tally, error) {
	const checksumOffset = 28
	var record struct {
		Version                  uint32
		NextSegment              uint64
		OnTimeCount, MissedCount uint32
		SavedAt                  int64
		Checksum                 uint32 // of the record with this field zero
		FirstSegment             uint64
	}
	padded := slices.Concat(data, make([]byte, binary.Size(record)))
	_, _ = binary.Decode(padded, binary.LittleEndian, &record) // padded is long enough.
	clear(padded[checksumOffset : checksumOffset+crc32.Size])
	if record.Version == 0 || record.Checksum != crc32.ChecksumIEEE(padded[:len(data)]) || record.NextSegment > live.MaxSequence {
		return live.Tally{}, errCountsDamaged
	}
	if record.NextSegment == 0 { // The player had gone, or was waiting for a stream.
		record.FirstSegment = 0
	}
	return live.ResumeTally(record.FirstSegment, record.NextSegment, int(record.OnTimeCount), int(record.MissedCount)), nil
}
