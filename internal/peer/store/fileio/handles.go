package fileio

import (
	"container/list"
	"errors"
	"sync"

	"pollen/internal/platform/disk"
)

// MaxOpenFiles is lowered under a low descriptor limit. Each concurrent caller can add one.
const MaxOpenFiles = 256

// HandleCache keeps the most recently used files open. It is safe for
// concurrent use.
type HandleCache struct {
	mutex    sync.Mutex
	handles  map[int]*handle // by file index
	order    list.List       // of their file indexes, least recently used first
	capacity int             // set with handles
}

type handle struct {
	file      disk.File
	userCount int
	element   *list.Element // in order
}

// UseFile calls use with the file, which it obtains from open unless it is cached.
func (c *HandleCache) UseFile(fileIndex int, open func() (disk.File, error), use func(disk.File) error) error {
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
func (c *HandleCache) acquireHandle(fileIndex int, opened disk.File) (acquired *handle, surplus disk.File) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	acquired, surplus = c.handles[fileIndex], opened
	if acquired == nil {
		if opened == nil {
			return nil, nil
		}
		if c.handles == nil {
			c.handles, c.capacity = map[int]*handle{}, disk.LimitOpenFiles(MaxOpenFiles)
		}
		acquired, surplus = &handle{file: opened}, c.evictHandleLocked()
		c.handles[fileIndex], acquired.element = acquired, c.order.PushBack(fileIndex)
	}
	c.order.MoveToBack(acquired.element)
	acquired.userCount++
	return acquired, surplus
}

// halveCapacity closes idle files and lowers capacity permanently, because sockets need their descriptors.
func (c *HandleCache) halveCapacity() (err error) {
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
func (c *HandleCache) evictHandleLocked() disk.File {
	if len(c.handles) < c.capacity {
		return nil
	}
	for element := c.order.Front(); element != nil; element = element.Next() {
		if fileIndex := element.Value.(int); c.handles[fileIndex].userCount == 0 {
			return c.removeHandle(fileIndex)
		}
	}
	return nil
}

func (c *HandleCache) removeHandle(fileIndex int) disk.File {
	removed := c.handles[fileIndex]
	delete(c.handles, fileIndex)
	c.order.Remove(removed.element)
	return removed.file
}

// IsOpen reports whether the cache has a handle for fileIndex.
func (c *HandleCache) IsOpen(fileIndex int) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.handles[fileIndex] != nil
}

// CloseFile closes a file, if it is open. It must not overlap any other call.
func (c *HandleCache) CloseFile(fileIndex int) error {
	if c.handles[fileIndex] == nil {
		return nil
	}
	return c.removeHandle(fileIndex).Close()
}

// CloseAll closes every file. It must not overlap any other call.
func (c *HandleCache) CloseAll() (err error) {
	for fileIndex := range c.handles {
		err = errors.Join(err, c.CloseFile(fileIndex))
	}
	return err
}
