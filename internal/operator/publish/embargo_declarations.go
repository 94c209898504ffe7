package publish

import (
	"errors"
	"fmt"
	"strings"

	"pollen/internal/operator/fork"
	"pollen/internal/operator/pathset"
	"pollen/internal/protocol/manifest"
)

// AllPaths, as the path of a declaration, stands for every file. No file can have that name.
const AllPaths = "*"

// ErrUndeclared reports a publication whose manifest.Report has Undeclared files.
var ErrUndeclared = errors.New("new contents need a declaration")

// EmbargoPath declares that the new contents at or below Path belong to the pack's existing embargo with Number.
type EmbargoPath struct {
	Number int
	Path   string
}

// declaration is what one command says about one file. The zero value says nothing.
type declaration struct {
	embargo *plannedEmbargo
	// isExplicit means that embargo is named for this file, by a new pattern or by its whole path, and not for a directory.
	isExplicit bool
	// isOutside means that one of PackOptions.OutsidePaths covers the file.
	isOutside bool
	// isNamed means that the operator has typed a path, and not just AllPaths, to override what the records suggest.
	isNamed bool
	// isJoinedByPath means that --into-embargo names the file or a directory above it.
	isJoinedByPath bool
}

// declarationSet has the declarations of one command, by normalizePath.
type declarationSet struct {
	embargoes    embargoList
	outsidePaths pathset.Set
	joinedPaths  map[string]*plannedEmbargo
	// findInheritedEmbargo is that of PackOptions.
	findInheritedEmbargo func(path string) *plannedEmbargo
}

func newDeclarationSet(embargoes embargoList, target PackOptions) (declarationSet, error) {
	set := declarationSet{embargoes, pathset.New(target.OutsidePaths), map[string]*plannedEmbargo{}, target.findInheritedEmbargo}
	delete(set.outsidePaths, ".") // Existing scripts pass it, and rely on its opening no file.
	for _, joined := range target.JoinedPaths {
		planned := embargoes.findEmbargo(func(e *plannedEmbargo) bool { return e.number == joined.Number && !e.isNew })
		path := pathset.Normalize(joined.Path)
		if path == "." {
			path = AllPaths
		}
		switch other := set.joinedPaths[path]; {
		case planned == nil:
			return set, fmt.Errorf(`there is no embargo %d; "pollen release" lists them`, joined.Number)
		case planned.Pack != target.Name:
			return set, fmt.Errorf("embargo %d belongs to %s, and this is %s; check --pack and the number", joined.Number, describePack(planned.Pack), describePack(target.Name))
		case planned.isReleased:
			return set, fmt.Errorf("embargo %d is released, so it hides nothing; start another with --embargo", joined.Number)
		case other != nil && other != planned:
			return set, fmt.Errorf("%q is declared for both embargo %d and embargo %d", joined.Path, other.number, planned.number)
		}
		set.joinedPaths[path] = planned
	}
	return set, nil
}

// findDeclaration prefers the longest path, and an embargo to --outside-embargo at the same path. A new
// pattern yields only to a path of --into-embargo. The pattern of an existing embargo declares nothing.
func (s declarationSet) findDeclaration(file manifest.File) (found declaration) {
	if s.findInheritedEmbargo != nil {
		if inherited := s.findInheritedEmbargo(file.Path); inherited != nil {
			return declaration{embargo: inherited, isExplicit: true, isNamed: true}
		}
	}
	found.isNamed = s.outsidePaths.Covers(file.Path)
	found.isOutside = found.isNamed || s.outsidePaths[AllPaths]
	isWholePath, isBelowOutsidePath := true, false
	for ancestor := range pathset.ListAncestors(file.Path) {
		if joined := s.joinedPaths[ancestor]; joined != nil && !isBelowOutsidePath {
			return declaration{embargo: joined, isExplicit: isWholePath, isNamed: isWholePath, isJoinedByPath: true}
		}
		isWholePath, isBelowOutsidePath = false, isBelowOutsidePath || s.outsidePaths[ancestor]
	}
	if matched := s.embargoes.findEmbargo(func(e *plannedEmbargo) bool { return e.argumentNumber > 0 && e.matches(file) }); matched != nil && matched.isNew {
		found.embargo, found.isExplicit = matched, true
	} else if !found.isNamed {
		found.embargo = s.joinedPaths[AllPaths]
	}
	return found
}

// checkJoinedPaths refuses a path without one of files: a mistyped one would leave its film to a broader declaration.
func (s declarationSet) checkJoinedPaths(files []plannedFile) error {
	hasFile := listOccupiedPaths(files)
	for path, planned := range s.joinedPaths {
		if !hasFile[path] {
			return fmt.Errorf("the source has no file at or below %q, which is declared for embargo %d; check its spelling", path, planned.number)
		}
	}
	return nil
}

// checkOutsidePaths explains a refusal by the first of typedPaths that has none of files.
func checkOutsidePaths(typedPaths []string, files []plannedFile) error {
	hasFile := listOccupiedPaths(files)
	for _, typed := range typedPaths {
		if !hasFile[pathset.Normalize(typed)] {
			return fmt.Errorf("--outside-embargo %q selects no file: it takes a path relative to SOURCE, and no pattern", typed)
		}
	}
	return nil
}

// listOccupiedPaths returns the paths of files, the directories above them, and AllPaths.
func listOccupiedPaths(files []plannedFile) pathset.Set {
	paths := pathset.Set{AllPaths: true}
	for _, file := range files {
		for ancestor := range pathset.ListAncestors(file.Path) {
			paths[ancestor] = true
		}
	}
	return paths
}

// newUndeclaredError names the flags that can declare files. cause says why they are needed.
func (s declarationSet) newUndeclaredError(files []manifest.PathProblem, cause string) error {
	if s.findInheritedEmbargo != nil {
		return fmt.Errorf("nothing was published; %q %s. %s, so %w. Check that each listed file is the public film that its name says, and add --outside-embargo %q",
			files[0].Path, files[0].Reason, cause, ErrUndeclared, AllPaths)
	}
	var flags strings.Builder
	for _, planned := range s.embargoes {
		if planned.pattern != "" && !planned.isNew && !planned.isReleased {
			fmt.Fprintf(&flags, "\n  --into-embargo %d[:PATH]  hides them with %q of %s, which is %s",
				planned.number, planned.pattern, describePack(planned.Pack), fork.DescribeReleaseTime(planned.Time))
		}
	}
	return fmt.Errorf("nothing was published; %q %s. %s, so %w. Check --pack, and add:%s"+
		"\n  --embargo PATTERN        hides them under a new embargo"+
		"\n  --outside-embargo PATH   makes them public; PATH is a file, a directory or %q for all",
		files[0].Path, files[0].Reason, cause, ErrUndeclared, flags.String(), AllPaths)
}

func describePack(name string) string {
	if name == "" {
		return "the default pack"
	}
	return fmt.Sprintf("pack %q", name)
}
