package catalog

import (
	"crypto/rand"
	"testing"

	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/identity"
)

type amendmentFixture struct {
	*testing.T
	authority *identity.Authority
	issuer    *identity.Issuer
}

func newAmendmentFixture(t *testing.T) amendmentFixture {
	authority, _ := identity.NewAuthority(rand.Reader)
	return amendmentFixture{t, authority, authority.NewIssuer(1)}
}

func newStamp(epoch, index uint32) changelog.Stamp {
	return changelog.Stamp{Position: changelog.Position{Epoch: epoch, Index: index}, ID: changelog.ID(index)}
}

func (f amendmentFixture) signBase(epoch, index uint32, edit func(*Catalog)) *Catalog {
	next := Catalog{MemberCount: 3, Entry: newStamp(epoch, index), ShopKey: ShopKey{f.issuer.PublicKey(), 1}, Groups: map[string]MemberSet{"jury": {1}}}
	next.Sequence = next.Entry.Position.Sequence()
	edit(&next)
	signed, err := Sign(f.authority, next)
	if err != nil {
		f.Fatal(err)
	}
	return signed
}

// amendBase revokes member 2, and replaces member 1 by 3 in the jury. Its change of the budget must have no effect.
func (f amendmentFixture) amendBase(base *Catalog, issuer *identity.Issuer, stamp changelog.Stamp) (*Catalog, error) {
	next := *Membership{Revoked: MemberSet{2}, Sets: map[string]SetChange{"jury": {Added: MemberSet{3}, Removed: MemberSet{1}}}}.ApplyTo(base)
	next.Budget = 1
	envelope, err := SignAmendment(issuer.PrivateKey(), base, next, stamp)
	if err != nil {
		f.Fatal(err)
	}
	amended, err := base.Amend(envelope)
	if err != nil {
		return nil, err
	}
	return Decode(f.authority.PublicKey(), amended.Signed())
}

func TestAmendmentChangesOnlyMembers(t *testing.T) {
	f := newAmendmentFixture(t)
	base := f.signBase(1, 5, func(*Catalog) {})
	amended, err := f.amendBase(base, f.issuer, newStamp(1, 6))
	if err != nil || !amended.IsRevoked(2) || amended.Groups["jury"][0] != 3 || amended.Budget != 0 || !amended.Supersedes(base) || !amended.Base().IsSame(base) {
		t.Errorf("actual %+v, %v, expected the base with a revocation and another jury", amended, err)
	}
	for name, test := range map[string]struct {
		issuer *identity.Issuer
		stamp  changelog.Stamp
	}{"another key": {f.authority.NewIssuer(2), newStamp(1, 6)}, "a later epoch": {f.issuer, newStamp(2, 6)}, "the same index": {f.issuer, newStamp(1, 5)}} {
		if _, err := f.amendBase(base, test.issuer, test.stamp); err == nil {
			t.Errorf("an amendment with %s is accepted", name)
		}
	}
	if _, err := f.signBase(1, 4, func(*Catalog) {}).Amend(amended.Signed()[len(amendedPrefix)+2+len(base.Signed()):]); err == nil {
		t.Error("the amendment of another catalog is accepted")
	}
}

func TestAmendmentOfAnEarlierCatalogUndoesNothing(t *testing.T) {
	f := newAmendmentFixture(t)
	forged, _ := f.amendBase(f.signBase(1, 5, func(*Catalog) {}), f.issuer, newStamp(1, 1000))
	later := f.signBase(1, 6, func(*Catalog) {})
	revoking := f.signBase(2, 7, func(next *Catalog) { next.RevokeShopKey(next.ShopKey) })
	if forged.Supersedes(later) || !revoking.Supersedes(forged) {
		t.Error("a member prefers the amendment to a later catalog of the operator")
	}
	holder := NewHolder(f.authority.PublicKey())
	if holder.Add(later); holder.Add(forged) && holder.Current() != later {
		t.Errorf("a server follows %s, expected %s", holder.Current().Describe(), later.Describe())
	}
}
