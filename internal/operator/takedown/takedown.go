// Package takedown plans, signs and cancels the deletion of published files from members' devices.
//
// The operator names paths, but the catalog lists only digests of contents, because every member reads it. The paths
// stay in the change log, from which a scheduled takedown is planned again after each publication until its time.
package takedown

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"pollen/internal/operator"
	"pollen/internal/operator/packhistory"
	"pollen/internal/operator/state"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
)

// takedownTargets is indexed by catalog.Takedown.ID. A takedown from a catalog that only members kept has no paths.
type takedownTargets map[uint32]takedownTarget

func loadTakedownTargets(directory *operator.Directory) (takedownTargets, error) {
	return readTakedownTargets(directory.Catalog().Takedowns, directory.State().FindTakedownTarget)
}

func readTakedownTargets(takedowns []catalog.Takedown, findTarget func(id uint32) (state.TakedownTarget, error)) (takedownTargets, error) {
	targets := takedownTargets{}
	for _, takedown := range takedowns {
		stored, err := findTarget(takedown.ID) // The catalog has no path, because every member reads it.
		if err != nil {
			return targets, err
		}
		targets[takedown.ID] = takedownTarget{paths: stored.Paths, version: stored.Version}
	}
	return targets, nil
}

// find returns the target of takedown as of now. Its paths are nil if they are lost.
func (t takedownTargets) find(takedown catalog.Takedown, now time.Time) takedownTarget {
	target := t[takedown.ID]
	target.signed, target.isApplied = takedown, takedown.IsDue(now)
	return target
}

// listDue returns the known targets of the takedowns that apply at instant.
func (t takedownTargets) listDue(takedowns []catalog.Takedown, now, instant time.Time) (due []takedownTarget) {
	for _, takedown := range takedowns {
		if target := t.find(takedown, now); takedown.IsDue(instant) && target.paths != nil {
			due = append(due, target)
		}
	}
	return due
}

// NewPlan is NewPlanAt for an immediate takedown.
func NewPlan(directory *operator.Directory, paths []string) (Plan, error) {
	return NewPlanAt(directory, paths, time.Time{})
}

// NewPlanAt finds the files at or below paths, for the time at, or for now if that is zero. The name of a pack precedes its paths.
func NewPlanAt(directory *operator.Directory, paths []string, at time.Time) (Plan, error) {
	current, now := directory.Catalog(), time.Now()
	authority, err := directory.LoadAuthority()
	if err != nil {
		return Plan{}, err
	}
	targets, targetsErr := loadTakedownTargets(directory)
	versions, lostVersions, err := packhistory.Load(directory, operator.DeriveEmbargoKeys(authority, current), current)
	if len(lostVersions) > 0 {
		return Plan{}, errors.Join(newLostVersionError(lostVersions), err)
	}
	if err := errors.Join(targetsErr, err, checkTakedownPaths(versions, paths)); err != nil {
		return Plan{}, err
	}
	plan := newHistory(versions).planTakedown(takedownTarget{paths: paths, version: current.NewestVersion()}, targets.listDue(current.Takedowns, now, cmp.Or(at, now)))
	if plan.takedownCount = len(current.Takedowns); len(plan.Files) == 0 {
		err = errors.New("each of those files is also published under another path; name every copy")
	}
	return plan, err
}

func newLostVersionError(versions []uint64) error {
	var names []string
	for _, version := range versions {
		names = append(names, fmt.Sprint("version ", version))
	}
	return fmt.Errorf("first publish the files of %s again, because this directory does not know them", strings.Join(names, " and "))
}

// Add signs the paths of reviewed for the time at, or for now if that is zero. It adds nothing if a complete takedown has the same paths, files and time.
func Add(directory *operator.Directory, reviewed Plan, at time.Time) error {
	return updateTakedowns(directory, func(t *operator.Transaction) error {
		next := t.Catalog
		targets, err := loadTakedownTargets(directory)
		if err == nil && reviewed.IsTimeRelative {
			err = CheckNotScheduled(directory, reviewed, at)
		}
		var plan Plan
		if err == nil { // Another command may have published or taken down a copy since the plan.
			plan, err = NewPlanAt(directory, reviewed.target.paths, at)
		}
		if err != nil {
			return err
		}
		takedown := plan.addDigests(catalog.Takedown{ID: rand.Uint32(), Time: max(at.Unix(), 0), PackVersions: next.ListPackVersions()})
		isRepeated := func(other catalog.Takedown) bool {
			isSame := slices.Equal(takedown.Digests, other.Digests) && takedown.Time == other.Time
			return isSame && !other.MayLackFiles && slices.Equal(targets[other.ID].paths, plan.target.paths)
		}
		if !slices.ContainsFunc(next.Takedowns, isRepeated) {
			next.Takedowns = append(next.Takedowns, takedown)
			t.PutTakedownTarget(takedown.ID, state.TakedownTarget{Paths: plan.target.paths, Version: plan.target.version})
		}
		return nil
	})
}

