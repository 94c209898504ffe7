package state

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"pollen/internal/protocol/changelog"
)

// The file table of a 48 GB pack has 6 MB of piece hashes, most of which a correction repeats at other offsets. So a pack
// record is the list of the hashes of its chunks, which are records too, and whose boundaries depend only on their contents.
const (
	packRecordPrefix  = "pack/"
	chunkRecordPrefix = "chunk/"
	chunkHashSize     = 16

	minChunkSize = 4 << 10
	maxChunkSize = 64 << 10
	// chunkBoundaryBits gives a boundary about every 8 KiB after minChunkSize.
	chunkBoundaryBits = 13
)

// FormatPackRecord returns the name of the public record of version.
func FormatPackRecord(version uint64) string { return fmt.Sprint(packRecordPrefix, version) }

func formatChunkRecord(hash []byte) string { return fmt.Sprintf("%s%x", chunkRecordPrefix, hash) }

func isChunkRecord(name string) bool { return strings.HasPrefix(name, chunkRecordPrefix) }

// findChunkSize returns the size of the first chunk of data.
func findChunkSize(data []byte) int {
	const windowSize, multiplier = 8, 0x9e3779b97f4a7c15
	for size := minChunkSize; size < min(len(data), maxChunkSize); size++ {
		if binary.LittleEndian.Uint64(data[size-windowSize:])*multiplier>>(64-chunkBoundaryBits) == 1 {
			return size
		}
	}
	return min(len(data), maxChunkSize)
}

// PutPackRecord sets what an origin needs to serve version.
func (t *Transaction) PutPackRecord(version uint64, data []byte) {
	var hashes []byte
	for len(data) > 0 {
		chunk := data[:findChunkSize(data)]
		hash := sha256.Sum256(chunk)
		t.PutRecord(formatChunkRecord(hash[:chunkHashSize]), slices.Clone(chunk)) // A new chunk must not keep all of data in memory.
		hashes, data = append(hashes, hash[:chunkHashSize]...), data[len(chunk):]
	}
	t.PutRecord(FormatPackRecord(version), hashes)
}

// MaxRecordsSize limits the public records of a state, in bytes. Nothing deletes a pack record, and the
// rest of a snapshot must stay free for members, so that a revocation or a recovery can always be signed.
const MaxRecordsSize = changelog.MaxSnapshotSize / 8 * 5

// MeasureRecords returns the size in bytes of the public records, with the changes of t.
func (t *Transaction) MeasureRecords() (size int) {
	for name := range t.Base.Records {
		size += len(name) + len(t.FindRecord(name))
	}
	for name, data := range t.change.Public.Records {
		if _, exists := t.Base.Records[name]; !exists {
			size += len(name) + len(data)
		}
	}
	return size
}

// FindPackRecord returns the data of PutPackRecord, or false.
func (s *State) FindPackRecord(version uint64) ([]byte, bool) {
	hashes, exists := s.Records[FormatPackRecord(version)]
	var chunks [][]byte
	for hash := range slices.Chunk(hashes, chunkHashSize) {
		chunks = append(chunks, s.Records[formatChunkRecord(hash)])
	}
	return slices.Concat(chunks...), exists
}

// ListPackVersions returns the ascending versions that have a record.
func (s *State) ListPackVersions() (versions []uint64) {
	for name := range s.Records {
		if digits, isPack := strings.CutPrefix(name, packRecordPrefix); isPack {
			version, _ := strconv.ParseUint(digits, 10, 64) // FormatPackRecord has written it.
			versions = append(versions, version)
		}
	}
	slices.Sort(versions)
	return versions
}
