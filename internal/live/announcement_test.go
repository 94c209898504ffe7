package live

import (
	"testing"
	"time"

	"pollen/internal/protocol/wire"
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

func TestStoredAnnouncementOfVersion1IsRead(t *testing.T) {
	expected := newTestStream(4_000)
	data := wire.AppendUvarints(nil, 1, 100, 4_000, uint64(expected.ChunkDuration), uint64(expected.Deadline), 100, 100, 0, 1_800_000_000)
	if actual, err := DecodeAnnouncement(data); err != nil || actual.Stream != expected || actual.IssuedAt.Unix() != 1_800_000_000 {
		t.Errorf("decoded %+v with error %v, expected %+v", actual, err, expected)
	}
}
