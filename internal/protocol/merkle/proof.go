package merkle

import (
	"crypto/sha256"
	"fmt"
)

// ProofSize returns the size in bytes of the proof for a piece of pieceLength
// bytes in a tree of pieceCount pieces.
func ProofSize(pieceCount, pieceLength int) int {
	return (CountBlocks(pieceLength) + getRootHeight(pieceCount)) * HashSize
}

// PieceVerifier checks the blocks of one piece whose proof is already
// verified. The zero value accepts no block.
type PieceVerifier struct {
	blockHashes []byte
	length      int
}

// VerifyProof checks that proof belongs to piece pieceIndex under root.
// pieceCount and pieceLength must come from a trusted source. The verifier
// aliases proof, so the caller must not reuse that buffer while verifying.
func VerifyProof(root Hash, pieceCount, pieceIndex, pieceLength int, proof []byte) (PieceVerifier, error) {
	if pieceIndex < 0 || pieceIndex >= pieceCount || pieceLength <= 0 {
		return PieceVerifier{}, fmt.Errorf("piece %d is not one of %d pieces: %w", pieceIndex, pieceCount, ErrMismatch)
	}
	if expected := ProofSize(pieceCount, pieceLength); len(proof) != expected {
		return PieceVerifier{}, fmt.Errorf("proof of piece %d has %d bytes, expected %d: %w", pieceIndex, len(proof), expected, ErrMismatch)
	}
	blockHashes := proof[:CountBlocks(pieceLength)*HashSize]
	node := Hash(sha256.Sum256(blockHashes))
	for path, index := proof[len(blockHashes):], pieceIndex; len(path) > 0; path, index = path[HashSize:], index/2 {
		if index%2 == 0 {
			node = hashChildren(node, Hash(path))
		} else {
			node = hashChildren(Hash(path), node)
		}
	}
	if node != root {
		return PieceVerifier{}, fmt.Errorf("proof of piece %d: %w", pieceIndex, ErrMismatch)
	}
	return PieceVerifier{blockHashes: blockHashes, length: pieceLength}, nil
}

// Length returns the piece's length in bytes.
func (v PieceVerifier) Length() int { return v.length }

// VerifyBlock returns ErrMismatch unless data is block blockIndex of the piece.
func (v PieceVerifier) VerifyBlock(blockIndex int, data []byte) error {
	if blockIndex < 0 || blockIndex >= CountBlocks(v.length) ||
		len(data) != min(BlockSize, v.length-blockIndex*BlockSize) ||
		sha256.Sum256(data) != Hash(v.blockHashes[blockIndex*HashSize:]) {
		return fmt.Errorf("block %d: %w", blockIndex, ErrMismatch)
	}
	return nil
}

// VerifyPiece returns ErrMismatch unless data is the whole piece.
func (v PieceVerifier) VerifyPiece(data []byte) error {
	if len(data) == 0 || len(data) != v.length || HashPiece(data) != sha256.Sum256(v.blockHashes) {
		return fmt.Errorf("piece data: %w", ErrMismatch)
	}
	return nil
}
