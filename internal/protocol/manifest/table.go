package manifest

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"sort"

	"pollen/internal/protocol/merkle"
)

// File is one regular file of a pack.
type File struct {
	Path       string // relative, separated by "/"
	Size       int64
	Offset     int64 // of its first byte in the stream
	Executable bool
	Digest     Digest
	Encryption *Encryption // nil unless it was published under an embargo
}

// End returns the stream offset after the file's last byte.
func (f File) End() int64 { return f.Offset + f.Size }

// Table lists the contents of a pack. Stream bytes that belong to neither the
// table nor a file are zero.
type Table struct {
	Files       []File   // ascending by Offset and, unless some are embargoed, by Path
	Directories []string // empty directories, ascending

	encoded []byte
	// dataHashes is the suffix of encoded that holds the hash of every
	// piece after the table.
	dataHashes []byte
	// pathOrder has the indexes of Files, ascending by path. It is nil if Files has that order.
	pathOrder []int
}

// Encode returns the bytes that DecodeTable reads. The caller must not modify them.
func (t *Table) Encode() []byte { return t.encoded }

func (t *Table) sumSizes() (size int64) {
	for _, file := range t.Files {
		size += file.Size
	}
	return size
}

// FindPath returns the index of the file that has path.
func (t *Table) FindPath(path string) (fileIndex int, exists bool) {
	if t.pathOrder == nil {
		return slices.BinarySearchFunc(t.Files, File{Path: path}, comparePaths)
	}
	position, exists := slices.BinarySearchFunc(t.pathOrder, path, func(index int, path string) int { return cmp.Compare(t.Files[index].Path, path) })
	if !exists {
		return 0, false
	}
	return t.pathOrder[position], true
}

// findFile returns the index of the file that has the path and the size of file, or -1.
func (t *Table) findFile(file File) int {
	index, isFound := t.FindPath(file.Path)
	if !isFound || t.Files[index].Size != file.Size {
		return -1
	}
	return index
}

func comparePaths(a, b File) int { return cmp.Compare(a.Path, b.Path) }

// Extent is the part of one file that lies in one piece.
type Extent struct {
	FileIndex   int
	FileOffset  int64
	PieceOffset int
	Length      int
}

// Extents yields the non-empty extents of a piece in order.
func (t *Table) Extents(header Header, pieceIndex int) iter.Seq[Extent] {
	return t.iterateExtents(header.PieceOffset(pieceIndex), header.PieceLength(pieceIndex))
}

// iterateExtents is Extents for length bytes from the stream offset start.
func (t *Table) iterateExtents(start int64, length int) iter.Seq[Extent] {
	end := start + int64(length)
	return func(yield func(Extent) bool) {
		index := sort.Search(len(t.Files), func(index int) bool { return t.Files[index].End() > start })
		for ; index < len(t.Files) && t.Files[index].Offset < end; index++ {
			file := t.Files[index]
			low, high := max(start, file.Offset), min(end, file.End())
			if low < high && !yield(Extent{index, low - file.Offset, int(low - start), int(high - low)}) {
				return
			}
		}
	}
}

// PieceRange returns the pieces first <= index < end that hold file's bytes.
// The range of an empty file is empty.
func (h Header) PieceRange(file File) (first, end int) {
	first = int(file.Offset / int64(h.PieceSize))
	if file.Size == 0 {
		return first, first
	}
	return first, countPieces(file.End(), h.PieceSize)
}

// AssemblePiece fills data with a piece, calling readExtent for the part in each file.
func (t *Table) AssemblePiece(header Header, pieceIndex int, data []byte, readExtent func(extent Extent, data []byte) error) error {
	return t.assembleRange(header.PieceOffset(pieceIndex), data, readExtent)
}

// assembleRange is AssemblePiece from the stream offset start.
func (t *Table) assembleRange(start int64, data []byte, readExtent func(extent Extent, data []byte) error) error {
	filled := copy(data, t.encoded[min(start, int64(len(t.encoded))):])
	for extent := range t.iterateExtents(start, len(data)) {
		clear(data[filled:extent.PieceOffset])
		filled = extent.PieceOffset + extent.Length
		if err := readExtent(extent, data[extent.PieceOffset:filled]); err != nil {
			return err
		}
	}
	clear(data[filled:])
	return nil
}

// BuildTree returns the pack's whole Merkle tree, verified against header. With
// it a node derives the proof of any piece it holds, so it stores no proofs and
// can keep unchanged pieces across versions.
func (t *Table) BuildTree(header Header) (*merkle.Tree, error) {
	tree := t.buildUnverifiedTree(header)
	if tree.PieceCount() != header.PieceCount() || tree.Root() != header.Root {
		return nil, fmt.Errorf("piece hashes of version %d: %w", header.Version, merkle.ErrMismatch)
	}
	return tree, nil
}

func (t *Table) buildUnverifiedTree(header Header) *merkle.Tree {
	hashes := make([]merkle.Hash, header.TablePieceCount())
	data := make([]byte, header.PieceSize)
	for index := range hashes {
		clear(data[copy(data, t.encoded[header.PieceOffset(index):]):])
		hashes[index] = merkle.HashPiece(data)
	}
	return merkle.NewSplitTree(hashes, t.dataHashes)
}
