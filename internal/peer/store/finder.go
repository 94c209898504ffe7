package store

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"slices"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
)

// finder reads the pieces of one version from wherever its files are: under their
// own names, or under those of the matching files of other versions. It trusts no
// record, because a piece is returned only if its hash matches.
type finder struct {
	*layout
	matchedVersions []matchedVersion          // newest first
	paths           map[int][]string          // a cache of listPaths
	equalFiles      map[fileContents][]string // the paths of findEqualFiles
	contents        map[int][]byte            // files that are in memory instead
}

// matchedVersion is another version, matched with a given one.
type matchedVersion struct {
	*layout
	matches []int // its file index by that of the given version, or -1
}

// readLayouts returns the layouts of those versions that have a file table.
func readLayouts(versions []*version) ([]*layout, error) {
	var layouts []*layout
	for _, version := range versions {
		layout, err := version.readLayout()
		if err == nil {
			layouts = append(layouts, layout)
		} else if !errors.Is(err, errNoTable) {
			return nil, err
		}
	}
	return layouts, nil
}

// readSupplierLayouts is readLayouts for those versions that retain a file which may have bytes of
// one of files: any that is not known to differ, and the newest other one. It loads one table at a time.
func (l *layout) readSupplierLayouts(versions []*version, files []int) (suppliers []*layout, err error) {
	hasSupplier := map[int]bool{}
	for position := range slices.Backward(versions) {
		if len(files) == 0 {
			break
		}
		layouts, err := readLayouts(versions[position : position+1])
		if err != nil {
			return nil, err
		}
		if len(layouts) > 0 && l.markSuppliedFiles(layouts[0], files, hasSupplier) {
			suppliers = append(layouts, suppliers...)
		}
	}
	return suppliers, nil
}

func (l *layout) markSuppliedFiles(older *layout, files []int, hasSupplier map[int]bool) (isSupplier bool) {
	matches := l.table.MatchFiles(older.table)
	for _, index := range files {
		oldIndex := matches[index]
		if oldIndex < 0 || hasSupplier[index] && l.table.Files[index].Differs(older.table.Files[oldIndex]) {
			continue
		}
		if older.getFile(oldIndex).isStored() {
			hasSupplier[index], isSupplier = true, true
		}
	}
	return isSupplier
}

// listPaths returns where a file of a superseded version may be: retained, at its final path if it is locked or
// the member's own, or under an edited name if it is the member's own and its path was needed.
func (f tableFile) listPaths() []string {
	return []string{f.layout.getPartialPath(f.index), f.layout.getFinalPath(f.index), f.layout.getOutputPath(getEditedPath(f.Path, 1))}
}

func (f tableFile) isStored() bool {
	return slices.ContainsFunc(f.listPaths(), func(path string) bool {
		exists, _ := f.layout.isRegularFile(path) // false after an error
		return exists
	})
}

// newFinder takes layouts oldest first. They may include l.
func (l *layout) newFinder(layouts []*layout) *finder {
	f := &finder{layout: l, paths: map[int][]string{}}
	for _, other := range slices.Backward(layouts) {
		if other != l {
			f.matchedVersions = append(f.matchedVersions, matchedVersion{other, l.table.MatchFiles(other.table)})
		}
	}
	return f
}

// listPaths returns the existing files that may have a file's bytes, likeliest first.
func (f *finder) listPaths(fileIndex int) []string {
	paths, isCached := f.paths[fileIndex]
	if isCached {
		return paths
	}
	file := f.getFile(fileIndex)
	candidates := file.listPaths()
	if !f.isRetired() { // An edited name has no bytes of the current version that its partial file lacks.
		candidates = candidates[:2]
	}
	candidates = append(candidates, f.equalFiles[fileContents{file.Size, file.Digest}]...)
	for _, other := range f.matchedVersions {
		if index := other.matches[fileIndex]; index >= 0 {
			candidates = append(candidates, other.getFile(index).listPaths()...)
		}
	}
	for _, path := range candidates {
		if exists, err := f.isRegularFile(path); (exists || disk.IsMediumError(err)) && !slices.Contains(paths, path) {
			paths = append(paths, path)
		}
	}
	f.paths[fileIndex] = paths
	return paths
}

// listUnchangedPaths is listPaths without those that the tables assign to other contents.
func (f *finder) listUnchangedPaths(fileIndex int) []string {
	file := f.table.Files[fileIndex]
	return slices.DeleteFunc(slices.Clone(f.listPaths(fileIndex)), func(path string) bool {
		tablePath := ""
		if path == f.getFinalPath(fileIndex) {
			tablePath = file.Path
		}
		for _, other := range f.matchedVersions {
			if index := other.matches[fileIndex]; index >= 0 && path == other.getPartialPath(index) {
				return file.Differs(other.table.Files[index])
			} else if index >= 0 && path == other.getFinalPath(index) {
				tablePath = other.table.Files[index].Path
			}
		}
		for _, other := range f.matchedVersions { // A final path belongs to the newest version that has it.
			if index, exists := other.findFile(tablePath); exists {
				return file.Differs(other.table.Files[index])
			}
		}
		return false
	})
}

// readPiece fills and verifies data. Separate corrections can leave each file of a
// superseded piece at another index of listPaths, so a second pass omits the changed files.
func (f *finder) readPiece(pieceIndex int, data []byte) ([]byte, error) {
	proof, err := f.readPieceFrom(f.listPaths, pieceIndex, data)
	if err == nil || len(f.listExtents(pieceIndex)) <= 1 || !f.isRetired() {
		return proof, err
	}
	proof, secondErr := f.readPieceFrom(f.listUnchangedPaths, pieceIndex, data)
	return proof, mergeReadErrors(err, secondErr)
}

// isDataLoss reports whether err shows that the bytes are wrong or missing. An I/O error may be transient.
func isDataLoss(err error) bool { return isDamage(err) && !disk.IsMediumError(err) }

// mergeReadErrors returns the result of two attempts to read a piece, which is a data loss only if both are.
// previous is nil before the first attempt.
func mergeReadErrors(previous, latest error) error {
	if latest == nil || previous == nil || isDataLoss(previous) {
		return latest
	}
	return previous
}

// readPieceFrom reads, in attempt n, each file from the nth result of listPaths, or from the last one.
func (f *finder) readPieceFrom(listPaths func(fileIndex int) []string, pieceIndex int, data []byte) (proof []byte, err error) {
	attemptCount := 1
	for extent := range f.table.Extents(f.header, pieceIndex) {
		pathCount := len(listPaths(extent.FileIndex))
		if pathCount == 0 && f.contents[extent.FileIndex] == nil {
			return nil, fs.ErrNotExist
		}
		attemptCount = max(attemptCount, pathCount)
	}
	for attempt := range attemptCount {
		previousErr := err
		proof, err = f.assemblePiece(pieceIndex, data, func(extent manifest.Extent, data []byte) error {
			if contents := f.contents[extent.FileIndex]; contents != nil {
				_, err := bytes.NewReader(contents).ReadAt(data, extent.FileOffset)
				return err
			}
			paths := listPaths(extent.FileIndex)
			err := f.useFileAt(paths[min(attempt, len(paths)-1)], os.O_RDONLY, 0, readInto(data, extent.FileOffset))
			f.restoreCiphertext(extent, data, false)
			return err
		})
		if err = mergeReadErrors(previousErr, err); err == nil {
			break
		}
	}
	return proof, err
}
