package live

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"pollen/internal/protocol/wire"
)

// Broadcasters replace each other with overlaps, the encoder restarts, and the viewer restarts and misses
// chunks. There are more ranges than a Tally keeps.
func TestTallyCountsEachSegmentOfTheEncoderOnce(t *testing.T) {
	type segmentIdentity struct {
		encoderRun    uint32
		mediaSequence uint64
	}
	for seed := range uint64(300) {
		random, tally := rand.New(rand.NewPCG(seed, 0)), Tally{}
		var ranges []wire.SegmentRange
		isPlayed, current, expected := map[segmentIdentity]bool{}, wire.SegmentRange{NextSegment: 100, FirstSegment: 100, EncoderRun: 1}, Counts{}
		isPublished := map[segmentIdentity]bool{}
		tally.Advance(current.FirstSegment)
		for range 3 * MaxRangeCount {
			for range 3 + random.IntN(4) {
				header := &Header{Segment: current.NextSegment, MediaSize: 1}
				current.NextSegment++
				header.Range, ranges = current, MergeRanges(ranges, current)
				identity := segmentIdentity{current.EncoderRun, current.MediaSequence(header.Segment)}
				isPublished[identity] = true
				hasArrived := random.IntN(3) > 0
				if hasArrived {
					tally.AddHeader(header)
				}
				if hasArrived && !tally.IsRepetition(header) {
					if tally.AddPlayed(header); isPlayed[identity] {
						t.Fatalf("seed %d: %+v played twice", seed, identity)
					}
					isPlayed[identity] = true
					expected.OnTimeCount++
				} else {
					tally.AddMissed(header.Segment)
				}
			}
			tally.AddRanges(ranges...)
			expected.MissedCount = len(isPublished) - expected.OnTimeCount
			restored, err := DecodeTally(tally.Encode())
			if actual := tally.Counts(); actual != expected || err != nil || !reflect.DeepEqual(restored, tally) {
				t.Fatalf("seed %d: counts %+v, expected %+v; restored %+v with error %v from %+v", seed, actual, expected, restored, err, tally)
			}
			first := current.NextSegment + random.Uint64N(1000)
			next := wire.SegmentRange{FirstSegment: first, NextSegment: first, EncoderRun: current.EncoderRun, FirstMediaSequence: current.MediaSequence(current.NextSegment) - random.Uint64N(3)}
			if random.IntN(3) == 0 {
				next.EncoderRun, next.FirstMediaSequence = current.EncoderRun+1, random.Uint64N(3)
				expected.InterruptionCount++
			}
			current = next
		}
	}
}

func TestTallyCountsAGapWithinARunThatNoRangeLists(t *testing.T) {
	var tally Tally
	tally.Advance(100)
	tally.AddRanges(wire.SegmentRange{FirstSegment: 100, NextSegment: 102, EncoderRun: 1}, wire.SegmentRange{FirstSegment: 300, NextSegment: 301, EncoderRun: 1, FirstMediaSequence: 9})
	tally.Advance(301)
	if actual, expected := tally.Counts(), (Counts{MissedCount: 10}); actual != expected {
		t.Errorf("counts %+v, expected %+v", actual, expected)
	}
}

func TestEndThatBecomesKnownAfterLaterSegmentsHavePlayedResetsNothing(t *testing.T) {
	var tally Tally
	tally.Advance(100)
	tally.AddPlayed(&Header{Segment: 100})
	tally.AddPlayed(&Header{Segment: 300})
	if tally.SelectStream(200, 301); tally.Counts().OnTimeCount != 2 {
		t.Errorf("counts %+v, expected 2 on time", tally.Counts())
	}
	if tally.SelectStream(400, 405); tally.Counts() != (Counts{}) || tally.NextSegment() != 301 {
		t.Errorf("counts %+v and next segment %d, expected zeros and 301", tally.Counts(), tally.NextSegment())
	}
}

func FuzzDecodeTally(f *testing.F) {
	f.Add((&Tally{firstSegment: 1, nextSegment: 9, ranges: []wire.SegmentRange{{FirstSegment: 1, NextSegment: 5}}, played: make([]playedSegment, 1)}).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if expected, err := DecodeTally(data); err == nil {
			if actual, err := DecodeTally(expected.Encode()); err != nil || actual.Counts() != expected.Counts() {
				t.Errorf("round trip gave %+v and error %v, expected %+v", actual, err, expected)
			}
		}
	})
}

