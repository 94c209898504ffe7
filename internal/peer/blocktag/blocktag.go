// Package blocktag recognizes blocks that have already matched the manifest, so that a
// member computes the SHA-256 of each byte once (journal/cpu-floor.md).
//
// A block's tag is its GMAC (NIST SP 800-38D) under a random key that never leaves the process.
// Other bytes have that tag with a probability below 2^-117. The tags are kept in a file that
// is never synced, and that need not be correct: a lost, stale or damaged tag only fails to
// match, and the caller then hashes the piece. Failures of that file are therefore not
// reported, and nothing survives a restart. A Cache is safe for concurrent use.
package blocktag

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"os"
	"slices"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/merkle"
)

const (
	tagSize   = 16
	nonceSize = 12
	// A piece's slot in the file holds its block hashes and then their tags.
	slotBytesPerBlock = merkle.HashSize + tagSize
)

// Cache holds the block hashes and tags of one pack.
type Cache struct {
	fileSystem disk.FS
	path       string
	slotSize   int64
	gcm        cipher.AEAD

	lock chan struct{} // has an element while the fields below are in use
	file disk.File     // nil until the first save
	// slotNumbers counts from 1 in the order of the saves, because exFAT would fill a gap with zeros.
	slotNumbers []int32 // by piece; 0 without a slot
	slotCount   int32
}

// NewCache returns an empty Cache, which replaces the file at path when it first needs it.
func NewCache(fileSystem disk.FS, path string, pieceSize int) *Cache {
	key := make([]byte, aes.BlockSize)
	_, _ = rand.Read(key) // None of these calls can fail.
	block, _ := aes.NewCipher(key)
	gcm, _ := cipher.NewGCM(block)
	slotSize := int64(merkle.CountBlocks(pieceSize)) * slotBytesPerBlock
	return &Cache{fileSystem: fileSystem, path: path, slotSize: slotSize, gcm: gcm, lock: make(chan struct{}, 1)}
}

// Entry holds the block hashes and tags of one piece.
type Entry struct {
	cache      *Cache
	pieceIndex int
	slot       []byte
}

func (c *Cache) newEntry(pieceIndex, pieceLength int, proof []byte) Entry {
	entry := Entry{c, pieceIndex, make([]byte, merkle.CountBlocks(pieceLength)*slotBytesPerBlock)}
	copy(entry.BlockHashes(), proof)
	return entry
}

// LoadEntry returns what the file holds for a piece, which is zeros if it holds nothing.
func (c *Cache) LoadEntry(pieceIndex, pieceLength int) Entry {
	entry := c.newEntry(pieceIndex, pieceLength, nil)
	if file, offset := c.findSlot(pieceIndex, false); file != nil {
		_, _ = file.ReadAt(entry.slot, offset)
	}
	return entry
}

// AddPiece saves the entry of data, which the caller has verified with proof.
func (c *Cache) AddPiece(pieceIndex int, proof, data []byte) {
	entry := c.newEntry(pieceIndex, len(data), proof)
	entry.appendTags(entry.getTags(0)[:0], 0, data)
	c.saveEntry(entry)
}

func (c *Cache) saveEntry(entry Entry) {
	if file, offset := c.findSlot(entry.pieceIndex, true); file != nil {
		_, _ = file.WriteAt(entry.slot, offset)
	}
}

// findSlot returns a nil file unless the piece has a slot or, with shouldAdd, can get one.
func (c *Cache) findSlot(pieceIndex int, shouldAdd bool) (_ disk.File, offset int64) {
	c.lock <- struct{}{}
	defer func() { <-c.lock }()
	c.slotNumbers = append(c.slotNumbers, make([]int32, max(0, pieceIndex+1-len(c.slotNumbers)))...)
	if c.slotNumbers[pieceIndex] == 0 {
		if !shouldAdd || !c.openFileLocked() {
			return nil, 0
		}
		c.slotCount++
		c.slotNumbers[pieceIndex] = c.slotCount
	}
	return c.file, int64(c.slotNumbers[pieceIndex]-1) * c.slotSize
}

func (c *Cache) openFileLocked() (isOpen bool) {
	if c.file == nil {
		if file, err := c.fileSystem.OpenFile(c.path, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600); err == nil {
			c.file = file
		}
	}
	return c.file != nil
}

// RemoveFile forgets every entry. The Cache remains usable.
func (c *Cache) RemoveFile() {
	c.lock <- struct{}{}
	defer func() { <-c.lock }()
	if c.file != nil {
		_ = c.file.Close()
	}
	_ = c.fileSystem.Remove(c.path)
	c.file, c.slotNumbers, c.slotCount = nil, nil, 0
}

// BlockHashes returns the concatenated hashes. The caller must verify those of LoadEntry.
func (e Entry) BlockHashes() []byte { return e.slot[:len(e.slot)/slotBytesPerBlock*merkle.HashSize] }

// MatchesBlocks reports whether data consists of the piece's blocks from blockIndex on.
func (e Entry) MatchesBlocks(blockIndex int, data []byte) bool {
	return bytes.HasPrefix(e.getTags(blockIndex), e.appendTags(make([]byte, 0, merkle.CountBlocks(len(data))*tagSize), blockIndex, data))
}

func (e Entry) getTags(blockIndex int) []byte {
	return e.slot[len(e.BlockHashes())+blockIndex*tagSize:]
}

// appendTags uses a block's position as its nonce, so a tag matches at no other position.
func (e Entry) appendTags(tags []byte, blockIndex int, data []byte) []byte {
	var nonce [nonceSize]byte
	binary.LittleEndian.PutUint64(nonce[:], uint64(e.pieceIndex))
	for block := range slices.Chunk(data, merkle.BlockSize) {
		binary.LittleEndian.PutUint32(nonce[8:], uint32(blockIndex))
		tags = e.cache.gcm.Seal(tags, nonce[:], nil, block)
		blockIndex++
	}
	return tags
}

// Verifier is a merkle.PieceVerifier that saves the piece's entry with its last block.
type Verifier struct {
	merkle.PieceVerifier
	entry Entry // zero without a Cache
}

// WrapVerifier takes the verifier of proof.
func (c *Cache) WrapVerifier(verifier merkle.PieceVerifier, pieceIndex int, proof []byte) Verifier {
	return Verifier{verifier, c.newEntry(pieceIndex, verifier.Length(), proof)}
}

// VerifyBlock computes the tag before the hash, so that no tag covers a bit that flips in memory afterwards.
func (v Verifier) VerifyBlock(blockIndex int, data []byte) error {
	if v.entry.cache == nil {
		return v.PieceVerifier.VerifyBlock(blockIndex, data)
	}
	tag := v.entry.appendTags(nil, blockIndex, data)
	if err := v.PieceVerifier.VerifyBlock(blockIndex, data); err != nil {
		return err
	}
	copy(v.entry.getTags(blockIndex), tag)
	if blockIndex == merkle.CountBlocks(v.Length())-1 {
		v.entry.cache.saveEntry(v.entry)
	}
	return nil
}
