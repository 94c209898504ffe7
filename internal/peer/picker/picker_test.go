package picker

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pollen/internal/protocol/bitmap"
)

func newRandomBitmap(length int, density float64, random *rand.Rand) *bitmap.Bitmap {
	pieces := bitmap.New(length)
	for piece := range length {
		if random.Float64() < density {
			pieces.Set(piece)
		}
	}
	return pieces
}

func countPieceHolders(picker *Picker, piece int) (holderCount int) {
	for _, partner := range picker.partners {
		if partner.Has(piece) {
			holderCount++
		}
	}
	return holderCount
}

func filterPieces(picker *Picker, keep func(piece int) bool) (pieces []int) {
	for piece := range picker.Held().Len() {
		if keep(piece) {
			pieces = append(pieces, piece)
		}
	}
	return pieces
}

// checkPickerAgainstScan compares the incremental counts and one Pick with a scan of every piece.
func checkPickerAgainstScan(t *testing.T, picker *Picker, partner *Holdings) {
	t.Helper()
	held := picker.Held()
	offered := filterPieces(picker, func(piece int) bool { return partner.Has(piece) && !held.Has(piece) })
	needed := filterPieces(picker, func(piece int) bool { return !partner.Has(piece) && held.Has(piece) })
	pickable := slices.DeleteFunc(slices.Clone(offered), picker.IsReserved)
	actual := [3]int{partner.OfferedCount(), partner.NeededCount(), partner.PickableCount()}
	if expected := [3]int{len(offered), len(needed), len(pickable)}; actual != expected {
		t.Fatalf("offered, needed, pickable = %v, expected %v", actual, expected)
	}
	if tableCount, _ := slices.BinarySearch(pickable, picker.tablePieceCount); tableCount > 0 {
		pickable = pickable[:tableCount]
	}
	picked, ok := picker.Pick(partner)
	if ok != (len(pickable) > 0) || ok && (!slices.Contains(pickable, picked) || !picker.IsReserved(picked)) {
		t.Fatalf("Pick = %d, %t; expected a reservation among %v", picked, ok, pickable)
	}
	for _, piece := range pickable {
		if countPieceHolders(picker, piece) < countPieceHolders(picker, picked) {
			t.Fatalf("Pick = %d, but piece %d is rarer", picked, piece)
		}
	}
}

func TestPickerMatchesFullScan(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		length := 1 + random.IntN(400)
		picker := New(newRandomBitmap(length, random.Float64(), random), random.IntN(length)/3, random)
		picker.AddPartner(bitmap.New(length))
		for range 500 {
			piece, partner := random.IntN(length+2)-1, picker.partners[random.IntN(len(picker.partners))]
			operations := []func(int){
				picker.Release, picker.MarkHeld, picker.Withdraw,
				func(piece int) { picker.Reserve(piece) },
				func(int) { picker.ReplacePartnerPieces(partner, newRandomBitmap(length, random.Float64(), random)) },
				func(piece int) { picker.ApplyBatch(func() { picker.Withdraw(piece); picker.MarkHeld(piece / 2) }) },
				func(piece int) { picker.AddPartnerPiece(partner, piece) },
				func(piece int) { picker.RemovePartnerPiece(partner, piece) },
				func(int) { checkPickerAgainstScan(t, picker, partner) },
				func(int) {
					picker.AddPartner(newRandomBitmap(length, random.Float64(), random))
					if len(picker.partners) > 40 {
						picker.RemovePartner(partner)
					}
				},
			}
			operations[random.IntN(len(operations))](piece)
		}
	}
}

func TestPickBreaksTiesUniformly(t *testing.T) {
	const length, expected = 150, 400
	picker := New(bitmap.New(length), 0, rand.New(rand.NewPCG(1, 0)))
	partner, pickCounts := picker.AddPartner(bitmap.NewFull(length)), make([]int, length)
	for range length * expected {
		piece, _ := picker.Pick(partner)
		pickCounts[piece]++
		picker.Release(piece)
	}
	if least, most := slices.Min(pickCounts), slices.Max(pickCounts); least < expected*3/4 || most > expected*5/4 {
		t.Errorf("pieces were picked %d to %d times, expected about %d", least, most, expected)
	}
}

