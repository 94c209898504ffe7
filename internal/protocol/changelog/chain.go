package changelog

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"pollen/internal/platform/parallel"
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
	next := *c
	next.entries, next.changesSize = slices.Clip(c.entries), 0
	for _, change := range changes {
		var err error
		if change.Summary != nil {
			next.entries, err = removeSummarized(next.entries, change)
		} else {
			err = next.getHeadEntry().checkSuccessor(change)
		}
		if err != nil {
			return nil, err
		}
		if change.Snapshot != nil {
			return nil, fmt.Errorf("%w: the snapshot of entry %v is missing", ErrInvalid, change.Header.Position)
		}
		next.entries = append(next.entries, change)
	}
	for _, change := range next.entries[1:] {
		next.changesSize += len(change.encoded)
	}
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

// Contains reports whether the entry with id is in c, was summarized, precedes its snapshot or was merged into it.
func (c *Chain) Contains(id ID) bool {
	return c != nil && (c.findEntry(id) >= 0 || c.findSummary(id) >= 0 || c.snapshot.Ancestors.contains(id))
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

// findSummary returns the index in c.entries of the summary that has replaced the entry with id, or -1.
func (c *Chain) findSummary(id ID) int {
	return slices.IndexFunc(c.entries, func(held *entry) bool { return held.Summary != nil && held.Summary.ReplacedIDs.contains(id) })
}

// FindOperatorEntry returns the ID of the last entry that the operator has signed.
func (c *Chain) FindOperatorEntry() ID {
	index := len(c.entries) - 1
	for c.entries[index].Header.Delegate != nil {
		index--
	}
	return c.entries[index].Header.ID
}

// NeedsSnapshot reports whether the operator should write the state after change as a snapshot instead.
func (c *Chain) NeedsSnapshot(change Payload) bool {
	return c == nil || len(c.entries) > snapshotChangeCount || c.changesSize+change.computeSize() > snapshotChangesSize
}

// ErrFull reports a log that a delegate must not extend.
var ErrFull = errors.New("the change log has no room for further changes of a delegate")

// CheckDelegateRoom returns ErrFull well before the limits of the changes and of the snapshot, so that the operator can always write the next snapshot.
func (c *Chain) CheckDelegateRoom() error {
	if changesSize, size := c.changesSize, c.changesSize+len(c.snapshot.encoded); changesSize > MaxChangesSize*3/4 || size > MaxSnapshotSize*3/4 {
		return fmt.Errorf("%w: it has %d bytes, of which %d follow the snapshot", ErrFull, size, changesSize)
	}
	return nil
}

// ReadRecords decrypts what a reader of known lacks: the changes after the head of known if c has that
// entry, those from its summary if it has that, and otherwise the snapshot and all changes. known may be nil.
func (c *Chain) ReadRecords(keys *Keys, known *Chain) ([]Record, error) {
	if c == nil {
		return nil, nil
	}
	return c.openEntries(keys, c.entries[c.countSharedEntries(known):])
}

func (c *Chain) openEntries(keys *Keys, entries []*entry) ([]Record, error) {
	records := make([]Record, len(entries))
	return records, parallel.Run(runtime.GOMAXPROCS(0), len(entries), func(_, index int) (err error) {
		held := entries[index]
		record, sealed := Record{Header: held.Header, IsSnapshot: held.Snapshot != nil}, held.Sealed
		if record.IsSnapshot {
			sealed = c.snapshot.Sealed
		}
		if record.Payload, err = keys.openPayload(sealed, c.snapshot.Salt, held.Header.ID); err != nil {
			return fmt.Errorf("read entry %v: %w", held.Header.Position, err)
		}
		records[index] = record
		return nil
	})
}

// countSharedEntries returns how many of c.entries end with the head of known or precede its summary, or 0.
func (c *Chain) countSharedEntries(known *Chain) int {
	if known == nil {
		return 0
	}
	index := c.findEntry(known.Head().ID)
	if index < 0 {
		return max(c.findSummary(known.Head().ID), 0)
	}
	if c.entries[index].hash != known.getHeadEntry().hash {
		return 0
	}
	return index + 1
}

func (c *Chain) appendIDs(ids []ID) []ID {
	if c == nil {
		return ids
	}
	return appendEntryIDs(c.snapshot.Ancestors.appendTo(ids), c.entries)
}

// appendEntryIDs also appends those that entries have summarized.
func appendEntryIDs(ids []ID, entries []*entry) []ID {
	for _, held := range entries {
		if ids = append(ids, held.Header.ID); held.Summary != nil {
			ids = held.Summary.ReplacedIDs.appendTo(ids)
		}
	}
	return ids
}
