package bitmap

import "math/bits"

// MaskRange returns the bits of word wordIndex whose indexes are in [first, end).
func MaskRange(wordIndex, first, end int) uint64 {
	base := wordIndex * WordBits
	return (1<<max(end-base, 0) - 1) &^ (1<<max(first-base, 0) - 1)
}

// CountRange returns the number of set indexes in [first, end), which must be within [0, Len()].
func (b *Bitmap) CountRange(first, end int) (count int) {
	for wordIndex := first / WordBits; wordIndex*WordBits < end; wordIndex++ {
		count += bits.OnesCount64(b.words[wordIndex] & MaskRange(wordIndex, first, end))
	}
	return count
}

// SetRange adds the indexes in [first, end), which must be within [0, Len()].
func (b *Bitmap) SetRange(first, end int) {
	for wordIndex := first / WordBits; wordIndex*WordBits < end; wordIndex++ {
		b.SetWord(wordIndex, MaskRange(wordIndex, first, end))
	}
}
