package store

import (
	"sync"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
)

// Cache passes what one Store has verified to the next one of the same pack, so that a correction
// reads only what it changes. The zero value is empty. One open Store uses it at a time.
type Cache struct {
	hashedFiles map[string]hashedFile // by path in the table; owned by Run

	mutex   sync.Mutex
	digests map[string]fileDigest // by path; of written files that could not be deleted
	layouts [2]*layout            // the current one and, during a correction, the previous one
}

// hashedFile describes a file as this process verified it.
type hashedFile struct {
	verifiedMetadata
	edges [2]int64 // see findEdges
}

// findLayout returns nil unless the table of v is cached. c may be nil.
func (c *Cache) findLayout(v *version) *layout {
	if c == nil {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, cached := range c.layouts {
		if cached != nil && cached.header.Root == v.header.Root && cached.directory == v.directory {
			return &layout{v, cached.table, cached.tree}
		}
	}
	return nil
}

// addLayout evicts the older entry, so that adding one layout twice evicts any other. c may be nil.
func (c *Cache) addLayout(added *layout) {
	if c != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.layouts = [2]*layout{added, c.layouts[0]}
	}
}

// clearLayouts evicts both entries. c may be nil.
func (c *Cache) clearLayouts() {
	if c != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		clear(c.layouts[:])
	}
}

// readDigest hashes the file at path, unless it had the same info at the last call and that shows every write. c may be nil.
func (c *Cache) readDigest(l location, path string, info disk.Info) (manifest.Digest, error) {
	if c == nil || !info.HasChangeTime() {
		return l.computeDigest(path, info.Size)
	}
	c.mutex.Lock()
	cached := c.digests[path]
	c.mutex.Unlock()
	if cached.info == info {
		return cached.digest, nil
	}
	digest, err := l.computeDigest(path, info.Size)
	if err != nil {
		return 0, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.digests == nil {
		c.digests = map[string]fileDigest{}
	}
	c.digests[path] = fileDigest{info, digest}
	return digest, nil
}
