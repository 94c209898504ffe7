// Package changelog is the signed, hash-chained log of the operator's state. It does not interpret payloads.
//
// An entry is a change or a snapshot, which replaces all that precedes it. A Chain is the newest
// snapshot and the changes after it: all that a reader needs, and all that is copied. Chains are
// immutable, verified on construction and safe for concurrent use.
//
// Writers agree through Storage.Create, so the entries of one Storage never fork. An entry is
// durable when Append returns it. Two storages, such as a directory and its restored backup, may
// fork; Draft.Merge joins them under a new epoch.
//
// The key of Payload.Personal depends on a random salt that only the snapshot holds. Deleting a snapshot
// therefore erases the personal data of all its changes, which stay in the storage.
package changelog

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"pollen/internal/protocol/identity"
)

// Limits of the format.
const (
	// MaxEntrySize limits an encoded change, in bytes. A larger one must be written as a snapshot.
	MaxEntrySize = 8 << 20
	// MaxSnapshotSize limits an encoded snapshot, in bytes.
	MaxSnapshotSize = 512 << 20
	// MaxChangeCount and MaxChangesSize, in bytes, limit the changes after one snapshot.
	MaxChangeCount = 1 << 16
	MaxChangesSize = 256 << 20
	// MaxDelegateCount limits the keys besides the operator's that may sign changes.
	MaxDelegateCount = 16
)

const (
	formatVersion   = 1
	signatureDomain = "changelog/1"
	// firstSequence is above every Unix time in milliseconds, which numbered the catalogs from before the log.
	firstSequence = 1 << 48
	maxEpoch      = 1<<32 - 1 - firstSequence>>32
)

// ErrInvalid reports an entry or a snapshot that is damaged, has a bad signature or does not continue its chain.
var ErrInvalid = errors.New("invalid change log")

// Position orders entries. The first entry is at epoch 1 and index 0. Within a Storage, the index increases by 1 and the epoch never decreases.
type Position struct {
	Epoch uint32 `cbor:"1,keyasint"`
	Index uint32 `cbor:"2,keyasint"`
}

// Sequence returns a number with the order of (epoch, index), or 0 for the zero value.
func (p Position) Sequence() uint64 {
	if p.Epoch == 0 {
		return 0
	}
	return firstSequence + uint64(p.Epoch)<<32 + uint64(p.Index)
}

func (p Position) String() string { return fmt.Sprintf("%d.%d", p.Epoch, p.Index) }

// ID identifies an entry across branches. It is random, so a payload can name its own entry.
type ID uint64

// Stamp names an entry, in a document that the entry carries.
type Stamp struct {
	Position Position `cbor:"1,keyasint"`
	ID       ID       `cbor:"2,keyasint"`
}

// Hash is the SHA-256 of an encoded entry or snapshot.
type Hash [sha256.Size]byte

// Payload is the content of a change or a snapshot. Each part may be empty.
type Payload struct {
	// Public is readable by servers.
	Public []byte `cbor:"1,keyasint,omitempty"`
	// Private is readable with the operator's key.
	Private []byte `cbor:"2,keyasint,omitempty"`
	// Personal is readable by the operator and its delegates, until the next snapshot.
	Personal []byte `cbor:"3,keyasint,omitempty"`
}

func (p Payload) computeSize() int { return len(p.Public) + len(p.Private) + len(p.Personal) }

// Header describes an entry.
type Header struct {
	Position Position `cbor:"1,keyasint"`
	ID       ID       `cbor:"2,keyasint"`
	// Delegate is the key that signed the entry, or nil for the operator's.
	Delegate ed25519.PublicKey `cbor:"3,keyasint,omitempty"`
	// Delegates may sign the next entry.
	Delegates []ed25519.PublicKey `cbor:"4,keyasint,omitempty"`
}

// Stamp returns the name of the entry.
func (h Header) Stamp() Stamp { return Stamp{h.Position, h.ID} }

// entryBody is what is signed. An encoded entry is formatVersion, the signature and the body.
type entryBody struct {
	Header   Header   `cbor:"1,keyasint"`
	Previous Hash     `cbor:"2,keyasint"`
	Snapshot *Hash    `cbor:"3,keyasint,omitempty"` // nil for a change
	Sealed   Payload  `cbor:"4,keyasint"`           // empty for a snapshot
	Summary  *summary `cbor:"5,keyasint,omitempty"`
}

