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
// with MayLackFiles goes to completeAppliedTakedown. unstored has the version that is being published, which it refuses if it cannot tell.
func (d *Directory) replanTakedowns(t *transaction, now time.Time, unstored ...packRecord) error {
	authority, next := t.authority, t.Catalog
	needsPlan := func(takedown catalog.Takedown) bool {
		if takedown.IsDue(now) {
			return takedown.MayLackFiles && len(next.Takedowns) < catalog.MaxTakedownCount
		}
		return len(takedown.Digests) > 0
	}
	if !slices.ContainsFunc(next.Takedowns, needsPlan) {
		return checkTakedownLimits(next.Takedowns)
	}
	targets, err := d.readTakedownTargets(next.Takedowns, t.FindTakedownTarget)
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
			replaceTakedown(next, index, spareMissedCopies(completed, histories, target, earlier), now)
			continue
		}
		plan, isNeeded := planTakedown(histories, target, earlier)
		digests := plan.appendDigests(takedown.Digests)
		next.Takedowns[index].MayLackFiles = takedown.MayLackFiles && (len(lostVersions) > 0 || mayOmitRenamedCut(histories, target))
		if len(lostVersions) > 0 && len(digests) > len(takedown.Digests) { // A lost version may need the added contents.
			if canWait {
				return fmt.Errorf("this version has files of the scheduled takedown %d; %w", index+1, newLostVersionError(lostVersions))
			}
			digests, next.Takedowns[index].MayLackFiles = takedown.Digests, takedown.MayLackFiles || addsVersion
		}
		next.Takedowns[index].OmitsLaterFiles = takedown.OmitsLaterFiles && len(lostVersions) > 0
		next.Takedowns[index].Digests = filterDigests(digests, func(digest manifest.Digest) bool { return isNeeded[digest] })
	}
	recordTakedownSizes(next.Takedowns, histories)
	return checkTakedownLimits(next.Takedowns)
}

// markOmittedFiles sets OmitsLaterFiles of each scheduled takedown that would get more digests from record if it were not due at now.
// Nothing shows here whether now is right, because the servers may share this machine's clock.
func (d *Directory) markOmittedFiles(authority *identity.Authority, next *catalog.Catalog, now time.Time, record packRecord) {
	needsCheck := func(takedown catalog.Takedown) bool {
		return takedown.Time != 0 && takedown.IsDue(now) && !takedown.OmitsLaterFiles
	}
	if next.NewestVersion() == d.Catalog().NewestVersion() || !slices.ContainsFunc(next.Takedowns, needsCheck) {
		return
	}
	targets, _ := d.loadTakedownTargets() // The paths in a damaged table count as lost.
	histories, _, _ := d.loadFileHistories(authority, next, record)
	next.Takedowns = slices.Clone(next.Takedowns)
	for index, takedown := range next.Takedowns {
		if needsCheck(takedown) {
			pendingTime := time.Unix(takedown.Time-1, 0)
			target := targets.find(takedown, pendingTime)
			plan, _ := planTakedown(histories, target, targets.listDue(next.Takedowns, pendingTime, time.Unix(takedown.Time, 0)))
			next.Takedowns[index].OmitsLaterFiles = target.paths == nil || len(plan.appendDigests(takedown.Digests)) > len(takedown.Digests)
		}
	}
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
	completed.MayLackFiles = mayOmitRenamedCut(histories, pendingTarget) || slices.ContainsFunc(histories, func(history *fileHistory) bool {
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

// mayOmitRenamedCut reports whether lost versions may have given a file of target, which must be pending, other contents and a path outside it.
func mayOmitRenamedCut(histories []*fileHistory, target takedownTarget) bool {
	selector, isChecked := newFileSelector(target), map[*fileHistory]bool{}
	return slices.ContainsFunc(histories, func(history *fileHistory) bool {
		successors := history.possibleSuccessors
		if len(successors) == 0 || isChecked[successors[0]] || !selector.selects(history) {
			return false
		}
		isChecked[successors[0]] = true // The files that left in one version share the slice.
		return slices.ContainsFunc(successors, func(successor *fileHistory) bool { return !selector.selects(successor) })
	})
}

// spareMissedCopies returns the applied takedown without the contents that a lost version may have copied to a path outside target
// and earlier. Members then keep a file that the operator saw listed as deleted, so the result has MayLackFiles.
func spareMissedCopies(takedown catalog.Takedown, histories []*fileHistory, target takedownTarget, earlier []takedownTarget) catalog.Takedown {
	applied, _ := planTakedown(histories, target, earlier)
	pending := append([]takedownTarget{target}, earlier...)
	for index := range pending {
		pending[index].isApplied = false
	}
	_, isNeeded := planTakedown(histories, pending[0], pending[1:])
	listed, isSpared := applied.appendDigests(takedown.Digests), map[manifest.Digest]bool{}
	for _, history := range histories {
		last := history.revisions[len(history.revisions)-1]
		isMissed := last.hasUnmovedOriginal || slices.Contains(last.priorTakedownIDs, target.signed.ID)
		if history.isCurrent && isMissed && isNeeded[last.publicDigest] && slices.Contains(listed, last.publicDigest) {
			isSpared[last.publicDigest], takedown.MayLackFiles = true, true
		}
	}
	takedown.Digests = filterDigests(takedown.Digests, func(digest manifest.Digest) bool { return isSpared[digest] })
	return takedown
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

// IncompleteTakedownNotice describes a takedown with MayLackFiles.
const IncompleteTakedownNotice = `may lack files that were published without knowledge of it, so no member counts as confirmed; if that remains once each lost version is published, repeat it with its paths, any new names of its files and any time that is still ahead, and then cancel it`
