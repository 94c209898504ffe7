package pieces

import (
	"bytes"
	"io/fs"
	"os"
	"slices"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
)

// Finder reads the pieces of one version from wherever its files are: under their
// own names, or under those of the matching files of other versions. It trusts no
// record, because a piece is returned only if its hash matches.
type Finder struct {
	*layout.Layout
	MatchedVersions []MatchedVersion          // newest first
	Paths           map[int][]string          // a cache of ListPaths
	EqualFiles      map[FileContents][]string // the paths of findEqualFiles
	Contents        map[int][]byte            // files that are in memory instead
}

// MatchedVersion is another version, matched with a given one.
type MatchedVersion struct {
	*layout.Layout
	Matches []int // its file index by that of the given version, or -1
}

// ReadSupplierLayouts is layout.ReadLayouts for those versions that retain a file which may have bytes of
// one of files: any that is not known to differ, and the newest other one. It loads one table at a time.
func ReadSupplierLayouts(l *layout.Layout, versions []*layout.Version, files []int) (suppliers []*layout.Layout, err error) {
	hasSupplier := map[int]bool{}
	for position := range slices.Backward(versions) {
		if len(files) == 0 {
			break
		}
		layouts, err := layout.ReadLayouts(versions[position : position+1])
		if err != nil {
			return nil, err
		}
		if len(layouts) > 0 && markSuppliedFiles(l, layouts[0], files, hasSupplier) {
			suppliers = append(layouts, suppliers...)
		}
	}
	return suppliers, nil
}

func markSuppliedFiles(l *layout.Layout, older *layout.Layout, files []int, hasSupplier map[int]bool) (isSupplier bool) {
	matches := l.Table.MatchFiles(older.Table)
	for _, index := range files {
		oldIndex := matches[index]
		if oldIndex < 0 || hasSupplier[index] && l.Table.Files[index].Differs(older.Table.Files[oldIndex]) {
			continue
		}
		if IsStored(older.GetFile(oldIndex)) {
			hasSupplier[index], isSupplier = true, true
		}
	}
	return isSupplier
}

// ListPaths returns where a file of a superseded version may be: retained, at its final path if it is locked or
// the member's own, or under an edited name if it is the member's own and its path was needed.
func ListPaths(f layout.TableFile) []string {
	return []string{f.Layout.GetPartialPath(f.Index), f.Layout.GetFinalPath(f.Index), f.Layout.GetOutputPath(layout.GetEditedPath(f.Path, 1))}
}

// IsStored reports whether a regular file is at any of ListPaths.
func IsStored(f layout.TableFile) bool {
	return slices.ContainsFunc(ListPaths(f), func(path string) bool {
		exists, _ := fileio.IsRegularFile(f.Layout.FS, path) // false after an error
		return exists
	})
}

// NewFinder takes layouts oldest first. They may include l.
func NewFinder(l *layout.Layout, layouts []*layout.Layout) *Finder {
	f := &Finder{Layout: l, Paths: map[int][]string{}}
	for _, other := range slices.Backward(layouts) {
		if other != l {
			f.MatchedVersions = append(f.MatchedVersions, MatchedVersion{other, l.Table.MatchFiles(other.Table)})
		}
	}
	return f
}

// ListPaths returns the existing files that may have a file's bytes, likeliest first.
func (f *Finder) ListPaths(fileIndex int) []string {
	paths, isCached := f.Paths[fileIndex]
	if isCached {
		return paths
	}
	file := f.GetFile(fileIndex)
	candidates := ListPaths(file)
	if !f.IsRetired() { // A repair copies a file to its partial path before it keeps the edit, so the edit adds nothing.
		candidates = candidates[:2]
	}
	candidates = append(candidates, f.EqualFiles[FileContents{file.Size, file.Digest}]...)
	for _, other := range f.MatchedVersions {
		if index := other.Matches[fileIndex]; index >= 0 {
			candidates = append(candidates, ListPaths(other.GetFile(index))...)
		}
	}
	for _, path := range candidates {
		if exists, err := fileio.IsRegularFile(f.FS, path); (exists || disk.IsMediumError(err)) && !slices.Contains(paths, path) {
			paths = append(paths, path)
		}
	}
	f.Paths[fileIndex] = paths
	return paths
}

// listUnchangedPaths is ListPaths without those that the tables assign to other contents.
func (f *Finder) listUnchangedPaths(fileIndex int) []string {
	file := f.Table.Files[fileIndex]
	return slices.DeleteFunc(slices.Clone(f.ListPaths(fileIndex)), func(path string) bool {
		tablePath := ""
		if path == f.GetFinalPath(fileIndex) {
			tablePath = file.Path
		}
		for _, other := range f.MatchedVersions {
			if index := other.Matches[fileIndex]; index >= 0 && path == other.GetPartialPath(index) {
				return file.Differs(other.Table.Files[index])
			} else if index >= 0 && path == other.GetFinalPath(index) {
				tablePath = other.Table.Files[index].Path
			}
		}
		for _, other := range f.MatchedVersions { // A final path belongs to the newest version that has it.
			if index, exists := other.FindFile(tablePath); exists {
				return file.Differs(other.Table.Files[index])
			}
		}
		return false
	})
}

// ReadPiece fills and verifies data. Separate corrections can leave each file of a
// superseded piece at another index of ListPaths, so a second pass omits the changed files.
func (f *Finder) ReadPiece(pieceIndex int, data []byte) ([]byte, error) {
	proof, err := f.readPieceFrom(f.ListPaths, pieceIndex, data)
	if err == nil || len(f.ListExtents(pieceIndex)) <= 1 || !f.IsRetired() {
		return proof, err
	}
	proof, secondErr := f.readPieceFrom(f.listUnchangedPaths, pieceIndex, data)
	return proof, mergeReadErrors(err, secondErr)
}

// mergeReadErrors returns the result of two attempts to read a piece, which is a data loss only if both are.
// previous is nil before the first attempt.
func mergeReadErrors(previous, latest error) error {
	if latest == nil || previous == nil || fileio.IsDataLoss(previous) {
		return latest
	}
	return previous
}

// readPieceFrom reads, in attempt n, each file from the nth result of ListPaths, or from the last one.
func (f *Finder) readPieceFrom(listPaths func(fileIndex int) []string, pieceIndex int, data []byte) (proof []byte, err error) {
	attemptCount := 1
	for extent := range f.Table.Extents(f.Header, pieceIndex) {
		pathCount := len(listPaths(extent.FileIndex))
		if pathCount == 0 && f.Contents[extent.FileIndex] == nil {
			return nil, fs.ErrNotExist
		}
		attemptCount = max(attemptCount, pathCount)
	}
	for attempt := range attemptCount {
		previousErr := err
		proof, err = AssemblePiece(f.Layout, pieceIndex, data, func(extent manifest.Extent, data []byte) error {
			if contents := f.Contents[extent.FileIndex]; contents != nil {
				_, err := bytes.NewReader(contents).ReadAt(data, extent.FileOffset)
				return err
			}
			paths := listPaths(extent.FileIndex)
			err := fileio.UseFile(f.FS, paths[min(attempt, len(paths)-1)], os.O_RDONLY, 0, fileio.ReadInto(data, extent.FileOffset))
			RestoreCiphertext(f.Layout, extent, data, false)
			return err
		})
		if err = mergeReadErrors(previousErr, err); err == nil {
			break
		}
	}
	return proof, err
}

// FileContents identifies a file in any pack.
type FileContents struct {
	Size   int64
	Digest manifest.Digest
}
