package overlay

import (
	"errors"
	"io"

	"pollen/internal/platform/disk"
)

// blockSize is the unit in which a write copies from the base.
const blockSize = 4 << 10

type file struct {
	fileSystem *FS
	node       *node
	base       disk.File // nil if the node has no bytes of the base
}

// readBlockLocked returns the block at blockOffset, padded with zeros.
func (f *file) readBlockLocked(blockOffset int64) ([]byte, error) {
	if block := f.node.blocks[blockOffset]; block != nil {
		return block, nil
	}
	block := make([]byte, blockSize)
	if length := min(f.node.baseSize-blockOffset, blockSize); length > 0 {
		if _, err := f.base.ReadAt(block[:length], blockOffset); err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
	}
	return block, nil
}

func (f *file) ReadAt(data []byte, offset int64) (length int, err error) {
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	existing := data[:max(0, min(int64(len(data)), f.node.info.Size-offset))]
	for length < len(existing) {
		position := offset + int64(length)
		block, err := f.readBlockLocked(position - position%blockSize)
		if err != nil {
			return length, err
		}
		length += copy(existing[length:], block[position%blockSize:])
	}
	if length < len(data) {
		err = io.EOF
	}
	return length, err
}

func (f *file) WriteAt(data []byte, offset int64) (length int, err error) {
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	for length < len(data) {
		position := offset + int64(length)
		blockOffset := position - position%blockSize
		block, err := f.readBlockLocked(blockOffset)
		if err != nil {
			return length, err
		}
		if f.node.blocks[blockOffset] == nil {
			if f.fileSystem.remainingBytes < blockSize {
				return length, disk.ErrFull
			}
			f.fileSystem.remainingBytes -= blockSize
			f.node.blocks[blockOffset] = block
		}
		length += copy(block[position%blockSize:], data[length:])
		f.node.info.Size = max(f.node.info.Size, offset+int64(length))
		f.node.markModified()
	}
	return length, nil
}

func (f *file) Truncate(size int64) error {
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	f.fileSystem.truncateLocked(f.node, size)
	return nil
}

func (f *FS) truncateLocked(target *node, size int64) {
	for blockOffset, block := range target.blocks {
		if blockOffset >= size {
			delete(target.blocks, blockOffset)
			f.remainingBytes += blockSize
		} else {
			clear(block[min(size-blockOffset, blockSize):])
		}
	}
	target.info.Size, target.baseSize = size, min(size, target.baseSize)
	target.markModified()
}

func (*file) WriteBack() (isOnDrive bool, err error) { return true, nil }

func (*file) Sync() error { return nil }

func (f *file) Close() error {
	if f.base == nil {
		return nil
	}
	return f.base.Close()
}