// updateTakedowns is Directory.Update for a change of Catalog.Takedowns, which change may modify in place.
func updateTakedowns(directory *operator.Directory, change func(*operator.Transaction) error) error {
	return directory.Update(func(t *operator.Transaction) error {
		t.Catalog.Takedowns = slices.Clone(t.Catalog.Takedowns)
		if err := change(t); err != nil {
			return err
		}
		return AmendScheduled(directory, t, time.Now())
	})
}

// Cancel lets members keep the files of a takedown, or fetch them again. number counts from 1.
func Cancel(directory *operator.Directory, number int) error {
	return updateTakedowns(directory, func(t *operator.Transaction) error {
		next := t.Catalog
		if number < 1 || number > len(next.Takedowns) {
			return fmt.Errorf("there is no takedown %d; there are %d", number, len(next.Takedowns))
		}
		if next.Takedowns[number-1].IsRetired {
			return fmt.Errorf(`two catalogs gave the number %d to different takedowns; "pollen takedown" lists their new numbers`, number)
		}
		cancelled := next.Takedowns[number-1]
		next.Takedowns[number-1] = catalog.Takedown{ID: cancelled.ID}
		return restoreSharedContents(directory, t, cancelled)
	})
}

// restoreSharedContents takes the files of cancelled out of the due takedowns of t, which
// have them only because cancelled had already taken down the last other copy.
func restoreSharedContents(directory *operator.Directory, t *operator.Transaction, cancelled catalog.Takedown) error {
	next, now := t.Catalog, time.Now()
	if !cancelled.IsDue(now) {
		return nil
	}
	targets, err := loadTakedownTargets(directory)
	if err != nil {
		return err
	}
	versions, _, _ := packhistory.Load(directory, operator.DeriveEmbargoKeys(t.Authority, next), next) // The digests of a damaged version stay.
	due := targets.listDue(next.Takedowns, now, now)
	published := newHistory(versions)
	restored := published.planTakedown(targets.find(cancelled, now), due)
	for index, takedown := range next.Takedowns {
		if target := targets.find(takedown, now); target.isApplied && target.paths != nil {
			plan := published.planTakedown(target, due)
			next.Takedowns[index] = amendDigests(takedown, nil, func(digest manifest.Digest) bool {
				_, isShared := plan.isShared[digest]
				_, isRestored := restored.sizes[digest]
				return isShared && isRestored
			})
		}
	}
	return nil
}

// LoadPaths returns the paths that the operator named, by catalog.Takedown.ID. A restored backup may lack some.
func LoadPaths(directory *operator.Directory) (map[uint32][]string, error) {
	targets, err := loadTakedownTargets(directory)
	paths := map[uint32][]string{}
	for id, target := range targets {
		paths[id] = target.paths
	}
	return paths, err
}

// ListDeletedPaths returns the files of source that members do not get at now.
func ListDeletedPaths(directory *operator.Directory, source *manifest.Source, now time.Time) (paths []string) {
	_, digests := catalog.FindDueTakedowns(directory.Catalog().Takedowns, now)
	for _, file := range source.Table().Files {
		if file.IsListedIn(digests) {
			paths = append(paths, file.Path)
		}
	}
	return paths
}

func checkTakedownLimits(takedowns []catalog.Takedown) error {
	digestCount := 0
	for _, takedown := range takedowns {
		digestCount += len(takedown.Digests)
	}
	if len(takedowns) > catalog.MaxTakedownCount || digestCount > catalog.MaxTakedownDigestCount {
		return fmt.Errorf("that makes %d takedowns of %d files, and the limits are %d and %d; cancelling one frees its files",
			len(takedowns), digestCount, catalog.MaxTakedownCount, catalog.MaxTakedownDigestCount)
	}
	return nil
}
