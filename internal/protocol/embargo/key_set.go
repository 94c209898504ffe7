package embargo

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"hash/crc32"
	"slices"

	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/identity"
)

const (
	// MaxCount limits the embargoes of one operator. A member confirms each key with one bit of a bitmap.Mask.
	MaxCount = bitmap.MaxMaskLength
	// SignedKeySize is the size in bytes of one key in KeySet.Signed.
	SignedKeySize = ed25519.SignatureSize + KeySize
	// MaxKeySetSize limits KeySet.Signed, in bytes. It allows for the embargoes of conflicting catalogs.
	MaxKeySetSize = 4 * MaxCount * SignedKeySize

	signatureDomain = "embargo-key/1"
)

// KeySet is a set of keys, each with its own signature of the operator, so that any node can
// merge two sets. The zero value is empty.
type KeySet struct {
	signed []byte // envelopes, ascending
	// indexes has the index of each key's envelope.
	indexes map[ID]int
}

func newKeySet(signed []byte) KeySet {
	set := KeySet{signed: signed, indexes: map[ID]int{}}
	for index, key := range set.Keys() {
		set.indexes[key.ID()] = index
	}
	return set
}

// SignKey returns the set that has only key.
func SignKey(authority *identity.Authority, key Key) KeySet {
	return newKeySet(authority.Sign(signatureDomain, key[:]))
}

// Merge returns the union of s and the set that signed encodes. It verifies the keys that s lacks.
func (s KeySet) Merge(operatorKey ed25519.PublicKey, signed []byte) (KeySet, error) {
	if len(signed)%SignedKeySize != 0 || len(signed) > MaxKeySetSize {
		return s, fmt.Errorf("embargo keys have %d bytes, expected a multiple of %d up to %d", len(signed), SignedKeySize, MaxKeySetSize)
	}
	known := s.listEnvelopes()
	for envelope := range slices.Chunk(signed, SignedKeySize) {
		if _, isKnown := slices.BinarySearchFunc(known, envelope, bytes.Compare); isKnown {
			continue
		}
		if _, err := identity.Verify(operatorKey, signatureDomain, envelope); err != nil {
			return s, err
		}
	}
	return s.Union(KeySet{signed: signed}), nil
}

// Union returns the keys of all sets.
func (s KeySet) Union(others ...KeySet) KeySet {
	envelopes := s.listEnvelopes()
	for _, other := range others {
		envelopes = append(envelopes, other.listEnvelopes()...)
	}
	slices.SortFunc(envelopes, bytes.Compare)
	return newKeySet(slices.Concat(slices.CompactFunc(envelopes, bytes.Equal)...))
}

// Select returns the subset with the key of id, which may be empty.
func (s KeySet) Select(id ID) KeySet {
	if index, exists := s.indexes[id]; exists {
		return newKeySet(slices.Clip(s.signed[index*SignedKeySize:][:SignedKeySize]))
	}
	return KeySet{}
}

// Contains reports whether s has the key of id.
func (s KeySet) Contains(id ID) bool {
	_, exists := s.indexes[id]
	return exists
}

// Keys returns the keys without their signatures.
func (s KeySet) Keys() (keys []Key) {
	for _, envelope := range s.listEnvelopes() {
		keys = append(keys, Key(envelope[ed25519.SignatureSize:]))
	}
	return keys
}

// Len returns the number of keys.
func (s KeySet) Len() int { return len(s.indexes) }

// Signed returns the bytes to store or send. The caller must not modify them.
func (s KeySet) Signed() []byte { return s.signed }

// Version is zero for the empty set, and higher for a larger set. It orders different sets of equal
// size too, so that one of two nodes always sends its set and the other answers with the union.
func (s KeySet) Version() uint64 { return uint64(s.Len())<<32 | uint64(crc32.ChecksumIEEE(s.signed)) }

func (s KeySet) listEnvelopes() [][]byte {
	return slices.Collect(slices.Chunk(s.signed, SignedKeySize))
}
