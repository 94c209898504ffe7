package operator

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"pollen/internal/operator/config"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
)

// replanTakedowns makes each scheduled or incomplete takedown cover what is at its paths until its time, and nothing that is
// published elsewhere. unstored has the version that is being published, which it refuses if it cannot tell.
func (d *Directory) replanTakedowns(authority *identity.Authority, next *catalog.Catalog, now time.Time, unstored ...packRecord) error {
	needsPlan := func(takedown catalog.Takedown) bool {
		if takedown.IsDue(now) {
			return takedown.MayLackFiles && takedown.SealedTarget != nil && len(next.Takedowns) < catalog.MaxTakedownCount
		}
		return len(takedown.Digests) > 0
	}
	if !slices.ContainsFunc(next.Takedowns, needsPlan) {
		return checkTakedownLimits(next.Takedowns)
	}
	targets, err := d.loadTakedownTargets()
	if err != nil {
		return err
	}
	histories, lostVersions, _ := d.loadFileHistories(authority, next, unstored...) // The digests of a damaged version stay in the takedown.
	addsVersion := next.NewestVersion() > d.Catalog().NewestVersion()
	// No takedown can be planned until every lost version is replaced, so a replacement cannot wait for that.
	canWait := addsVersion && !slices.ContainsFunc(unstored, d.replacesLostVersion)
	next.Takedowns = slices.Clone(next.Takedowns)
	for index, takedown := range next.Takedowns {
		target := targets.find(takedown, now)
		if !needsPlan(takedown) {
			continue
		}
		if target.paths == nil {
			if canWait {
				return fmt.Errorf("this directory has lost the paths of the scheduled takedown %d, which therefore would not cover this version; %s",
					index+1, describeRepetition(index+1, takedown))
			}
			next.Takedowns[index].MayLackFiles = takedown.MayLackFiles || addsVersion
			continue
		}
		plan, isNeeded := planTakedown(histories, target, targets.listDue(next.Takedowns, now, time.Unix(takedown.Time, 0)))
		digests := plan.appendDigests(takedown.Digests)
		if len(lostVersions) > 0 && len(digests) > len(takedown.Digests) { // A lost version may need the added contents.
			if canWait || addsVersion && plan.addsFileOfVersion(histories, next.NewestVersion()) {
				return fmt.Errorf("this version has files of the scheduled takedown %d; %w", index+1, newLostVersionError(lostVersions))
			}
			digests = takedown.Digests
		}
		setDigests(next, index, digests, func(digest manifest.Digest) bool { return isNeeded[digest] })
		next.Takedowns[index].MayLackFiles = takedown.MayLackFiles && len(lostVersions) > 0
		if target.isApplied && len(digests) > len(takedown.Digests) { // Members may have confirmed its ID without the added files.
			replacement := next.Takedowns[index]
			replacement.ID = rand.Uint32()
			next.Takedowns[index], targets[replacement.ID] = catalog.Takedown{ID: takedown.ID}, target
			next.Takedowns = append(next.Takedowns, replacement)
			next.Takedowns[index].CoveringMask = catalog.FindCoveringMask(next.Takedowns, takedown.Digests, now)
		}
	}
	return checkTakedownLimits(next.Takedowns)
}

// replacesLostVersion reports whether the directory lacks the record of the version that record follows.
func (d *Directory) replacesLostVersion(record packRecord) bool {
	pack, _ := d.Catalog().FindPack(record.PackName)
	stored, err := d.readPackRecord(pack.Manifest.Version)
	return pack.Manifest.Version > 0 && (err != nil || stored.Header.ContentID() != pack.Manifest.ContentID())
}

// describeRepetition says how to replace a pending takedown whose paths are lost.
func describeRepetition(number int, takedown catalog.Takedown) string {
	return fmt.Sprintf(`repeat "pollen takedown" with those paths and --at "%v", and use --cancel %d`, config.Instant(takedown.Time), number)
}
