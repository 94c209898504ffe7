// Package manifest describes a pack: one byte stream, cut into equal pieces,
// that holds the file table, zero padding up to a piece boundary, and the files.
//
// The Header is the only part that the operator signs and sends to everybody.
// The Table travels as the first pieces of the stream. A decoded Table holds
// only paths that are relative, distinct and valid on Linux, macOS and Windows.
//
// Headers, tables and sources are immutable and safe for concurrent use.
package manifest

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"time"

	"pollen/internal/protocol/merkle"
)

// Limits of a pack. A piece size is a power of two.
const (
	MinPieceSize  = 1 << 10
	MaxPieceSize  = 1 << 20
	MaxPieceCount = 1 << 22
	MaxTableSize  = 256 << 20
	MaxFileCount  = 1 << 20 // files and empty directories together
)

// Header identifies one version of a pack.
type Header struct {
	Version   uint64      `cbor:"1,keyasint"` // 1, then one more for each correction
	Root      merkle.Hash `cbor:"2,keyasint"`
	PieceSize int         `cbor:"3,keyasint"`
	TotalSize int64       `cbor:"4,keyasint"` // of the stream: table, padding and files
	TableSize int64       `cbor:"5,keyasint"` // without padding
	FileCount int         `cbor:"6,keyasint"`
	Published time.Time   `cbor:"7,keyasint"` // of the version or of its latest deadline, in whole seconds
	Deadline  time.Time   `cbor:"8,keyasint"` // whole seconds
}

// Validate checks the header against the limits. The other methods assume a
// valid header.
func (h Header) Validate() error {
	if err := validateSizes(h.TotalSize, h.PieceSize); err != nil {
		return err
	}
	switch {
	case h.TableSize < 1 || h.TableSize > MaxTableSize:
		return fmt.Errorf("file table size %d is outside 1 to %d bytes", h.TableSize, MaxTableSize)
	case h.TotalSize < h.DataOffset():
		return fmt.Errorf("pack size %d is less than its padded file table, %d bytes", h.TotalSize, h.DataOffset())
	case h.FileCount < 0 || h.FileCount > MaxFileCount:
		return fmt.Errorf("file count %d is outside 0 to %d", h.FileCount, MaxFileCount)
	}
	return nil
}

// ContentID identifies this version on the wire. Its top bit is set, which
// leaves small values for content that is not a pack.
func (h Header) ContentID() uint64 {
	return (binary.BigEndian.Uint64(h.Root[:]) ^ h.Version) | 1<<63
}

// PieceCount returns the number of pieces, including the table's.
func (h Header) PieceCount() int { return countPieces(h.TotalSize, h.PieceSize) }

// TablePieceCount returns the number of leading pieces that hold the table.
// They hold no file data.
func (h Header) TablePieceCount() int { return countPieces(h.TableSize, h.PieceSize) }

// DataOffset returns the stream offset at which the files begin.
func (h Header) DataOffset() int64 { return h.PieceOffset(h.TablePieceCount()) }

// PieceOffset returns the stream offset of a piece.
func (h Header) PieceOffset(pieceIndex int) int64 { return int64(pieceIndex) * int64(h.PieceSize) }

// PieceLength returns a piece's size in bytes, or 0 if pieceIndex is out of
// range. Only the last piece can be shorter than PieceSize.
func (h Header) PieceLength(pieceIndex int) int {
	if pieceIndex < 0 || pieceIndex >= h.PieceCount() {
		return 0
	}
	return int(min(int64(h.PieceSize), h.TotalSize-h.PieceOffset(pieceIndex)))
}

// ProofSize returns the size in bytes of a piece's proof.
func (h Header) ProofSize(pieceIndex int) int {
	return merkle.ProofSize(h.PieceCount(), h.PieceLength(pieceIndex))
}

// MaxProofSize returns the size in bytes of the pack's largest proof.
func (h Header) MaxProofSize() int { return h.ProofSize(0) }

// VerifyProof checks proof against the root and returns the verifier for the
// piece's blocks, which aliases proof. Every error wraps merkle.ErrMismatch.
func (h Header) VerifyProof(pieceIndex int, proof []byte) (merkle.PieceVerifier, error) {
	return merkle.VerifyProof(h.Root, h.PieceCount(), pieceIndex, h.PieceLength(pieceIndex), proof)
}

// VerifyPiece checks a whole piece. Every error wraps merkle.ErrMismatch.
func (h Header) VerifyPiece(pieceIndex int, proof, data []byte) error {
	verifier, err := h.VerifyProof(pieceIndex, proof)
	if err != nil {
		return err
	}
	return verifier.VerifyPiece(data)
}

// ChoosePieceSize returns the default piece size. Large pieces cost less per
// byte, so it starts at 256 KiB and halves, down to one block, until partners
// have enough distinct pieces to swap and one copy gives every member a first
// piece.
func ChoosePieceSize(packSize int64, memberCount int) int {
	const preferredPieceSize, minPieceCount = 256 << 10, 1024
	pieceSize := preferredPieceSize
	for pieceSize > merkle.BlockSize && countPieces(packSize, pieceSize) < max(minPieceCount, memberCount) {
		pieceSize /= 2
	}
	// Half of the piece limit is left for corrections, which keep the piece size.
	for pieceSize < MaxPieceSize && countPieces(packSize, pieceSize) > MaxPieceCount/2 {
		pieceSize *= 2
	}
	return pieceSize
}

// ValidatePieceSize returns an error unless pieceSize is a power of two from MinPieceSize to MaxPieceSize.
func ValidatePieceSize(pieceSize int) error {
	if pieceSize < MinPieceSize || pieceSize > MaxPieceSize || bits.OnesCount(uint(pieceSize)) != 1 {
		return fmt.Errorf("piece size %d is not a power of two from 1KiB to 1MiB", pieceSize)
	}
	return nil
}

func validateSizes(packSize int64, pieceSize int) error {
	if err := ValidatePieceSize(pieceSize); err != nil {
		return err
	}
	if limit := MaxPieceCount * int64(pieceSize); packSize > limit {
		return fmt.Errorf("pack size %d exceeds the limit of %d bytes for piece size %d", packSize, limit, pieceSize)
	}
	return nil
}

func countPieces(size int64, pieceSize int) int {
	return int((size + int64(pieceSize) - 1) / int64(pieceSize))
}
