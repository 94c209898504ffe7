package viewer

import (
	"reflect"
	"testing"

	"pollen/internal/live/policy"
	"pollen/internal/protocol/bitmap"
)

func FuzzDecodeHoldings(f *testing.F) {
	sparse := bitmap.New(184)
	sparse.Set(100)
	valid := &policy.Announcement{Subscription: policy.Subscription{FirstSequence: 7, Rendition: 1, RenditionStart: 9}, Holdings: []policy.Holding{
		{Sequence: 9, Pieces: sparse}, {Sequence: 8, Pieces: bitmap.NewFull(150)},
	}}
	checkRoundTrip(f, valid)
	f.Add(encodeHoldings(valid))
	f.Fuzz(func(t *testing.T, data []byte) {
		if announcement, err := decodeHoldings(data); err == nil {
			checkRoundTrip(t, announcement)
		}
	})
}

func checkRoundTrip(tb testing.TB, expected *policy.Announcement) {
	tb.Helper()
	if actual, err := decodeHoldings(encodeHoldings(expected)); !reflect.DeepEqual(actual, expected) {
		tb.Errorf("decoded %+v, %v; expected %+v", actual, err, expected)
	}
}
