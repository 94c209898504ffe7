// Package merkle authenticates the blocks of a piece against one root hash.
//
// A block hash is the SHA-256 of the block, a piece hash is the SHA-256 of its
// block hashes, and piece hashes are the leaves of a binary tree in which a
// missing right child counts as 32 zero bytes. The verifier knows the piece
// count and piece length from a signed header, so the tree's shape is fixed
// and hashes of different levels need no domain separation.
//
// A proof is a piece's block hashes followed by its sibling path, leaf first.
// All values are immutable and safe for concurrent use.
package merkle

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/bits"
	"slices"
)

const (
	// BlockSize is the unit of transfer and verification, in bytes. The last
	// block of a piece may be shorter.
	BlockSize = 16 << 10
	// HashSize is the size of a Hash in bytes.
	HashSize = sha256.Size
)

// ErrMismatch reports data or a proof that does not match the root.
var ErrMismatch = errors.New("hash mismatch")

// Hash is a SHA-256 digest.
type Hash [HashSize]byte

// CountBlocks returns the number of blocks in a piece of pieceLength bytes.
func CountBlocks(pieceLength int) int { return (pieceLength + BlockSize - 1) / BlockSize }

// HashPiece returns the leaf for a piece's data.
func HashPiece(data []byte) Hash {
	var blockHashes [64 * HashSize]byte // on the stack for pieces up to 1 MiB
	return sha256.Sum256(appendBlockHashes(blockHashes[:0], data))
}

// minStoredHeight is the lowest level above the leaves that a Tree stores. The
// levels below it would take three times the memory of all others, and cost a
// proof four small hashes to recompute.
const minStoredHeight = 3

// Tree makes proofs. It needs 8 bytes per piece beside the leaves.
type Tree struct {
	leadingLeaves []Hash
	encodedLeaves []byte
	levels        [][]Hash // by height; nil below minStoredHeight
}

// NewTree builds the tree over pieceHashes, which it keeps. There must be at
// least one.
func NewTree(pieceHashes []Hash) *Tree { return NewSplitTree(pieceHashes, nil) }

// NewSplitTree builds the tree over leading followed by the concatenated hashes
// in encoded. It keeps both slices, so a file table's hashes are not copied.
func NewSplitTree(leading []Hash, encoded []byte) *Tree {
	t := &Tree{leadingLeaves: leading, encodedLeaves: encoded}
	t.levels = make([][]Hash, getRootHeight(t.PieceCount())+1)
	for height := minStoredHeight; height < len(t.levels); height++ {
		level := make([]Hash, (t.PieceCount()-1)>>height+1)
		for index := range level {
			level[index] = t.getNode(height, index)
		}
		t.levels[height] = level
	}
	return t
}

// Root returns the hash that authenticates every piece.
func (t *Tree) Root() Hash { return t.getNode(len(t.levels)-1, 0) }

// PieceCount returns the number of leaves.
func (t *Tree) PieceCount() int { return len(t.leadingLeaves) + len(t.encodedLeaves)/HashSize }

// PieceHash returns a leaf.
func (t *Tree) PieceHash(pieceIndex int) Hash {
	if pieceIndex < len(t.leadingLeaves) {
		return t.leadingLeaves[pieceIndex]
	}
	return Hash(t.encodedLeaves[(pieceIndex-len(t.leadingLeaves))*HashSize:])
}

// AppendProof appends the proof of piece pieceIndex to destination. It returns
// ErrMismatch unless data is that piece.
func (t *Tree) AppendProof(destination []byte, pieceIndex int, data []byte) ([]byte, error) {
	var blockHashes [64 * HashSize]byte
	return t.AppendProofOfHashes(destination, pieceIndex, appendBlockHashes(blockHashes[:0], data))
}

// AppendProofOfHashes is AppendProof for the concatenated hashes of the piece's blocks.
func (t *Tree) AppendProofOfHashes(destination []byte, pieceIndex int, blockHashes []byte) ([]byte, error) {
	if pieceIndex < 0 || pieceIndex >= t.PieceCount() || sha256.Sum256(blockHashes) != t.PieceHash(pieceIndex) {
		return nil, fmt.Errorf("piece %d: %w", pieceIndex, ErrMismatch)
	}
	proof := append(slices.Grow(destination, len(blockHashes)+ProofSize(t.PieceCount(), 0)), blockHashes...)
	for height := range len(t.levels) - 1 {
		sibling := t.getNode(height, (pieceIndex>>height)^1)
		proof = append(proof, sibling[:]...)
	}
	return proof, nil
}

func (t *Tree) getNode(height, index int) Hash {
	switch {
	case index<<height >= t.PieceCount():
		return Hash{}
	case height == 0:
		return t.PieceHash(index)
	case t.levels[height] != nil:
		return t.levels[height][index]
	}
	return hashChildren(t.getNode(height-1, 2*index), t.getNode(height-1, 2*index+1))
}

func getRootHeight(pieceCount int) int { return bits.Len(uint(pieceCount - 1)) }

func appendBlockHashes(destination, data []byte) []byte {
	for block := range slices.Chunk(data, BlockSize) {
		hash := sha256.Sum256(block)
		destination = append(destination, hash[:]...)
	}
	return destination
}

func hashChildren(left, right Hash) Hash {
	var pair [2 * HashSize]byte
	copy(pair[:], left[:])
	copy(pair[HashSize:], right[:])
	return sha256.Sum256(pair[:])
}
