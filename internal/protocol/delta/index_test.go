package delta

import (
	"bytes"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"pollen/internal/protocol/merkle"
)

const testPieceSize = 256 << 10

func generateBytes(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

// findBlocks returns the blocks of piece that index locates in base, and the number of its attempts.
func findBlocks(index Index, base, piece []byte) (found BlockSet, attemptCount int) {
	index.FindBlocks(len(piece), ComputeFingerprints(piece), func(blockIndex int, pieceStart Location) bool {
		attemptCount++
		offset := pieceStart.Add(blockIndex * merkle.BlockSize).Offset
		if offset >= 0 && offset <= int64(len(base)) && bytes.HasPrefix(base[offset:], piece[blockIndex*merkle.BlockSize:][:merkle.BlockSize]) {
			found |= 1 << blockIndex
		}
		return found.Has(blockIndex)
	})
	return found, attemptCount
}

func TestEveryBlockWithoutAnEditIsFound(t *testing.T) {
	base := generateBytes(1, 4<<20)
	var builder IndexBuilder
	builder.AddData(Location{}, base)
	index := builder.Build()
	for name, test := range map[string]struct {
		piece    []byte
		expected BlockSet
	}{
		"moved":     {base[1_234_567:], 0xffff},
		"insertion": {slices.Concat(base[999:][:40_000], []byte("subtitle"), base[999+40_000:]), 0xfffb},
		"cut":       {slices.Concat(base[:100_000], base[3_000_000:]), 0xffbf},
		"exchange":  {slices.Concat(base[2_000_001:][:8*merkle.BlockSize], base[5:]), 0xffff},
		"unrelated": {generateBytes(2, testPieceSize), 0},
		"zeros":     {make([]byte, testPieceSize), 0},
	} {
		if actual, attemptCount := findBlocks(index, base, test.piece[:testPieceSize]); actual != test.expected || attemptCount > 20 {
			t.Errorf("%s: actual %#x in %d attempts, expected %#x in at most 20", name, actual, attemptCount, test.expected)
		}
	}
}

func TestFullIndexKeepsASampleOfEveryFile(t *testing.T) {
	base := generateBytes(1, 4<<20)
	var builder IndexBuilder
	builder.AddData(Location{}, base[:len(base)/2])
	for random := rand.New(rand.NewPCG(1, 1)); len(builder.entries) < maxEntryCount; {
		builder.entries = append(builder.entries, indexEntry{value: random.Uint32(), file: 1})
	}
	extended := builder.Build().Extend()
	extended.AddData(Location{Offset: int64(len(base) / 2)}, base[len(base)/2:])
	index := extended.Build()
	if count := len(index.builder.entries); count > maxEntryCount*3/4 {
		t.Errorf("the index has %d entries, expected about half of %d", count, maxEntryCount)
	}
	for _, offset := range []int{12_345, 3_333_333} {
		if found, _ := findBlocks(index, base, base[offset:][:testPieceSize]); bits.OnesCount64(uint64(found)) != 16 {
			t.Errorf("offset %d: found the blocks %#x, expected all", offset, found)
		}
	}
}

// Members of different releases must compute the same fingerprints.
func TestFingerprintsAreStable(t *testing.T) {
	expected := []Fingerprint{{4835, 564652010}, {10934, 2542372130}}
	if actual := ComputeFingerprints(generateBytes(1, 20_000)); !slices.Equal(actual, expected) {
		t.Errorf("actual %v, expected %v", actual, expected)
	}
}