func TestRarestMissingReturnsRarestBatch(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 0))
	picker := New(newRandomBitmap(5000, 0.5, random), 0, random)
	for range 12 {
		picker.Pick(picker.AddPartner(newRandomBitmap(5000, 0.5, random)))
	}
	getRarities := func(pieces []int) (rarities []int) {
		for _, piece := range pieces {
			rarities = append(rarities, countPieceHolders(picker, piece))
		}
		return slices.Sorted(slices.Values(rarities))
	}
	missing := getRarities(slices.Collect(picker.excluded.Missing()))
	for _, pieceCount := range []int{0, 1, 7, 300, 2000, 5000} {
		pieces := picker.RarestMissing(pieceCount)
		actual, expected := getRarities(pieces), missing[:min(pieceCount, len(missing))]
		if !slices.Equal(actual, expected) || slices.ContainsFunc(pieces, picker.excluded.Has) {
			t.Errorf("RarestMissing(%d) = %v with holder counts %v, expected %v", pieceCount, pieces, actual, expected)
		}
	}
}

func TestRarestMissingConsidersFormerPartners(t *testing.T) {
	const length, extinctPiece = 183_106, 99_999
	picker, pieces := New(bitmap.New(length), 0, rand.New(rand.NewPCG(3, 0))), bitmap.NewFull(length)
	pieces.Clear(extinctPiece)
	picker.RemovePartner(picker.AddPartner(pieces))
	if actual := picker.RarestMissing(1); !slices.Equal(actual, []int{extinctPiece}) {
		t.Errorf("RarestMissing(1) = %v, expected [%d]", actual, extinctPiece)
	}
}

func BenchmarkPick(b *testing.B) {
	for _, length := range []int{1500, 183_106, 1_831_060} {
		for _, partnerCount := range []int{8, 40} {
			b.Run(fmt.Sprintf("pieces=%d/partners=%d", length, partnerCount), func(b *testing.B) {
				random := rand.New(rand.NewPCG(1, 0))
				picker := New(newRandomBitmap(length, 0.5, random), 0, random)
				for range partnerCount {
					picker.AddPartner(newRandomBitmap(length, 0.5, random))
				}
				b.ReportAllocs()
				for b.Loop() {
					piece, _ := picker.Pick(picker.partners[0])
					picker.Release(piece)
				}
			})
		}
	}
}

func TestRarestPieceIsFoundAtEveryHolderCount(t *testing.T) {
	for rareCount := range MaxHolderCount {
		picker := New(bitmap.New(2), 0, rand.New(rand.NewPCG(uint64(rareCount), 0)))
		for range rareCount {
			picker.AddPartner(bitmap.NewFull(2))
		}
		picker.AddPartnerPiece(picker.AddPartner(bitmap.New(2)), 1)
		if actual := picker.RarestMissing(1); !slices.Equal(actual, []int{0}) {
			t.Errorf("with %d and %d holders: actual %v, expected [0]", rareCount, rareCount+1, actual)
		}
	}
}

func TestDeferredPieceIsPickedLastUntilItsDeferralEnds(t *testing.T) {
	end := time.Unix(60, 0)
	for now, expected := range map[time.Time][]int{end.Add(-1): {1, 0}, end: {0, 1}} {
		picker, common := New(bitmap.New(2), 0, rand.New(rand.NewPCG(1, 1))), bitmap.New(2)
		common.Set(1)
		picker.AddPartner(common)
		partner := picker.AddPartner(bitmap.NewFull(2))
		picker.DeferPiece(0, end)
		picker.ExpireDeferrals(now)
		for index, piece := range expected {
			if actual, ok := picker.Pick(partner); !ok || actual != piece {
				t.Errorf("pick %d at %v: actual piece %d (ok %t), expected %d", index, now, actual, ok, piece)
			}
		}
	}
}
