// Package catalog defines the one document that the operator signs for the
// whole swarm: the current packs, the servers, the budget and the revocations.
//
// Any node may pass a catalog on, because its signature and Supersedes decide
// whether it is accepted. A decoded Catalog is immutable; a Holder is
// safe for concurrent use.
package catalog

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/release"
	"pollen/internal/protocol/wire"
)

// MaxSize limits a signed catalog, in bytes. A set of members takes at most about one bit for each member that there is.
const MaxSize = wire.MaxDocumentBytes

// ErrTooLarge reports a catalog above MaxSize.
var ErrTooLarge = fmt.Errorf("more than the limit of %d", MaxSize)

// MaxDonorPercent limits Catalog.DonorPercent.
const MaxDonorPercent = 50

const signatureDomain = "catalog/1"

// Catalog is the operator's current description of the swarm.
type Catalog struct {
	// Sequence increases with every change.
	Sequence uint64 `cbor:"1,keyasint"`
	Name     string `cbor:"2,keyasint,omitempty"`
	// Manifest is nil until a pack is published.
	Manifest     *manifest.Header `cbor:"3,keyasint,omitempty"`
	Origins      []Origin         `cbor:"4,keyasint,omitempty"`
	Coordinators []string         `cbor:"5,keyasint,omitempty"`
	// Budget caps all origins together, in bytes per second. It is zero if the
	// operator states it in copies and has published no pack.
	Budget int64 `cbor:"6,keyasint,omitempty"`
	// AssistLimit caps what deadline assist spends in total, in bytes.
	AssistLimit int64 `cbor:"7,keyasint,omitempty"`
	// MemberCount counts the issued member numbers; it includes revoked members.
	MemberCount int       `cbor:"8,keyasint,omitempty"`
	Revoked     MemberSet `cbor:"9,keyasint,omitzero"`
	// LaterRanges holds the member numbers issued since the log may have lost
	// entries, as at a recovery. The other members are numbered from 1.
	LaterRanges []MemberRange `cbor:"10,keyasint,omitempty"`
	// UnlistedCount is the part of MemberCount whose ranges only the change log has.
	UnlistedCount int `cbor:"180,keyasint,omitempty"`
	// RecoveryCount grows with each recovery.
	RecoveryCount int `cbor:"181,keyasint,omitempty"`
	// MinPackVersion is above every version that may have been used before a recovery.
	MinPackVersion uint64 `cbor:"11,keyasint,omitempty"`
	// Order lists patterns of the files that members fetch first, for manifest.RankFiles.
	Order []string `cbor:"20,keyasint,omitempty"`
	// EgressLimit caps what all servers together ever send, in bytes. Zero is no limit.
	EgressLimit int64 `cbor:"12,keyasint,omitempty"`
	// EgressAccount is the ID of the first origin's account that counts against EgressLimit.
	EgressAccount string `cbor:"14,keyasint,omitempty"`
	// EgressStart belongs to EgressAccount, or else to FormerEgressAccount.
	EgressStart EgressStart `cbor:"101,keyasint,omitzero"`
	// BudgetRaiseTime, in Unix seconds, is when EgressLimit was introduced, or Budget was last raised under it.
	BudgetRaiseTime int64 `cbor:"17,keyasint,omitempty"`
	// FormerBudgets has the budgets under a total that have been replaced, ascending by End.
	FormerBudgets []FormerBudget `cbor:"19,keyasint,omitempty"`
	// FormerEgressAccount is the EgressAccount of a total that has been removed.
	FormerEgressAccount string `cbor:"18,keyasint,omitempty"`
	// PriorityMembers is ascending. Deadline assist serves them first.
	PriorityMembers []identity.MemberID `cbor:"13,keyasint,omitempty"`
	// DonorPercent caps what a member uploads in uneven swaps beyond what it receives, in
	// percent of the pack. Zero disables uneven swaps.
	DonorPercent uint8  `cbor:"21,keyasint,omitempty"`
	Notice       Notice `cbor:"22,keyasint,omitzero"`
	// MatchedRescuePercent is nil for DefaultMatchedRescuePercent.
	MatchedRescuePercent *uint8 `cbor:"150,keyasint,omitempty"`
	// Takedowns only grows, so that an index identifies one.
	Takedowns []Takedown `cbor:"30,keyasint,omitempty"`
	// Embargoes only grows, so that an index identifies one.
	Embargoes []Embargo `cbor:"31,keyasint,omitempty"`
	// Packs are the named packs, by name. Manifest and Order describe the default pack.
	Packs []Pack `cbor:"23,keyasint,omitempty"`
	// Groups are the audiences of packs that are not for everybody.
	Groups map[string]MemberSet `cbor:"24,keyasint,omitempty"`
	// RevokedKeys has the server keys that no node accepts any more.
	RevokedKeys []identity.DeviceKey `cbor:"15,keyasint,omitempty"`
	// ShopKey is zero while none is in force. FormerShopKeys has the revoked ones, whose invitations are valid unless RevokedKeys has them too.
	ShopKey        ShopKey              `cbor:"182,keyasint,omitzero"`
	FormerShopKeys []identity.DeviceKey `cbor:"183,keyasint,omitempty"`
	// ServerNames has, by address, the name of each origin and coordinator whose name is not its address.
	ServerNames map[string]string `cbor:"100,keyasint,omitempty"`
	// ShareChanges is ascending by FormerSequence.
	ShareChanges []ShareChange `cbor:"16,keyasint,omitempty"`
	// SignedRollout is empty until the operator offers members a build. GetRollout has its contents.
	SignedRollout []byte `cbor:"260,keyasint,omitempty"`
	// Entry is the entry of the change log that carries the catalog. It is zero in a catalog from before the log.
	Entry changelog.Stamp `cbor:"70,keyasint,omitzero"`

	signed  []byte
	rollout *release.Rollout
	// published is nil, unless the change log has changed the members since signed.
	published *Catalog
	// base is nil, unless signed has an amendment.
	base *Catalog
}

