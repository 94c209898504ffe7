package live

import (
	"testing"
	"time"
)

func FuzzDecodeAnnouncement(f *testing.F) {
	f.Add(newTestStream(4_000).Encode())
	f.Add(Announcement{Stream: newTestStream(375_000), IssuedAt: time.Unix(1_800_000_000, 0)}.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		expected, err := DecodeAnnouncement(data)
		if err != nil {
			return
		}
		actual, err := DecodeAnnouncement(expected.Encode())
		if err != nil || actual.Stream != expected.Stream || !expected.IssuedAt.IsZero() && !actual.IssuedAt.Equal(expected.IssuedAt) {
			t.Errorf("round trip gave %+v and error %v, expected %+v", actual, err, expected)
		}
	})
}
