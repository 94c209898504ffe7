package bitmap

import "testing"

func TestRangeAndSetOperationsMatchSingleBits(t *testing.T) {
	const length = 200
	thirds := New(length)
	for index := 0; index < length; index += 3 {
		thirds.Set(index)
	}
	for first := range length + 1 {
		for end := first; end <= length; end++ {
			span, sharedCount := New(length), 0
			span.SetRange(first, end)
			union, difference := span.Union(thirds), span.Difference(thirds)
			for index := range length {
				isInside, isThird := first <= index && index < end, index%3 == 0
				if span.Has(index) != isInside || union.Has(index) != (isInside || isThird) || difference.Has(index) != (isInside && !isThird) {
					t.Fatalf("range [%d, %d): index %d is wrong in the range, its union or its difference", first, end, index)
				}
				if isInside && isThird {
					sharedCount++
				}
			}
			if actual := thirds.CountRange(first, end); actual != sharedCount {
				t.Fatalf("CountRange(%d, %d) = %d, expected %d", first, end, actual, sharedCount)
			}
		}
	}
}
