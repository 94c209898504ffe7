package catalog

import (
	"cmp"
	"fmt"
	"slices"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
)

// MaxPackCount limits the named packs.
const MaxPackCount = 32

// Pack is the current version of one pack. All packs draw their versions from one sequence,
// so a version number, like a ContentID, identifies the pack too.
type Pack struct {
	// Name is empty for the default pack. Any other is in the subdirectory Name of a member's output.
	Name     string          `cbor:"1,keyasint"`
	Manifest manifest.Header `cbor:"2,keyasint"`
	// Order lists patterns of the files that members fetch first, for manifest.RankFiles.
	Order []string `cbor:"3,keyasint,omitempty"`
	// Group names the audience in Catalog.Groups. It is empty for everybody.
	Group string `cbor:"4,keyasint,omitempty"`
	// Edition is nil unless this is the smaller edition of another pack.
	Edition *Edition `cbor:"246,keyasint,omitempty"`
	// IsBuild marks a result of Catalog.ListBuildPacks.
	IsBuild bool `cbor:"-"`
}

// ListPacks returns every published pack, the default one included, earliest deadline first. c may be nil.
func (c *Catalog) ListPacks() []Pack {
	if c == nil {
		return nil
	}
	packs := slices.Clone(c.Packs)
	if c.Manifest != nil {
		packs = append(packs, Pack{Manifest: *c.Manifest, Order: c.Order})
	}
	slices.SortFunc(packs, func(left, right Pack) int {
		return cmp.Or(left.Manifest.Deadline.Compare(right.Manifest.Deadline), cmp.Compare(left.Name, right.Name))
	})
	return packs
}

// ListPacksOf is ListFullPacks without the packs whose audience lacks member.
func (c *Catalog) ListPacksOf(member identity.MemberID) []Pack {
	return slices.DeleteFunc(c.ListFullPacks(), func(pack Pack) bool { return !c.IsInAudience(pack, member) })
}

// FindPack returns the pack called name, or the zero Pack and false.
func (c *Catalog) FindPack(name string) (Pack, bool) {
	return c.findPack(func(pack Pack) bool { return pack.Name == name })
}

// FindContent returns the pack whose current version has contentID, or the zero Pack and false.
func (c *Catalog) FindContent(contentID uint64) (Pack, bool) {
	return c.findPack(func(pack Pack) bool { return pack.Manifest.ContentID() == contentID })
}

func (c *Catalog) findPack(isMatch func(Pack) bool) (Pack, bool) {
	packs := c.ListPacks()
	if index := slices.IndexFunc(packs, isMatch); index >= 0 {
		return packs[index], true
	}
	return Pack{}, false
}

// SetPack adds pack or replaces the one of its name. c must be a shallow copy that has yet to be signed.
func (c *Catalog) SetPack(pack Pack) {
	if pack.Name == "" {
		c.Manifest, c.Order = &pack.Manifest, pack.Order
		return
	}
	c.Packs = append(slices.DeleteFunc(slices.Clone(c.Packs), func(other Pack) bool { return other.Name == pack.Name }), pack)
	slices.SortFunc(c.Packs, func(left, right Pack) int { return cmp.Compare(left.Name, right.Name) })
}

// IsInAudience reports whether member may have pack. It does not consider revocations.
func (c *Catalog) IsInAudience(pack Pack, member identity.MemberID) bool {
	if c.IsSuspended(pack) {
		return false
	}
	return pack.Group == "" || c.Groups[pack.Group].Contains(member)
}

// CountAudience returns the number of unrevoked members that may have pack.
func (c *Catalog) CountAudience(pack Pack) int {
	if c.IsSuspended(pack) {
		return 0
	}
	if pack.Group == "" {
		return max(c.MemberCount-len(c.Revoked), 0)
	}
	return len(slices.DeleteFunc(slices.Clone(c.Groups[pack.Group]), c.IsRevoked))
}

// NewestVersion returns the highest version of any pack, or 0.
func (c *Catalog) NewestVersion() (version uint64) {
	for _, pack := range c.ListPacks() {
		version = max(version, pack.Manifest.Version)
	}
	return version
}

// TotalPackSize returns the size of one copy of all packs. It omits editions, so that publishing one raises no limit that is stated in copies.
func (c *Catalog) TotalPackSize() (size int64) {
	for _, pack := range c.ListFullPacks() {
		size += pack.Manifest.TotalSize
	}
	return size
}

// hasVersion reports whether c has pack's version or a later one.
func (c *Catalog) hasVersion(pack Pack) bool {
	own, _ := c.FindPack(pack.Name)
	return own.Manifest.Version >= pack.Manifest.Version
}

func (c *Catalog) validatePacks() error {
	if len(c.Packs) > MaxPackCount {
		return fmt.Errorf("there are %d named packs, more than the limit of %d", len(c.Packs), MaxPackCount)
	}
	for _, pack := range c.Packs {
		if pack.Group != "" && len(pack.Order) > 0 {
			return fmt.Errorf("pack %q is for a group, so it can have no order: every member could read the names in it", pack.Name)
		}
		if err := cmp.Or(manifest.CheckPackName(pack.Name), manifest.CheckOrder(pack.Order), pack.Manifest.Validate(), c.validateEdition(pack)); err != nil {
			return err
		}
	}
	for name, members := range c.Groups {
		if !slices.IsSorted(members) {
			return fmt.Errorf("the members of group %q are not in ascending order", name)
		}
	}
	return nil
}
