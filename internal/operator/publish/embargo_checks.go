package publish

import (
	"fmt"
	"path"
	"slices"

	"pollen/internal/operator/packhistory"
	"pollen/internal/protocol/manifest"
)

const newNameReason = "has a new name, which would be public"

// versionContents has the contents of the new version.
type versionContents struct {
	isReadable         map[manifest.Digest]bool
	isConcealed        map[manifest.Digest]bool // by public digest
	hasAddedHiddenFile map[string]bool          // by directory
}

// checkVersion refuses an embargo that would not hold, and completes report.
func (p *embargoPlan) checkVersion(report *manifest.Report) error {
	if err := p.declarations.checkJoinedPaths(p.files); err != nil {
		return err
	}
	if err := p.checkNewEmbargoes(); err != nil || report.Header.Root == report.Previous.Root {
		return err
	}
	contents, changeKinds := versionContents{map[manifest.Digest]bool{}, map[manifest.Digest]bool{}, map[string]bool{}}, map[string]manifest.ChangeKind{}
	for _, file := range p.files {
		if file.isHidden() {
			contents.isConcealed[file.Digest.Conceal(file.embargo.key)] = true
			isAdded := !p.isInPack[file.Digest.Conceal(file.embargo.key)]
			for directory := path.Dir(file.Path); directory != "." && isAdded; directory = path.Dir(directory) {
				contents.hasAddedHiddenFile[directory] = true
			}
		} else {
			contents.isReadable[file.Digest] = true
		}
	}
	for kind, changes := range report.Changes {
		for _, change := range changes {
			changeKinds[change.Path] = manifest.ChangeKind(kind)
		}
	}
	report.Undeclared = append(report.Undeclared, p.undeclaredDirectories...)
	for _, file := range p.files {
		kind, isListed := changeKinds[file.Path]
		lacksDigest := mayBeSameWithoutDigest(file.File, packhistory.FindFileAt(p.previous, file.Path)) // report has compared its pieces.
		if lacksDigest && file.isHidden() && kind != manifest.Changed {
			return fmt.Errorf("%q %w; narrow the pattern", file.Path, ErrAlreadyPublic)
		}
		if file.isUnchanged || lacksDigest && !isListed {
			continue
		}
		if reason := p.findMissingDeclaration(file, kind, contents); reason != "" {
			report.Undeclared = append(report.Undeclared, manifest.PathProblem{Path: file.Path, Reason: reason})
		}
		if file.isHidden() && file.Size > 0 {
			if err := p.checkHiddenFile(file, contents, report); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkNewEmbargoes refuses one without files, and one whose largest file its whole audience gets in the clear.
func (p *embargoPlan) checkNewEmbargoes() error {
	largestFiles := map[*plannedEmbargo]plannedFile{}
	for _, file := range p.files {
		if file.Size >= largestFiles[file.embargo].Size {
			largestFiles[file.embargo] = file
		}
	}
	for _, planned := range p.embargoes {
		largest, hasFile := largestFiles[planned]
		switch public := p.publicCopies[largest.Digest]; {
		case !planned.isNew:
		case !hasFile:
			return fmt.Errorf("the embargo pattern %q selects no file; check its spelling, and list a broader pattern before a narrower one", planned.pattern)
		case public.isClearForAudience && largest.Size > 0 && !largest.declaration.isNamed:
			return fmt.Errorf("%q %w as %q; check that it is the right file, and withdraw that copy first, or name it with --outside-embargo if it is no secret",
				largest.Path, ErrAlreadyPublic, public.path)
		}
	}
	return nil
}

// findMissingDeclaration returns why a file that is added or changed needs a declaration that it lacks, or "".
func (p *embargoPlan) findMissingDeclaration(file plannedFile, kind manifest.ChangeKind, contents versionContents) string {
	declared := file.declaration
	suggested := p.findSuggestedEmbargo(file.File)
	keepsEmbargo := file.isHidden() && p.isInAnyPack[file.Digest.Conceal(file.embargo.key)]
	if declared.isNamed {
		return ""
	}
	if keepsEmbargo && !p.isInPack[file.Digest.Conceal(file.embargo.key)] && !p.mayAdoptEmbargo(file, suggested) {
		return fmt.Sprintf("has the contents of a file of embargo %d of %s, and would open with that; declare its path", file.embargo.number, describePack(file.embargo.Pack))
	}
	if keepsEmbargo && (suggested == nil || suggested.pattern == "*") { // That pattern hides no particular name.
		return ""
	}
	if suggested != nil && file.isHidden() && suggested != file.embargo {
		return fmt.Sprintf("has a path of embargo %d, but would open with embargo %d; declare its path", suggested.number, file.embargo.number)
	}
	if keepsEmbargo {
		return ""
	}
	if directory := findDirectory(p.hiddenDirectories, file.Path); directory != "" && !file.isHidden() {
		return fmt.Sprintf("would reveal the name %q, which is under embargo %d; declare its path", directory, p.hiddenDirectories[directory].number)
	}
	if file.Size == 0 || p.wasReadable(file.File) {
		return p.findUndeclaredName(file, kind, contents)
	}
	return p.findUndeclaredContents(file, suggested, contents)
}

// findUndeclaredName is findMissingDeclaration for a file whose contents are no secret.
func (p *embargoPlan) findUndeclaredName(file plannedFile, kind manifest.ChangeKind, contents versionContents) string {
	declared := file.declaration
	last := p.findLastFile(file.File)
	isKnownName := last.Path != "" && p.findHiding(last) == nil
	// An empty file does not show where it was. The name of a moved one may be that of an embargo's directory.
	isRenamed := kind == manifest.Moved && file.Size > 0 && !p.entersHiddenDirectory(file.Path, contents) && !declared.isJoinedByPath
	if file.isHidden() || isKnownName || isRenamed || declared.isOutside || p.guardCause == "" {
		return ""
	}
	return newNameReason
}

// findUndeclaredContents is findMissingDeclaration for contents that are new to the pack. suggested may be nil.
func (p *embargoPlan) findUndeclaredContents(file plannedFile, suggested *plannedEmbargo, contents versionContents) string {
	declared := file.declaration
	hasContents := func(e *plannedEmbargo) bool {
		concealed := file.Digest.Conceal(e.key)
		return e != file.embargo && (p.isInAnyPack[concealed] || contents.isConcealed[concealed])
	}
	if other := p.embargoes.findUnreleased(hasContents); other != nil {
		return fmt.Sprintf("has the contents of a file of embargo %d; to copy them, declare its path", other.number)
	}
	// An edition's file stands for a known original.
	if unknown := p.embargoes.findUnreleased(func(e *plannedEmbargo) bool { return e != file.embargo && p.hasUnknownFiles[e] }); unknown != nil && p.declarations.findInheritedEmbargo == nil {
		return fmt.Sprintf("may be a copy of a file of embargo %d, whose record is lost; first publish %s again, or declare this path with --outside-embargo, which keeps any --embargo",
			unknown.number, describePack(unknown.Pack))
	}
	switch {
	case declared.embargo != nil || declared.isOutside || p.guardCause == "":
		return ""
	case suggested != nil:
		return fmt.Sprintf("has new contents at a path of embargo %d", suggested.number)
	}
	return "has new contents"
}

// mayAdoptEmbargo reports whether file may keep the embargo of another pack without a declaration of its path. No declaration may name
// another embargo, and that release must open the contents only for members who get them anyway, unless they are declared public.
func (p *embargoPlan) mayAdoptEmbargo(file plannedFile, suggested *plannedEmbargo) bool {
	isPublic := file.declaration.isOutside && suggested == nil
	return file.declaration.embargo == nil && (isPublic || p.isInWiderPack[file.Digest.Conceal(file.embargo.key)])
}

// entersHiddenDirectory reports whether the new version has filePath in a directory that the previous one lacks, and that has new hidden contents.
func (p *embargoPlan) entersHiddenDirectory(filePath string, contents versionContents) bool {
	for directory := path.Dir(filePath); directory != "."; directory = path.Dir(directory) {
		if _, isKnown := p.hiddenDirectories[directory]; !isKnown && contents.hasAddedHiddenFile[directory] {
			return true
		}
	}
	return false
}

// checkHiddenFile takes a file that is added or changed under an unreleased embargo.
func (p *embargoPlan) checkHiddenFile(file plannedFile, contents versionContents, report *manifest.Report) error {
	if public, exists := p.publicCopies[file.Digest]; exists {
		report.PublicCopies = append(report.PublicCopies, manifest.PathProblem{Path: file.Path, Reason: fmt.Sprintf("has the contents of %q", public.path)})
	}
	if p.isInAnyPack[file.Digest.Conceal(file.embargo.key)] || contents.isReadable[file.Digest] { // The second is a copy, such as a licence beside each film.
		return nil
	}
	wasWithdrawnWithoutDigest := func(version *manifest.Source) bool {
		return mayBeSameWithoutDigest(file.File, packhistory.FindFileAt(version.Table(), file.Path)) && packhistory.FindFileAt(p.previous, file.Path).Path == ""
	}
	if p.wasReadable(file.File) || slices.ContainsFunc(p.earlier, wasWithdrawnWithoutDigest) {
		return fmt.Errorf("%q %w under another name or in an earlier version; give it a path outside embargo %d", file.Path, ErrAlreadyPublic, file.embargo.number)
	}
	left := p.embargoes.findUnreleased(func(e *plannedEmbargo) bool {
		concealed := file.Digest.Conceal(e.key)
		return p.isInPack[concealed] && !contents.isConcealed[concealed]
	})
	switch {
	case left != nil:
		return fmt.Errorf("%q %w; leave it in embargo %d, and postpone that release", file.Path, ErrOtherEmbargo, left.number)
	case file.embargo.MayBeReleased:
		return fmt.Errorf(`%q would join embargo %d, which was overdue at a recovery, so members may have its key; `+
			`give the file an --embargo pattern of its own, or first end that embargo with "pollen release"`, file.Path, file.embargo.number)
	}
	report.MayUseReleasedKey = report.MayUseReleasedKey || p.areServersSilent && file.declaration.embargo != nil && !file.embargo.isNew
	return nil
}