// entry has a valid signature by the key that it names. checkSuccessor decides whether that key may sign it.
type entry struct {
	entryBody
	encoded []byte
	hash    Hash
}

func decodeEntry(operatorKey ed25519.PublicKey, encoded []byte) (*entry, error) {
	if len(encoded) <= 1+ed25519.SignatureSize || len(encoded) > MaxEntrySize {
		return nil, fmt.Errorf("%w: entry has %d bytes, expected %d to %d", ErrInvalid, len(encoded), 2+ed25519.SignatureSize, MaxEntrySize)
	}
	if encoded[0] != formatVersion {
		return nil, fmt.Errorf("%w: entry has format version %d, expected %d; a newer program may have written it", ErrInvalid, encoded[0], formatVersion)
	}
	decoded := &entry{encoded: encoded, hash: sha256.Sum256(encoded)}
	if err := cbor.Unmarshal(encoded[1+ed25519.SignatureSize:], &decoded.entryBody); err != nil {
		return nil, fmt.Errorf("%w: decode entry: %w", ErrInvalid, err)
	}
	header, signer := decoded.Header, operatorKey
	if header.Delegate != nil {
		signer = header.Delegate
	}
	if _, err := identity.Verify(signer, signatureDomain, encoded[1:]); err != nil {
		return nil, fmt.Errorf("%w: entry %v is damaged or of another operator: %w", ErrInvalid, header.Position, err)
	}
	switch {
	case header.Position.Epoch == 0 || header.Position.Epoch > maxEpoch:
		return nil, fmt.Errorf("%w: entry %v has an epoch outside 1 to %d", ErrInvalid, header.Position, uint32(maxEpoch))
	case len(header.Delegates) > MaxDelegateCount:
		return nil, fmt.Errorf("%w: entry %v has %d delegates, more than the limit of %d", ErrInvalid, header.Position, len(header.Delegates), MaxDelegateCount)
	case header.Delegate != nil && decoded.Snapshot != nil:
		return nil, fmt.Errorf("%w: entry %v is a snapshot, which needs the operator's key", ErrInvalid, header.Position)
	}
	return decoded, nil
}

// checkSuccessor returns an error unless next may follow e.
func (e *entry) checkSuccessor(next *entry) error {
	previous, header := e.Header, next.Header
	isNextIndex := uint64(header.Position.Index) == uint64(previous.Position.Index)+1
	if next.Previous != e.hash || !isNextIndex || header.Position.Epoch < previous.Position.Epoch {
		return fmt.Errorf("%w: entry %v does not continue entry %v", ErrInvalid, header.Position, previous.Position)
	}
	return e.checkSigner(next)
}

// checkSigner returns an error unless the signer of next may sign it after e.
func (e *entry) checkSigner(next *entry) error {
	switch previous, header := e.Header, next.Header; {
	case header.Delegate == nil:
		return nil
	case !containsKey(previous.Delegates, header.Delegate):
		return fmt.Errorf("%w: entry %v is signed by key %x, which is revoked or was never delegated", ErrInvalid, header.Position, header.Delegate)
	case header.Position.Epoch != previous.Position.Epoch || !slices.EqualFunc(header.Delegates, previous.Delegates, isSameKey):
		return fmt.Errorf("%w: entry %v changes the epoch or the delegates, which needs the operator's key", ErrInvalid, header.Position)
	}
	return nil
}

func isSameKey(left, right ed25519.PublicKey) bool { return left.Equal(right) }

func containsKey(keys []ed25519.PublicKey, key ed25519.PublicKey) bool {
	return slices.ContainsFunc(keys, func(other ed25519.PublicKey) bool { return other.Equal(key) })
}

// compare orders entries by (epoch, index), and by hash where two branches have the same position.
func (e *entry) compare(other *entry) int {
	return cmp.Or(cmp.Compare(e.Header.Position.Sequence(), other.Header.Position.Sequence()), slices.Compare(e.hash[:], other.hash[:]))
}
