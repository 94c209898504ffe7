package partners

import "testing"

func TestBacklogLimitOfAPackAboveTheRangeOf32Bits(t *testing.T) {
	parameters := Parameters{PackSize: 200 << 30, PieceSize: 1 << 20}
	if actual, expected := parameters.BacklogLimit(), 200<<10/50; actual != expected {
		t.Errorf("actual %d, expected %d", actual, expected)
	}
}
