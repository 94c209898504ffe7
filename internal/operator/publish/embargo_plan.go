package publish

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"pollen/internal/operator"
	"pollen/internal/operator/packhistory"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/manifest"
)

var (
	// ErrTakenDown reports a file that members would get in spite of a takedown.
	ErrTakenDown = errors.New("has contents that were taken down with another embargo, or without one")
	// ErrAlreadyPublic reports a file that an embargo cannot hide.
	ErrAlreadyPublic = errors.New("was already published without this embargo, so members have it")
	// ErrOtherEmbargo reports contents that would move between embargoes.
	ErrOtherEmbargo = errors.New("has contents that members have under another embargo, whose key opens them")
)

// embargoPlan decides under which key each file of a pack's new version is published.
//
// Contents that the pack has had keep their embargo, or stay readable. Any other contents follow a declaration of the
// command. Stored patterns and former paths never stand in for one; they only encrypt a file that could be public.
type embargoPlan struct {
	*contentRecord
	declarations declarationSet
	// undeclaredDirectories has the new empty directories whose names lack a declaration.
	undeclaredDirectories []manifest.PathProblem
	// guardCause says why new contents need a declaration. It is empty if they need none.
	guardCause                       string
	earlier                          []*manifest.Source
	takenDown                        []manifest.Digest
	isPreviousLost, areServersSilent bool
	files                            []plannedFile // of the new version
}

// plannedFile is a file of the new version.
type plannedFile struct {
	manifest.File
	declaration declaration
	embargo     *plannedEmbargo // nil in the clear
	isUnchanged bool
}

func (f plannedFile) isHidden() bool { return f.embargo != nil && !f.embargo.isReleased }

// buildVersion is manifest.Build with each file under its embargo. options has the pack's stored versions, and group is its audience.
func buildVersion(ctx context.Context, directory *operator.Directory, embargoes embargoList, target PackOptions, group, sourceDirectory string, options manifest.BuildOptions) (*manifest.Source, error) {
	declarations, err := newDeclarationSet(embargoes, target)
	if err != nil {
		return nil, err
	}
	plan := &embargoPlan{
		declarations: declarations, earlier: options.Earlier,
		isPreviousLost: options.Previous == nil && options.PreviousHeader != nil, areServersSilent: directory.AreServersSilent,
	}
	if pending := embargoes.findUnreleased(func(e *plannedEmbargo) bool { return !e.isNew }); pending != nil {
		plan.guardCause = fmt.Sprintf("Embargo %d is not released", pending.number)
	} else if directory.Catalog().MinPackVersion > 0 {
		plan.guardCause = "A recovery may have missed an embargo"
	} else if len(embargoes) == 0 {
		return manifest.Build(ctx, sourceDirectory, options)
	}
	if plan.isPreviousLost && embargoes.findUnreleased(func(e *plannedEmbargo) bool { return e.pattern != "" && !e.isNew }) != nil {
		delete(declarations.outsidePaths, AllPaths) // No record would keep a renamed film under its embargo.
		plan.guardCause += fmt.Sprintf(", and this pack's record is lost, which rules out --outside-embargo %q", AllPaths)
	}
	plan.contentRecord = loadContentRecord(directory, embargoes, group, options)
	_, plan.takenDown = catalog.FindDueTakedowns(directory.Catalog().Takedowns, time.Now())
	review := options.Review
	options.SelectEmbargo = plan.selectKey
	options.ExpectsEncryption = func(file manifest.File) bool {
		return declarations.findDeclaration(file).embargo != nil || packhistory.FindFileAt(plan.previous, file.Path).Encryption != nil
	}
	options.Review = func(report *manifest.Report) error {
		err := plan.checkVersion(report)
		if err == nil && review != nil {
			err = review(report)
		}
		if err == nil && len(report.Undeclared) > 0 {
			err = declarations.newUndeclaredError(report.Undeclared, cmp.Or(plan.guardCause, "An embargo begins"))
			err = errors.Join(err, checkOutsidePaths(target.OutsidePaths, plan.files))
		}
		return err
	}
	return manifest.Build(ctx, sourceDirectory, options)
}

// selectKey is a manifest.EmbargoSelector.
func (p *embargoPlan) selectKey(file manifest.File) (*embargo.Key, error) {
	if file.Digest == 0 {
		return p.selectDirectoryKey(file)
	}
	former := packhistory.FindFileAt(p.previous, file.Path)
	planned := plannedFile{File: file, declaration: p.declarations.findDeclaration(file), isUnchanged: file.HasSameDigest(former)}
	if planned.isUnchanged {
		planned.embargo = p.embargoes.findEncrypting(former)
	} else if planned.embargo = p.selectEmbargo(file, planned.declaration); file.Size > 0 && p.evadesTakedown(file.Digest, planned.embargo) {
		return nil, fmt.Errorf("%q %w; remove the file, or cancel the takedown", file.Path, ErrTakenDown)
	}
	if planned.declaration.isExplicit && planned.declaration.embargo != planned.embargo {
		if p.declarations.findInheritedEmbargo != nil {
			return nil, fmt.Errorf("%q stands for a file of embargo %d, but the edition already has these contents without it; remove the file, or encode the new original", file.Path, planned.declaration.embargo.number)
		}
		if planned.isHidden() {
			return nil, fmt.Errorf("%q %w; postpone that release, or narrow the pattern", file.Path, ErrOtherEmbargo)
		}
		return nil, fmt.Errorf("%q %w; narrow the pattern", file.Path, ErrAlreadyPublic)
	}
	if p.files = append(p.files, planned); planned.embargo == nil {
		return nil, nil
	}
	return &planned.embargo.key, nil
}

