package layout

import (
	"io/fs"
	"path"
	"path/filepath"
	"slices"

	"pollen/internal/platform/sorted"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/merkle"
)

// Layout is a version whose file table is known. It is immutable.
type Layout struct {
	*Version
	Table *manifest.Table
	Tree  *merkle.Tree
}

// GetFinalPath returns the absolute path that a file has once it is finished.
func (l *Layout) GetFinalPath(fileIndex int) string {
	return l.GetOutputPath(l.Table.Files[fileIndex].Path)
}

// FindFile returns the index of the file at tablePath, in the same letter case.
func (l *Layout) FindFile(tablePath string) (fileIndex int, exists bool) {
	return l.Table.FindPath(tablePath)
}

// GetPermissions returns the mode with which a file is created, before the umask.
func (l *Layout) GetPermissions(fileIndex int) fs.FileMode {
	if l.Table.Files[fileIndex].Executable {
		return 0o777
	}
	return 0o666
}

// AppendPieces appends the indexes of the pieces that hold a file's bytes.
func (l *Layout) AppendPieces(pieces []int, fileIndex int) []int {
	for piece, end := l.Header.PieceRange(l.Table.Files[fileIndex]); piece < end; piece++ {
		pieces = append(pieces, piece)
	}
	return pieces
}

// ListExtents returns the parts of files that pieces cover, in the order of pieces.
func (l *Layout) ListExtents(pieces ...int) (extents []manifest.Extent) {
	for _, piece := range pieces {
		extents = slices.AppendSeq(extents, l.Table.Extents(l.Header, piece))
	}
	return extents
}

// FindPiece returns the index of the piece that contains extent.
func (l *Layout) FindPiece(extent manifest.Extent) int {
	return int((l.Table.Files[extent.FileIndex].Offset + extent.FileOffset) / int64(l.Header.PieceSize))
}

// ListFiles returns the ascending indexes of the files that pieces cover.
func (l *Layout) ListFiles(pieces []int) []int {
	var files []int
	for _, piece := range pieces {
		for extent := range l.Table.Extents(l.Header, piece) {
			files = append(files, extent.FileIndex)
		}
	}
	return sorted.Unique(files)
}

// ListDirectories returns every directory of the table, parents first.
func (l *Layout) ListDirectories() []string {
	directories := slices.Clone(l.Table.Directories)
	for _, file := range l.Table.Files {
		directories = append(directories, path.Dir(file.Path))
	}
	return AddAncestors(directories)
}

// HasDigests is false for a file table of format 1, which 0.1.0 and 0.2.0 published.
func (l *Layout) HasDigests() bool { return len(l.Table.Files) == 0 || l.Table.Files[0].Digest != 0 }

// GetCopyPath returns the path of the one temporary copy in the partial directory.
func (l *Layout) GetCopyPath() string { return filepath.Join(l.PartialDirectory, copyFileName) }

// copyFileName is the temporary name of a copy in the partial directory.
const copyFileName = "copy"

// IndexFoldedPaths returns the paths of the root and of all files and directories, by their
// manifest.FoldPath, which is unique within a table.
func (l *Layout) IndexFoldedPaths() map[string]string {
	paths := map[string]string{".": "."}
	for _, directory := range l.ListDirectories() {
		paths[manifest.FoldPath(directory)] = directory
	}
	for _, file := range l.Table.Files {
		paths[manifest.FoldPath(file.Path)] = file.Path
	}
	return paths
}

// FindExclusivePieces returns the pieces that hold bytes of included files, and of no others.
func (l *Layout) FindExclusivePieces(isIncluded func(fileIndex int) bool) *bitmap.Bitmap {
	included, others := bitmap.New(l.Header.PieceCount()), bitmap.New(l.Header.PieceCount())
	for index, file := range l.Table.Files {
		if isIncluded(index) {
			included.SetRange(l.Header.PieceRange(file))
		} else {
			others.SetRange(l.Header.PieceRange(file))
		}
	}
	return included.Difference(others)
}

// Relocate returns the layout of the same version in the output directory of other.
func (l *Layout) Relocate(other Location) *Layout {
	moved := other.SelectPack(l.PackName).NewVersion(l.Generation)
	moved.Header, moved.Directory, moved.wasRetired = l.Header, l.Directory, l.wasRetired
	return &Layout{moved, l.Table, l.Tree}
}

// EdgePieceCount is the most pieces that a file shares with others.
const EdgePieceCount = 2
