package publish

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"pollen/internal/operator"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/edition"
	"pollen/internal/protocol/manifest"
)

// FormatEditionFlags returns the flags with which "pollen publish" selects the edition of the pack called fullName.
func FormatEditionFlags(fullName string) string {
	if fullName == "" {
		return "--edition"
	}
	return fmt.Sprintf("--pack %q --edition", fullName)
}

// DescribeSuspension returns a sentence about pack, an edition that is suspended.
func DescribeSuspension(pack catalog.Pack) string {
	return fmt.Sprintf(`no member gets %q until it has been checked against the current files and takedowns of %s; update its source, and run "pollen publish" with %s`,
		pack.Name, describePack(pack.Edition.FullName), FormatEditionFlags(pack.Edition.FullName))
}

// checkFullPackName refuses an edition, and a new pack with the name of one.
func checkFullPackName(pack catalog.Pack) error {
	if pack.IsEdition() {
		return fmt.Errorf("%q is an edition; select it with %s", pack.Name, FormatEditionFlags(pack.Edition.FullName))
	}
	if pack.Manifest.Version == 0 && catalog.IsEditionName(pack.Name) {
		return fmt.Errorf("the pack name %q is reserved; publish a smaller edition with --edition, and the --pack of its full pack", pack.Name)
	}
	return nil
}

// selectEdition is SelectPack for the edition of full, bound to the current version of full.
func selectEdition(current *catalog.Catalog, full catalog.Pack, target PackOptions) (catalog.Pack, error) {
	switch {
	case full.Manifest.Version == 0:
		return full, fmt.Errorf("%s is not published; publish it before its edition, or check --pack", describePack(full.Name))
	case target.Group != "" || len(target.Embargoes)+len(target.JoinedPaths) > 0:
		return full, errors.New("an edition has the group and the embargoes of its full pack; omit --group, --embargo and --into-embargo")
	}
	name := catalog.FormatEditionName(full.Name)
	if slices.ContainsFunc(current.ListFullPacks(), func(other catalog.Pack) bool { return manifest.IsSameName(other.Name, name) }) {
		return full, fmt.Errorf("the edition would be called %q, which is the name of another pack", name)
	}
	pack, _ := current.FindEdition(full.Name)
	pack.Name, pack.Group, pack.Edition = name, full.Group, &catalog.Edition{FullName: full.Name, FullRoot: full.Manifest.Root}
	return pack, manifest.CheckPackName(name)
}

// originalFinder finds the files of a full pack that those of its edition stand for.
type originalFinder struct {
	files []manifest.File
	index edition.Originals
}

func newOriginalFinder(full *manifest.Table) originalFinder {
	paths := make([]string, len(full.Files))
	for index, file := range full.Files {
		paths[index] = file.Path
	}
	return originalFinder{full.Files, edition.NewOriginals(paths)}
}

// findOriginal is edition.Originals.FindOriginal. After an error it returns the zero File.
func (f originalFinder) findOriginal(editionPath string) (manifest.File, error) {
	index, err := f.index.FindOriginal(editionPath)
	if err != nil {
		return manifest.File{}, err
	}
	return f.files[index], nil
}

// buildEdition is buildVersion for pack, an edition. Each file is under the unreleased embargo of its original. It also returns PackRecord.Originals.
func buildEdition(ctx context.Context, directory *operator.Directory, embargoes embargoList, target PackOptions, pack catalog.Pack, sourceDirectory string, options manifest.BuildOptions) (source *manifest.Source, originals []manifest.Digest, err error) {
	fullPack, _ := directory.Catalog().FindPack(pack.Edition.FullName)
	full, err := directory.OpenSource(&fullPack.Manifest)
	if err != nil {
		return nil, nil, fmt.Errorf("first publish %s again, because this directory does not know its files: %w", describePack(fullPack.Name), err)
	}
	finder, review := newOriginalFinder(full.Table()), options.Review
	target.findInheritedEmbargo = func(path string) *plannedEmbargo {
		original, _ := finder.findOriginal(path) // checkEditionFiles reports the error.
		return embargoes.findUnreleased(func(e *plannedEmbargo) bool { return e.encrypts(original) })
	}
	options.Deadline = fullPack.Manifest.Deadline
	options.Review = func(report *manifest.Report) (err error) {
		if originals, err = checkEditionFiles(directory, report, finder); err != nil {
			return err
		}
		if report.Header.TotalSize >= fullPack.Manifest.TotalSize {
			return fmt.Errorf("the edition has %d bytes, expected fewer than the %d of %s; check SOURCE", report.Header.TotalSize, fullPack.Manifest.TotalSize, describePack(fullPack.Name))
		}
		if review == nil {
			return nil
		}
		return review(report)
	}
	source, err = buildVersion(ctx, directory, embargoes, target, pack.Group, sourceDirectory, options)
	return source, originals, err
}

