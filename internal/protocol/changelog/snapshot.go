package changelog

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"github.com/fxamacker/cbor/v2"
)

const (
	saltSize = 32
	idSize   = 8
)

// snapshotBody is stored apart from its entry, which has its hash, so that it can be deleted.
type snapshotBody struct {
	Salt []byte `cbor:"1,keyasint"`
	// Ancestors has the ID of every earlier entry, merged branches included.
	Ancestors idList  `cbor:"2,keyasint,omitempty"`
	Sealed    Payload `cbor:"3,keyasint"`
	// Covered has the highest argument of Draft.Include in each epoch.
	Covered []Position      `cbor:"4,keyasint,omitempty"`
	Former  FormerDocuments `cbor:"5,keyasint,omitzero"`
}

// FormerDocuments names, by their sequence numbers, the documents from before the log that a chain has taken in.
type FormerDocuments struct {
	// MigratedSequence is that of the document in entry 0. It is 0 if the writer of that entry did not record it.
	MigratedSequence uint64 `cbor:"1,keyasint,omitempty"`
	// JoinedSequences has each one that a later entry has joined, in ascending order.
	JoinedSequences []uint64 `cbor:"2,keyasint,omitempty"`
}

// GetFormerDocuments returns the zero value for the empty log.
func (c *Chain) GetFormerDocuments() FormerDocuments {
	if c == nil {
		return FormerDocuments{}
	}
	return c.snapshot.Former
}

// MayLackEntries reports whether c began with a migrated document, or has taken in one whose entries it lacks. c may be nil.
func (c *Chain) MayLackEntries() bool {
	return c == nil || len(c.snapshot.Covered) > 0 || c.snapshot.Former.MigratedSequence != 0
}

// Join adds sequences. It does not modify a slice that f shares.
func (f *FormerDocuments) Join(sequences ...uint64) {
	f.JoinedSequences = slices.Compact(slices.Sorted(slices.Values(slices.Concat(f.JoinedSequences, sequences))))
}

type snapshot struct {
	snapshotBody
	encoded []byte
}

// decodeSnapshot returns the snapshot of owner.
func decodeSnapshot(owner *entry, encoded []byte) (*snapshot, error) {
	if owner.Snapshot == nil || *owner.Snapshot != sha256.Sum256(encoded) {
		return nil, fmt.Errorf("%w: the snapshot does not have the hash that entry %v states", ErrInvalid, owner.Header.Position)
	}
	decoded := &snapshot{encoded: encoded}
	if err := cbor.Unmarshal(encoded, &decoded.snapshotBody); err != nil {
		return nil, fmt.Errorf("%w: decode the snapshot of entry %v: %w", ErrInvalid, owner.Header.Position, err)
	}
	return decoded, nil
}

// idList has IDs, big-endian and ascending.
type idList []byte

// newIDList sorts ids.
func newIDList(ids []ID) (list idList) {
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		list = binary.BigEndian.AppendUint64(list, uint64(id))
	}
	return list
}

func (l idList) getID(index int) ID { return ID(binary.BigEndian.Uint64(l[index*idSize:])) }

func (l idList) contains(id ID) bool {
	_, exists := sort.Find(len(l)/idSize, func(index int) int { return cmp.Compare(id, l.getID(index)) })
	return exists
}

func (l idList) appendTo(ids []ID) []ID {
	for index := range len(l) / idSize {
		ids = append(ids, l.getID(index))
	}
	return ids
}