// Origin is one origin server and its fixed fraction of the budget.
type Origin struct {
	Address string  `cbor:"1,keyasint"`
	Share   float64 `cbor:"2,keyasint"`
}

// Sign returns a signed copy of catalog.
func Sign(authority *identity.Authority, catalog Catalog) (*Catalog, error) {
	catalog.unlistSmallRanges()
	encoder, _ := cbor.EncOptions{Sort: cbor.SortBytewiseLexical}.EncMode() // The options are valid.
	payload, err := encoder.Marshal(catalog)
	if err != nil {
		return nil, fmt.Errorf("encode catalog: %w", err)
	}
	return Decode(authority.PublicKey(), authority.Sign(signatureDomain, payload))
}

// Decode verifies and parses a signed catalog. It does not keep signed.
func Decode(operatorKey ed25519.PublicKey, signed []byte) (*Catalog, error) {
	if len(signed) > MaxSize {
		return nil, fmt.Errorf("catalog has %d bytes, %w", len(signed), ErrTooLarge)
	}
	signed, amendment := splitAmended(signed)
	payload, err := identity.Verify(operatorKey, signatureDomain, signed)
	if err != nil {
		return nil, err
	}
	catalog := &Catalog{signed: slices.Clone(signed)}
	err = cbor.Unmarshal(payload, catalog)
	if err == nil {
		err = catalog.validate()
	}
	if err == nil && len(catalog.SignedRollout) > 0 {
		catalog.rollout, err = release.DecodeRollout(operatorKey, catalog.SignedRollout)
	}
	if err != nil {
		return nil, fmt.Errorf("decode catalog: %w", err)
	}
	if amendment != nil {
		return catalog.Amend(amendment)
	}
	return catalog, nil
}

func (c *Catalog) validate() error {
	isNegative := func(numbers MemberRange) bool { return numbers.Count < 0 }
	if min(c.Budget, c.AssistLimit, int64(c.UnlistedCount), c.EgressLimit, c.EgressStart.SpentBytes, c.EgressStart.AssistBytes) < 0 || slices.ContainsFunc(c.ListMemberRanges(), isNegative) {
		return errors.New("budget, assist limit, egress limit or member count is negative")
	}
	if !slices.IsSorted(c.Revoked) || !slices.IsSorted(c.PriorityMembers) {
		return errors.New("revoked members or priority members are not in ascending order")
	}
	if c.DonorPercent > MaxDonorPercent {
		return fmt.Errorf("donor percent is %d, more than the limit of %d", c.DonorPercent, MaxDonorPercent)
	}
	if _, err := c.Notice.Validate(); err != nil {
		return err
	}
	if err := cmp.Or(manifest.CheckOrder(c.Order), c.validatePacks()); err != nil {
		return err
	}
	if c.Manifest != nil {
		return c.Manifest.Validate()
	}
	return nil
}

// Signed returns the bytes to store or send. The caller must not modify them.
func (c *Catalog) Signed() []byte { return c.signed }

// Published returns what Signed encodes, which is what members follow. On a server, c also has the members that have been
// invited since, and the Sequence and Entry of the last such invitation.
func (c *Catalog) Published() *Catalog {
	if c == nil || c.published == nil {
		return c
	}
	return c.published
}

// IsRevoked reports whether the operator has revoked member. A nil catalog
// revokes nobody.
func (c *Catalog) IsRevoked(member identity.MemberID) bool {
	return c != nil && c.Revoked.Contains(member)
}

// IsKeyRevoked reports whether the operator has revoked a server's key. A nil catalog revokes none.
func (c *Catalog) IsKeyRevoked(key identity.DeviceKey) bool {
	return c != nil && slices.Contains(c.RevokedKeys, key)
}

// HasPriority reports whether member is one of PriorityMembers.
func (c *Catalog) HasPriority(member identity.MemberID) bool {
	return MemberSet(c.PriorityMembers).Contains(member)
}

// PackVersion returns the manifest's version, or 0 if there is none.
func (c *Catalog) PackVersion() uint64 {
	if c == nil || c.Manifest == nil {
		return 0
	}
	return c.Manifest.Version
}

// NextPackVersion returns the version of the next correction.
func (c *Catalog) NextPackVersion() uint64 { return max(c.NewestVersion()+1, c.MinPackVersion) }

// Describe returns a phrase by which the operator can tell two catalogs apart.
func (c *Catalog) Describe() string {
	pack := "no pack"
	if c.Manifest != nil {
		pack = fmt.Sprintf("version %d with root %x", c.Manifest.Version, c.Manifest.Root[:4])
	}
	if len(c.Packs) > 0 {
		pack = fmt.Sprintf("%d packs up to version %d", len(c.ListPacks()), c.NewestVersion())
	}
	return fmt.Sprintf("catalog %d (%s, %d members, %d revoked)", c.Sequence, pack, c.MemberCount, len(c.Revoked))
}
