package fileio

import (
	"cmp"
	"container/list"
	"errors"
	"sync"

	"pollen/internal/platform/disk"
)

// MaxOpenFiles is lowered under a low descriptor limit. Each concurrent caller can add one.
const MaxOpenFiles = 256

// HandlePool is the capacity that several HandleCaches share. The zero value is ready for use.
type HandlePool struct {
	mutex    sync.Mutex // also guards the caches
	order    list.List  // of *handle, least recently used first
	capacity int        // zero until the first file is opened
}

// HandleCache keeps the most recently used files open. It is safe for concurrent use.
type HandleCache struct {
	pool    *HandlePool
	handles map[int]*handle // by file index
	// closeErr is that of closing an evicted file. The next call of UseFile, CloseFile or CloseAll returns it.
	closeErr error
	// closingCount is the number of evicted files that are being closed. closed is signalled when it decreases.
	closingCount int
	closed       sync.Cond
}

type handle struct {
	cache     *HandleCache
	fileIndex int
	file      disk.File
	userCount int
	element   *list.Element // in HandlePool.order
}

// NewHandleCache returns a cache in pool, or in a pool of its own if that is nil.
func NewHandleCache(pool *HandlePool) *HandleCache {
	cache := &HandleCache{pool: cmp.Or(pool, new(HandlePool)), handles: map[int]*handle{}}
	cache.closed.L = &cache.pool.mutex
	return cache
}

// UseFile calls use with the file, which it obtains from open unless it is cached.
func (c *HandleCache) UseFile(fileIndex int, open func() (disk.File, error), use func(disk.File) error) error {
	acquired, _ := c.acquireHandle(fileIndex, nil)
	if acquired == nil {
		opened, err := open()
		if disk.IsOutOfDescriptors(err) {
			c.pool.halveCapacity()
			opened, err = open()
		}
		if err != nil {
			return err
		}
		var isAdded bool
		if acquired, isAdded = c.acquireHandle(fileIndex, opened); !isAdded {
			_ = opened.Close() // Another caller has opened it meanwhile, and nothing was written through this one.
		}
		c.pool.evictHandles()
	}
	err := use(acquired.file)
	c.pool.mutex.Lock()
	defer c.pool.mutex.Unlock()
	acquired.userCount--
	if c.closeErr != nil {
		err, c.closeErr = errors.Join(err, c.closeErr), nil
	}
	return err
}

// acquireHandle returns the cached handle, or else one for opened if that is not nil.
func (c *HandleCache) acquireHandle(fileIndex int, opened disk.File) (acquired *handle, isAdded bool) {
	c.pool.mutex.Lock()
	defer c.pool.mutex.Unlock()
	acquired = c.handles[fileIndex]
	if isAdded = acquired == nil; isAdded {
		if opened == nil {
			return nil, false
		}
		if c.pool.capacity == 0 {
			c.pool.capacity = disk.LimitOpenFiles(MaxOpenFiles)
		}
		acquired = &handle{cache: c, fileIndex: fileIndex, file: opened}
		c.handles[fileIndex], acquired.element = acquired, c.pool.order.PushBack(acquired)
	}
	c.pool.order.MoveToBack(acquired.element)
	acquired.userCount++
	return acquired, isAdded
}

// halveCapacity closes idle files and lowers capacity permanently, because sockets need their descriptors.
func (p *HandlePool) halveCapacity() {
	p.mutex.Lock()
	p.capacity = max(1, p.order.Len()/2)
	p.mutex.Unlock()
	p.evictHandles()
}

// evictHandles closes the least recently used idle files, of any cache, until the others fit the capacity.
func (p *HandlePool) evictHandles() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for element := p.order.Front(); element != nil && p.order.Len() > p.capacity; {
		if evicted := element.Value.(*handle); evicted.userCount == 0 {
			evicted.closeLocked()
			element = p.order.Front()
		} else {
			element = element.Next()
		}
	}
}

// closeLocked removes an idle handle, and releases the pool's mutex while it closes the file.
func (h *handle) closeLocked() {
	c := h.cache
	delete(c.handles, h.fileIndex)
	c.pool.order.Remove(h.element)
	c.closingCount++
	c.pool.mutex.Unlock()
	err := h.file.Close()
	c.pool.mutex.Lock()
	c.closeErr, c.closingCount = errors.Join(c.closeErr, err), c.closingCount-1
	c.closed.Broadcast()
}

// IsOpen reports whether the cache has a handle for fileIndex.
func (c *HandleCache) IsOpen(fileIndex int) bool {
	c.pool.mutex.Lock()
	defer c.pool.mutex.Unlock()
	return c.handles[fileIndex] != nil
}

// CloseFile closes a file, if it is open. It must not overlap any other call for this cache.
func (c *HandleCache) CloseFile(fileIndex int) error {
	c.pool.mutex.Lock()
	defer c.pool.mutex.Unlock()
	if open := c.handles[fileIndex]; open != nil {
		open.closeLocked()
	}
	return c.awaitClosesLocked()
}

// CloseAll closes every file. It must not overlap any other call for this cache.
func (c *HandleCache) CloseAll() error {
	c.pool.mutex.Lock()
	defer c.pool.mutex.Unlock()
	for _, open := range c.handles { // A range skips the entries that another cache evicts meanwhile.
		open.closeLocked()
	}
	return c.awaitClosesLocked()
}

// awaitClosesLocked waits for the files that another cache is evicting, since Windows renames no open file. It returns and clears closeErr.
func (c *HandleCache) awaitClosesLocked() (err error) {
	for c.closingCount > 0 {
		c.closed.Wait()
	}
	err, c.closeErr = c.closeErr, nil
	return err
}
