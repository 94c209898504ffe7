// Package pathset matches the paths that an operator types against those of a pack, in any letter case and with either separator.
package pathset

import (
	"iter"
	"path"
	"strings"

	"pollen/internal/protocol/manifest"
)

// Set has paths that the operator has typed, in the form of Normalize.
type Set map[string]bool

// New returns the set of paths.
func New(paths []string) Set {
	set := Set{}
	for _, typed := range paths {
		set[Normalize(typed)] = true
	}
	return set
}

// Covers reports whether filePath is at or below one of the paths.
func (s Set) Covers(filePath string) bool {
	for ancestor := range ListAncestors(filePath) {
		if s[ancestor] {
			return true
		}
	}
	return false
}

// Normalize cleans and case-folds typed. An empty path, as from an unset shell variable, stays empty instead of becoming ".".
func Normalize(typed string) string {
	if typed == "" {
		return ""
	}
	return manifest.FoldPath(path.Clean(strings.ReplaceAll(typed, `\`, "/")))
}

// ListAncestors yields the relative filePath and each directory above it, up to ".", in the form of Normalize.
func ListAncestors(filePath string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for ancestor := manifest.FoldPath(filePath); yield(ancestor) && ancestor != path.Dir(ancestor); {
			ancestor = path.Dir(ancestor)
		}
	}
}
