package takedown

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"pollen/internal/operator/packhistory"
	"pollen/internal/operator/pathset"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
)

// Plan lists what a takedown would delete. Paths are those in a member's output directory.
type Plan struct {
	// Files has each distinct path and contents, in any stored version.
	Files []manifest.File
	// SharedPaths stay, because a file that is not taken down has the same contents.
	SharedPaths []string
	// MaxKeptSize is the most that one of Files has in pieces with other files, in bytes.
	MaxKeptSize int64
	// IsTimeRelative is set by the caller to make Add repeat CheckNotScheduled.
	IsTimeRelative bool

	// takedownCount is that of the catalog from which it was made.
	takedownCount int
	target        takedownTarget
	// sizes has every public digest that a stored version has for the contents of Files, with their size. A file of a
	// table without digests has its manifest.ComputeNameDigest.
	sizes map[manifest.Digest]int64
	// isShared has the public digests of the contents of SharedPaths. It is true if such a path is still published.
	isShared map[manifest.Digest]bool
}

// takedownTarget is what the operator named, and the newest version at that time.
type takedownTarget struct {
	paths   []string
	version uint64
	signed  catalog.Takedown // zero until it is added
	// isApplied means that it covers no version that was published after its time.
	isApplied bool
}

// listCoveredVersions returns those of versions that were published before t applied.
func (t takedownTarget) listCoveredVersions(versions []*packhistory.Version) []*packhistory.Version {
	return slices.DeleteFunc(slices.Clone(versions), func(version *packhistory.Version) bool {
		return t.isApplied && version.Header.Version > t.version && (t.signed.Time == 0 || version.FirstPublished.Unix() >= t.signed.Time)
	})
}

// selectFiles says of each file of the covered versions whether it is at t's paths, or has been moved from there since the operator named them.
func (t takedownTarget) selectFiles(versions []*packhistory.Version) map[*packhistory.File]bool {
	named, isSelected := pathset.New(t.paths), map[*packhistory.File]bool{}
	isNamed := map[string]bool{}     // Most paths are in every version.
	isWithdrawn := map[string]bool{} // A selected file has left that path for no other, so its return undoes a mistake.
	for _, version := range t.listCoveredVersions(versions) {
		hasOtherOrigin := map[manifest.Digest]bool{} // A moved file may be a copy that was always outside the paths.
		for _, former := range version.Departed {
			hasOtherOrigin[former.Digest] = hasOtherOrigin[former.Digest] || !isSelected[former]
		}
		for _, file := range version.Files {
			if _, isKnown := isNamed[file.Path]; !isKnown {
				isNamed[file.Path] = named.Covers(file.Path)
			}
			isSelected[file] = isNamed[file.Path] || isWithdrawn[file.Path] && file.Predecessor == nil
			if version.Header.Version > t.version && isSelected[file.Predecessor] && !isSelected[file] {
				// A lost version may have moved it before the operator named the paths. Its digest is then not signed.
				isMoveKnown := !t.signed.MayLackFiles || slices.Contains(t.signed.Digests, file.PublicDigest)
				isSelected[file] = file.Path == file.Predecessor.Path || isMoveKnown && !hasOtherOrigin[file.Digest]
			}
			isWithdrawn[file.Path] = isSelected[file] && file.SuccessorVersion == 0
		}
	}
	return isSelected
}

// listFiles returns the selected files with their earlier names and contents, unless they had left the path before the operator named it.
func (t takedownTarget) listFiles(isSelected map[*packhistory.File]bool) map[*packhistory.File]bool {
	isListed, isFollowed := map[*packhistory.File]bool{}, map[*packhistory.File]bool{}
	for file := range isSelected {
		if !isSelected[file] {
			continue
		}
		if isListed[file] = true; file.SuccessorVersion == 0 || file.SuccessorVersion > t.version {
			for ; file != nil && !isFollowed[file]; file = file.Predecessor {
				isListed[file], isFollowed[file] = true, true
			}
		}
	}
	return isListed
}

// listOtherFiles returns the last files of versions that none of targets has selected with their present contents.
// It omits those of editions, which spare nothing.
func listOtherFiles(versions []*packhistory.Version, targets []takedownTarget) []*packhistory.File {
	files := slices.DeleteFunc(packhistory.ListLastFiles(versions), func(file *packhistory.File) bool { return file.Original != 0 })
	for _, target := range targets {
		selection := target.selectFiles(versions)
		files = slices.DeleteFunc(files, func(file *packhistory.File) bool {
			for former := file; former != nil && former.Digest == file.Digest; former = former.Predecessor {
				if isSelected, isCovered := selection[former]; isCovered {
					return isSelected
				}
			}
			return false
		})
	}
	return files
}

