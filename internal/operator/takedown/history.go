package takedown

import (
	"slices"

	"pollen/internal/operator/packhistory"
	"pollen/internal/operator/pathset"
	"pollen/internal/protocol/manifest"
)

// history partitions the files of every version, so that a plan reads only those that can affect it. Two files are in
// one fileGroup if they have the same path or contents, or one stands for the other in an edition. It is not safe for concurrent use.
type history struct {
	versions []*packhistory.Version
	// groupsByAncestor has the group of each file at or below a path in the form of pathset.Normalize.
	groupsByAncestor map[string][]*fileGroup
	// groupsByTakedown caches findGroups by catalog.Takedown.ID.
	groupsByTakedown map[uint32]map[*fileGroup]bool
}

// fileGroup is a node of a union-find forest. Only a root has files.
type fileGroup struct {
	parent          *fileGroup
	files, departed []versionedFile
}

type versionedFile struct {
	*packhistory.File
	versionIndex int
}

func (g *fileGroup) findRoot() *fileGroup {
	for ; g.parent != nil; g = g.parent {
		if g.parent.parent != nil {
			g.parent = g.parent.parent
		}
	}
	return g
}

func newHistory(versions []*packhistory.Version) *history {
	byPath, byDigest := map[string]*fileGroup{}, map[manifest.Digest]*fileGroup{}
	for file := range packhistory.IterateFiles(versions) {
		if byPath[file.Path] == nil {
			byPath[file.Path] = &fileGroup{}
		}
		for _, digest := range [...]manifest.Digest{file.Digest, file.Original} {
			if own, other := byPath[file.Path].findRoot(), byDigest[digest]; other == nil && digest != 0 {
				byDigest[digest] = own
			} else if other != nil && other.findRoot() != own {
				own.parent = other.findRoot()
			}
		}
	}
	for index, version := range versions {
		for _, file := range version.Files {
			group := byPath[file.Path].findRoot()
			group.files = append(group.files, versionedFile{file, index})
		}
		for _, file := range version.Departed {
			group := byPath[file.Path].findRoot()
			group.departed = append(group.departed, versionedFile{file, index})
		}
	}
	h := &history{versions, map[string][]*fileGroup{}, map[uint32]map[*fileGroup]bool{}}
	for filePath, group := range byPath {
		for ancestor := range pathset.ListAncestors(filePath) {
			h.groupsByAncestor[ancestor] = append(h.groupsByAncestor[ancestor], group.findRoot())
		}
	}
	return h
}

// findGroups returns the group of each file at or below paths.
func (h *history) findGroups(paths []string) map[*fileGroup]bool {
	groups := map[*fileGroup]bool{}
	for _, typed := range paths {
		for _, group := range h.groupsByAncestor[pathset.Normalize(typed)] {
			groups[group] = true
		}
	}
	return groups
}

// selectVersions returns every version, with only the files of groups and without its Table.
func (h *history) selectVersions(groups map[*fileGroup]bool) (selected []*packhistory.Version) {
	for _, version := range h.versions {
		selected = append(selected, &packhistory.Version{PackName: version.PackName, Header: version.Header, FirstPublished: version.FirstPublished})
	}
	for group := range groups {
		for _, file := range group.files {
			selected[file.versionIndex].Files = append(selected[file.versionIndex].Files, file.File)
		}
		for _, file := range group.departed {
			selected[file.versionIndex].Departed = append(selected[file.versionIndex].Departed, file.File)
		}
	}
	return selected
}

// planTakedown is the function of that name for the groups of target, and for those of earlier that name a file of them.
func (h *history) planTakedown(target takedownTarget, earlier []takedownTarget) Plan {
	groups := h.findGroups(target.paths)
	return planTakedown(h.selectVersions(groups), target, slices.DeleteFunc(slices.Clone(earlier), func(other takedownTarget) bool {
		if h.groupsByTakedown[other.signed.ID] == nil {
			h.groupsByTakedown[other.signed.ID] = h.findGroups(other.paths)
		}
		return !haveCommonGroup(groups, h.groupsByTakedown[other.signed.ID])
	}))
}

func haveCommonGroup(left, right map[*fileGroup]bool) bool {
	if len(left) > len(right) {
		left, right = right, left
	}
	for group := range left {
		if right[group] {
			return true
		}
	}
	return false
}
