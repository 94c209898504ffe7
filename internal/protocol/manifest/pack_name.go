package manifest

import (
	"fmt"
	"slices"
	"strings"
)

// MaxPackNameSize limits the name of a pack, in bytes.
const MaxPackNameSize = 64

// CheckPackName returns an error unless name can be a directory on every member's computer.
func CheckPackName(name string) error {
	if name == "" || len(name) > MaxPackNameSize || strings.Contains(name, "/") || strings.HasPrefix(name, ".") || IsSystemPath(name) {
		return fmt.Errorf("pack name %.80q is not the name of one ordinary directory, of 1 to %d bytes", name, MaxPackNameSize)
	}
	if problem := findNameProblem(name); problem != "" {
		return fmt.Errorf("pack name %q %s", name, problem)
	}
	return nil
}

// FoldPath maps paths that some file system would treat as one to the same string.
func FoldPath(path string) string { return foldName(path) }

// IsSameName reports whether some file system would treat two names as one.
func IsSameName(left, right string) bool { return foldName(left) == foldName(right) }

// HasRootEntry reports whether the table has a file or directory called name at its root.
func (t *Table) HasRootEntry(name string) bool {
	isBelow := func(path string) bool {
		first, _, _ := strings.Cut(path, "/")
		return IsSameName(first, name)
	}
	return slices.ContainsFunc(t.Directories, isBelow) || slices.ContainsFunc(t.Files, func(file File) bool { return isBelow(file.Path) })
}
