package systemsim

import (
	"bytes"
	"slices"
	"strings"

	"pollen/internal/peer/store/selection"
)

// This file derives from the member guide what a member's choices imply for each file. It compares
// whole contents, which the product cannot do, and expects nothing where the guide allows two readings.

// minDistinctSize is the size in bytes from which two random contents are never equal by chance.
const minDistinctSize = 8

// expectation is what the choices allow for one file.
type expectation struct{ mayBePresent, mayBeAbsent, mayBeFetched bool }

var (
	expectPresent  = expectation{mayBePresent: true, mayBeFetched: true}
	expectSkipped  = expectation{mayBePresent: true, mayBeAbsent: true}
	expectRemoved  = expectation{mayBeAbsent: true}
	expectAnything = expectation{mayBePresent: true, mayBeAbsent: true, mayBeFetched: true}
)

type expectationFunc func(path string, data []byte) expectation

func expectEveryFile(string, []byte) expectation { return expectPresent }

func (e expectation) addAlternative(other expectation) expectation {
	return expectation{e.mayBePresent || other.mayBePresent, e.mayBeAbsent || other.mayBeAbsent, e.mayBeFetched || other.mayBeFetched}
}

// computeExpectation applies choices to the file that one of versions has at path, with data.
func computeExpectation(versions []fileSet, choices []choice, path string, data []byte) expectation {
	current := expectPresent
	for _, made := range choices {
		var next expectation
		for _, shown := range made.versions {
			mayCover, mayMiss := made.matchFile(versions, shown, path, data)
			if mayCover {
				next = next.addAlternative(made.applyPreference(current, shown, data))
			}
			if len(shown.findPaths(data)) == 0 && !isPathStable(versions, path) && made.coversAnyPath(versions, data) {
				next = expectAnything // It ends the former preference of contents that were withdrawn.
			}
			if mayMiss || made.hasFailed {
				next = next.addAlternative(current)
			}
		}
		current = next
	}
	return current
}

// applyPreference returns the expectation after c for a file with data that c covers. A skip keeps a finished
// file of the version shown, but not one that this version replaces and that only awaits its successor.
func (c choice) applyPreference(previous expectation, shown fileSet, data []byte) expectation {
	switch c.preference {
	case selection.PreferRemove:
		return expectRemoved
	case selection.PreferSkip:
		if previous == expectPresent && len(c.finishedFiles.findPaths(data)) == 1 && len(shown.findPaths(data)) > 0 {
			return expectPresent
		}
		return expectSkipped
	case selection.PreferFirst: // It does not bring back what was skipped inside a directory.
		return previous.addAlternative(expectPresent)
	default:
		return expectPresent
	}
}

// matchFile reports whether c, made in the version shown, may apply to the file at path with
// data, and whether it may not.
func (c choice) matchFile(versions []fileSet, shown fileSet, path string, data []byte) (mayCover, mayMiss bool) {
	if _, wasShown := shown[path]; wasShown && isPathStable(versions, path) {
		return c.coversPath(path), !c.coversPath(path)
	}
	_, isFileChoice := shown[c.path]
	if isFileChoice && isPathStable(versions, c.path) || c.path != "." && getPackName(c.path) != getPackName(path) {
		return false, true
	}
	formerPaths := shown.findPaths(data)
	if len(formerPaths) != 1 {
		return true, true
	}
	if c.coversPath(formerPaths[0]) {
		return true, false
	}
	// An unfinished file that a correction moves into a chosen directory may take either preference.
	entersDirectory := !isFileChoice && c.coversAnyPath(versions, data)
	isKept := c.preference.IsSkipped() && len(c.finishedFiles.findPaths(data)) > 0
	return entersDirectory && !isKept, true
}

func (c choice) coversPath(path string) bool {
	return c.path == "." || strings.HasPrefix(path+"/", c.path+"/")
}

func (c choice) coversAnyPath(versions []fileSet, data []byte) bool {
	return slices.ContainsFunc(versions, func(version fileSet) bool { return slices.ContainsFunc(version.findPaths(data), c.coversPath) })
}

// isPathStable reports whether every version has a file at path, and no correction renames one from or to it.
func isPathStable(versions []fileSet, path string) bool {
	for _, version := range versions {
		data, exists := version[path]
		isElsewhere := func(other fileSet) bool {
			return !other.hasFile(path, data) && (len(data) < minDistinctSize || len(other.findPaths(data)) > 0)
		}
		if !exists || slices.ContainsFunc(versions, isElsewhere) {
			return false
		}
	}
	return true
}

// findPaths returns the paths of the files with data, or none if data is too short to identify a file.
func (f fileSet) findPaths(data []byte) (paths []string) {
	for path, candidate := range f {
		if len(data) >= minDistinctSize && bytes.Equal(candidate, data) {
			paths = append(paths, path)
		}
	}
	return paths
}
