package catalog

import (
	"slices"

	"pollen/internal/protocol/revision"
)

// maxSeenCount limits Holder.seen, which is emptied when it is full.
const maxSeenCount = 1024

// HasSeen reports whether the catalog with digest has been added, so that adding it again would change nothing.
func (h *Holder) HasSeen(digest revision.Digest) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.seen[digest] || slices.ContainsFunc(h.catalogs, func(held *Catalog) bool { return revision.ComputeDigest(held.signed) == digest })
}

// FindDelta returns the delta to target from the catalog with baseDigest, or nil unless that has recently been Current.
func (h *Holder) FindDelta(baseDigest revision.Digest, target *Catalog) []byte {
	return h.history.FindDelta(baseDigest, revision.ComputeDigest(target.signed), target.signed)
}

func (h *Holder) markSeenLocked(added *Catalog) {
	if h.seen == nil || len(h.seen) >= maxSeenCount {
		h.seen = map[revision.Digest]bool{}
	}
	h.seen[revision.ComputeDigest(added.signed)] = true
}
