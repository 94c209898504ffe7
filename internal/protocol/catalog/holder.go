package catalog

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"slices"
	"sync"
	"time"

	"pollen/internal/platform/wait"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/identity"
)

// Holder keeps, in memory, each catalog that a node has seen and that no other
// supersedes. That is one catalog unless there is a conflict. It also keeps the released embargo keys.
type Holder struct {
	operatorKey ed25519.PublicKey

	mutex        sync.Mutex
	catalogs     []*Catalog // the last signed first; replaced, never modified
	current      *Catalog
	releasedKeys embargo.KeySet
	changed      wait.Broadcast
}

// NewHolder returns an empty holder that trusts operatorKey.
func NewHolder(operatorKey ed25519.PublicKey) *Holder {
	return &Holder{operatorKey: operatorKey}
}

// OperatorKey returns the key that the holder trusts.
func (h *Holder) OperatorKey() ed25519.PublicKey { return h.operatorKey }

// Current returns the catalog to follow, or nil if there is none yet. In a conflict, that is the Merge of List.
func (h *Holder) Current() *Catalog {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.current
}

// Changed returns a channel that is closed when List or ReleasedKeys changes.
func (h *Holder) Changed() <-chan struct{} { return h.changed.Changed() }

// Follow passes Current to apply now, at each Changed, and retryInterval after
// apply has failed, until ctx is done.
func (h *Holder) Follow(ctx context.Context, retryInterval time.Duration, apply func(*Catalog) error) {
	for ctx.Err() == nil {
		changed := h.Changed()
		var retry <-chan time.Time
		if err := apply(h.Current()); err != nil {
			retry = time.After(retryInterval)
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-retry:
		}
	}
}

// List returns the last signed catalog, followed by the catalogs that conflict with it. The
// caller must not modify the result.
func (h *Holder) List() []*Catalog {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.catalogs
}

// IsRevoked reports whether any catalog in List revokes member.
func (h *Holder) IsRevoked(member identity.MemberID) bool {
	return slices.ContainsFunc(h.List(), func(held *Catalog) bool { return held.IsRevoked(member) })
}

// Decode verifies and parses a catalog of the holder's operator.
func (h *Holder) Decode(signed []byte) (*Catalog, error) { return Decode(h.operatorKey, signed) }

// Accept is Decode followed by Add.
func (h *Holder) Accept(signed []byte) (bool, error) {
	if slices.ContainsFunc(h.List(), func(held *Catalog) bool { return bytes.Equal(held.signed, signed) }) {
		return false, nil
	}
	candidate, err := h.Decode(signed)
	return err == nil && h.Add(candidate), err
}

// Add keeps candidate, and reports true, unless a held catalog equals or supersedes it.
func (h *Holder) Add(candidate *Catalog) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if slices.ContainsFunc(h.catalogs, func(held *Catalog) bool { return held.IsSame(candidate) || held.Supersedes(candidate) }) {
		return false
	}
	h.catalogs = append(slices.DeleteFunc(slices.Clone(h.catalogs), candidate.Supersedes), candidate)
	slices.SortFunc(h.catalogs, compareLastSignedFirst)
	if h.current = candidate; len(h.catalogs) > 1 {
		h.current = new(Merge(h.catalogs))
	}
	h.changed.Notify()
	return true
}
