package manifest

import (
	"context"
	"errors"
	"slices"

	"pollen/internal/protocol/merkle"
)

// comparison says which pieces of previous the files of next still contain, in any layout.
type comparison struct {
	previous, next *Source
	successors     []int  // file index in next by file index in previous, or -1
	isPieceLost    []bool // by piece of previous
}

func compareVersions(ctx context.Context, previous, next *Source) (*comparison, error) {
	c := &comparison{previous, next, previous.table.MatchFiles(next.table), make([]bool, previous.header.PieceCount())}
	// relocated reads the pieces of previous from the files of next.
	relocated := &Source{directory: next.directory, header: previous.header, table: new(*previous.table), tree: previous.tree}
	relocated.table.Files = slices.Clone(previous.table.Files)
	for index, successor := range c.successors {
		if successor >= 0 {
			relocated.table.Files[index].Path = next.table.Files[successor].Path
		}
	}
	return c, previous.visitPieces(ctx, func(piece int, buffer []byte) error {
		extents := previous.listExtents(piece)
		if slices.ContainsFunc(extents, func(extent Extent) bool { return c.successors[extent.FileIndex] < 0 }) {
			c.isPieceLost[piece] = true
			return nil
		}
		isChanged := slices.ContainsFunc(extents, func(extent Extent) bool { return !c.isUnchanged(extent) })
		if !isChanged || len(extents) == 1 && c.hasSameHash(piece, extents[0]) {
			return nil
		}
		_, _, err := relocated.ReadPiece(piece, buffer)
		if errors.Is(err, merkle.ErrMismatch) {
			c.isPieceLost[piece], err = true, nil
		}
		return err
	})
}

// isUnchanged reports whether the digests show that the successor of the file of extent has its bytes.
func (c *comparison) isUnchanged(extent Extent) bool {
	return c.previous.table.Files[extent.FileIndex].HasSameDigest(c.next.table.Files[c.successors[extent.FileIndex]])
}

// hasSameHash reports whether next has an equal piece at the same offset of the
// file, which saves reading it.
func (c *comparison) hasSameHash(piece int, extent Extent) bool {
	file, pieceSize := c.next.table.Files[c.successors[extent.FileIndex]], int64(c.next.header.PieceSize)
	offset := file.Offset + extent.FileOffset
	return offset < file.End() && offset%pieceSize == int64(extent.PieceOffset) && c.next.PieceHash(int(offset/pieceSize)) == c.previous.PieceHash(piece)
}

// fileDifference is what a comparison shows about one file of the previous version.
type fileDifference struct {
	isCertain bool  // the file is gone, has another size or digest, or is alone in a lost piece
	size      int64 // of its parts of the lost pieces that are attributed to it
}

// attributeDifferences attributes each lost piece to those of its files that
// certainly differ or, if there is none, to all of them.
func (c *comparison) attributeDifferences() []fileDifference {
	differences := make([]fileDifference, len(c.successors))
	for index, successor := range c.successors {
		differences[index].isCertain = successor < 0 || c.next.table.Files[successor].Differs(c.previous.table.Files[index])
	}
	var lostPieces [][]Extent
	for piece, isLost := range c.isPieceLost {
		if !isLost {
			continue
		}
		extents := c.previous.listExtents(piece)
		lostPieces = append(lostPieces, extents)
		if len(extents) == 1 {
			differences[extents[0].FileIndex].isCertain = true
		}
	}
	isCertain := func(extent Extent) bool { return differences[extent.FileIndex].isCertain }
	for _, extents := range lostPieces {
		isExplained := slices.ContainsFunc(extents, isCertain)
		for _, extent := range extents {
			if isCertain(extent) || !isExplained {
				differences[extent.FileIndex].size += int64(extent.Length)
			}
		}
	}
	return differences
}
