package picker

import (
	"iter"
	"math/bits"
	"math/rand/v2"
	"slices"

	"pollen/internal/protocol/bitmap"
)

const (
	// A choice of n pieces considers at least minSampleWords words that contain a candidate and
	// samplePerPiece*n candidates. Up to 2,048 pieces that is exact rarest-first; above, the cost of
	// a choice is independent of the pack size. See journal/piece-choice.md.
	minSampleWords = 32
	samplePerPiece = 8

	// holderCountBits is the width of a per-piece holder counter.
	holderCountBits = 7
	// MaxHolderCount is the most holders that a choice counts. No member has more partners.
	MaxHolderCount  = 1<<holderCountBits - 1
	holderGroupSize = 8
)

// PieceWord is a set of pieces within one word of a bitmap.
type PieceWord struct {
	Index int
	Mask  uint64
}

// sampleWord is one bitmap word of a PieceSample.
type sampleWord struct {
	index      int
	candidates uint64
	selected   uint64
	// holderCounts is 64 bit-sliced counters: bit i of holderCounts[n] is bit n of piece i's count.
	holderCounts [holderCountBits]uint64
}

// PieceSample implements local rarest-first with random ties, 64 pieces per operation. The caller
// adds candidate words cyclically from a random word until IsSufficient, then calls SelectRarest.
// The zero value is an empty sample; its buffers are reused after Reset.
type PieceSample struct {
	words          []sampleWord
	candidateCount int
	// emptyHolder is all zero. It pads the last group of holders.
	emptyHolder []uint64
}

// Reset empties the sample.
func (s *PieceSample) Reset() { s.words, s.candidateCount = s.words[:0], 0 }

// Add adds the non-empty set of candidates in bitmap word wordIndex.
func (s *PieceSample) Add(wordIndex int, candidates uint64) {
	s.words = append(s.words, sampleWord{index: wordIndex, candidates: candidates})
	s.candidateCount += bits.OnesCount64(candidates)
}

// CandidateCount returns the number of pieces in the sample.
func (s *PieceSample) CandidateCount() int { return s.candidateCount }

// IsSufficient reports whether the sample is large enough for a choice of pieceCount pieces.
func (s *PieceSample) IsSufficient(pieceCount int) bool {
	return len(s.words) >= minSampleWords && s.candidateCount >= samplePerPiece*pieceCount
}

// SelectRarest appends to selection the min(pieceCount, CandidateCount()) candidates that the fewest
// of holders contain, and empties the sample. Each holder is the Words of a bitmap.
func (s *PieceSample) SelectRarest(selection []PieceWord, pieceCount int, holders [][]uint64, random *rand.Rand) []PieceWord {
	if pieceCount < s.candidateCount {
		holders = holders[:min(len(holders), MaxHolderCount)]
		s.countHolders(holders)
		for bit := bits.Len(uint(len(holders))) - 1; bit >= 0; bit-- {
			pieceCount -= s.partitionByCountBit(bit, pieceCount)
		}
	}
	if pieceCount < s.candidateCount {
		s.keepRandomCandidates(pieceCount, random)
	}
	for i := range s.words {
		if mask := s.words[i].selected | s.words[i].candidates; mask != 0 {
			selection = append(selection, PieceWord{s.words[i].index, mask})
		}
	}
	s.Reset()
	return selection
}

// countHolders adds the holders to the bit-sliced counters, holderGroupSize at a time.
func (s *PieceSample) countHolders(holders [][]uint64) {
	for len(holders) > 0 {
		if len(s.emptyHolder) < len(holders[0]) {
			s.emptyHolder = make([]uint64, len(holders[0]))
		}
		var group [holderGroupSize][]uint64
		holderCount := copy(group[:], holders)
		for i := holderCount; i < holderGroupSize; i++ {
			group[i] = s.emptyHolder
		}
		s.countHolderGroup(&group)
		holders = holders[holderCount:]
	}
}

