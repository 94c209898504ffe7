// Package revision sends a signed document as its difference from an earlier one that the receiver has.
//
// A History is safe for concurrent use and stores nothing.
package revision

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"
)

// A History keeps its last two revisions, and earlier ones up to both of these limits.
const (
	maxRevisionCount = 64
	maxHistoryBytes  = 4 << 20
)

// Digest identifies the bytes of a document. It authenticates nothing.
type Digest uint64

// ComputeDigest returns the first 8 bytes of the SHA-256 of data.
func ComputeDigest(data []byte) Digest {
	hash := sha256.Sum256(data)
	return Digest(binary.BigEndian.Uint64(hash[:]))
}

type entry[Key comparable] struct {
	key  Key
	data []byte
	// delta, unless it is nil, leads to the revision with targetKey.
	targetKey Key
	delta     []byte
}

// History has the latest revisions of one document. The zero value is empty.
type History[Key comparable] struct {
	mutex   sync.Mutex
	entries []*entry[Key] // the oldest first
}

// Add keeps data, which must not be modified, unless key is already known.
func (h *History[Key]) Add(key Key, data []byte) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.findEntryLocked(key) != nil {
		return
	}
	h.entries = append(h.entries, &entry[Key]{key: key, data: data})
	byteCount := 0
	for index, kept := range slices.Backward(h.entries) {
		byteCount += len(kept.data)
		if count := len(h.entries) - index; count > 2 && (byteCount > maxHistoryBytes || count > maxRevisionCount) {
			h.entries = slices.Delete(h.entries, 0, index+1)
			return
		}
	}
}

// Find returns nil for an unknown key.
func (h *History[Key]) Find(key Key) []byte {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if found := h.findEntryLocked(key); found != nil {
		return found.data
	}
	return nil
}

// FindDelta returns the delta from the revision with baseKey to target, which targetKey identifies.
// It is nil if that revision is unknown, or if the delta is not shorter than target. The caller must not modify it.
func (h *History[Key]) FindDelta(baseKey, targetKey Key, target []byte) []byte {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	base := h.findEntryLocked(baseKey)
	if base == nil {
		return nil
	}
	if base.delta == nil || base.targetKey != targetKey {
		base.targetKey, base.delta = targetKey, EncodeDelta(base.data, target)
	}
	if len(base.delta) >= len(target) {
		return nil
	}
	return base.delta
}

func (h *History[Key]) findEntryLocked(key Key) *entry[Key] {
	for _, known := range slices.Backward(h.entries) {
		if known.key == key {
			return known
		}
	}
	return nil
}
