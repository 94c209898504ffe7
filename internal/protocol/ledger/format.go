package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"

	"pollen/internal/protocol/identity"
)

// A batch is: CRC-32 of the rest (4 bytes), length of the entries (4), entries.
// An entry is: member (4), length of the record (2), record.
const (
	fileMagic   = "pollen ledger 5\n"
	fileVersion = 5
	magicFormat = "pollen ledger %d\n"
	copyCount   = 2
	// minLogSize is the least space for batches after a snapshot.
	minLogSize      = 64 << 10
	batchHeaderSize = 8
	entryHeaderSize = 6
)

// headerMember is the key of the header's entry. No member has that number.
const headerMember identity.MemberID = 0

// ErrCorrupt reports damage that a crash cannot explain.
var ErrCorrupt = errors.New("the file is damaged")

func appendBatch(buffer []byte, members []identity.MemberID, records map[identity.MemberID][]byte) []byte {
	start := len(buffer)
	buffer = append(buffer, make([]byte, batchHeaderSize)...)
	for _, member := range members {
		buffer = binary.LittleEndian.AppendUint32(buffer, uint32(member))
		buffer = binary.LittleEndian.AppendUint16(buffer, uint16(len(records[member])))
		buffer = append(buffer, records[member]...)
	}
	batch := buffer[start:]
	binary.LittleEndian.PutUint32(batch[4:], uint32(len(batch)-batchHeaderSize))
	binary.LittleEndian.PutUint32(batch, crc32.ChecksumIEEE(batch[4:]))
	return buffer
}

func encodeSnapshot(records map[identity.MemberID][]byte) []byte {
	return appendBatch([]byte(fileMagic), slices.Sorted(maps.Keys(records)), records)
}

func computeCopySize(snapshotSize int) int { return snapshotSize + max(snapshotSize, minLogSize) }

// encodeFile returns a file in which each copy is snapshot and an empty log.
func encodeFile(snapshot []byte) []byte {
	copySize := computeCopySize(len(snapshot))
	contents := make([]byte, copyCount*copySize)
	for copyIndex := range copyCount {
		copy(contents[copyIndex*copySize:], snapshot)
	}
	return contents
}

// EncodeFile returns the contents of a ledger file with entries, of which the one for member 0 is the header.
func EncodeFile(entries map[identity.MemberID][]byte) []byte {
	return encodeFile(encodeSnapshot(entries))
}

// DecodeFile is the inverse of EncodeFile for a file of version, which must have the same batches as the current one.
func DecodeFile(contents []byte, version int) (entries map[identity.MemberID][]byte, err error) {
	entries = map[identity.MemberID][]byte{}
	return entries, decodeFile(contents, fmt.Sprintf(magicFormat, version), entries)
}

// decodeFile applies each batch to records, from any copy in which it is valid. A
// crash can tear only the last batch, so an invalid one before a valid one is ErrCorrupt.
func decodeFile(contents []byte, magic string, records map[identity.MemberID][]byte) error {
	copies, err := splitCopies(contents, magic)
	if err != nil {
		return err
	}
	offset := len(fileMagic)
	for entries, valid := readBatch(offset, copies...); valid; entries, valid = readBatch(offset, copies...) {
		if err := applyEntries(entries, records); err != nil {
			return err
		}
		offset += batchHeaderSize + len(entries)
	}
	var usedSize int
	for _, contents := range copies {
		usedSize = max(usedSize, len(bytes.TrimRight(contents, "\x00")))
	}
	for laterOffset := offset + 1; laterOffset < usedSize; laterOffset++ {
		if entries, _ := readBatch(laterOffset, copies...); len(entries) > 0 {
			return fmt.Errorf("invalid batch at offset %d precedes a valid one at offset %d: %w", offset, laterOffset, ErrCorrupt)
		}
	}
	return nil
}

// splitCopies takes the size of a copy from the first valid snapshot. Only the
// second copy may be truncated or absent.
func splitCopies(contents []byte, magic string) ([][]byte, error) {
	for _, candidate := range [][]byte{contents, contents[len(contents)/copyCount:]} {
		entries, valid := readBatch(len(fileMagic), candidate)
		if !valid || !bytes.HasPrefix(candidate, []byte(magic)) {
			continue
		}
		copySize := computeCopySize(len(fileMagic) + batchHeaderSize + len(entries))
		if len(contents) < copySize {
			return nil, fmt.Errorf("size is %d bytes, expected at least %d: %w", len(contents), copySize, ErrCorrupt)
		}
		return [][]byte{contents[:copySize], contents[copySize:]}, nil
	}
	var version int
	if _, err := fmt.Sscanf(string(contents[:min(len(contents), 2*len(fileMagic))]), magicFormat, &version); err == nil && version > fileVersion {
		return nil, fmt.Errorf("format is %d, expected at most %d; use the release of Pollen that wrote it", version, fileVersion)
	}
	return nil, fmt.Errorf("no valid snapshot in format %q: %w", magic, ErrCorrupt)
}

// readBatch returns the entries of the batch at offset in the first of copies in
// which its checksum matches.
func readBatch(offset int, copies ...[]byte) (entries []byte, valid bool) {
	for _, contents := range copies {
		if offset+batchHeaderSize > len(contents) {
			continue
		}
		batch := contents[offset:]
		end := batchHeaderSize + int64(binary.LittleEndian.Uint32(batch[4:]))
		if end <= int64(len(batch)) && crc32.ChecksumIEEE(batch[4:end]) == binary.LittleEndian.Uint32(batch) {
			return batch[batchHeaderSize:end], true
		}
	}
	return nil, false
}

func applyEntries(entries []byte, records map[identity.MemberID][]byte) error {
	for len(entries) > 0 {
		end := entryHeaderSize
		if len(entries) >= end {
			end += int(binary.LittleEndian.Uint16(entries[4:]))
		}
		if len(entries) < end {
			return fmt.Errorf("entry of %d bytes exceeds its batch: %w", end, ErrCorrupt)
		}
		records[identity.MemberID(binary.LittleEndian.Uint32(entries))] = bytes.Clone(entries[entryHeaderSize:end])
		entries = entries[end:]
	}
	return nil
}
