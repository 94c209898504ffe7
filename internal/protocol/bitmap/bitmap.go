// Package bitmap provides a fixed-length set of piece indexes and its compact encoding.
//
// Bits at or above the length are always zero, and the number of set bits is maintained
// incrementally. A Bitmap is not safe for concurrent use if any goroutine modifies it.
package bitmap

import (
	"iter"
	"math/bits"
	"slices"
)

// WordBits is the number of indexes in one word: index i is bit i%WordBits of word i/WordBits.
const WordBits = 64

// maxInlineWords is the most words that share one allocation with their Bitmap, which
// saves a cache miss per read. It covers a live chunk at 4 Mbit/s.
const maxInlineWords = 4

// Bitmap is a set of indexes in [0, Len()).
type Bitmap struct {
	words  []uint64
	length int
	count  int
}

// New returns an empty Bitmap for the indexes in [0, length).
func New(length int) *Bitmap {
	wordCount := (length + WordBits - 1) / WordBits
	if wordCount > maxInlineWords {
		return &Bitmap{words: make([]uint64, wordCount), length: length}
	}
	inline := new(struct {
		Bitmap
		storage [maxInlineWords]uint64
	})
	inline.Bitmap = Bitmap{words: inline.storage[:wordCount:wordCount], length: length}
	return &inline.Bitmap
}

// NewFull returns a Bitmap that contains every index in [0, length).
func NewFull(length int) *Bitmap {
	full := New(length)
	full.invert()
	return full
}

// Len returns the number of indexes, set or not.
func (b *Bitmap) Len() int { return b.length }

// Count returns the number of set indexes in constant time.
func (b *Bitmap) Count() int { return b.count }

// IsFull reports whether every index is set.
func (b *Bitmap) IsFull() bool { return b.count == b.length }

// Has reports whether index is set. It is false for any index outside [0, Len()).
func (b *Bitmap) Has(index int) bool {
	return index >= 0 && index < b.length && b.words[index/WordBits]>>(index%WordBits)&1 != 0
}

// Set adds index and reports whether it was absent. It panics if index is outside [0, Len()).
func (b *Bitmap) Set(index int) bool {
	if index >= b.length {
		panic("bitmap: index is not below the length")
	}
	word, bit := &b.words[uint(index)/WordBits], uint(index)%WordBits
	absent := ^*word >> bit & 1
	*word |= 1 << bit
	b.count += int(absent)
	return absent != 0
}

// Clear removes index and reports whether it was present.
func (b *Bitmap) Clear(index int) bool {
	if !b.Has(index) {
		return false
	}
	b.words[index/WordBits] &^= 1 << (index % WordBits)
	b.count--
	return true
}

// SetWord adds the bits of mask to word wordIndex and returns how many were absent.
// Bits at or above Len() are ignored.
func (b *Bitmap) SetWord(wordIndex int, mask uint64) int {
	added := mask & b.MissingWord(wordIndex)
	addedCount := bits.OnesCount64(added)
	b.words[wordIndex] |= added
	b.count += addedCount
	return addedCount
}

// Words returns the underlying words for word-parallel reads. The caller must not modify them.
func (b *Bitmap) Words() []uint64 { return b.words }

// MissingWord returns the bits of word wordIndex that are below Len() and not set.
func (b *Bitmap) MissingWord(wordIndex int) uint64 {
	return b.getValidMask(wordIndex) &^ b.words[wordIndex]
}

// Clone returns an independent copy.
func (b *Bitmap) Clone() *Bitmap {
	clone := New(b.length)
	copy(clone.words, b.words)
	clone.count = b.count
	return clone
}

// Equal reports whether both bitmaps have the same length and the same set indexes.
func (b *Bitmap) Equal(other *Bitmap) bool {
	return b.length == other.length && slices.Equal(b.words, other.words)
}

// FindNext returns the first set index after index, wrapping around at Len(), or -1 if none is set.
func (b *Bitmap) FindNext(index int) int {
	if b.count == 0 {
		return -1
	}
	wordIndex := index / WordBits
	word := b.words[wordIndex] & (^uint64(1) << (index % WordBits))
	for word == 0 {
		wordIndex = (wordIndex + 1) % len(b.words)
		word = b.words[wordIndex]
	}
	return wordIndex*WordBits + bits.TrailingZeros64(word)
}

// All iterates over the set indexes in ascending order.
func (b *Bitmap) All() iter.Seq[int] { return b.iterateIndexes(0) }

// Missing iterates over the indexes that are not set, in ascending order.
func (b *Bitmap) Missing() iter.Seq[int] { return b.iterateIndexes(^uint64(0)) }

// iterateIndexes yields the indexes that are set after each word is XORed with inversion.
func (b *Bitmap) iterateIndexes(inversion uint64) iter.Seq[int] {
	return func(yield func(int) bool) {
		for wordIndex, word := range b.words {
			for word = (word ^ inversion) & b.getValidMask(wordIndex); word != 0; word &= word - 1 {
				if !yield(wordIndex*WordBits + bits.TrailingZeros64(word)) {
					return
				}
			}
		}
	}
}

// getValidMask returns the bits of word wordIndex whose indexes are below Len().
func (b *Bitmap) getValidMask(wordIndex int) uint64 {
	return 1<<min(b.length-wordIndex*WordBits, WordBits) - 1
}

func (b *Bitmap) invert() {
	for wordIndex := range b.words {
		b.words[wordIndex] = b.MissingWord(wordIndex)
	}
	b.count = b.length - b.count
}

// Union returns the indexes that are set in b or in other, which must have the same length.
func (b *Bitmap) Union(other *Bitmap) *Bitmap {
	union := b.Clone()
	for wordIndex, word := range other.words {
		union.SetWord(wordIndex, word)
	}
	return union
}

// Difference returns the indexes that are set in b and not in other, which must have the same length.
func (b *Bitmap) Difference(other *Bitmap) *Bitmap {
	difference := New(b.length)
	for wordIndex, word := range b.words {
		difference.SetWord(wordIndex, word&^other.words[wordIndex])
	}
	return difference
}
