package delta

import (
	"cmp"
	"slices"

	"pollen/internal/protocol/merkle"
)

// maxEntryCount limits an Index to 16 MB. Beyond 6 GB of files it keeps a sample of their fingerprints.
const maxEntryCount = 1 << 20

// Location is an offset in one of the caller's files. It may lie outside the file.
type Location struct {
	File   int
	Offset int64
}

// Add returns the location byteCount bytes further on.
func (l Location) Add(byteCount int) Location { return Location{l.File, l.Offset + int64(byteCount)} }

type indexEntry struct {
	value  uint32
	file   int32
	offset int64
}

func compareValues(left, right indexEntry) int { return cmp.Compare(left.value, right.value) }

// IndexBuilder collects fingerprints. The zero value is empty.
type IndexBuilder struct {
	entries []indexEntry
	// sampleMask has the bits that are zero in the value of each entry.
	sampleMask uint32
}

// AddData adds the fingerprints of data, which is at start.
func (b *IndexBuilder) AddData(start Location, data []byte) {
	for _, fingerprint := range ComputeFingerprints(data) {
		if len(b.entries) == maxEntryCount {
			b.halveSample()
		}
		if fingerprint.Value&b.sampleMask == 0 {
			b.entries = append(b.entries, indexEntry{fingerprint.Value, int32(start.File), start.Offset + int64(fingerprint.Offset)})
		}
	}
}

func (b *IndexBuilder) halveSample() {
	b.sortEntries()
	for len(b.entries) > maxEntryCount*3/4 {
		b.sampleMask = b.sampleMask<<1 | 1
		b.entries = slices.DeleteFunc(b.entries, func(entry indexEntry) bool { return entry.value&b.sampleMask != 0 })
	}
}

// sortEntries keeps the lowest location of each value.
func (b *IndexBuilder) sortEntries() {
	slices.SortFunc(b.entries, func(left, right indexEntry) int {
		return cmp.Or(compareValues(left, right), cmp.Compare(left.file, right.file), cmp.Compare(left.offset, right.offset))
	})
	b.entries = slices.CompactFunc(b.entries, func(left, right indexEntry) bool { return left.value == right.value })
}

// Build returns the index of all data so far.
func (b *IndexBuilder) Build() Index {
	b.sortEntries()
	return Index{*b}
}

// Index maps fingerprints to locations. It is safe for concurrent use until its IndexBuilder changes.
type Index struct{ builder IndexBuilder }

// Extend returns a builder that starts with a copy of the index.
func (x Index) Extend() *IndexBuilder {
	return &IndexBuilder{slices.Clone(x.builder.entries), x.builder.sampleMask}
}

// match is a fingerprint that the index has.
type match struct {
	offset     int      // in the piece
	pieceStart Location // if the whole piece has moved with that fingerprint
}

// FindBlocks calls tryBlock with the locations at which a piece of pieceLength bytes would start if a block of it had moved
// with a nearby fingerprint, until that returns true. It makes at most two calls for each block and one for each fingerprint.
func (x Index) FindBlocks(pieceLength int, fingerprints []Fingerprint, tryBlock func(blockIndex int, pieceStart Location) bool) {
	var matches []match
	for _, fingerprint := range fingerprints {
		if position, exists := slices.BinarySearchFunc(x.builder.entries, indexEntry{value: fingerprint.Value}, compareValues); exists {
			entry := x.builder.entries[position]
			matches = append(matches, match{fingerprint.Offset, Location{int(entry.file), entry.offset}.Add(-fingerprint.Offset)})
		}
	}
	first := 0 // of the matches that are not before the block
	for blockIndex := range merkle.CountBlocks(pieceLength) {
		end := first
		for end < len(matches) && matches[end].offset <= (blockIndex+1)*merkle.BlockSize {
			end++
		}
		var tried []Location
		for _, nearby := range matches[max(first-1, 0):min(end+1, len(matches))] {
			if slices.Contains(tried, nearby.pieceStart) {
				continue
			}
			if tried = append(tried, nearby.pieceStart); tryBlock(blockIndex, nearby.pieceStart) {
				break
			}
		}
		first = end
	}
}
