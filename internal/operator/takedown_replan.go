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

// replanTakedowns makes each pending takedown cover what is at its paths, and nothing that is published elsewhere. An applied one
// with MayLackFiles can only gain files. unstored has the version that is being published, which it refuses if it cannot tell.
func (d *Directory) replanTakedowns(authority *identity.Authority, next *catalog.Catalog, now time.Time, unstored ...packRecord) error {
	needsPlan := func(takedown catalog.Takedown) bool {
		if takedown.IsDue(now) {
			return takedown.MayLackFiles && len(next.Takedowns) < catalog.MaxTakedownCount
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
		if !needsPlan(takedown) || target.isApplied && (target.paths == nil || len(lostVersions) > 0) {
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
		earlier := targets.listDue(next.Takedowns, now, time.Unix(takedown.Time, 0))
		if target.isApplied {
			completed := completeAppliedTakedown(histories, target, earlier)
			targets[completed.ID] = target
			replaceTakedown(next, index, completed, now)
			continue
		}
		plan, isNeeded := planTakedown(histories, target, earlier)
		digests := plan.appendDigests(takedown.Digests)
		next.Takedowns[index].MayLackFiles = takedown.MayLackFiles && len(lostVersions) > 0
		if len(lostVersions) > 0 && len(digests) > len(takedown.Digests) { // A lost version may need the added contents.
			if canWait {
				return fmt.Errorf("this version has files of the scheduled takedown %d; %w", index+1, newLostVersionError(lostVersions))
			}
			digests, next.Takedowns[index].MayLackFiles = takedown.Digests, takedown.MayLackFiles || addsVersion
		}
		setDigests(next, index, digests, func(digest manifest.Digest) bool { return isNeeded[digest] })
	}
	return checkTakedownLimits(next.Takedowns)
}

// replaceTakedown stores replacement at index if it has the same ID. Otherwise it cancels that takedown and appends replacement.
func replaceTakedown(next *catalog.Catalog, index int, replacement catalog.Takedown, now time.Time) {
	former := next.Takedowns[index]
	if replacement.ID == former.ID {
		next.Takedowns[index] = replacement
		return
	}
	next.Takedowns[index] = catalog.Takedown{ID: former.ID}
	next.Takedowns = append(next.Takedowns, replacement)
	next.Takedowns[index].CoveringMask = catalog.FindCoveringMask(next.Takedowns, former.Digests, now)
}

// completeAppliedTakedown returns target.signed with the contents that were first published at its paths between its signing and its
// time, and recomputes MayLackFiles. It changes nothing if other contents at the paths may have been published before it applied.
func completeAppliedTakedown(histories []*fileHistory, target takedownTarget, earlier []takedownTarget) catalog.Takedown {
	pendingTarget := target
	pendingTarget.isApplied = false
	candidates, _ := planTakedown(histories, pendingTarget, earlier)
	applied, _ := planTakedown(histories, target, earlier)
	mayBeSpared, mayBeEarlier := map[manifest.Digest]bool{}, map[manifest.Digest]bool{}
	for _, history := range histories {
		for _, revision := range history.revisions {
			if revision.version <= target.version {
				mayBeSpared[revision.publicDigest] = true
			}
			if target.signed.Time == 0 || revision.followsLostVersion || !target.precedes(revision) {
				mayBeEarlier[revision.publicDigest] = true
			}
		}
	}
	completed, selector := target.signed, newFileSelector(target)
	// No record shows what a replaced lost version had at the paths, and members may retain it.
	completed.MayLackFiles = slices.ContainsFunc(histories, func(history *fileHistory) bool {
		return history.replacementVersion > target.version && selector.overlapsPack(history.revisions[0].packName)
	})
	var additions TakedownPlan
	for _, digest := range candidates.digests {
		if slices.Contains(completed.Digests, digest) {
			continue
		}
		if slices.Contains(applied.digests, digest) && !mayBeSpared[digest] {
			additions.digests = append(additions.digests, digest)
		} else if mayBeEarlier[digest] {
			return target.signed
		}
	}
	if len(additions.digests) > 0 { // Members may have confirmed its ID without the added files.
		completed.ID, completed.Digests = rand.Uint32(), additions.appendDigests(completed.Digests)
	}
	return completed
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
