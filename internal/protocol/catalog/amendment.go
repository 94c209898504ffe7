package catalog

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/crypto/cryptobyte"

	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/identity"
)

// An amended catalog is amendedPrefix, the size of the operator's catalog in 2 bytes, that catalog, and the shop's envelope of an amendment.
// If the size needs more, it has 4 bytes after largeAmendedPrefix.
const (
	amendedPrefix      = "\x00pollen amended 1\n"
	largeAmendedPrefix = "\x00pollen amended 2\n"
	amendmentDomain    = "amendment/1"
)

// ShopKey names the key of the ticket shop. It may invite members and amend the catalog.
type ShopKey struct {
	PublicKey identity.DeviceKey `cbor:"1,keyasint"`
	// Nonce is the argument of identity.Authority.NewIssuer.
	Nonce uint64 `cbor:"2,keyasint"`
}

// amendment has every change of members since the operator's catalog. It can change nothing else.
type amendment struct {
	Base          changelog.Stamp `cbor:"1,keyasint"`
	Entry         changelog.Stamp `cbor:"2,keyasint"`
	MemberCount   int             `cbor:"3,keyasint"`
	UnlistedCount int             `cbor:"4,keyasint,omitempty"`
	LaterRanges   []MemberRange   `cbor:"5,keyasint,omitempty"`
	Revoked       MemberSet       `cbor:"6,keyasint,omitzero"`
	// Sets is that of Membership.
	Sets map[string]SetChange `cbor:"7,keyasint,omitempty"`
}

// Base returns the catalog that the operator has signed, without the shop's amendment and later invitations.
func (c *Catalog) Base() *Catalog {
	if c = c.Published(); c == nil || c.base == nil {
		return c
	}
	return c.base
}

// SignAmendment returns the envelope for Amend that gives members the membership of next, which is an edited copy of current,
// in the entry with stamp. Such a copy may be its own Base.
func SignAmendment(shopKey ed25519.PrivateKey, current *Catalog, next Catalog, stamp changelog.Stamp) ([]byte, error) {
	base := current.Base()
	change := DiffMembership(base, &next)
	next.unlistSmallRanges()
	payload, err := cbor.Marshal(amendment{base.Entry, stamp, next.MemberCount, next.UnlistedCount, next.LaterRanges, change.Revoked, change.Sets})
	if err != nil {
		return nil, fmt.Errorf("encode an amendment: %w", err)
	}
	return identity.Sign(shopKey, amendmentDomain, payload), nil
}

// Amend verifies envelope, and returns Base with that amendment.
func (c *Catalog) Amend(envelope []byte) (*Catalog, error) {
	base := c.Base()
	signed := joinAmended(base.signed, envelope)
	if len(signed) > MaxSize {
		return nil, fmt.Errorf("catalog has %d bytes, %w", len(signed), ErrTooLarge)
	}
	if base.ShopKey == (ShopKey{}) {
		return nil, errors.New("the catalog has no shop key, so it cannot be amended")
	}
	payload, err := identity.Verify(base.ShopKey.PublicKey[:], amendmentDomain, envelope)
	if err != nil {
		return nil, err
	}
	var change amendment
	if err := cbor.Unmarshal(payload, &change); err != nil {
		return nil, fmt.Errorf("decode an amendment: %w", err)
	}
	// Within its epoch, an amendment cannot outrank the catalog that revokes its key.
	if position := change.Entry.Position; change.Base != base.Entry || position.Epoch != base.Entry.Position.Epoch || position.Index <= base.Entry.Position.Index {
		return nil, fmt.Errorf("the amendment of entry %v does not follow the catalog of entry %v", position, base.Entry.Position)
	}
	next := *Membership{Revoked: change.Revoked, Sets: change.Sets}.ApplyTo(base)
	next.MemberCount, next.UnlistedCount, next.LaterRanges = change.MemberCount, change.UnlistedCount, change.LaterRanges
	next.Entry, next.Sequence, next.signed, next.published, next.base = change.Entry, change.Entry.Position.Sequence(), signed, nil, base
	if err := next.validate(); err != nil {
		return nil, fmt.Errorf("decode an amendment: %w", err)
	}
	return &next, nil
}

// GetAmendment returns the envelope of Published, or nil if that has no amendment.
func (c *Catalog) GetAmendment() []byte {
	_, envelope := splitAmended(c.Published().signed)
	return envelope
}

func joinAmended(base, envelope []byte) []byte {
	if len(base) > math.MaxUint16 {
		return slices.Concat(binary.BigEndian.AppendUint32([]byte(largeAmendedPrefix), uint32(len(base))), base, envelope)
	}
	return slices.Concat(binary.BigEndian.AppendUint16([]byte(amendedPrefix), uint16(len(base))), base, envelope)
}

// splitAmended returns a nil envelope for a catalog without an amendment.
func splitAmended(signed []byte) (base, envelope []byte) {
	input, size := cryptobyte.String(signed), uint32(0)
	switch {
	case bytes.HasPrefix(signed, []byte(amendedPrefix)):
		input.Skip(len(amendedPrefix))
		input.ReadUint16LengthPrefixed((*cryptobyte.String)(&base))
	case bytes.HasPrefix(signed, []byte(largeAmendedPrefix)):
		input.Skip(len(largeAmendedPrefix))
		input.ReadUint32(&size)
		input.ReadBytes(&base, int(size))
	}
	if len(base) == 0 || input.Empty() {
		return signed, nil
	}
	return base, input
}

// WithPublished returns c, whose members published must have, with published as its Published.
func (c *Catalog) WithPublished(published *Catalog) *Catalog {
	next := *c
	next.signed, next.published = published.signed, published
	return &next
}

// RevokeShopKey revokes key, unless it is zero. c must be a shallow copy that has yet to be signed.
func (c *Catalog) RevokeShopKey(key ShopKey) {
	if key != (ShopKey{}) && !slices.Contains(c.FormerShopKeys, key.PublicKey) {
		c.FormerShopKeys = append(slices.Clip(c.FormerShopKeys), key.PublicKey)
	}
	if c.ShopKey.PublicKey == key.PublicKey {
		c.ShopKey = ShopKey{}
	}
}

// removeAmendmentRevokedBy returns Base if newer has revoked the key that has amended c, and otherwise c.
func (c *Catalog) removeAmendmentRevokedBy(newer *Catalog) *Catalog {
	if c.Published() != c.Base() && slices.Contains(newer.FormerShopKeys, c.ShopKey.PublicKey) {
		return c.Base()
	}
	return c
}
