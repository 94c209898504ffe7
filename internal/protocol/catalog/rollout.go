package catalog

import (
	"fmt"

	"pollen/internal/protocol/release"
)

// GetRollout returns the decoded SignedRollout, or nil if there is none. c may be nil.
func (c *Catalog) GetRollout() *release.Rollout {
	if c == nil {
		return nil
	}
	return c.rollout
}

// SetRollout replaces the rollout. c must be a shallow copy that has yet to be signed.
func (c *Catalog) SetRollout(rollout *release.Rollout) {
	c.SignedRollout, c.rollout = rollout.Signed(), rollout
}

// ListBuildPacks returns each build of the rollout as a pack for everybody, whose name no published pack can have.
func (c *Catalog) ListBuildPacks() (packs []Pack) {
	for _, offer := range c.GetRollout().ListOffers() {
		packs = append(packs, Pack{Name: fmt.Sprintf("%s/%s", offer.Build.Version, offer.Build.Platform), Manifest: offer.Manifest, IsBuild: true})
	}
	return packs
}
