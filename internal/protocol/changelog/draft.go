package changelog

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"
)

// Draft is the entry that is to follow a chain. Fix its Position first, then build the Payload, which may name Position and ID.
type Draft struct {
	Position Position
	ID       ID
	Payload  Payload
	// IsSnapshot means that Payload is the whole state after this entry. Only the operator may set it.
	IsSnapshot bool
	// Former starts as that of the parent. Only a snapshot stores a change of it.
	Former FormerDocuments

	parent    *Chain
	mergedIDs []ID
	covered   []Position
	delegates []ed25519.PublicKey
	summary   *summary
}

// NewDraft returns an empty entry to follow c. The first entry of a log is a snapshot.
func (c *Chain) NewDraft() *Draft {
	var id [idSize]byte
	_, _ = rand.Read(id[:]) // It never fails.
	draft := &Draft{Position: Position{Epoch: 1}, ID: ID(binary.BigEndian.Uint64(id[:])), IsSnapshot: c == nil, Former: c.GetFormerDocuments(), parent: c}
	if head := c.Head(); c != nil {
		draft.Position, draft.delegates = Position{head.Position.Epoch, head.Position.Index + 1}, head.Delegates
	}
	return draft
}

// StartEpoch gives d an epoch that is above its parent's and at least minEpoch.
func (d *Draft) StartEpoch(minEpoch uint32) {
	d.Position.Epoch = max(d.Position.Epoch, d.parent.Head().Position.Epoch+1, minEpoch)
}

// Merge makes d a snapshot that includes branch, in an epoch above both. The caller puts the joined state in
// Payload. Only the delegates of both remain, unless branch includes the parent.
func (d *Draft) Merge(branch *Chain) {
	if d.parent.Includes(branch) {
		return
	}
	if delegates := branch.Head().Delegates; len(d.mergedIDs) == 0 && branch.Includes(d.parent) {
		d.delegates = delegates
	} else {
		d.delegates = slices.DeleteFunc(slices.Clone(d.delegates), func(key ed25519.PublicKey) bool { return !containsKey(delegates, key) })
	}
	if other := branch.GetFormerDocuments(); d.parent == nil && len(d.mergedIDs) == 0 {
		d.Former = other
	} else if d.Former.Join(other.JoinedSequences...); min(d.Former.MigratedSequence, other.MigratedSequence) == 0 {
		d.Former.MigratedSequence = 0
	} else {
		d.Former.MigratedSequence = max(d.Former.MigratedSequence, other.MigratedSequence)
	}
	d.mergedIDs = branch.appendIDs(d.mergedIDs)
	d.IsSnapshot, d.covered = true, append(d.covered, branch.snapshot.Covered...)
	d.StartEpoch(branch.Head().Position.Epoch + 1)
}

// Include is Merge for a branch of which only a document with stamp is known. It affects CoversDocument but not
// Includes, so the branch is still merged if it turns up.
func (d *Draft) Include(stamp Stamp) {
	d.IsSnapshot, d.covered = true, append(d.covered, stamp.Position)
	d.StartEpoch(stamp.Position.Epoch + 1)
}

// Stamp returns the name of d. Call it after StartEpoch, Merge, Include and SetDelegates.
func (d *Draft) Stamp() Stamp { return Stamp{d.Position, d.ID} }

// SetDelegates replaces the keys that may sign changes. A removal starts an epoch, so that no branch of the removed key can be higher.
func (d *Draft) SetDelegates(keys []ed25519.PublicKey) {
	if slices.ContainsFunc(d.delegates, func(key ed25519.PublicKey) bool { return !containsKey(keys, key) }) {
		d.StartEpoch(0)
	}
	d.delegates = slices.Clone(keys)
}

// Sign returns the parent followed by d, and stores nothing.
func (d *Draft) Sign(keys *Keys) (*Chain, error) {
	if !d.IsSnapshot && (d.parent == nil || len(d.mergedIDs)+len(d.covered) > 0) {
		return nil, errors.New("the first entry of a log and a merge must be snapshots")
	}
	body := entryBody{Header: Header{Position: d.Position, ID: d.ID, Delegate: keys.delegate, Delegates: d.delegates}, Summary: d.summary}
	var encodedSnapshot []byte
	var err error
	if d.IsSnapshot {
		encodedSnapshot, err = d.encodeSnapshot(keys)
		body.Snapshot = new(Hash(sha256.Sum256(encodedSnapshot)))
	} else {
		body.Sealed, err = keys.sealPayload(d.Payload, d.parent.snapshot.Salt, d.ID)
	}
	if err != nil {
		return nil, err
	}
	if d.parent != nil {
		body.Previous = d.parent.getHeadEntry().hash
	}
	encodedBody, err := cbor.Marshal(body)
	if err != nil {
		return nil, fmt.Errorf("encode entry %v: %w", d.Position, err)
	}
	signed, err := decodeEntry(keys.operatorKey, append([]byte{formatVersion}, keys.sign(signatureDomain, encodedBody)...))
	switch {
	case err != nil:
		return nil, err
	case d.parent != nil && !d.parent.operatorKey.Equal(keys.operatorKey):
		return nil, errors.New("the keys are those of another operator's log")
	case !d.IsSnapshot:
		return d.parent.extend(signed)
	case d.parent != nil:
		if err := d.parent.getHeadEntry().checkSuccessor(signed); err != nil {
			return nil, err
		}
	}
	return newChain(keys.operatorKey, signed, encodedSnapshot)
}

func (d *Draft) encodeSnapshot(keys *Keys) (encoded []byte, err error) {
	body := snapshotBody{Salt: make([]byte, saltSize), Former: d.Former}
	_, _ = rand.Read(body.Salt) // It never fails.
	if body.Sealed, err = keys.sealPayload(d.Payload, body.Salt, d.ID); err != nil {
		return nil, err
	}
	if body.Covered = slices.Clone(d.covered); d.parent != nil {
		body.Covered = append(body.Covered, d.parent.snapshot.Covered...)
	}
	slices.SortFunc(body.Covered, func(left, right Position) int { return cmp.Compare(right.Sequence(), left.Sequence()) })
	body.Covered = slices.CompactFunc(body.Covered, func(left, right Position) bool { return left.Epoch == right.Epoch })
	body.Ancestors = newIDList(d.parent.appendIDs(slices.Clone(d.mergedIDs)))
	if encoded, err = cbor.Marshal(body); err != nil {
		return nil, fmt.Errorf("encode the snapshot of entry %v: %w", d.Position, err)
	}
	if len(encoded) > MaxSnapshotSize {
		return nil, fmt.Errorf("the snapshot has %d bytes, more than the limit of %d", len(encoded), MaxSnapshotSize)
	}
	return encoded, nil
}