// selectDirectoryKey is selectKey for an empty directory, which the build refuses under any key.
func (p *embargoPlan) selectDirectoryKey(directory manifest.File) (*embargo.Key, error) {
	if matched := p.embargoes.findEmbargo(func(e *plannedEmbargo) bool { return !e.hasEnded && e.matches(directory) }); matched != nil {
		return &matched.key, nil
	}
	if hidden := findDirectory(p.hiddenDirectories, directory.Path); hidden != "" {
		return nil, fmt.Errorf("%q is an empty directory, and would reveal the name %q, which is under embargo; remove it", directory.Path, hidden)
	}
	if _, isKnown := p.hiddenDirectories[directory.Path]; !isKnown && p.guardCause != "" && !p.declarations.findDeclaration(directory).isOutside {
		p.undeclaredDirectories = append(p.undeclaredDirectories, manifest.PathProblem{Path: directory.Path, Reason: newNameReason})
	}
	return nil, nil
}

// selectEmbargo returns the embargo, or nil, of a file that is added or changed. checkVersion refuses the result if it lacks a declaration.
func (p *embargoPlan) selectEmbargo(file manifest.File, declared declaration) *plannedEmbargo {
	if declared.isExplicit {
		return declared.embargo
	}
	suggested, last := p.findSuggestedEmbargo(file), p.findLastFile(file)
	isRestored := last.Encryption == nil && file.HasSameDigest(last)
	if holder := p.findHolder(file, suggested); holder != nil && !isRestored {
		return holder
	}
	if !p.wasReadable(file) {
		return cmp.Or(declared.embargo, suggested, p.findUnlistedEmbargo(file))
	}
	if isRestored {
		return nil
	}
	return cmp.Or(suggested, p.findReleasedHolder(file)) // The released key keeps the pieces that members have.
}

// findSuggestedEmbargo returns the unreleased embargo that last had the path of file, or else one whose pattern selects it, or nil.
func (p *embargoPlan) findSuggestedEmbargo(file manifest.File) *plannedEmbargo {
	return cmp.Or(p.findHiding(p.findLastFile(file)), p.embargoes.findUnreleased(func(e *plannedEmbargo) bool { return e.matches(file) }))
}

// findHolder returns an unreleased embargo that has the contents of file, or nil. preferred may be nil. That of
// another pack does not count if this one has had them readable, or may have in a table without digests.
func (p *embargoPlan) findHolder(file manifest.File, preferred *plannedEmbargo) *plannedEmbargo {
	if file.Size == 0 {
		return nil
	}
	published := p.isInAnyPack
	if p.wasReadable(file) || mayBeSameWithoutDigest(file, packhistory.FindFileAt(p.previous, file.Path)) {
		published = p.isInPack
	}
	isHolder := func(e *plannedEmbargo) bool { return published[file.Digest.Conceal(e.key)] }
	if preferred != nil && isHolder(preferred) {
		return preferred
	}
	isOwnHolder := func(e *plannedEmbargo) bool { return p.isInPack[file.Digest.Conceal(e.key)] }
	return cmp.Or(p.embargoes.findUnreleased(isOwnHolder), p.embargoes.findUnreleased(isHolder))
}

// findUnlistedEmbargo returns a released embargo whose pattern selects file if the previous record is lost, or else nil.
// Under its key, unchanged files give the same root again.
func (p *embargoPlan) findUnlistedEmbargo(file manifest.File) *plannedEmbargo {
	return p.embargoes.findEmbargo(func(e *plannedEmbargo) bool { return p.isPreviousLost && e.matches(file) })
}

// mayBeSameWithoutDigest reports whether former is from a table of format 1, and has the size of file.
func mayBeSameWithoutDigest(file, former manifest.File) bool {
	return former.Path != "" && former.Digest == 0 && former.Size == file.Size
}

// evadesTakedown reports whether the contents with digest are taken down, but not by the digest that
// they have under selected, which may be nil. A member without the key knows only that one.
func (p *embargoPlan) evadesTakedown(digest manifest.Digest, selected *plannedEmbargo) bool {
	isTakenDown := func(e *plannedEmbargo) bool {
		if e == nil {
			return slices.Contains(p.takenDown, digest)
		}
		return slices.Contains(p.takenDown, digest.Conceal(e.key))
	}
	return !isTakenDown(selected) && (isTakenDown(nil) || slices.ContainsFunc(p.embargoes, isTakenDown))
}
