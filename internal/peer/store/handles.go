package store

import (
	"errors"
	"sync"

	"pollen/internal/platform/disk"
)

// maxOpenFiles is lowered under a low descriptor limit. Each concurrent caller can add one.
const maxOpenFiles = 256

// handleCache keeps the most recently used files open. It is safe for
// concurrent use.
type handleCache struct {
	mutex    sync.Mutex
	handles  map[int]*handle // by file index
	useCount uint64
	capacity int // set with handles
}

type handle struct {
	file      disk.File
	userCount int
	lastUse   uint64
}

// useFile calls use with the file, which it obtains from open unless it is cached.
func (c *handleCache) useFile(fileIndex int, open func() (disk.File, error), use func(disk.File) error) error {
	acquired, surplus := c.acquireHandle(fileIndex, nil)
	if acquired == nil {
		opened, err := open()
		if disk.IsOutOfDescriptors(err) {
			if err := c.halveCapacity(); err != nil {
				return err
			}
			opened, err = open()
		}
		if err != nil {
			return err
		}
		acquired, surplus = c.acquireHandle(fileIndex, opened)
	}
	err := use(acquired.file)
	c.mutex.Lock()
	acquired.userCount--
	c.mutex.Unlock()
	if surplus != nil {
		return errors.Join(err, surplus.Close())
	}
	return err
}

// acquireHandle returns the cached handle, or else one for opened if that is
// not nil. The caller must close surplus.
func (c *handleCache) acquireHandle(fileIndex int, opened disk.File) (acquired *handle, surplus disk.File) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	acquired, surplus = c.handles[fileIndex], opened
	if acquired == nil {
		if opened == nil {
			return nil, nil
		}
		if c.handles == nil {
			c.handles, c.capacity = map[int]*handle{}, disk.LimitOpenFiles(maxOpenFiles)
		}
		acquired, surplus = &handle{file: opened}, c.evictHandleLocked()
		c.handles[fileIndex] = acquired
	}
	c.useCount++
	acquired.lastUse = c.useCount
	acquired.userCount++
	return acquired, surplus
}

// halveCapacity closes idle files and lowers capacity permanently, because sockets need their descriptors.
func (c *handleCache) halveCapacity() (err error) {
	var evicted []disk.File
	c.mutex.Lock()
	c.capacity = max(1, len(c.handles)/2)
	for file := c.evictHandleLocked(); file != nil; file = c.evictHandleLocked() {
		evicted = append(evicted, file)
	}
	c.mutex.Unlock()
	for _, file := range evicted {
		err = errors.Join(err, file.Close())
	}
	return err
}

// evictHandleLocked removes the least recently used idle handle of a full cache.
func (c *handleCache) evictHandleLocked() disk.File {
	if len(c.handles) < c.capacity {
		return nil
	}
	oldestIndex, oldest := -1, &handle{lastUse: c.useCount + 1}
	for fileIndex, candidate := range c.handles {
		if candidate.userCount == 0 && candidate.lastUse < oldest.lastUse {
			oldestIndex, oldest = fileIndex, candidate
		}
	}
	delete(c.handles, oldestIndex)
	return oldest.file
}

// closeFile closes a file, if it is open. It must not overlap any other call.
func (c *handleCache) closeFile(fileIndex int) error {
	cached := c.handles[fileIndex]
	if cached == nil {
		return nil
	}
	delete(c.handles, fileIndex)
	return cached.file.Close()
}

// closeAll closes every file. It must not overlap any other call.
func (c *handleCache) closeAll() (err error) {
	for fileIndex := range c.handles {
		err = errors.Join(err, c.closeFile(fileIndex))
	}
	return err
}
