package operator

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"time"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
)

// TakedownPlan lists what a takedown would delete. Paths are those in a member's output directory.
type TakedownPlan struct {
	// Files has each distinct path and contents, in any stored version.
	Files []manifest.File
	// SharedPaths stay, because a file that is not taken down has the same contents.
	SharedPaths []string
}

// PlanTakedown finds the files at or below paths. The name of a pack precedes its paths.
func (d *Directory) PlanTakedown(paths []string) (plan TakedownPlan, err error) {
	selected, isNeeded, isFound := map[manifest.File]bool{}, map[manifest.Digest]bool{}, make([]bool, len(paths))
	err = d.visitPublishedFiles(func(file manifest.File, isCurrent bool) {
		for index, ancestor := range paths {
			if isAtOrBelow(file.Path, ancestor) {
				selected[file], isFound[index] = selected[file] || isCurrent, true
			}
		}
		if _, isSelected := selected[file]; isCurrent && !isSelected {
			isNeeded[file.Digest] = true
		}
	})
	if index := slices.Index(isFound, false); index >= 0 && err == nil {
		err = fmt.Errorf("no published version has a file at or below %q; the path of a named pack begins with its name", paths[index])
	}
	for _, file := range slices.SortedFunc(maps.Keys(selected), func(a, b manifest.File) int { return strings.Compare(a.Path, b.Path) }) {
		switch {
		case file.Digest == 0 && selected[file]:
			err = fmt.Errorf("%q was published by an earlier release of Pollen; first publish any correction of its pack that still has this file", file.Path)
		case file.Digest == 0: // Members delete it as an earlier version of the current file.
		case isNeeded[file.Digest]:
			plan.SharedPaths = append(plan.SharedPaths, file.Path)
		default:
			plan.Files = append(plan.Files, file)
		}
	}
	if len(plan.Files) == 0 && err == nil {
		err = errors.New("each of those files is also published under another path, or only by an earlier release of Pollen; name every copy")
	}
	return plan, err
}

func isAtOrBelow(filePath, ancestor string) bool {
	if ancestor == "" {
		return false
	}
	ancestor = path.Clean(strings.ReplaceAll(ancestor, `\`, "/"))
	for filePath != "." && !manifest.IsSameName(filePath, ancestor) {
		filePath = path.Dir(filePath)
	}
	return manifest.IsSameName(filePath, ancestor)
}

// visitPublishedFiles visits the path, size and digest of each file in each stored version.
func (d *Directory) visitPublishedFiles(visit func(file manifest.File, isCurrent bool)) error {
	for _, version := range d.listStoredVersions() {
		record, err := d.readPackRecord(version)
		if err != nil {
			return err
		}
		table, err := manifest.DecodeTable(record.Header, record.Table)
		if err != nil {
			return fmt.Errorf("%s: %w", d.getPackPath(version), err)
		}
		_, isCurrent := d.Catalog().FindContent(record.Header.ContentID())
		for _, file := range table.Files {
			visit(manifest.File{Path: path.Join(record.PackName, file.Path), Size: file.Size, Digest: file.Digest}, isCurrent)
		}
	}
	return nil
}

// AddTakedown signs plan for the time at, or for now if that is zero.
func (d *Directory) AddTakedown(plan TakedownPlan, at time.Time) error {
	takedown := catalog.Takedown{ID: rand.Uint32()}
	if !at.IsZero() {
		takedown.Time = at.Unix()
	}
	for _, file := range plan.Files {
		takedown.Digests = append(takedown.Digests, file.Digest)
	}
	takedown.Digests = slices.Compact(slices.Sorted(slices.Values(takedown.Digests)))
	return d.updateCatalog(func(next *catalog.Catalog) error {
		next.Takedowns = append(slices.Clone(next.Takedowns), takedown)
		return checkTakedownLimits(next.Takedowns)
	})
}

// CancelTakedown takes a number from 1. It lets members keep the files, or fetch them again.
func (d *Directory) CancelTakedown(number int) error {
	return d.updateCatalog(func(next *catalog.Catalog) error {
		if number < 1 || number > len(next.Takedowns) {
			return fmt.Errorf("there is no takedown %d; there are %d", number, len(next.Takedowns))
		}
		next.Takedowns = slices.Clone(next.Takedowns)
		next.Takedowns[number-1] = catalog.Takedown{ID: next.Takedowns[number-1].ID}
		return nil
	})
}

// extendTakedowns adds, to each takedown that is not yet due, the replacements of its files in source.
func extendTakedowns(next *catalog.Catalog, previous, source *manifest.Source, now time.Time) error {
	if previous == nil {
		return nil
	}
	next.Takedowns = slices.Clone(next.Takedowns)
	for index, oldIndex := range source.Table().MatchFiles(previous.Table()) {
		if oldIndex < 0 {
			continue
		}
		file, oldFile := source.Table().Files[index], previous.Table().Files[oldIndex]
		if path.Base(file.Path) != path.Base(oldFile.Path) || !file.Differs(oldFile) {
			continue
		}
		for position, takedown := range next.Takedowns {
			if !takedown.IsDue(now) && slices.Contains(takedown.Digests, oldFile.Digest) {
				next.Takedowns[position].Digests = append(slices.Clone(takedown.Digests), file.Digest)
			}
		}
	}
	return checkTakedownLimits(next.Takedowns)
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
