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

func (l *Layout) GetFinalPath(fileIndex int) string {
	return l.GetOutputPath(l.Table.Files[fileIndex].Path)
}

func (l *Layout) FindFile(tablePath string) (fileIndex int, exists bool) {
	return l.Table.FindPath(tablePath)
}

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

func (l *Layout) ListExtents(pieces ...int) (extents []manifest.Extent) {
	for _, piece := range pieces {
		extents = slices.AppendSeq(extents, l.Table.Extents(l.Header, piece))
	}
	return extents
}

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

func (l *Layout) HasDigests() bool { return len(l.Table.Files) == 0 || l.Table.Files[0].Digest != 0 }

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
	moved.Header, moved.Directory = l.Header, l.Directory
	return &Layout{moved, l.Table, l.Tree}
}

// EdgePieceCount is the most pieces that a file shares with others.
const EdgePieceCount = 2
