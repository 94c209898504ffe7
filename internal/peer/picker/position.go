package picker

import (
	"math/bits"

	"pollen/internal/protocol/bitmap"
)

// FindMissing returns the first of pieces that is not held, reserved or skipped, or pieces.End.
func (p *Picker) FindMissing(pieces PieceRange) int { return findFirst(pieces, p.excluded.MissingWord) }

// FindUnheld returns the first of pieces that is neither held nor skipped, or pieces.End.
func (p *Picker) FindUnheld(pieces PieceRange) int {
	return findFirst(pieces, p.heldOrSkipped.MissingWord)
}

// ListFirstMissing returns up to pieceCount results of FindMissing, in order.
func (p *Picker) ListFirstMissing(pieces PieceRange, pieceCount int) (missing []int) {
	for pieces.First = p.FindMissing(pieces); !pieces.IsEmpty() && len(missing) < pieceCount; pieces.First = p.FindMissing(pieces) {
		missing, pieces.First = append(missing, pieces.First), pieces.First+1
	}
	return missing
}

// PickFirst reserves the first missing one of pieces that partner holds.
func (p *Picker) PickFirst(partner *Holdings, pieces PieceRange) (piece int, ok bool) {
	piece = findFirst(pieces, func(wordIndex int) uint64 { return p.getPickableWord(partner, wordIndex) })
	return piece, pieces.Has(piece) && p.Reserve(piece)
}

// findFirst returns the first of pieces whose bit is set in the result of getWord, or pieces.End.
func findFirst(pieces PieceRange, getWord func(wordIndex int) uint64) int {
	for wordIndex := pieces.First / bitmap.WordBits; !pieces.IsEmpty() && wordIndex*bitmap.WordBits < pieces.End; wordIndex++ {
		if word := getWord(wordIndex) & bitmap.MaskRange(wordIndex, pieces.First, pieces.End); word != 0 {
			return wordIndex*bitmap.WordBits + bits.TrailingZeros64(word)
		}
	}
	return pieces.End
}
