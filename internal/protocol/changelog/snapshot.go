package changelog

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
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
	// Ancestors has the ID of every earlier entry, merged branches included: big-endian and ascending.
	Ancestors []byte  `cbor:"2,keyasint,omitempty"`
	Sealed    Payload `cbor:"3,keyasint"`
	// Covered has the highest argument of Draft.Include in each epoch.
	Covered []Position `cbor:"4,keyasint,omitempty"`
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

func (s *snapshot) countAncestors() int { return len(s.Ancestors) / idSize }

func (s *snapshot) getAncestor(index int) ID {
	return ID(binary.BigEndian.Uint64(s.Ancestors[index*idSize:]))
}

func (s *snapshot) hasAncestor(id ID) bool {
	index := sort.Search(s.countAncestors(), func(index int) bool { return s.getAncestor(index) >= id })
	return index < s.countAncestors() && s.getAncestor(index) == id
}
