package manifest

import "testing"

func TestOnlyALongAdmissionKeepsLargePiecesAndBarters(t *testing.T) {
	for _, test := range []struct {
		packSize       int64
		memberCount    int
		hasUnevenSwaps bool
		expectedSize   int
		expectedUse    bool
	}{
		{48e9, 40_000, false, 256 << 10, false}, {48e9, 120_000, false, 256 << 10, true}, {48e9, 190_000, false, 256 << 10, true},
		{48e9, 45_000, false, 256 << 10, false}, {48e9, 46_000, false, 256 << 10, true},
		{48e9, 40_000, true, 1 << 20, false}, {48e9, 1_200_000, false, 256 << 10, true},
		{48e9, 120_000, true, 1 << 20, true}, {48e9, 1_200_000, true, 1 << 20, true},
		{300e6, 100_000, false, 16 << 10, false}, {3e6, 1_200_000, false, 16 << 10, false}, {96e6, 200, true, 64 << 10, false},
	} {
		header := Header{TotalSize: test.packSize, PieceSize: ChooseDefaultPieceSize(test.packSize, test.memberCount, 20e6, test.hasUnevenSwaps)}
		if isUsed := header.UsesEntrySwaps(test.memberCount, 20e6); header.PieceSize != test.expectedSize || isUsed != test.expectedUse {
			t.Errorf("%+v: actual size %d and use %v", test, header.PieceSize, isUsed)
		}
	}
}

func TestPackOfFewPiecesIsNotBartered(t *testing.T) {
	for pieceCount, expected := range map[int64]bool{20: false, 200: true} {
		if actual := (Header{TotalSize: pieceCount << 20, PieceSize: 1 << 20}).UsesEntrySwaps(1_200_000, 20e6); actual != expected {
			t.Errorf("%d pieces: actual %v, expected %v", pieceCount, actual, expected)
		}
	}
}
