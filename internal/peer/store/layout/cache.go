package layout

import (
	"sync"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
)

// Cache keeps decoded file tables and the digests of unchanged files. The zero value is empty.
// It is safe for concurrent use.
type Cache struct {
	mutex   sync.Mutex
	digests map[string]FileDigest // by path; of written files that could not be deleted
	layouts [2]*Layout            // the current one and, during a correction, the previous one
}

// FindLayout returns nil unless the table of v is cached. c may be nil.
func (c *Cache) FindLayout(v *Version) *Layout {
	if c == nil {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, cached := range c.layouts {
		if cached != nil && cached.Header.Root == v.Header.Root && cached.Directory == v.Directory {
			return &Layout{v, cached.Table, cached.Tree}
		}
	}
	return nil
}

// AddLayout evicts the older entry, so that adding one layout twice evicts any other. c may be nil.
func (c *Cache) AddLayout(added *Layout) {
	if c != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.layouts = [2]*Layout{added, c.layouts[0]}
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

// ReadDigest hashes the file at path, unless it had the same info at the last call and that shows every write. c may be nil.
func (c *Cache) ReadDigest(l Location, path string, info disk.Info) (manifest.Digest, error) {
	if c == nil || !info.HasChangeTime() {
		return fileio.ComputeDigest(l.FS, path, info.Size)
	}
	c.mutex.Lock()
	cached := c.digests[path]
	c.mutex.Unlock()
	if cached.Info == info {
		return cached.Digest, nil
	}
	digest, err := fileio.ComputeDigest(l.FS, path, info.Size)
	if err != nil {
		return 0, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.digests == nil {
		c.digests = map[string]FileDigest{}
	}
	c.digests[path] = FileDigest{info, digest}
	return digest, nil
}

// FileDigest is the digest that a file had while it had Info.
type FileDigest struct {
	Info   disk.Info
	Digest manifest.Digest
}
