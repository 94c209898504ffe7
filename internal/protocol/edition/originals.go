// Package edition has the rules of a pack's smaller edition that the operator, members, the forecast and the simulator share:
// which file of the full pack, its original, each file stands for, and when a member fetches the edition first.
//
// It performs no I/O and reads no clock. Its values are immutable.
package edition

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"pollen/internal/protocol/manifest"
)

// interchangeableExtensions has the sets within which an edition may change a file's extension.
var interchangeableExtensions = [][]string{
	{".3gp", ".avi", ".flv", ".m2ts", ".m4v", ".mkv", ".mov", ".mp4", ".mpeg", ".mpg", ".mts", ".mxf", ".ogv", ".ts", ".webm", ".wmv"},
	{".aac", ".aiff", ".flac", ".m4a", ".mp3", ".oga", ".ogg", ".opus", ".wav"},
}

// Originals indexes the paths of a full pack.
type Originals struct {
	paths []string
	// indexesByKey has each index in paths under its folded path, and under its formatStemKey.
	indexesByKey map[string][]int
}

// NewOriginals takes the paths of a full pack, relative to its directory.
func NewOriginals(paths []string) Originals {
	originals := Originals{paths, map[string][]int{}}
	for index, filePath := range paths {
		folded := manifest.FoldPath(filePath)
		for _, key := range slices.Compact([]string{folded, formatStemKey(folded)}) {
			originals.indexesByKey[key] = append(originals.indexesByKey[key], index)
		}
	}
	return originals
}

// formatStemKey returns one key, which is no path, for all extensions of a set. For any other extension it returns filePath.
func formatStemKey(filePath string) string {
	extension := path.Ext(filePath)
	for setIndex, extensions := range interchangeableExtensions {
		if slices.Contains(extensions, strings.ToLower(extension)) {
			return fmt.Sprintf("%s/%d/", strings.TrimSuffix(filePath, extension), setIndex)
		}
	}
	return filePath
}

// FindOriginal returns the index of the one path that editionPath names: the same path, the same path with another video or
// audio extension, or editionPath without its extension. Its error completes a sentence whose subject is editionPath.
func (o Originals) FindOriginal(editionPath string) (index int, err error) {
	folded := manifest.FoldPath(editionPath)
	extension := path.Ext(editionPath)
	matches := slices.Concat(o.indexesByKey[formatStemKey(folded)], o.indexesByKey[strings.TrimSuffix(folded, path.Ext(folded))])
	switch matches = slices.Compact(slices.Sorted(slices.Values(matches))); len(matches) {
	case 0:
		return 0, fmt.Errorf("stands for no file of the full pack; give it the path of its original, with or without %q appended", extension)
	case 1:
		return matches[0], nil
	}
	first, second := o.paths[matches[0]], o.paths[matches[1]]
	return 0, fmt.Errorf("could stand for %q or %q; name it %q or %q", first, second, first+extension, second+extension)
}
