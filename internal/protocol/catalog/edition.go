package catalog

import (
	"fmt"
	"slices"
	"strings"

	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/merkle"
)

// Edition marks a named pack as the same programme as another pack, its full pack, at a lower bitrate.
type Edition struct {
	// FullName is the Pack.Name of the full pack.
	FullName string `cbor:"1,keyasint,omitempty"`
	// FullRoot is the root of the version of the full pack against which the edition's files were checked. Under any
	// other root the edition is suspended, because it may have a film that is withdrawn or belongs to another audience.
	FullRoot merkle.Hash `cbor:"2,keyasint"`
}

const defaultEditionName, editionNameSuffix = "Smaller edition", " (smaller edition)"

// IsEditionName reports whether a file system would take name for a result of FormatEditionName.
func IsEditionName(name string) bool {
	return manifest.IsSameName(name, defaultEditionName) || strings.HasSuffix(manifest.FoldPath(name), editionNameSuffix)
}

// FormatEditionName returns the Pack.Name of the edition of the pack called fullName.
func FormatEditionName(fullName string) string {
	if fullName == "" {
		return defaultEditionName
	}
	return fullName + editionNameSuffix
}

// IsEdition reports whether p is the smaller edition of another pack.
func (p Pack) IsEdition() bool { return p.Edition != nil }

// ListFullPacks is ListPacks without the editions.
func (c *Catalog) ListFullPacks() []Pack { return slices.DeleteFunc(c.ListPacks(), Pack.IsEdition) }

// FindEdition returns the edition of the pack called fullName, which may be suspended, or the zero Pack and false.
func (c *Catalog) FindEdition(fullName string) (Pack, bool) {
	return c.findPack(func(pack Pack) bool { return pack.IsEdition() && pack.Edition.FullName == fullName })
}

// IsSuspended reports whether pack is an edition that was not checked against the current version of its full pack. Its audience is then empty.
func (c *Catalog) IsSuspended(pack Pack) bool {
	if !pack.IsEdition() {
		return false
	}
	if pack.Edition.FullName == "" {
		return c.Manifest == nil || c.Manifest.Root != pack.Edition.FullRoot
	}
	return !slices.ContainsFunc(c.Packs, func(full Pack) bool {
		return full.Name == pack.Edition.FullName && full.Manifest.Root == pack.Edition.FullRoot
	})
}

// SuspendEditions suspends each edition until it is published again. c must be a shallow copy that has yet to be signed.
func (c *Catalog) SuspendEditions() {
	for _, pack := range c.Packs {
		if pack.IsEdition() {
			pack.Edition = &Edition{FullName: pack.Edition.FullName}
			c.SetPack(pack)
		}
	}
}

// AlignEditions gives each edition the group and the deadline of its full pack, and its order unless it has one.
// c must be a shallow copy that has yet to be signed.
func (c *Catalog) AlignEditions() {
	for _, full := range c.ListFullPacks() {
		edition, exists := c.FindEdition(full.Name)
		if !exists {
			continue
		}
		if edition.Group = full.Group; len(edition.Order) == 0 {
			edition.Order = full.Order
		}
		if header := &edition.Manifest; !header.Deadline.Equal(full.Manifest.Deadline) {
			header.Published, header.Deadline = full.Manifest.Published, full.Manifest.Deadline
		}
		c.SetPack(edition)
	}
}

func (c *Catalog) validateEdition(pack Pack) error {
	if !pack.IsEdition() {
		return nil
	}
	if full, exists := c.FindPack(pack.Edition.FullName); !exists || full.IsEdition() || full.Group != pack.Group {
		return fmt.Errorf("edition %q of group %q has no full pack %q with that group", pack.Name, pack.Group, pack.Edition.FullName)
	}
	return nil
}