// countHolderGroup is a carry-save adder. It reads all holders of group in one pass over the words,
// so that their cache misses overlap.
func (s *PieceSample) countHolderGroup(group *[holderGroupSize][]uint64) {
	words := s.words
	for i := range words {
		counts, index := &words[i].holderCounts, words[i].index
		ones, firstTwos := addBits(counts[0], group[0][index], group[1][index])
		ones, secondTwos := addBits(ones, group[2][index], group[3][index])
		twos, firstFours := addBits(counts[1], firstTwos, secondTwos)
		ones, firstTwos = addBits(ones, group[4][index], group[5][index])
		ones, secondTwos = addBits(ones, group[6][index], group[7][index])
		twos, secondFours := addBits(twos, firstTwos, secondTwos)
		fours, eights := addBits(counts[2], firstFours, secondFours)
		sixteens := counts[3] & eights
		thirtyTwos := counts[4] & sixteens
		counts[6] ^= counts[5] & thirtyTwos
		counts[5] ^= thirtyTwos
		counts[4] ^= sixteens
		counts[3] ^= eights
		counts[0], counts[1], counts[2] = ones, twos, fours
	}
}

// addBits is 64 full adders.
func addBits(a, b, c uint64) (sum, carry uint64) { return a ^ b ^ c, a&b | (a^b)&c }

// partitionByCountBit is one step of a radix selection. If at least pieceCount candidates have the
// counter bit clear, it discards the others. Otherwise it selects those and returns their number.
func (s *PieceSample) partitionByCountBit(bit, pieceCount int) (selectedCount int) {
	rarerCount := 0
	for i := range s.words {
		rarerCount += bits.OnesCount64(s.words[i].candidates &^ s.words[i].holderCounts[bit])
	}
	switch {
	case rarerCount == 0 || rarerCount == s.candidateCount:
		return 0
	case rarerCount >= pieceCount:
		for i := range s.words {
			s.words[i].candidates &^= s.words[i].holderCounts[bit]
		}
		s.candidateCount = rarerCount
		return 0
	}
	for i := range s.words {
		word := &s.words[i]
		word.selected |= word.candidates &^ word.holderCounts[bit]
		word.candidates &= word.holderCounts[bit]
	}
	s.candidateCount -= rarerCount
	return rarerCount
}

// keepRandomCandidates keeps one random candidate from each of pieceCount equal strata, which needs
// a single pass and no list of candidates. pieceCount must be below candidateCount.
func (s *PieceSample) keepRandomCandidates(pieceCount int, random *rand.Rand) {
	stratum, stratumStart := 0, 0
	drawRank := func() int {
		stratum++
		if stratum > pieceCount {
			return s.candidateCount
		}
		start := stratumStart
		stratumStart = int(int64(stratum) * int64(s.candidateCount) / int64(pieceCount))
		return start + random.IntN(stratumStart-start)
	}
	keptRank, wordEndRank := drawRank(), 0
	for i := range s.words {
		remaining, rank, kept := s.words[i].candidates, wordEndRank, uint64(0)
		for wordEndRank += bits.OnesCount64(remaining); keptRank < wordEndRank; keptRank = drawRank() {
			for ; rank < keptRank; rank++ {
				remaining &= remaining - 1
			}
			kept |= remaining & -remaining
		}
		s.words[i].candidates = kept
	}
}

// IteratePieces yields the piece indexes in selection.
func IteratePieces(selection []PieceWord) iter.Seq[int] {
	return func(yield func(int) bool) {
		for _, word := range selection {
			for mask := word.Mask; mask != 0; mask &= mask - 1 {
				if !yield(word.Index*bitmap.WordBits + bits.TrailingZeros64(mask)) {
					return
				}
			}
		}
	}
}

// SelectRarestMissing returns up to pieceCount pieces absent from excluded that the fewest of holders
// contain. It must find an extinct piece anywhere, so it reads on from a random word until it has a
// sufficient sample of pieces that no holder contains, or has read the whole bitmap.
func (s *PieceSample) SelectRarestMissing(excluded *bitmap.Bitmap, pieceCount int, holders [][]uint64, random *rand.Rand) []int {
	s.Reset()
	wordCount, unheldCount := len(excluded.Words()), 0
	start := random.IntN(wordCount)
	for offset := 0; offset < wordCount && (unheldCount < samplePerPiece*pieceCount || !s.IsSufficient(pieceCount)); offset++ {
		wordIndex := (start + offset) % wordCount
		missing := excluded.MissingWord(wordIndex)
		if missing == 0 {
			continue
		}
		s.Add(wordIndex, missing)
		for i := 0; i < len(holders) && missing != 0; i++ {
			missing &^= holders[i][wordIndex]
		}
		unheldCount += bits.OnesCount64(missing)
	}
	return slices.Collect(IteratePieces(s.SelectRarest(nil, pieceCount, holders, random)))
}
