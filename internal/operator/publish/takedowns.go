package publish

import (
	"slices"
	"time"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
)

// TakedownAddition is what one publication adds to a scheduled takedown.
type TakedownAddition struct {
	// Number counts from 1.
	Number int
	Time   time.Time
	// Paths has the files whose contents the previous version lacks.
	Paths []string
}

// reviewTakedownAdditions calls review for each of amended that lists contents which are new in source, and which its entry in former lacks. previous may be nil.
func reviewTakedownAdditions(former, amended []catalog.Takedown, previous, source *manifest.Source, review func(TakedownAddition) error) error {
	wasPublished := map[manifest.Digest]bool{}
	if previous != nil {
		for _, file := range previous.Table().Files {
			wasPublished[file.Digest] = true
		}
	}
	for index, takedown := range amended {
		if slices.Equal(takedown.Digests, former[index].Digests) {
			continue
		}
		addition, formerDigests := TakedownAddition{Number: index + 1, Time: time.Unix(takedown.Time, 0)}, slices.Sorted(slices.Values(former[index].Digests))
		for _, file := range source.Table().Files {
			if !wasPublished[file.Digest] && file.IsListedIn(takedown.Digests) && !file.IsListedIn(formerDigests) {
				addition.Paths = append(addition.Paths, file.Path)
			}
		}
		if addition.Paths == nil {
			continue
		}
		if err := review(addition); err != nil {
			return err
		}
	}
	return nil
}

// isWhollyTakenDown reports whether members get no file of previous at now. previous may be nil.
func isWhollyTakenDown(takedowns []catalog.Takedown, previous *manifest.Source, now time.Time) bool {
	_, digests := catalog.FindDueTakedowns(takedowns, now)
	return previous != nil && !slices.ContainsFunc(previous.Table().Files, func(file manifest.File) bool { return file.Size > 0 && !file.IsListedIn(digests) })
}
