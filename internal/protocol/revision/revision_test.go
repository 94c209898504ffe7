package revision

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestDeltaHasLittleBesidesTheEdits(t *testing.T) {
	random, edit := make([]byte, 100_000), []byte("ten bytes!")
	_, _ = rand.NewChaCha8([32]byte{}).Read(random)
	for name, base := range map[string][]byte{"random": random, "repetitive": bytes.Repeat(random[:131], 800)} {
		target := slices.Concat(edit, base[10:5000], edit, base[5000:70_000], base[70_131:], edit)
		delta := EncodeDelta(base, target)
		if actual, err := ApplyDelta(base, delta, len(target)); err != nil || !bytes.Equal(actual, target) || len(delta) > 80 {
			t.Errorf("%s: actual %d bytes from a delta of %d, %v, expected %d from at most 80", name, len(actual), len(delta), err, len(target))
		}
		if _, err := ApplyDelta(base, delta, len(target)-1); err == nil {
			t.Errorf("%s: the target exceeds maxSize", name)
		}
	}
}

func FuzzDelta(f *testing.F) {
	f.Add(bytes.Repeat([]byte("0123456789"), 9), bytes.Repeat([]byte("01234567890123456789-"), 4))
	f.Add([]byte("base"), []byte{1, 'a', 2, 3})
	f.Fuzz(func(t *testing.T, base, other []byte) {
		if actual, err := ApplyDelta(base, EncodeDelta(base, other), len(other)); err != nil || !bytes.Equal(actual, other) {
			t.Errorf("actual %q, %v, expected %q", actual, err, other)
		}
		if actual, _ := ApplyDelta(base, other, 100); len(actual) > 100 {
			t.Errorf("actual %d bytes, expected at most 100", len(actual))
		}
	})
}

func TestHistoryKeepsTheLastTwoRevisionsOfAnySize(t *testing.T) {
	var history History[int]
	for key := range 3 {
		history.Add(key, make([]byte, maxHistoryBytes))
	}
	if history.Find(0) != nil || history.FindDelta(1, 2, history.Find(2)) == nil {
		t.Error("expected only the revisions 1 and 2")
	}
}
