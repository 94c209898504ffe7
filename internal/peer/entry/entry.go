// Package entry decides how a member without a piece gets its first two from other members.
//
// The newcomer finds two partners of which each has a piece that the other lacks. An origin gives it the seed: the
// first fragment of one of those pieces. It swaps that for a fragment of the other piece, swaps that with the second
// partner for the next fragment of the first piece, and so on until all three have both pieces. Every swap is one
// fragment for one, agreed when each side holds a fragment that the other lacks.
//
// The package performs no I/O and reads no clock, so the product and the simulator run the same code.
package entry

import (
	"math/rand/v2"
	"slices"
	"time"

	"pollen/internal/peer/picker"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
)

const (
	// MaxNewcomerCount is the number of newcomers that a member barters with at once. Each reserves one of its pieces.
	MaxNewcomerCount = 8
	// minMissingCount keeps a member from waiting for a newcomer to deliver one of its last pieces.
	minMissingCount = 4 * MaxNewcomerCount

	// SetupTimeout is for the seed. A barter may take that, plus fragmentTimeout for each fragment so far.
	SetupTimeout    = 20 * time.Second
	fragmentTimeout = 4 * time.Second

	// RetryDelay follows a refusal by a partner, or a failure to get a seed.
	RetryDelay = 5 * time.Second
	// ScheduleTimeout is how long a newcomer waits for an origin to tell it when to start.
	ScheduleTimeout = time.Minute
	// FallbackDelay is how long it then tries to barter before it also asks an origin for a whole piece.
	FallbackDelay = 2 * time.Minute
)

// Plan is one barter. The newcomer takes Pieces[i] from Partners[i], and gives it the other piece. The seed is of Pieces[1].
type Plan struct {
	Partners, Pieces [2]int
}

// ChoosePlan returns a Plan whose Partners are indexes of holdings, and whose pieces are the rarest in holdings, since those buy the most.
func ChoosePlan(header *manifest.Header, holdings []*bitmap.Bitmap, random *rand.Rand) (plan Plan, ok bool) {
	var candidates []int
	var holders [][]uint64
	for index, held := range holdings {
		if held.Count() > 0 {
			holders = append(holders, held.Words())
		}
		// With a second piece, a partner has something to give for its last fragment.
		if held.Count() >= 2 && held.Len()-held.Count() >= minMissingCount {
			candidates = append(candidates, index)
		}
	}
	random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	for position, first := range candidates {
		for _, second := range candidates[:position] {
			pieces := slices.Concat(
				selectRarest(header, holdings[first], holdings[second], holders, random),
				selectRarest(header, holdings[second], holdings[first], holders, random))
			if len(pieces) == 2 {
				return Plan{Partners: [2]int{first, second}, Pieces: [2]int(pieces)}, true
			}
		}
	}
	return Plan{}, false
}

// selectRarest returns at most one piece that offered has and excluded lacks.
func selectRarest(header *manifest.Header, offered, excluded *bitmap.Bitmap, holders [][]uint64, random *rand.Rand) []int {
	var sample picker.PieceSample
	wordCount := len(offered.Words())
	for offset, start := 0, random.IntN(wordCount); offset < wordCount && !sample.IsSufficient(1); offset++ {
		index := (start + offset) % wordCount
		word := offered.Words()[index] &^ excluded.Words()[index]
		if word != 0 {
			word &= maskBarterPieces(header, index)
		}
		if word != 0 {
			sample.Add(index, word)
		}
	}
	return slices.Collect(picker.IteratePieces(sample.SelectRarest(nil, 1, holders, random)))
}

// maskBarterPieces omits the file table, which every partner soon has, and the last piece, which may be short.
func maskBarterPieces(header *manifest.Header, wordIndex int) uint64 {
	maskBelow := func(piece int) uint64 { return 1<<max(piece-wordIndex*bitmap.WordBits, 0) - 1 }
	return maskBelow(header.PieceCount()-1) &^ maskBelow(header.TablePieceCount())
}

// MayAccept reports whether a member that lacks missingCount pieces and barters with newcomerCount newcomers accepts another.
func MayAccept(missingCount, newcomerCount int) bool {
	return missingCount >= minMissingCount && newcomerCount < MaxNewcomerCount
}

// ComputeTimeout returns the time from a proposal after which each side gives up a barter in which it has requested fragmentCount fragments.
func ComputeTimeout(fragmentCount int) time.Duration {
	return SetupTimeout + time.Duration(fragmentCount)*fragmentTimeout
}
