package takedown

import (
	"slices"
	"time"

	"pollen/internal/operator"
	"pollen/internal/operator/packhistory"
	"pollen/internal/operator/pathset"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
)

// Exceptions has the files for which a takedown's effect differs from its paths, because it deletes by contents.
type Exceptions struct {
	// SparedPaths are at its paths, and stay because their contents were also published elsewhere.
	SparedPaths []string
	// OutsidePaths are published outside them, and are deleted because they have its contents.
	OutsidePaths []string
}

// ListExceptions returns those of each takedown that is not cancelled and whose paths are known, by catalog.Takedown.ID.
func ListExceptions(directory *operator.Directory) (map[uint32]Exceptions, error) {
	current, now := directory.Catalog(), time.Now()
	targets, err := loadTakedownTargets(directory)
	if len(targets) == 0 || err != nil {
		return nil, err
	}
	authority, err := directory.LoadAuthority()
	if err != nil {
		return nil, err
	}
	versions, _, err := packhistory.Load(directory, operator.DeriveEmbargoKeys(authority, current), current)
	all, published, lastFiles := map[uint32]Exceptions{}, newHistory(versions), packhistory.ListLastFiles(versions)
	for _, takedown := range current.Takedowns {
		target, dueTime := targets.find(takedown, now), time.Unix(max(takedown.Time, now.Unix()), 0)
		if len(takedown.Digests) == 0 || target.paths == nil {
			continue
		}
		var spared, outside []string
		due := targets.listDue(current.Takedowns, now, dueTime)
		_, dueDigests := catalog.FindDueTakedowns(current.Takedowns, dueTime)
		if takedown.MayLackFiles || takedown.OmitsLaterFiles { // Files that the signed takedown lacks must not be reported as spared.
			dueDigests = append(dueDigests, published.planTakedown(target, due).addDigests(takedown).Digests...)
		}
		isDue := newDigestSet(dueDigests)
		for file := range target.listFiles(target.selectFiles(published.selectVersions(published.findGroups(target.paths)))) {
			if file.Digest != 0 && !isDue[file.PublicDigest] {
				spared = append(spared, file.Path)
			}
		}
		isSigned, named := newDigestSet(takedown.Digests), pathset.New(target.paths)
		for _, file := range lastFiles {
			if file.Digest != 0 && isSigned[file.PublicDigest] && !named.Covers(file.Path) {
				outside = append(outside, file.Path)
			}
		}
		all[takedown.ID] = Exceptions{slices.Compact(slices.Sorted(slices.Values(spared))), outside}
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