// planTakedown finds the files of target. It spares the contents of each other file that is published when target applies, unless
// one of earlier selects that. It decides on the digests of the plaintext, because each embargo gives contents another public one.
func planTakedown(versions []*packhistory.Version, target takedownTarget, earlier []takedownTarget) Plan {
	plan := Plan{target: target, sizes: map[manifest.Digest]int64{}, isShared: map[manifest.Digest]bool{}}
	covered, isSelected, hasOtherFile := target.listCoveredVersions(versions), target.selectFiles(versions), map[manifest.Digest]bool{}
	for _, file := range listOtherFiles(covered, append(slices.Clip(earlier), target)) {
		hasOtherFile[file.Digest] = true
	}
	files, isListed, isPublished := map[manifest.File]bool{}, map[manifest.Digest]bool{}, map[manifest.Digest]bool{}
	isUnidentified := map[manifest.File]bool{}
	listedFiles := target.listFiles(isSelected)
	sparedEditionFiles := addEditionFiles(listedFiles, versions, hasOtherFile)
	for file := range listedFiles {
		if file.Digest == 0 {
			isUnidentified[file.File] = file.Size > 0
			continue
		}
		files[file.File], isListed[file.Digest] = true, true
		if !hasOtherFile[file.Digest] {
			plan.MaxKeptSize = max(plan.MaxKeptSize, file.SharedSize)
		}
	}
	hasFile, isSpared := map[manifest.File]bool{}, map[manifest.File]bool{} // by path and size
	for file := range files {
		name := manifest.File{Path: file.Path, Size: file.Size}
		hasFile[name], isSpared[name] = true, isSpared[name] || hasOtherFile[file.Digest]
	}
	for file, hasBytes := range isUnidentified { // The file has no digest, so members recognize it by its path and size.
		if name := (manifest.File{Path: file.Path, Size: file.Size}); hasBytes && !isSpared[name] {
			if plan.sizes[manifest.ComputeNameDigest(file.Path, file.Size)] = file.Size; !hasFile[name] {
				files[name] = true
			}
		}
	}
	for _, file := range slices.SortedFunc(maps.Keys(files), func(a, b manifest.File) int { return strings.Compare(a.Path, b.Path) }) {
		if file.Digest != 0 && hasOtherFile[file.Digest] {
			plan.SharedPaths = append(plan.SharedPaths, file.Path)
		} else {
			plan.Files = append(plan.Files, file)
		}
	}
	for _, file := range packhistory.ListLastFiles(covered) {
		isPublished[file.Digest] = isPublished[file.Digest] || isSelected[file]
	}
	for _, file := range slices.DeleteFunc(sparedEditionFiles, func(file *packhistory.File) bool { return isListed[file.Digest] }) {
		plan.isShared[file.PublicDigest] = isPublished[file.Original]
	}
	for file := range packhistory.IterateFiles(versions) {
		if isListed[file.Digest] && hasOtherFile[file.Digest] {
			plan.isShared[file.PublicDigest] = isPublished[file.Digest]
		} else if isListed[file.Digest] {
			plan.sizes[file.PublicDigest] = file.Size
		}
	}
	return plan
}

// amendDigests returns takedown with the digests of added, which has their sizes, and without those that satisfy isRemoved.
func amendDigests(takedown catalog.Takedown, added map[manifest.Digest]int64, isRemoved func(manifest.Digest) bool) catalog.Takedown {
	sizes, areSizesKnown := map[manifest.Digest]int64{}, len(takedown.Sizes) == len(takedown.Digests)
	for index, digest := range takedown.Digests {
		if sizes[digest] = 0; areSizesKnown {
			sizes[digest] = takedown.Sizes[index]
		}
	}
	maps.Copy(sizes, added)
	if maps.DeleteFunc(sizes, func(digest manifest.Digest, _ int64) bool { return digest == 0 || isRemoved(digest) }); len(sizes) == 0 {
		sizes[0] = 0 // The digest 0 matches no file. An empty list would mean that the takedown is cancelled.
	}
	takedown.Digests, takedown.Sizes = slices.Sorted(maps.Keys(sizes)), nil
	if areSizesKnown {
		for _, digest := range takedown.Digests {
			takedown.Sizes = append(takedown.Sizes, sizes[digest])
		}
	}
	return takedown
}

// addDigests returns takedown with the digests of the plan's files.
func (p Plan) addDigests(takedown catalog.Takedown) catalog.Takedown {
	return amendDigests(takedown, p.sizes, func(manifest.Digest) bool { return false })
}

func checkTakedownPaths(versions []*packhistory.Version, paths []string) error {
	named, hasPath, isFound := pathset.New(paths), map[string]bool{}, pathset.Set{}
	for _, file := range packhistory.ListLastFiles(versions) {
		if file.Digest == 0 && named.Covers(file.Path) {
			return fmt.Errorf("%q was published by an earlier release of Pollen; first publish any correction of its pack that still has this file", file.Path)
		}
	}
	for file := range packhistory.IterateFiles(versions) {
		hasPath[file.Path] = true
	}
	for filePath := range hasPath {
		for ancestor := range pathset.ListAncestors(filePath) {
			isFound[ancestor] = true
		}
	}
	for _, typed := range paths {
		if !isFound[pathset.Normalize(typed)] {
			return fmt.Errorf("no published version has a file at or below %q; the path of a named pack begins with its name", typed)
		}
	}
	return nil
}