func TestTallyCountsEachRestartOfTheEncoderOnce(t *testing.T) {
	type segmentSpan struct{ encoderRun, firstMediaSequence, count uint64 }
	for name, test := range map[string]struct {
		spans    []segmentSpan
		expected Counts
	}{
		"two broadcasters number the segments around a restart": {
			[]segmentSpan{{1, 0, 5}, {2, 0, 2}, {1, 3, 2}, {2, 0, 4}, {3, 0, 1}}, Counts{MissedCount: 10, InterruptionCount: 2},
		},
		"a standby with its own encoder takes over twice": {
			[]segmentSpan{{1, 0, 5}, {2, 5, 2}, {3, 0, 1}, {2, 7, 2}}, Counts{MissedCount: 10, InterruptionCount: 3},
		},
	} {
		var tally Tally
		number := uint64(100)
		tally.Advance(number)
		for _, span := range test.spans {
			tally.AddRanges(wire.SegmentRange{FirstSegment: number, NextSegment: number + span.count, EncoderRun: uint32(span.encoderRun), FirstMediaSequence: span.firstMediaSequence})
			number += span.count
			tally.Advance(number)
		}
		if actual := tally.Counts(); actual != test.expected {
			t.Errorf("%s: counts %+v, expected %+v", name, actual, test.expected)
		}
	}
}

// The encoder restarts or loses segments, and the viewer opens the stream at any time and is offline for more ranges than a status has.
func TestOfflineViewerCountsEverySegmentAndRestartOfAnEpoch(t *testing.T) {
	const epoch, rangeCount = 100, 6 * MaxRangeCount
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		var ranges []wire.SegmentRange
		var tally Tally
		var playout Playout
		openingIndex, statusInterval := random.IntN(2)*random.IntN(2*MaxRangeCount), 1+random.IntN(3*MaxRangeCount)
		current, expected := wire.SegmentRange{FirstSegment: epoch, NextSegment: epoch, EncoderRun: 1}, Counts{HasJoinedLate: openingIndex > 0}
		for index := range rangeCount {
			if index == openingIndex {
				tally.AddRanges(ranges...)
				tally.Advance(current.NextSegment)
				playout, expected.MissedCount, expected.InterruptionCount = ResumePlayout(current.NextSegment), 0, 0
			}
			current.FirstSegment, current.FirstMediaSequence = current.NextSegment, current.MediaSequence(current.NextSegment)
			if index > 0 && random.IntN(4) > 0 {
				current.EncoderRun, current.FirstMediaSequence, current.RestartCount = current.EncoderRun+1, 0, current.RestartCount+1
				expected.InterruptionCount++
			}
			current.NextSegment, current.EarlierCount = current.FirstSegment+1+random.Uint64N(3), current.FirstSegment-epoch
			ranges, expected.MissedCount = MergeRanges(ranges, current), expected.MissedCount+int(current.NextSegment-current.FirstSegment)
			if index < openingIndex || (index+1)%statusInterval != 0 {
				continue
			}
			tally.AddRanges(ranges...)
			playout.ExpectRanges(ranges, 0)
			for _, outcome := range playout.Advance(1, nil) {
				tally.AddMissed(outcome.Segment)
			}
			if actual := tally.Counts(); actual != expected {
				t.Fatalf("seed %d, range %d: counts %+v, expected %+v", seed, index, actual, expected)
			}
		}
	}
}

// The viewer has opened the stream in the pre-roll of epoch 100, of which no status tells it again.
func TestEpochsThatNoStatusListsAreAnInterruption(t *testing.T) {
	var tally Tally
	tally.Advance(100)
	tally.AddRanges(wire.SegmentRange{FirstSegment: 903, NextSegment: 905, EncoderRun: 1, FirstMediaSequence: 50, EarlierCount: 3, RestartCount: 1})
	tally.Advance(905)
	if actual, expected := tally.Counts(), (Counts{MissedCount: 5, InterruptionCount: 1}); actual != expected {
		t.Errorf("counts %+v, expected %+v", actual, expected)
	}
}
