package policy

import (
	"math"
	"testing"
	"time"

	"pollen/internal/live"
)

func FuzzDecodedStreamHasRoundInterval(f *testing.F) {
	for _, mediaRate := range []int64{4_000, 375_000} {
		stream := live.Stream{Epoch: 1, NextSequence: 1, NextSegment: 1, Rate: mediaRate, ChunkDuration: 4 * time.Second, Deadline: 12 * time.Second}
		f.Add(stream.Encode())
		f.Add(live.Announcement{Stream: stream, IssuedAt: time.Unix(1_800_000_000, 0)}.Encode())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		checkStream := func(stream live.Stream, err error) {
			if err == nil && NewParameters(stream).RoundInterval <= 0 {
				t.Errorf("accepted %+v, whose round interval is %v", stream, NewParameters(stream).RoundInterval)
			}
		}
		checkStream(live.DecodeStream(data))
		announcement, err := live.DecodeAnnouncement(data)
		checkStream(announcement.Stream, err)
	})
}

func TestSeedsLeaveOnlySpareBudgetToHandshakes(t *testing.T) {
	stream := live.Stream{Rate: 375_000, ChunkDuration: 4 * time.Second}
	seedingRate := stream.ComputeSeedingRate(stream.ListRates())
	for budgetFactor, expected := range map[float64]float64{0.9: 0.9, 1: 1, 1.2: 1.1, 20: 19.875} {
		if actual := ComputePieceRate(stream, budgetFactor*seedingRate, 1) * stream.PieceCost() / seedingRate; math.Abs(actual-expected) > 1e-9 {
			t.Errorf("with %v times the seeding rate, pieces get %v, expected %v", budgetFactor, actual, expected)
		}
	}
}
