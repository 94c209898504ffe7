// Package delta finds the blocks of a piece in an earlier version of its file, wherever they have moved.
//
// The sender of a piece lists its fingerprints: hashes of the bytes at content-defined offsets. The receiver looks
// them up in an Index of its earlier files. A fingerprint only suggests where to read. A block counts as found once it
// matches the signed manifest, so the result tells the sender nothing about any byte that is not in the piece.
package delta

import (
	"hash/crc32"

	"github.com/restic/chunker"

	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/merkle"
)

// The parameters of the chunker. Nodes that differ in them find no blocks. journal/correction-deltas.md has the measurements.
const (
	polynomial = chunker.Pol(0x3DA3358B4DC173)
	// A chunk has minChunkSize bytes plus, on average, 1<<averageChunkBits.
	averageChunkBits = 12
	minChunkSize     = 2 << 10
	// windowSize is the number of bytes before the end of a chunk that its fingerprint covers.
	windowSize = 64
)

// MaxFingerprintCount is the most that a piece can have.
const MaxFingerprintCount = manifest.MaxPieceSize / minChunkSize

// Fingerprint is a hash of the bytes before Offset.
type Fingerprint struct {
	Offset int
	Value  uint32
}

// ComputeFingerprints returns the fingerprints of data in ascending order. Of consecutive equal ones, as in a run of zeros, it keeps the first.
func ComputeFingerprints(data []byte) (fingerprints []Fingerprint) {
	splitter := chunker.NewBase(polynomial, chunker.WithBaseAverageBits(averageChunkBits), chunker.WithBaseBoundaries(minChunkSize, uint(len(data)+1)))
	for offset := 0; ; {
		length := splitter.NextSplitPoint(data[offset:])
		if length < 0 {
			return fingerprints
		}
		offset += length
		value := crc32.ChecksumIEEE(data[offset-windowSize : offset])
		if len(fingerprints) == 0 || fingerprints[len(fingerprints)-1].Value != value {
			fingerprints = append(fingerprints, Fingerprint{offset, value})
		}
	}
}

// BlockSet has one bit for each block of a piece, the first block in the lowest.
type BlockSet uint64

// The largest piece must fit a BlockSet.
const _ BlockSet = 1 << (manifest.MaxPieceSize/merkle.BlockSize - 1)

// Has reports whether the set contains blockIndex, which must not be negative.
func (s BlockSet) Has(blockIndex int) bool { return s>>blockIndex&1 == 1 }

// LocalBlocks are the blocks of one piece that its receiver has on disk. The zero value has none.
type LocalBlocks struct {
	Set BlockSet
	// Read returns a verified block of Set in buffer, which has merkle.BlockSize bytes. It fails if the file has changed since.
	Read func(blockIndex int, buffer []byte) ([]byte, error)
}
