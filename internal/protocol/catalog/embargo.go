package catalog

import (
	"slices"
	"time"

	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/identity"
)

// Embargo is a key under which files of one pack are encrypted. Its release does not change the catalog.
type Embargo struct {
	ID embargo.ID `cbor:"1,keyasint"`
	// Salt derives the key from the operator's.
	Salt uint64 `cbor:"2,keyasint"`
	Pack string `cbor:"3,keyasint,omitempty"`
	// SealedPattern names the files, encrypted with a key that only the operator has. It is here so that an operator
	// directory that was restored from a backup cannot publish them in the clear.
	SealedPattern []byte `cbor:"4,keyasint"`
	// Time is when the servers release the key, in Unix seconds, or zero if only a command does.
	Time int64 `cbor:"5,keyasint,omitempty"`
	// IsRetired marks an index that conflicting catalogs gave to different embargoes. No other field is set.
	IsRetired bool `cbor:"6,keyasint,omitempty"`
	// MayBeReleased means that it was overdue at a recovery, so that a member may have a key that no server knows of.
	MayBeReleased bool `cbor:"8,keyasint,omitempty"`
	// DisputedTime is the former Time if only the operator's clock had reached it at that recovery, or else zero.
	DisputedTime int64 `cbor:"9,keyasint,omitempty"`
}

// ReleaseTime returns Time, or the zero value if there is none.
func (e Embargo) ReleaseTime() time.Time {
	if e.Time == 0 {
		return time.Time{}
	}
	return time.Unix(e.Time, 0)
}

// IsDue reports whether the release is scheduled for now or earlier.
func (e Embargo) IsDue(now time.Time) bool { return e.Time != 0 && now.Unix() >= e.Time }

// FindNextRelease reports whether released lacks a key for the packs of member, and the earliest
// scheduled release of one, if there is any. c may be nil.
func (c *Catalog) FindNextRelease(member identity.MemberID, released embargo.KeySet) (next time.Time, isPending bool) {
	if c == nil {
		return next, false
	}
	for _, entry := range c.Embargoes {
		if entry.IsRetired || released.Contains(entry.ID) {
			continue
		}
		if pack, _ := c.FindPack(entry.Pack); !c.IsInAudience(pack, member) {
			continue
		}
		if isPending = true; entry.Time != 0 && (next.IsZero() || entry.Time < next.Unix()) {
			next = entry.ReleaseTime()
		}
	}
	return next, isPending
}

// listMissingEmbargoes returns the embargoes of other that c lacks.
func (c *Catalog) listMissingEmbargoes(other *Catalog) []Embargo {
	return slices.DeleteFunc(slices.Clone(other.Embargoes), func(listed Embargo) bool {
		_, exists := c.findEmbargo(listed.ID)
		return exists || listed.IsRetired
	})
}

func (c *Catalog) findEmbargo(id embargo.ID) (Embargo, bool) {
	if index := slices.IndexFunc(c.Embargoes, func(own Embargo) bool { return own.ID == id && !own.IsRetired }); index >= 0 {
		return c.Embargoes[index], true
	}
	return Embargo{}, false
}

// ReleasedKeys returns the keys of the embargoes that are known to have ended.
func (h *Holder) ReleasedKeys() embargo.KeySet {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.releasedKeys
}

// AcceptReleasedKeys verifies an embargo.KeySet and adds it to ReleasedKeys.
func (h *Holder) AcceptReleasedKeys(signed []byte) error {
	verified, err := h.ReleasedKeys().Merge(h.operatorKey, signed)
	h.ReleaseKeys(verified, nil)
	return err
}

// ReleaseKeys adds verified to ReleasedKeys. schedule is nil, or the catalog by which they are due. If that is
// no longer Current, nothing is added, because the server may already have confirmed a hold.
func (h *Holder) ReleaseKeys(verified embargo.KeySet, schedule *Catalog) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if merged := h.releasedKeys.Union(verified); merged.Len() > h.releasedKeys.Len() && (schedule == nil || schedule == h.current) {
		h.releasedKeys = merged
		h.changed.Notify()
	}
}
