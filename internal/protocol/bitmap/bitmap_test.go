package bitmap

import (
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestBitmapMatchesBooleanSlice(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		model := make([]bool, rapid.IntRange(1, 300).Draw(t, "length"))
		actual, indexes := New(len(model)), rapid.IntRange(0, len(model)-1)
		if rapid.Bool().Draw(t, "startsFull") {
			actual, model = NewFull(len(model)), slices.Repeat([]bool{true}, len(model))
		}
		for _, index := range rapid.SliceOfN(indexes, 0, 600).Draw(t, "indexes") {
			value, modify := rapid.Bool().Draw(t, "value"), actual.Clear
			if value {
				modify = actual.Set
			}
			if changed := modify(index); changed != (model[index] != value) {
				t.Fatalf("index %d from %t to %t: changed = %t", index, model[index], value, changed)
			}
			model[index] = value
		}
		expected := map[bool][]int{}
		for index, value := range model {
			expected[value] = append(expected[value], index)
		}
		set, missing := slices.Collect(actual.All()), slices.Collect(actual.Missing())
		if !slices.Equal(set, expected[true]) || !slices.Equal(missing, expected[false]) || actual.Count() != len(set) {
			t.Fatalf("set %v, missing %v, Count %d; expected %v", set, missing, actual.Count(), expected)
		}
		for position, index := range set {
			if next, expectedNext := actual.FindNext(index), set[(position+1)%len(set)]; next != expectedNext {
				t.Fatalf("FindNext(%d) = %d, expected %d", index, next, expectedNext)
			}
		}
		if decoded, err := Decode(actual.Encode(), len(model)); err != nil || !decoded.Equal(actual) || decoded.Count() != len(set) {
			t.Fatalf("Decode(Encode(%v)) = %v, %v", actual, decoded, err)
		}
	})
}

func TestEncodeChoosesShortestFormat(t *testing.T) {
	const length = 183_106
	single, nearlyFull, alternating := New(length), NewFull(length), New(length)
	single.Set(length - 1)
	nearlyFull.Clear(5)
	for index := 0; index < length; index += 2 {
		alternating.Set(index)
	}
	for input, expected := range map[*Bitmap]int{New(length): 1, NewFull(length): 1, single: 4, nearlyFull: 2, alternating: 22_890} {
		if actual := len(input.Encode()); actual != expected {
			t.Errorf("%d set indexes: %d bytes, expected %d", input.Count(), actual, expected)
		}
	}
}

func TestDecodeRejectsMalformedInput(t *testing.T) {
	for name, data := range map[string][]byte{
		"empty":           {},
		"unknown format":  {9},
		"oversized":       {formatSetGaps, 0, 0, 0},
		"short dense":     {formatDense, 0},
		"bit past length": {formatDense, 0, 0x04},
		"gap past length": {formatSetGaps, 9, 0},
		"truncated gap":   {formatMissingGaps, 0x80},
	} {
		if _, err := Decode(data, 10); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: error %v, expected ErrMalformed", name, err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte{formatDense, 0x55, 1}, uint16(9))
	f.Add([]byte{formatMissingGaps, 3, 70}, uint16(200))
	f.Fuzz(func(t *testing.T, data []byte, length uint16) {
		decoded, err := Decode(data, int(length))
		if err != nil {
			return
		}
		again, err := Decode(decoded.Encode(), int(length))
		if err != nil || !again.Equal(decoded) || len(slices.Collect(decoded.All())) != decoded.Count() {
			t.Fatalf("data %x: decoded %v, round trip %v, error %v", data, decoded, again, err)
		}
	})
}
