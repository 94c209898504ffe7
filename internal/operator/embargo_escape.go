package operator

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"pollen/internal/protocol/manifest"
)

// ListUnnamedEscapes returns those of escapes that are neither at nor below one of paths, which are
// relative to the source directory.
func ListUnnamedEscapes(escapes []manifest.PathProblem, paths []string) []manifest.PathProblem {
	named := newPathSet(paths)
	delete(named, ".")
	return slices.DeleteFunc(slices.Clone(escapes), func(escape manifest.PathProblem) bool { return named.covers(escape.Path) })
}

// listEscapes returns the new files that may belong to an unreleased embargo other than the one that they get.
func (p *embargoPlan) listEscapes() (escapes []manifest.PathProblem) {
	isStored, leftPaths := maps.Clone(p.isInAnyPack), p.findLeftPaths()
	for file, own := range p.newFiles {
		if own != nil {
			isStored[file.Digest.Conceal(own.key)] = file.Size > 0
		}
	}
	for file, own := range p.newFiles {
		if file.Size == 0 || p.wasReadable(file.Digest) {
			continue
		}
		// Contents that its own embargo already had are not those of an unidentified file.
		isIdentified := own != nil && p.isInAnyPack[file.Digest.Conceal(own.key)]
		isBelowOwn := false
		for _, other := range p.embargoes {
			var reason string
			switch {
			case other == own:
				isBelowOwn = !own.hasEnded
			case other.isReleased:
			case isStored[file.Digest.Conceal(other.key)]:
				reason = "has the contents of a file of"
			case other.encrypts(p.findFormer(file)):
				reason = "replaces a file of"
			case other.hasEnded && !isBelowOwn && other.matches(file):
				reason = "may be unreleased, as no server answers, and has the pattern of"
			case isIdentified:
			case own == nil && other.isUsed && other.otherPackPaths[manifest.FoldPath(file.Path)]: // The pack's name may be mistyped.
				reason = fmt.Sprintf("has the path of a file in pack %q, whose other files this pack repeats, and which is under", other.Pack)
			case leftPaths[other] != "":
				reason = fmt.Sprintf("may be %q, which leaves", leftPaths[other])
			case other.hasUnknownFiles && !isBelowOwn:
				reason = "may be a file, which only a lost pack record lists, of"
			}
			if reason != "" {
				escapes = append(escapes, manifest.PathProblem{Path: file.Path, Reason: fmt.Sprintf("%s embargo %d", reason, other.number)})
				break
			}
		}
	}
	slices.SortFunc(escapes, func(left, right manifest.PathProblem) int { return strings.Compare(left.Path, right.Path) })
	return escapes
}

// findLeftPaths returns, for each embargo, a file of the previous version of which the new one has neither the path nor the contents.
func (p *embargoPlan) findLeftPaths() map[*plannedEmbargo]string {
	hasPath, hasDigest := map[string]bool{}, map[manifest.Digest]bool{}
	for _, file := range p.files {
		hasPath[file.Path], hasDigest[file.Digest] = true, true
	}
	leftPaths := map[*plannedEmbargo]string{}
	for _, former := range p.previous.Files {
		if former.Encryption != nil && former.Size > 0 && !hasPath[former.Path] && !hasDigest[former.Digest] {
			leftPaths[p.embargoes.findEmbargo(func(e *plannedEmbargo) bool { return e.encrypts(former) })] = former.Path
		}
	}
	return leftPaths
}
