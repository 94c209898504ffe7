package migrations

import (
	"encoding/binary"
	"hash/crc32"
	"path/filepath"
	"slices"

	"pollen/internal/live"
	"pollen/internal/platform/disk"
)

const (
	// playbackSlotSize is the size of each of the two slots in version 4 of the file "playback". Earlier files are smaller.
	playbackSlotSize       = 1 << 10
	playbackChecksumOffset = 28
)

// playbackRecord is versions 1 to 3 of that file, in little-endian byte order. Version 1 ends before FirstSegment, and
// version 3 has a boot time after it.
type playbackRecord struct {
	Version                  uint32
	NextSegment              uint64
	OnTimeCount, MissedCount uint32
	SavedAt                  int64
	Checksum                 uint32 // of the file with this field zero
	FirstSegment             uint64
}

// convertPlaybackCounts converts a viewer's counts of live segments to version 4.
func convertPlaybackCounts(fileSystem disk.FS, stateDirectory string) error {
	path := filepath.Join(stateDirectory, "playback")
	tally, isIntact := decodePlaybackRecord(readInput(fileSystem, path, playbackSlotSize-1))
	if !isIntact {
		return nil
	}
	payload, slot := tally.Encode(), make([]byte, playbackSlotSize)
	header := [...]uint32{4, 0, uint32(len(payload)), crc32.ChecksumIEEE(payload)} // version, generation, size, checksum
	headerSize, _ := binary.Encode(slot, binary.LittleEndian, header)              // slot is long enough.
	copy(slot[headerSize:], payload)
	return disk.ReplaceFile(fileSystem, path, slices.Repeat(slot, 2), 0o600)
}

func decodePlaybackRecord(data []byte) (tally live.Tally, isIntact bool) {
	var record playbackRecord
	padded := slices.Concat(data, make([]byte, binary.Size(record)))
	_, _ = binary.Decode(padded, binary.LittleEndian, &record) // padded is long enough.
	clear(padded[playbackChecksumOffset:][:crc32.Size])
	if record.Version == 0 || record.Checksum != crc32.ChecksumIEEE(padded[:len(data)]) || record.NextSegment > live.MaxSequence {
		return tally, false
	}
	if record.NextSegment == 0 { // The player had gone, or was waiting for a stream.
		record.FirstSegment = 0
	}
	return live.ResumeTally(record.FirstSegment, record.NextSegment, int(record.OnTimeCount), int(record.MissedCount)), true
}
