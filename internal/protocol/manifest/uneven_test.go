package manifest

import "testing"

func TestUnevenSwapsEnlargeOnlyThePiecesOfALargePack(t *testing.T) {
	for _, test := range []struct {
		packSize       int64
		memberCount    int
		hasUnevenSwaps bool
		expected       int
	}{
		{48e9, 120_000, false, 256 << 10}, {48e9, 120_000, true, 1 << 20}, {4e9, 120_000, true, 128 << 10},
		{96e6, 200, true, 64 << 10}, {1e12, 10, true, MaxPieceSize},
	} {
		if actual := ChooseDefaultPieceSize(test.packSize, test.memberCount, 20e6, test.hasUnevenSwaps); actual != test.expected {
			t.Errorf("%+v: actual %d", test, actual)
		}
	}
}
