package operator

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"pollen/internal/operator/state"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
)

// takedownTargets is indexed by catalog.Takedown.ID. A restored backup may lack some.
type takedownTargets map[uint32]takedownTarget

func (d *Directory) loadTakedownTargets() (takedownTargets, error) {
	return d.readTakedownTargets(d.Catalog().Takedowns, d.State().FindTakedownTarget)
}

func (d *Directory) readTakedownTargets(takedowns []catalog.Takedown, findTarget func(id uint32) (state.TakedownTarget, error)) (takedownTargets, error) {
	targets := takedownTargets{}
	for _, takedown := range takedowns {
		stored, err := findTarget(takedown.ID) // The catalog has no path in the clear, because every member reads it.
		target := takedownTarget{paths: stored.Paths, version: stored.Version}
		if err == nil && target.paths == nil && takedown.SealedTarget != nil {
			target, err = d.openSealedTarget(takedown.SealedTarget)
		}
		if err != nil {
			return targets, err
		}
		targets[takedown.ID] = target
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

// PlanTakedown is PlanTakedownAt for now.
func (d *Directory) PlanTakedown(paths []string) (TakedownPlan, error) {
	return d.PlanTakedownAt(paths, time.Time{})
}

// PlanTakedownAt finds the files at or below paths, for the time at, or for now if that is zero. The name of a pack precedes its paths.
func (d *Directory) PlanTakedownAt(paths []string, at time.Time) (TakedownPlan, error) {
	current, now := d.Catalog(), time.Now()
	authority, err := d.LoadAuthority()
	if err != nil {
		return TakedownPlan{}, err
	}
	targets, targetsErr := d.loadTakedownTargets()
	histories, lostVersions, err := d.loadFileHistories(authority, current)
	if len(lostVersions) > 0 {
		return TakedownPlan{}, errors.Join(newLostVersionError(lostVersions), err)
	}
	if err := errors.Join(targetsErr, err, checkTakedownPaths(histories, paths)); err != nil {
		return TakedownPlan{}, err
	}
	plan, _ := planTakedown(histories, takedownTarget{paths: paths, version: current.NewestVersion()}, targets.listDue(current.Takedowns, now, cmp.Or(at, now)))
	if len(plan.Files) == 0 {
		err = errors.New("each of those files is also published under another path, or only by an earlier release of Pollen; name every copy")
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

// AddTakedown signs plan for the time at, or for now if that is zero.
func (d *Directory) AddTakedown(plan TakedownPlan, at time.Time) error {
	takedown := catalog.Takedown{ID: rand.Uint32(), Digests: plan.appendDigests(nil)}
	if !at.IsZero() {
		takedown.Time = at.Unix()
	}
	return d.updateTakedowns(func(t *transaction) error {
		authority, next := t.authority, t.Catalog
		targets, err := d.loadTakedownTargets()
		if err == nil && plan.target.version != next.NewestVersion() { // Another command has published since the plan.
			plan, err = d.PlanTakedownAt(plan.target.paths, at)
			takedown.Digests = plan.appendDigests(nil)
		}
		if err != nil {
			return err
		}
		for index, other := range next.Takedowns {
			if slices.Equal(targets[other.ID].paths, plan.target.paths) && d.isRepetition(takedown, other) {
				if !next.IsRecovered() || !d.isTakedownStored(other) {
					next.Takedowns[index].Time = takedown.Time
					return nil
				}
				// A catalog that a recovery has missed may cancel other, but not a takedown with a new ID.
				next.Takedowns[index] = catalog.Takedown{ID: other.ID, CoveringMask: 1 << len(next.Takedowns)}
			}
		}
		if takedown.Time != 0 {
			takedown.SealedTarget = sealTarget(authority, plan.target, next.Takedowns)
		}
		d.recordRepetitions(next.Takedowns, targets, takedown)
		next.Takedowns = append(next.Takedowns, takedown)
		t.PutTakedownTarget(takedown.ID, state.TakedownTarget{Paths: plan.target.paths, Version: plan.target.version})
		return nil
	})
}

// recordRepetitions links to added each cancelled one of takedowns whose files are all in added.
func (d *Directory) recordRepetitions(takedowns []catalog.Takedown, targets takedownTargets, added catalog.Takedown) {
	now := d.ClockOffsets.readLaterTime()
	catalog.RecordRepetition(takedowns, added, now)
	for _, cancelled := range takedowns {
		if paths := targets[cancelled.ID].paths; paths != nil && cancelled.DigestChecksum != 0 && cancelled.RepetitionTime == 0 {
			plan, _ := d.PlanTakedown(paths) // DigestChecksum verifies the result.
			part := added
			part.Digests = slices.DeleteFunc(plan.appendDigests(nil), func(digest manifest.Digest) bool { return !slices.Contains(added.Digests, digest) })
			catalog.RecordRepetition(takedowns, part, now)
		}
	}
}

// isRepetition reports whether takedown adds nothing to other, which has the same paths. A time
// from now differs when the operator repeats an interrupted command, whose takedown no server has.
func (d *Directory) isRepetition(takedown, other catalog.Takedown) bool {
	return slices.Equal(takedown.Digests, other.Digests) && (takedown.Time == other.Time || !d.isTakedownStored(other))
}

func (d *Directory) isTakedownStored(takedown catalog.Takedown) bool {
	return slices.ContainsFunc(d.State().Catalog.Takedowns, func(stored catalog.Takedown) bool { return stored.ID == takedown.ID })
}

// updateTakedowns is update for a change of next.Takedowns, which is a copy.
func (d *Directory) updateTakedowns(change func(*transaction) error) error {
	return d.update(func(t *transaction) error {
		authority, next := t.authority, t.Catalog
		next.Takedowns = slices.Clone(next.Takedowns)
		if err := change(t); err != nil {
			return err
		}
		if err := d.replanTakedowns(t, time.Now()); err != nil {
			return err
		}
		histories, _, _ := d.loadFileHistories(authority, next) // The sizes of a damaged version are unknown.
		recordTakedownSizes(next.Takedowns, histories)
		return nil
	})
}

// CancelTakedown takes a number from 1. It lets members keep the files, or fetch them again.
func (d *Directory) CancelTakedown(number int) error {
	return d.updateTakedowns(func(t *transaction) error {
		next := t.Catalog
		if number < 1 || number > len(next.Takedowns) {
			return fmt.Errorf("there is no takedown %d; there are %d", number, len(next.Takedowns))
		}
		if next.Takedowns[number-1].IsRetired {
			return fmt.Errorf(`two catalogs gave the number %d to different takedowns; "pollen takedown" lists their new numbers`, number)
		}
		cancelled, now := next.Takedowns[number-1], time.Now().Add(d.ClockOffsets.EstimateOffset())
		if len(cancelled.Digests) == 0 {
			return nil
		}
		_, dueDigests := catalog.FindDueTakedowns(next.Takedowns, now)
		next.Takedowns[number-1] = catalog.Takedown{ID: cancelled.ID, CancellationTime: max(cancelled.Time, now.Unix()), DigestChecksum: cancelled.ComputeDigestChecksum()}
		err := d.restoreSharedContents(next, cancelled)
		if catalog.FindCoveringMask(next.Takedowns, dueDigests, now) != 0 {
			next.Takedowns[number-1].CoveringMask = catalog.FindCoveringMask(next.Takedowns, cancelled.Digests, now)
		}
		return err
	})
}

// restoreSharedContents takes the files of cancelled out of the due takedowns of next, which
// have them only because cancelled had already taken down the last other copy.
func (d *Directory) restoreSharedContents(next *catalog.Catalog, cancelled catalog.Takedown) error {
	now := time.Now()
	if !cancelled.IsDue(now) {
		return nil
	}
	authority, keyErr := d.LoadAuthority()
	targets, err := d.loadTakedownTargets()
	if err := cmp.Or(keyErr, err); err != nil {
		return err
	}
	histories, _, _ := d.loadFileHistories(authority, next) // The digests of a damaged version stay.
	due := targets.listDue(next.Takedowns, now, now)
	restored, _ := planTakedown(histories, targets.find(cancelled, now), due)
	for index, takedown := range next.Takedowns {
		if target := targets.find(takedown, now); target.isApplied && target.paths != nil {
			_, isNeeded := planTakedown(histories, target, due)
			next.Takedowns[index].Digests = filterDigests(takedown.Digests, func(digest manifest.Digest) bool {
				return isNeeded[digest] && slices.Contains(restored.digests, digest)
			})
		}
	}
	return nil
}

// filterDigests returns the digests that are not excluded. The result is never empty, which would cancel a takedown.
func filterDigests(digests []manifest.Digest, isExcluded func(manifest.Digest) bool) []manifest.Digest {
	digests = slices.DeleteFunc(slices.Clone(digests), func(digest manifest.Digest) bool { return digest == 0 || isExcluded(digest) })
	if len(digests) == 0 {
		digests = []manifest.Digest{0} // It matches no file.
	}
	return digests
}

// LoadTakedownPaths returns the paths that the operator named, by catalog.Takedown.ID. A restored backup may lack some.
func (d *Directory) LoadTakedownPaths() (map[uint32][]string, error) {
	targets, err := d.loadTakedownTargets()
	paths := map[uint32][]string{}
	for id, target := range targets {
		paths[id] = target.paths
	}
	return paths, err
}

// ListSparedPaths returns, by catalog.Takedown.ID, the files at a takedown's paths that it does not delete,
// because their contents are also published elsewhere.
func (d *Directory) ListSparedPaths() (map[uint32][]string, error) {
	current, now := d.Catalog(), time.Now()
	targets, err := d.loadTakedownTargets()
	if len(targets) == 0 || err != nil {
		return nil, err
	}
	authority, err := d.LoadAuthority()
	if err != nil {
		return nil, err
	}
	histories, _, err := d.loadFileHistories(authority, current)
	spared := map[uint32][]string{}
	for _, takedown := range current.Takedowns {
		if target := targets.find(takedown, now); len(takedown.Digests) > 0 && target.paths != nil {
			plan, _ := planTakedown(histories, target, targets.listDue(current.Takedowns, now, time.Unix(max(takedown.Time, now.Unix()), 0)))
			_, dueDigests := catalog.FindDueTakedowns(current.Takedowns, time.Unix(max(takedown.Time, now.Unix()), 0))
			if takedown.OmitsLaterFiles && !target.isApplied { // Its unsigned files are not shared.
				dueDigests = plan.appendDigests(dueDigests)
			}
			spared[takedown.ID] = plan.listUnsignedPaths(histories, dueDigests)
		}
	}
	return spared, err
}

// ListTakenDownPaths returns the files of source that members do not get at now.
func (d *Directory) ListTakenDownPaths(source *manifest.Source, now time.Time) (paths []string) {
	_, digests := catalog.FindDueTakedowns(d.Catalog().Takedowns, now)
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
