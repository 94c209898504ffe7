package wire

import (
	"bytes"
	"testing"
	"time"
)

func FuzzDecodeOriginMessage(f *testing.F) {
	for _, message := range []Message{
		&PackDemand{Content: 1 << 63, UploadRate: 1e6, MissingCount: 9, IsStarved: true, Shortfall: 2, Candidates: []int{1, 1 << 22}},
		&PackStatus{IsSeeding: true, UpdateInterval: time.Second, Rate: 2e7},
		&PackGrant{Piece: 7, EndsDemand: true},
		&PackReceipt{Piece: 7, IsDuplicate: true},
		&PackHoldingsRequest{},
		&PackRelease{RetryAfter: time.Minute},
	} {
		f.Add(encodeFrame(f, message))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		message, err := new(Decoder).Decode(bytes.NewReader(frame))
		if err != nil || message.Type() < firstOriginType || message.Type() >= firstLiveType {
			return
		}
		expected, err := Append(nil, message)
		if err != nil {
			return // Adding an omitted field took the message past its size limit.
		}
		actual, err := new(Decoder).Decode(bytes.NewReader(expected))
		if err != nil || !bytes.Equal(encodeFrame(t, actual), expected) {
			t.Fatalf("round trip: actual %+v with error %v, expected %+v", actual, err, message)
		}
	})
}
