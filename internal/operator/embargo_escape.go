package operator

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"pollen/internal/protocol/manifest"
)

// ListUnnamedEscapes returns those of escapes that are neither at nor below one of paths, which are
// relative to the source directory. The path "." names only an escape that has that path.
func ListUnnamedEscapes(escapes []manifest.PathProblem, paths []string) []manifest.PathProblem {
	named := newPathSet(paths)
	isRootNamed := named["."]
	delete(named, ".")
	return slices.DeleteFunc(slices.Clone(escapes), func(escape manifest.PathProblem) bool {
		return named.covers(escape.Path) || isRootNamed && escape.Path == "."
	})
}

// listEscapes returns the new files that may belong to an unreleased embargo other than the one that they get.
// A suspicion that is the same for every file, and that no record may ever remove, is one escape with the path ".".
func (p *embargoPlan) listEscapes(report *manifest.Report) (escapes []manifest.PathProblem) {
	leftFiles, newCuts := map[*plannedEmbargo][]manifest.File{}, map[*plannedEmbargo]map[string]string{}
	isStored, isUnchanged := p.collectPublicDigests(), p.findUnchangedFiles(report)
	for _, other := range p.embargoes {
		if other.otherPack != nil {
			other.otherPack.compareSource(other, p)
		}
		leftFiles[other], newCuts[other] = listAbsentFiles(other.selectFiles(p.previous), p.files), p.findPossibleNewCuts(other)
	}
	mayRepeatLostVersion, unknownNumber := p.mayRepeatLostVersion(report), 0
	for file, own := range p.newFiles {
		if file.Size == 0 || p.wasReadable(file.Digest) || isUnchanged[file.Path] {
			continue
		}
		// Contents that its own embargo already had are not those of an unidentified file.
		isIdentified := own != nil && p.isInAnyPack[file.Digest.Conceal(own.key)]
		isBelowOwn, hiddenDirectory, replaced := false, p.findHiddenDirectory(file.Path), p.findReplaced(file)
		isCorrection := own != nil && p.hasPreviousDirectory && own.encrypts(replaced)
		var reason string
		var fileUnknownNumber int
		for _, other := range p.embargoes {
			// An embargo that precedes other had the file in a lost version too, unless it is new.
			mayBeLost := !isBelowOwn || own.isNew
			switch {
			case other == own:
				isBelowOwn = !own.hasEnded
			case other.isReleased:
			case isStored[file.Digest.Conceal(other.key)]:
				reason = "has the contents of a file of"
			case other.encrypts(replaced):
				reason = "replaces a file of"
			case other.hasEnded && !isBelowOwn && other.matches(file):
				reason = "may be unreleased, as no server answers, and has the pattern of"
			case isIdentified:
			case own == nil && other.otherPack.mayInclude(file), own.mayOpenBefore(other) && other.otherPack.mayIncludeEncrypted(file, isCorrection):
				reason = fmt.Sprintf("may be a file of pack %q, which this pack resembles, and which is under", other.Pack)
			case own == nil && p.hiddenDirectories[hiddenDirectory] == other:
				reason = fmt.Sprintf("is in the directory %q, whose name and files are under", hiddenDirectory)
			case len(leftFiles[other]) > 0:
				reason = fmt.Sprintf("may be %q, which leaves", leftFiles[other][0].Path)
			case newCuts[other][file.Path] != "":
				reason = fmt.Sprintf("may be a new cut of %q, which was withdrawn without a successor from", newCuts[other][file.Path])
			case own != nil && !own.hasEnded && !own.mayOpenBefore(other) && other.pattern == "" && !report.IsPreviousUnknown && other.Digests != nil:
				// Only its contents could link this file to another pack, and Digests has those of the lost records too.
			case other.hasUnknownFiles && mayBeLost && p.needsOwnEscape(file, other, mayRepeatLostVersion):
				reason = "may be a file, which only a lost pack record lists, of"
			case (other.hasUnknownFiles || other.mayHaveUnknownFiles) && mayBeLost:
				fileUnknownNumber = max(fileUnknownNumber, other.number)
			}
			if reason != "" {
				escapes = append(escapes, manifest.PathProblem{Path: file.Path, Reason: fmt.Sprintf("%s embargo %d", reason, other.number)})
				break
			}
		}
		if reason == "" {
			unknownNumber = max(unknownNumber, fileUnknownNumber)
		}
	}
	if unknownNumber > 0 {
		escapes = append(escapes, manifest.PathProblem{Path: ".", Reason: fmt.Sprintf("may have a new file that only a lost pack record lists under embargo %d", unknownNumber)})
	}
	slices.SortFunc(escapes, func(left, right manifest.PathProblem) int { return strings.Compare(left.Path, right.Path) })
	return escapes
}

// collectPublicDigests returns those of the stored versions, of the catalog's embargoes and of the new encrypted files.
func (p *embargoPlan) collectPublicDigests() map[manifest.Digest]bool {
	digests := maps.Clone(p.isInAnyPack)
	for _, planned := range p.embargoes {
		for _, digest := range planned.Digests {
			digests[digest] = true
		}
	}
	for file, own := range p.newFiles {
		if own != nil {
			digests[file.Digest.Conceal(own.key)] = file.Size > 0
		}
	}
	return digests
}

// mayRepeatLostVersion reports whether the size of a lost table shows that no file has left an embargo.
// It does not if a released pattern encrypts a file, which may be a held film or make up for one that became clear.
func (p *embargoPlan) mayRepeatLostVersion(report *manifest.Report) bool {
	return report.IsPreviousUnknown && report.Header.MayDifferOnlyInPadding(report.Previous, p.files) &&
		!slices.ContainsFunc(p.files, func(file manifest.File) bool { return p.findRebuiltEmbargo(file) != nil })
}

// needsOwnEscape reports whether a file that a lost record may list under other is an escape by its own path.
// The size of a table is the same under any key, so only Digests show that an encrypted file had its embargo.
func (p *embargoPlan) needsOwnEscape(file manifest.File, other *plannedEmbargo, mayRepeatLostVersion bool) bool {
	switch own := p.newFiles[file]; {
	case !mayRepeatLostVersion:
		return true
	case own == nil:
		return false
	case own.Digests == nil:
		return own.isNew || other.pattern != ""
	default:
		return !slices.Contains(own.Digests, file.Digest.Conceal(own.key))
	}
}

// findUnchangedFiles returns the paths that have the same pieces as in a previous table of format 1.
func (p *embargoPlan) findUnchangedFiles(report *manifest.Report) map[string]bool {
	isUnchanged := map[string]bool{}
	for _, former := range p.previous.Files {
		isUnchanged[former.Path] = former.Digest == 0
	}
	for _, changes := range report.Changes {
		for _, change := range changes {
			delete(isUnchanged, change.Path)
		}
	}
	return isUnchanged
}
