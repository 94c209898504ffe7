package changelog

import (
	"crypto/ed25519"
	"fmt"
	"slices"
)

// A snapshot is due after this many changes or bytes, which bounds the reads of Load.
const (
	snapshotChangeCount = 256
	snapshotChangesSize = 4 << 20
)

// Chain is a snapshot and the changes after it. A nil *Chain is the empty log.
type Chain struct {
	operatorKey ed25519.PublicKey
	snapshot    *snapshot
	entries     []*entry // the snapshot's entry first
	changesSize int
}

// Record is a decrypted entry. Its slices must not be modified.
type Record struct {
	Header
	// IsSnapshot means that Payload is the whole state.
	IsSnapshot bool
	Payload    Payload
}

func newChain(operatorKey ed25519.PublicKey, owner *entry, encodedSnapshot []byte) (*Chain, error) {
	decoded, err := decodeSnapshot(owner, encodedSnapshot)
	if err != nil {
		return nil, err
	}
	return &Chain{operatorKey: operatorKey, snapshot: decoded, entries: []*entry{owner}}, nil
}

// extend returns c followed by changes.
func (c *Chain) extend(changes ...*entry) (*Chain, error) {
	if len(changes) == 0 {
		return c, nil
	}
	next, previous := *c, c.getHeadEntry()
	for _, change := range changes {
		if err := previous.checkSuccessor(change); err != nil {
			return nil, err
		}
		if change.Snapshot != nil {
			return nil, fmt.Errorf("%w: the snapshot of entry %v is missing", ErrInvalid, change.Header.Position)
		}
		previous, next.changesSize = change, next.changesSize+len(change.encoded)
	}
	next.entries = slices.Concat(c.entries, changes)
	if changeCount := len(next.entries) - 1; changeCount > MaxChangeCount || next.changesSize > MaxChangesSize {
		return nil, fmt.Errorf("%w: %d changes of %d bytes follow the snapshot, more than the limits of %d and %d",
			ErrInvalid, changeCount, next.changesSize, MaxChangeCount, MaxChangesSize)
	}
	return &next, nil
}

func (c *Chain) getHeadEntry() *entry { return c.entries[len(c.entries)-1] }

// Head returns the header of the last entry, or the zero value for the empty log.
func (c *Chain) Head() Header {
	if c == nil {
		return Header{}
	}
	return c.getHeadEntry().Header
}

// Contains reports whether the entry with id is in c, precedes its snapshot or was merged into it.
func (c *Chain) Contains(id ID) bool {
	return c != nil && (c.findEntry(id) >= 0 || c.snapshot.hasAncestor(id))
}

// Includes reports whether c has every entry of other. If neither of two chains includes the other, they are a fork.
func (c *Chain) Includes(other *Chain) bool {
	return other == nil || c.IncludesEntry(other.Head().Stamp())
}

// IncludesEntry is Contains for the entry with stamp. It also checks the position, because a revoked delegate could repeat an ID.
func (c *Chain) IncludesEntry(stamp Stamp) bool {
	return c.Head().Position.Sequence() >= stamp.Position.Sequence() && c.Contains(stamp.ID)
}

// CoversDocument reports whether c has the entry with stamp, or has taken in a document of that epoch, and
// at least that index, by Draft.Include.
func (c *Chain) CoversDocument(stamp Stamp) bool {
	return c != nil && (c.IncludesEntry(stamp) || slices.ContainsFunc(c.snapshot.Covered, func(covered Position) bool {
		return covered.Epoch == stamp.Position.Epoch && covered.Index >= stamp.Position.Index
	}))
}

// Compare orders chains that are not empty by the (epoch, index) of their heads, and then by hash. The highest wins a fork.
func (c *Chain) Compare(other *Chain) int { return c.getHeadEntry().compare(other.getHeadEntry()) }

// findEntry returns an index of c.entries, or -1.
func (c *Chain) findEntry(id ID) int {
	for index, held := range slices.Backward(c.entries) {
		if held.Header.ID == id {
			return index
		}
	}
	return -1
}

// NeedsSnapshot reports whether the operator should write the state after change as a snapshot instead.
func (c *Chain) NeedsSnapshot(change Payload) bool {
	return c == nil || len(c.entries) > snapshotChangeCount || c.changesSize+change.computeSize() > snapshotChangesSize
}

// ReadRecords decrypts what a reader of known lacks: the changes after the head of known if c has that
// entry, and otherwise the snapshot and all changes. known may be nil.
func (c *Chain) ReadRecords(keys *Keys, known *Chain) ([]Record, error) {
	if c == nil {
		return nil, nil
	}
	var records []Record
	for _, held := range c.entries[c.countSharedEntries(known):] {
		record, sealed := Record{Header: held.Header, IsSnapshot: held.Snapshot != nil}, held.Sealed
		if record.IsSnapshot {
			sealed = c.snapshot.Sealed
		}
		var err error
		if record.Payload, err = keys.openPayload(sealed, c.snapshot.Salt, held.Header.ID); err != nil {
			return nil, fmt.Errorf("read entry %v: %w", held.Header.Position, err)
		}
		records = append(records, record)
	}
	return records, nil
}

// countSharedEntries returns how many of c.entries end with the head of known, or 0.
func (c *Chain) countSharedEntries(known *Chain) int {
	if known == nil {
		return 0
	}
	index := c.findEntry(known.Head().ID)
	if index < 0 || c.entries[index].hash != known.getHeadEntry().hash {
		return 0
	}
	return index + 1
}

func (c *Chain) appendIDs(ids []ID) []ID {
	if c == nil {
		return ids
	}
	for index := range c.snapshot.countAncestors() {
		ids = append(ids, c.snapshot.getAncestor(index))
	}
	for _, held := range c.entries {
		ids = append(ids, held.Header.ID)
	}
	return ids
}
