package demand

import (
	"math"
	"testing"
	"time"

	"pollen/internal/protocol/completion"
	"pollen/internal/protocol/grants"
	"pollen/internal/protocol/manifest"
)

// shortfallHeader has 10,000 pieces, and a rate of 100 bytes a second is 100 pieces an hour.
var shortfallHeader = manifest.Header{TotalSize: 36e6, PieceSize: 3600, Published: time.Unix(0, 0), Deadline: time.Unix(36*3600, 0)}

func TestBuildRequestsTheShortfall(t *testing.T) {
	now := grants.ComputeAssistTarget(shortfallHeader.Published, shortfallHeader.Deadline).Add(-25 * time.Hour)
	measured := SwapRate{BytesPerSecond: 100, MeasuredTime: 10 * time.Hour}
	night := completion.Schedule{{Start: now.Add(2 * time.Hour), Duration: 9 * time.Hour, Period: completion.Day}}
	for name, test := range map[string]struct {
		progress Progress
		expected int
	}{
		"on time":                     {Progress{MissingCount: 2400, SwapRate: measured}, 0},
		"late in the first half":      {Progress{MissingCount: 3000, SwapRate: measured}, 500},
		"late after a stated night":   {Progress{MissingCount: 2400, SwapRate: measured, Schedule: night}, 800},
		"over a tenth":                {Progress{MissingCount: 4000, SwapRate: measured}, 0},
		"over a tenth, with priority": {Progress{MissingCount: 4000, SwapRate: measured, HasPriority: true}, 1500},
		"briefly measured":            {Progress{MissingCount: 3000, SwapRate: SwapRate{100, time.Minute}}, 0},
		"not measured":                {Progress{MissingCount: 500}, 0},
	} {
		test.progress.HeldCount = shortfallHeader.PieceCount() - test.progress.MissingCount
		if actual := Build(now, &shortfallHeader, test.progress, false, true).Shortfall; actual != test.expected {
			t.Errorf("%s: actual %d, expected %d", name, actual, test.expected)
		}
		if actual := EstimateShortfall(shortfallHeader.Deadline, &shortfallHeader, test.progress); actual != 0 {
			t.Errorf("%s, at the deadline: actual %d, expected 0", name, actual)
		}
	}
}

func TestSwapMeterExcludesAnOutage(t *testing.T) {
	var meter SwapMeter
	now := shortfallHeader.Published
	for range 2 {
		now = now.Add(9 * time.Hour)
		for range 100 {
			now = now.Add(36 * time.Second)
			meter.AddBytes(now, &shortfallHeader, 3600)
		}
	}
	if actual := meter.ReadRate(now, &shortfallHeader); math.Abs(actual.BytesPerSecond-100) > 0.1 || actual.MeasuredTime > time.Hour {
		t.Errorf("actual %+v, expected 100 bytes a second over the last hour", actual)
	}
}

func TestSwapsAreOverdueOnlyJustBeforeTheDeadline(t *testing.T) {
	for remaining, expected := range map[time.Duration]bool{time.Hour: false, time.Minute: true, -time.Minute: false} {
		if actual := AreSwapsOverdue(shortfallHeader.Deadline.Add(-remaining), &shortfallHeader, Progress{HeldCount: 9998}); actual != expected {
			t.Errorf("%v before the deadline: actual %v, expected %v", remaining, actual, expected)
		}
	}
}
