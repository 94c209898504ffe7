package buildversion

import "testing"

func TestIsOlderThan(t *testing.T) {
	ascending := []Version{"0.9", "1.2.0~rc1", "v1.2.0", "1.10.0"}
	for leftIndex, left := range ascending {
		for rightIndex, right := range ascending {
			if actual := left.IsOlderThan(right); actual != (leftIndex < rightIndex) {
				t.Errorf("%q older than %q: actual %v", left, right, actual)
			}
		}
		for _, invalid := range []Version{"", "development"} {
			if left.IsOlderThan(invalid) || invalid.IsOlderThan(left) {
				t.Errorf("%q and %q are ordered, expected neither to be older", left, invalid)
			}
		}
	}
}
