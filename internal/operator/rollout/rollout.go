// Package rollout has the operator's commands that offer members a release of Pollen.
package rollout

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"pollen/internal/operator"
	"pollen/internal/operator/builds"
	"pollen/internal/protocol/release"
)

// Publish offers the builds in releaseDirectory, which releaseKey must have signed, to percent of the members.
func Publish(ctx context.Context, directory *operator.Directory, releaseDirectory string, releaseKey ed25519.PublicKey, percent uint8) error {
	if _, err := directory.LoadAuthority(); err != nil {
		return err
	}
	// Another publication would delete the imported builds before they are offered.
	lock, err := directory.WaitForLock(filepath.Join(directory.Path, operator.PrivateDirectoryName, builds.DirectoryName+".lock"))
	if err != nil {
		return err
	}
	defer lock.Close()
	offers, err := builds.Import(ctx, directory.Path, releaseDirectory, releaseKey, time.Now())
	if err == nil {
		err = Edit(directory, func(next *release.Rollout) error {
			err := checkVersionUnused(next, offers)
			*next = release.Rollout{Offers: offers, Percent: percent}
			return err
		})
	}
	if err != nil {
		return err
	}
	return builds.RemoveOthers(directory.Path, directory.Catalog().GetRollout())
}

// checkVersionUnused refuses other contents under the current version, which members that run it or failed to start it would never get.
func checkVersionUnused(current *release.Rollout, offers []release.Offer) error {
	for _, offer := range offers {
		if former := current.FindOffer(offer.Build.Platform); former != nil && former.Build.Version == offer.Build.Version && former.Build.SHA256 != offer.Build.SHA256 {
			return fmt.Errorf("another build for %s was published as version %s; give this one a higher version", offer.Build.Platform, offer.Build.Version)
		}
	}
	return nil
}

// Edit signs what change makes of a copy of the rollout, which is zero before the first. change must not modify the elements of Offers.
func Edit(directory *operator.Directory, change func(next *release.Rollout) error) error {
	return directory.Update(func(t *operator.Transaction) error {
		var next release.Rollout
		if current := t.Catalog.GetRollout(); current != nil {
			next = *current
		}
		if err := change(&next); err != nil {
			return err
		}
		if len(next.Offers) == 0 {
			return errors.New(`no release is published; run "pollen update publish" first`)
		}
		next.Time = max(time.Now().UnixMilli(), t.Catalog.GetRollout().GetTime()+1)
		signed, err := release.SignRollout(t.Authority, next)
		if err == nil {
			t.Catalog.SetRollout(signed)
		}
		return err
	})
}
