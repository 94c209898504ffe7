// Package blocklist holds the blocks of the pieces that a member is still receiving.
//
// All lists of a member share one Pool, which bounds their memory whatever the piece size and
// the number of partners. The excess goes to a file that is never synced and exists only
// while it is in use. Nothing survives a restart.
package blocklist

import (
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/wire"
)

// maxMemoryBlockCount fits 64 pieces of 256 KiB that have half arrived.
const maxMemoryBlockCount = 8 << 20 / wire.BlockSize

var (
	blockPool = sync.Pool{New: func() any { return new([wire.BlockSize]byte) }}

	errChecksum = errors.New("checksum mismatch")
)

// Pool is the storage of a member's lists. It is safe for concurrent use.
type Pool struct {
	fileSystem disk.FS
	path       string
	// memoryBlockCount exceeds maxMemoryBlockCount only while the file cannot be written.
	memoryBlockCount atomic.Int64

	fileLock  chan struct{} // has an element while the fields below change
	file      disk.File     // nil while slotCount is 0
	slotCount int           // each has room for one block
	freeSlots []int
}

// NewPool removes the file that a crash may have left at path.
func NewPool(fileSystem disk.FS, path string) *Pool {
	_ = fileSystem.Remove(path) // A file that stays is truncated on first use.
	return &Pool{fileSystem: fileSystem, path: path, fileLock: make(chan struct{}, 1)}
}

// block is in memory, or else in a slot of file.
type block struct {
	length    int
	memory    *[wire.BlockSize]byte
	file      disk.File
	slotIndex int
	checksum  uint32
}

func (p *Pool) storeBlock(data []byte) block {
	if p != nil && p.memoryBlockCount.Add(1) > maxMemoryBlockCount {
		if stored, err := p.writeBlock(data); err == nil {
			p.memoryBlockCount.Add(-1)
			return stored
		}
	}
	memory, _ := blockPool.Get().(*[wire.BlockSize]byte)
	return block{length: copy(memory[:], data), memory: memory}
}

func (p *Pool) writeBlock(data []byte) (block, error) {
	file, slotIndex, err := p.acquireSlot()
	if err != nil {
		return block{}, err
	}
	if _, err := file.WriteAt(data, int64(slotIndex)*wire.BlockSize); err != nil {
		p.releaseSlot(slotIndex)
		return block{}, err
	}
	return block{length: len(data), file: file, slotIndex: slotIndex, checksum: crc32.ChecksumIEEE(data)}, nil
}

func (p *Pool) releaseBlock(stored block) {
	if stored.memory == nil {
		p.releaseSlot(stored.slotIndex)
		return
	}
	blockPool.Put(stored.memory)
	if p != nil {
		p.memoryBlockCount.Add(-1)
	}
}

func (p *Pool) acquireSlot() (_ disk.File, slotIndex int, err error) {
	p.fileLock <- struct{}{}
	defer func() { <-p.fileLock }()
	if last := len(p.freeSlots) - 1; last >= 0 {
		slotIndex, p.freeSlots = p.freeSlots[last], p.freeSlots[:last]
		return p.file, slotIndex, nil
	}
	if p.slotCount == 0 {
		if p.file, err = p.fileSystem.OpenFile(p.path, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600); err != nil {
			return nil, 0, err
		}
	}
	p.slotCount++
	return p.file, p.slotCount - 1, nil
}

func (p *Pool) releaseSlot(slotIndex int) {
	p.fileLock <- struct{}{}
	defer func() { <-p.fileLock }()
	p.freeSlots = append(p.freeSlots, slotIndex)
	if len(p.freeSlots) == p.slotCount {
		_, _ = p.file.Close(), p.fileSystem.Remove(p.path) // No block depends on the file any more.
		p.file, p.slotCount, p.freeSlots = nil, 0, nil
	}
}

func (b block) readInto(data []byte) error {
	if b.memory != nil {
		copy(data, b.memory[:])
		return nil
	}
	if _, err := b.file.ReadAt(data, int64(b.slotIndex)*wire.BlockSize); err != nil {
		return err
	}
	if crc32.ChecksumIEEE(data) != b.checksum {
		return errChecksum
	}
	return nil
}

// List holds the blocks of one piece. It is not safe for concurrent use.
type List struct {
	// Pool is nil if all blocks may stay in memory.
	Pool   *Pool
	blocks []block
}

// AppendCopy requires that data has at most wire.BlockSize bytes. It may wait for the disk.
func (l *List) AppendCopy(data []byte) { l.blocks = append(l.blocks, l.Pool.storeBlock(data)) }

// MoveTo empties the list and returns its concatenated blocks, which use buffer.
func (l *List) MoveTo(buffer []byte) ([]byte, error) {
	defer l.ReleaseAll()
	data := buffer[:0]
	for index, stored := range l.blocks {
		offset := len(data)
		data = slices.Grow(data, stored.length)[:offset+stored.length]
		if err := stored.readInto(data[offset:]); err != nil {
			return nil, fmt.Errorf("read block %d from %s: %w", index, l.Pool.path, err)
		}
	}
	return data, nil
}

// ReleaseAll empties the list.
func (l *List) ReleaseAll() {
	for _, stored := range l.blocks {
		l.Pool.releaseBlock(stored)
	}
	clear(l.blocks)
	l.blocks = l.blocks[:0]
}
