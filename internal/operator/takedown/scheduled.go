package takedown

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"pollen/internal/operator"
	"pollen/internal/operator/config"
	"pollen/internal/operator/packhistory"
	"pollen/internal/operator/pathset"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
)

// IncompleteNotice describes a takedown with MayLackFiles.
const IncompleteNotice = `may lack files that were published without knowledge of it, so no member counts as confirmed; ` +
	`repeat "pollen takedown" with its paths, any new names of its files and any time that is still ahead, and then cancel it`

// AmendScheduled makes each takedown that is pending at now cover what is at its paths, and nothing that is
// published elsewhere. It changes no digest of an applied one. published has the version that the command adds, if any.
func AmendScheduled(directory *operator.Directory, t *operator.Transaction, now time.Time, published ...operator.PackRecord) error {
	next := t.Catalog
	addsVersion := next.NewestVersion() > directory.Catalog().NewestVersion()
	needsPlan := func(takedown catalog.Takedown) bool {
		return takedown.Time != 0 && len(takedown.Digests) > 0 && (!takedown.IsDue(now) || addsVersion && !takedown.OmitsLaterFiles)
	}
	if !slices.ContainsFunc(next.Takedowns, needsPlan) {
		return checkTakedownLimits(next.Takedowns)
	}
	targets, err := readTakedownTargets(next.Takedowns, t.FindTakedownTarget)
	if err != nil {
		return err
	}
	versions, _, _ := packhistory.Load(directory, operator.DeriveEmbargoKeys(t.Authority, next), next, published...) // The digests of a damaged version stay in the takedown.
	replacesLostVersion := slices.ContainsFunc(published, func(record operator.PackRecord) bool { return isPredecessorLost(directory, record) })
	stored := newHistory(versions)
	next.Takedowns = slices.Clone(next.Takedowns)
	for index, takedown := range next.Takedowns {
		if !needsPlan(takedown) {
			continue
		}
		pendingTime := time.Unix(min(now.Unix(), takedown.Time-1), 0)
		target := targets.find(takedown, pendingTime)
		if replacesLostVersion && !takedown.IsDue(now) && target.overlapsPack(published[0].PackName) {
			takedown.MayLackFiles, target.signed.MayLackFiles = true, true
		}
		plan := stored.planTakedown(target, targets.listDue(next.Takedowns, pendingTime, time.Unix(takedown.Time, 0)))
		switch {
		case takedown.IsDue(now): // Every clock may be fast, so the digests stay, and the operator is told if files are missing.
			takedown.OmitsLaterFiles = target.paths == nil || plan.addDigests(takedown).CountFiles() > takedown.CountFiles()
		case target.paths == nil && addsVersion && !replacesLostVersion: // No takedown can be repeated while a version is lost.
			return fmt.Errorf("this directory has lost the paths of the scheduled takedown %d, which therefore would not cover this version; %s",
				index+1, describeRepetition(index+1, takedown))
		default:
			takedown.OmitsLaterFiles, takedown.PackVersions = takedown.OmitsLaterFiles && target.paths == nil, next.ListPackVersions()
			takedown = amendDigests(takedown, plan.sizes, func(digest manifest.Digest) bool {
				hasOriginal, isShared := plan.isShared[digest]
				return hasOriginal || isShared && !takedown.MayLackFiles // Across a lost version, a copy and a renamed file look the same.
			})
		}
		next.Takedowns[index] = takedown
	}
	return checkTakedownLimits(next.Takedowns)
}

// CheckNotScheduled refuses plan for at, a time from now, if a complete takedown of its paths is pending for an earlier time, or was
// added since plan for another. The repetition of a command would otherwise add a second takedown, which outlasts the cancellation of the first.
func CheckNotScheduled(directory *operator.Directory, plan Plan, at time.Time) error {
	targets, err := loadTakedownTargets(directory)
	for index, signed := range directory.Catalog().Takedowns {
		isPending := len(signed.Digests) > 0 && !signed.IsDue(time.Now()) && !signed.MayLackFiles
		isRival := signed.Time < at.Unix() || index >= plan.takedownCount && signed.Time != at.Unix()
		if isPending && isRival && maps.Equal(pathset.New(targets[signed.ID].paths), pathset.New(plan.target.paths)) {
			return fmt.Errorf("takedown %d already deletes those paths at %v; to postpone it, use --cancel %[1]d first, and to add another, give --at a date",
				index+1, config.Instant(signed.Time))
		}
	}
	return err
}

// overlapsPack reports whether a path of t can cover a file of the pack with packName. Lost paths can cover any.
func (t takedownTarget) overlapsPack(packName string) bool {
	packPaths := pathset.New([]string{packName})
	isInPack := func(path string) bool { return packPaths.Covers(pathset.Normalize(path)) }
	return packName == "" || t.paths == nil || pathset.New(t.paths).Covers(packName) || slices.ContainsFunc(t.paths, isInPack)
}

// isPredecessorLost reports whether the directory lacks the record of the version that record follows.
func isPredecessorLost(directory *operator.Directory, record operator.PackRecord) bool {
	pack, _ := directory.Catalog().FindPack(record.PackName)
	stored, err := directory.ReadPackRecord(pack.Manifest.Version)
	return pack.Manifest.Version > 0 && (err != nil || stored.Header.ContentID() != pack.Manifest.ContentID())
}

// describeRepetition says how to replace a pending takedown whose paths are lost.
func describeRepetition(number int, takedown catalog.Takedown) string {
	return fmt.Sprintf(`repeat "pollen takedown" with those paths and --at "%v", and use --cancel %d`, config.Instant(takedown.Time), number)
}

// OmittedFilesNotice describes a pending takedown with OmitsLaterFiles.
const OmittedFilesNotice = `lacks files that were published while a clock was past its time; check the clock, and repeat the last "pollen publish" before that time to add them`

// CheckClock returns an error if only the servers' clocks, or only this machine's, have reached the time of
// a takedown. A version that is published before that time must be added to the takedown, and a later one must not.
func CheckClock(directory *operator.Directory) error {
	now, offset := time.Now(), directory.ClockOffsets.EstimateOffset()
	for index, takedown := range directory.Catalog().Takedowns {
		if takedown.IsDue(now) != takedown.IsDue(now.Add(offset)) {
			return fmt.Errorf("it is unclear whether takedown %d applies yet, because %s; set the clocks", index+1, operator.DescribeClockOffset(offset))
		}
	}
	return nil
}
