package catalog

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"slices"
	"sync"
	"time"

	"pollen/internal/platform/wait"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/revision"
)

// maxOrphanCount limits the catalogs of a Holder besides the current one.
const maxOrphanCount = 8

// Holder keeps, in memory, the highest catalog that a node has seen, and the released embargo keys.
//
// It also keeps orphans: catalogs that the chain of SetLog does not cover, because they are of a lost or losing
// branch. They reach the operator's next command, and meanwhile their revocations and holds apply.
type Holder struct {
	operatorKey ed25519.PublicKey
	history     revision.History[revision.Digest]

	mutex        sync.Mutex
	catalogs     []*Catalog // the highest first; replaced, never modified
	current      *Catalog
	log          *changelog.Chain
	releasedKeys embargo.KeySet
	changed      wait.Broadcast
	// seen has the catalogs that were added since log last changed its branch.
	seen map[revision.Digest]bool
}

// NewHolder returns an empty holder that trusts operatorKey.
func NewHolder(operatorKey ed25519.PublicKey) *Holder {
	return &Holder{operatorKey: operatorKey}
}

// OperatorKey returns the key that the holder trusts.
func (h *Holder) OperatorKey() ed25519.PublicKey { return h.operatorKey }

// Current returns the catalog to follow, which is the highest, or nil if there is none yet.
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

// List returns Current, followed by the orphans. The caller must not modify the result.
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

// Add keeps candidate, and reports true, if it is the new highest or a new orphan.
func (h *Holder) Add(candidate *Catalog) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.markSeenLocked(candidate)
	return h.selectCatalogsLocked(append(slices.Clone(h.catalogs), candidate))
}

// SetLog states the chain that is in force, which decides what is an orphan.
func (h *Holder) SetLog(chain *changelog.Chain) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.log == nil || chain == nil || !chain.Includes(h.log) {
		h.seen = nil
	}
	h.log = chain
	h.selectCatalogsLocked(slices.Clone(h.catalogs))
}

// selectCatalogsLocked keeps the highest of candidates, and the highest orphan of each epoch. It reports whether that is a change.
func (h *Holder) selectCatalogsLocked(candidates []*Catalog) bool {
	slices.SortStableFunc(candidates, compareHighestFirst)
	var kept []*Catalog
	hasOrphan := map[uint32]bool{}
	for _, candidate := range slices.CompactFunc(candidates, (*Catalog).IsSame) {
		if len(kept) > 0 {
			candidate = candidate.removeAmendmentRevokedBy(kept[0])
		}
		epoch := candidate.Entry.Position.Epoch
		isOrphan := h.log != nil && !h.log.CoversDocument(candidate.Entry)
		if epoch == 0 {
			isOrphan = len(kept) > 0 && !kept[0].CoversFormerCatalog(h.log, candidate)
		}
		if len(kept) == 0 || isOrphan && !hasOrphan[epoch] && len(kept) <= maxOrphanCount {
			kept, hasOrphan[epoch] = append(kept, candidate), isOrphan
		}
	}
	if slices.Equal(kept, h.catalogs) {
		return false
	}
	h.catalogs, h.current = kept, kept[0]
	h.history.Add(revision.ComputeDigest(h.current.signed), h.current.signed)
	h.changed.Notify()
	return true
}

// CoversFormerCatalog reports whether c, whose log may be nil, has taken in former, a catalog from before the log. Supersedes
// alone cannot tell: it sees no hold in one that was signed after the migrated catalog, and a join may drop what it requires.
func (c *Catalog) CoversFormerCatalog(log *changelog.Chain, former *Catalog) bool {
	known := log.GetFormerDocuments()
	isLater := known.MigratedSequence != 0 && former.Sequence > slices.Max(append([]uint64{known.MigratedSequence}, known.JoinedSequences...))
	return c.IsSame(former) || slices.Contains(known.JoinedSequences, former.Sequence) || !isLater && c.Supersedes(former)
}

// IsHeld reports whether a catalog in List has the embargo with id, and does not release it at now.
func (h *Holder) IsHeld(id embargo.ID, now time.Time) bool {
	return slices.ContainsFunc(h.List(), func(held *Catalog) bool {
		entry, exists := held.findEmbargo(id)
		return exists && !entry.IsDue(now)
	})
}