// checkEditionFiles returns PackRecord.Originals for the table of report, and sets report.Originals.
func checkEditionFiles(directory *operator.Directory, report *manifest.Report, finder originalFinder) (originals []manifest.Digest, err error) {
	var problems []manifest.PathProblem
	for _, directory := range report.Table.Directories {
		problems = append(problems, manifest.PathProblem{Path: directory, Reason: "is an empty directory, which stands for no file; remove it"})
	}
	_, takenDown := catalog.FindDueTakedowns(directory.Catalog().Takedowns, time.Now())
	for _, file := range report.Table.Files {
		original, err := finder.findOriginal(file.Path)
		if err = cmp.Or(err, checkEditionFile(file, original, takenDown)); err != nil {
			problems = append(problems, manifest.PathProblem{Path: file.Path, Reason: err.Error()})
		} else if file.Path != original.Path {
			report.Originals = append(report.Originals, manifest.PathProblem{Path: file.Path, Reason: fmt.Sprintf("stands for %q", original.Path)})
		}
		originals = append(originals, original.Digest)
	}
	if len(problems) > 0 {
		return nil, newEditionError(problems)
	}
	return originals, nil
}

func newEditionError(problems []manifest.PathProblem) error {
	const maxListedCount = 20
	var lines strings.Builder
	for _, problem := range problems[:min(len(problems), maxListedCount)] {
		fmt.Fprintf(&lines, "\n  %q %s", problem.Path, problem.Reason)
	}
	return fmt.Errorf("nothing was published; %d path(s) cannot be in the edition:%s", len(problems), lines.String())
}

// checkEditionFile returns an error that completes a sentence whose subject is file. takenDown is ascending.
func checkEditionFile(file, original manifest.File, takenDown []manifest.Digest) error {
	_, isFileTakenDown := slices.BinarySearch(takenDown, file.PublicDigest())
	switch {
	case original.Digest == 0:
		return fmt.Errorf("stands for %q, which an earlier release of Pollen has published; first publish any correction of the full pack", original.Path)
	case file.Size > original.Size:
		return fmt.Errorf("has %d bytes, more than the %d of %q, for which it stands; check its name, or use a copy of that file", file.Size, original.Size, original.Path)
	case original.IsListedIn(takenDown) && !isFileTakenDown:
		return fmt.Errorf("stands for %q, which is taken down; remove it, or cancel the takedown", original.Path)
	}
	return nil
}

// checkNotEditionSource refuses the source directory of an edition for a full pack, as after an omitted --edition.
func checkNotEditionSource(directory *operator.Directory, published catalog.Pack, servedDirectory string) error {
	for _, pack := range directory.Catalog().Packs {
		if !pack.IsEdition() || published.IsEdition() {
			continue
		}
		if other, err := directory.OpenSource(&pack.Manifest); err == nil && isSameDirectory(other.Directory(), servedDirectory) {
			return fmt.Errorf("this is the source directory of %q; select that with %s", pack.Name, FormatEditionFlags(pack.Edition.FullName))
		}
	}
	return nil
}

// rebindEdition keeps the edition of full from being suspended by source, the new version of full, if each of its files
// stands for the same contents under the same embargo as before.
func rebindEdition(directory *operator.Directory, next *catalog.Catalog, full catalog.Pack, source *manifest.Source) {
	pack, exists := directory.Catalog().FindEdition(full.Name)
	if !exists || directory.Catalog().IsSuspended(pack) {
		return
	}
	formerPack, _ := directory.Catalog().FindPack(full.Name)
	former, formerErr := directory.OpenSource(&formerPack.Manifest)
	small, smallErr := directory.OpenSource(&pack.Manifest)
	if formerErr != nil || smallErr != nil {
		return
	}
	formerFinder, finder := newOriginalFinder(former.Table()), newOriginalFinder(source.Table())
	hasOtherOriginal := func(file manifest.File) bool {
		formerOriginal, _ := formerFinder.findOriginal(file.Path)
		original, err := finder.findOriginal(file.Path)
		return err != nil || original.PublicDigest() != formerOriginal.PublicDigest()
	}
	if !slices.ContainsFunc(small.Table().Files, hasOtherOriginal) {
		pack.Edition = &catalog.Edition{FullName: full.Name, FullRoot: full.Manifest.Root}
		next.SetPack(pack)
	}
}
