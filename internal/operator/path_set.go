package operator

import (
	"iter"
	"path"
	"strings"

	"pollen/internal/protocol/manifest"
)

// pathSet has paths that the operator has typed, in the form of normalizePath.
type pathSet map[string]bool

func newPathSet(paths []string) pathSet {
	set := pathSet{}
	for _, typed := range paths {
		set[normalizePath(typed)] = true
	}
	return set
}

// covers reports whether filePath is at or below one of the paths.
func (s pathSet) covers(filePath string) bool {
	for ancestor := range listAncestors(filePath) {
		if s[ancestor] {
			return true
		}
	}
	return false
}

// normalizePath keeps an empty path, as from an unset shell variable, from becoming ".".
func normalizePath(typed string) string {
	if typed == "" {
		return ""
	}
	return manifest.FoldPath(path.Clean(strings.ReplaceAll(typed, `\`, "/")))
}

// listAncestors yields the relative filePath and each directory above it, up to ".", in the form of normalizePath.
func listAncestors(filePath string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for ancestor := manifest.FoldPath(filePath); yield(ancestor) && ancestor != path.Dir(ancestor); {
			ancestor = path.Dir(ancestor)
		}
	}
}
