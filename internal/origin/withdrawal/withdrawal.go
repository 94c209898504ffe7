// Package withdrawal says which pieces and files an origin no longer needs after a takedown. It has no state.
package withdrawal

import (
	"slices"

	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
)

// FindPieces returns the pieces in which every file has one of digests, which are ascending. Only the
// public digest counts: a member without the key knows no other, and would wait for the pieces forever.
func FindPieces(source *manifest.Source, digests []manifest.Digest) *bitmap.Bitmap {
	header := source.Header()
	withdrawn, needed := bitmap.New(header.PieceCount()), bitmap.New(header.PieceCount())
	for _, file := range source.Table().Files {
		_, isListed := slices.BinarySearch(digests, file.PublicDigest())
		for piece, end := header.PieceRange(file); piece < end; piece++ {
			if !isListed || file.Digest == 0 {
				needed.Set(piece)
				withdrawn.Clear(piece)
			} else if !needed.Has(piece) {
				withdrawn.Set(piece)
			}
		}
	}
	return withdrawn
}

// ListNeededFiles returns the files of source that an origin may have to read, given the digests of the due takedowns.
func ListNeededFiles(source *manifest.Source, digests []manifest.Digest) []manifest.File {
	withdrawn := FindPieces(source, digests)
	return slices.DeleteFunc(slices.Clone(source.Table().Files), func(file manifest.File) bool { return ContainsFile(source.Header(), withdrawn, file) })
}

// ContainsFile is false for an empty file.
func ContainsFile(header manifest.Header, withdrawn *bitmap.Bitmap, file manifest.File) bool {
	first, end := header.PieceRange(file)
	return first < end && withdrawn.CountRange(first, end) == end-first
}
