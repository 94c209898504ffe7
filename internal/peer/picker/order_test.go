package picker

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
)

// newOrderedPicker divides the pieces of held into fileCount equal files.
func newOrderedPicker(held *bitmap.Bitmap, fileCount int, ranks []int, random *rand.Rand) *Picker {
	files := make([]manifest.File, fileCount)
	for index := range files {
		files[index].Offset = int64(index * held.Len() / fileCount)
		files[index].Size = int64((index+1)*held.Len()/fileCount) - files[index].Offset
	}
	if ranks == nil {
		ranks = make([]int, fileCount)
	}
	picker := New(held, 0, random)
	picker.SetOrder(NewFileOrder(manifest.Header{PieceSize: 1, TotalSize: int64(held.Len())}, files, ranks, held, random))
	return picker
}

const testFilePieceCount = 1000

// fetchPieces picks pieceCount pieces from a partner that holds offered, and returns their number in each file.
func fetchPieces(t *testing.T, picker *Picker, offered *bitmap.Bitmap, pieceCount int) []int {
	t.Helper()
	partner, counts := picker.AddPartner(offered), make([]int, offered.Len()/testFilePieceCount)
	for range pieceCount {
		piece, ok := picker.Pick(partner)
		if !ok {
			t.Fatalf("Pick failed with %d pickable pieces", partner.PickableCount())
		}
		picker.MarkHeld(piece)
		counts[piece/testFilePieceCount]++
	}
	return counts
}

func TestPicksFollowRanksAndFallBackToWhatThePartnerHas(t *testing.T) {
	const length = 4 * testFilePieceCount
	picker := newOrderedPicker(bitmap.New(length), 4, []int{2, 0, -1, 1}, rand.New(rand.NewPCG(1, 0)))
	initial := fetchPieces(t, picker, bitmap.NewFull(length), 100)
	if slices.Max(initial) > 50 {
		t.Errorf("picks by file with nothing to give = %v, expected no regard for the order", initial)
	}
	listMissing := func() *bitmap.Bitmap { return bitmap.NewFull(length).Difference(picker.Held()) }
	counts := fetchPieces(t, picker, listMissing(), 1500)
	if initial[2]+counts[2] != testFilePieceCount || counts[1] < 400 || counts[0] == 0 || counts[3] == 0 {
		t.Errorf("picks by file = %v, expected all of file 2, then file 1, and a few rarest pieces of the others", counts)
	}
	lastFile := bitmap.New(length)
	lastFile.SetRange(0, testFilePieceCount)
	fetchPieces(t, picker, lastFile, testFilePieceCount-initial[0]-counts[0])

	picker.Withdraw(2500)
	if counts := fetchPieces(t, picker, listMissing(), 5); counts[2] != 1 {
		t.Errorf("picks by file = %v, expected the withdrawn piece of file 2", counts)
	}
}

func TestOrderIsRandomButContinuesAfterARestart(t *testing.T) {
	const fileCount, length = 4, 4 * testFilePieceCount
	firstFiles := map[int]bool{}
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		picker := newOrderedPicker(bitmap.New(length), fileCount, nil, random)
		counts := fetchPieces(t, picker, bitmap.NewFull(length), 100)
		first := slices.Index(counts, slices.Max(counts))
		firstFiles[first] = true
		restarted := newOrderedPicker(picker.Held(), fileCount, nil, random)
		if counts := fetchPieces(t, restarted, bitmap.NewFull(length), 100); counts[first] < 80 {
			t.Errorf("seed %d: picks by file = %v, expected most in file %d", seed, counts, first)
		}
	}
	if len(firstFiles) != fileCount {
		t.Errorf("members began with files %v, expected each of %d", firstFiles, fileCount)
	}
}

func TestSkippedPiecesAreNeverPickedButCanBeHeld(t *testing.T) {
	const length = 2 * testFilePieceCount
	picker, skipped := newOrderedPicker(bitmap.New(length), 2, []int{0, 1}, rand.New(rand.NewPCG(1, 0))), bitmap.New(length)
	partner := picker.AddPartner(bitmap.NewFull(length))
	picker.Reserve(0)
	skipped.SetRange(0, testFilePieceCount)
	picker.SetSkipped(skipped)
	picker.Release(0)
	if !picker.Reserve(1) {
		t.Error("Reserve refused a skipped piece")
	}
	picker.MarkHeld(1)
	counts := fetchPieces(t, picker, bitmap.NewFull(length), testFilePieceCount)
	if counts[0]+picker.MissingCount()+partner.PickableCount()+len(picker.RarestMissing(1)) != 0 || !picker.HeldOrSkipped().IsFull() {
		t.Errorf("picks by file = %v with %d missing and %d pickable, expected only file 1 and none", counts, picker.MissingCount(), partner.PickableCount())
	}
	picker.SetSkipped(bitmap.New(length))
	if actual := partner.PickableCount(); actual != testFilePieceCount-1 {
		t.Errorf("%d pieces are pickable again, expected %d", actual, testFilePieceCount-1)
	}
}

func TestMemberWithoutPartnersAsksTheOriginForItsPreferredFile(t *testing.T) {
	picker := newOrderedPicker(bitmap.New(3*testFilePieceCount), 3, []int{0, -1, 0}, rand.New(rand.NewPCG(1, 0)))
	pieces := picker.RarestMissing(100)
	if len(pieces) != 100 || slices.ContainsFunc(pieces, func(piece int) bool { return piece/testFilePieceCount != 1 }) {
		t.Errorf("RarestMissing(100) = %v, expected pieces of file 1", pieces)
	}
}

// BenchmarkOrderedDownload reports the mean time to pick and hold one piece, over whole downloads.
func BenchmarkOrderedDownload(b *testing.B) {
	for _, length := range []int{183_106, 1_831_060} {
		for _, fileCount := range []int{0, 14, 6000} { // 0 is rarest-first
			b.Run(fmt.Sprintf("pieces=%d/files=%d", length, fileCount), func(b *testing.B) {
				random := rand.New(rand.NewPCG(1, 0))
				var holdings []*bitmap.Bitmap
				for range 16 {
					holdings = append(holdings, newRandomBitmap(length, 0.5, random))
				}
				for b.Loop() {
					picker := newOrderedPicker(bitmap.New(length), fileCount, nil, random)
					for _, pieces := range holdings {
						picker.AddPartner(pieces)
					}
					for index := range length {
						piece, _ := picker.Pick(picker.partners[index%len(holdings)])
						picker.MarkHeld(piece)
					}
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*length), "ns/piece")
			})
		}
	}
}
