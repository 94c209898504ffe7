package operator

import (
	"slices"
	"time"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
)

// TakedownExceptions has the files whose fate the paths of a takedown do not show, because it deletes by contents.
type TakedownExceptions struct {
	// SparedPaths are at its paths, and stay because their contents were also published elsewhere.
	SparedPaths []string
	// OutsidePaths are published outside them, and are deleted because they have its contents.
	OutsidePaths []string
}

// ListTakedownExceptions returns those of each takedown that is not cancelled and whose paths are known, by catalog.Takedown.ID.
func (d *Directory) ListTakedownExceptions() (map[uint32]TakedownExceptions, error) {
	current, now := d.Catalog(), time.Now()
	targets, err := d.loadTakedownTargets()
	if len(targets) == 0 || err != nil {
		return nil, err
	}
	authority, err := d.LoadAuthority()
	if err != nil {
		return nil, err
	}
	versions, _, err := d.loadPackVersions(deriveEmbargoKeys(authority, current), current)
	all := map[uint32]TakedownExceptions{}
	for _, takedown := range current.Takedowns {
		target, dueTime := targets.find(takedown, now), time.Unix(max(takedown.Time, now.Unix()), 0)
		if len(takedown.Digests) == 0 || target.paths == nil {
			continue
		}
		var spared, outside []string
		due := targets.listDue(current.Takedowns, now, dueTime)
		_, dueDigests := catalog.FindDueTakedowns(current.Takedowns, dueTime)
		if takedown.MayLackFiles || takedown.OmitsLaterFiles { // The files that it lacks are not shared.
			dueDigests = append(dueDigests, planTakedown(versions, target, due).addDigests(takedown).Digests...)
		}
		isDue := newDigestSet(dueDigests)
		for file := range target.listFiles(target.selectFiles(versions)) {
			if file.Digest != 0 && !isDue[file.publicDigest] {
				spared = append(spared, file.Path)
			}
		}
		isSigned, named := newDigestSet(takedown.Digests), newPathSet(target.paths)
		for _, file := range listLastFiles(versions) {
			if file.Digest != 0 && isSigned[file.publicDigest] && !named.covers(file.Path) {
				outside = append(outside, file.Path)
			}
		}
		all[takedown.ID] = TakedownExceptions{slices.Compact(slices.Sorted(slices.Values(spared))), outside}
	}
	return all, err
}

func newDigestSet(digests []manifest.Digest) map[manifest.Digest]bool {
	set := map[manifest.Digest]bool{}
	for _, digest := range digests {
		set[digest] = true
	}
	return set
}
