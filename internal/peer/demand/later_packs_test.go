package demand

import (
	"testing"
	"time"

	"pollen/internal/protocol/grants"
	"pollen/internal/protocol/manifest"
)

func TestClaimCoversEveryPackThatIsDue(t *testing.T) {
	const pieceSize, pieceCount = 1 << 16, 1000
	now := time.Unix(1e9, 0)
	newHeader := func(remainingTime time.Duration) *manifest.Header {
		return &manifest.Header{PieceSize: pieceSize, TotalSize: pieceCount * pieceSize, Published: now.Add(-time.Hour), Deadline: now.Add(remainingTime)}
	}
	header := newHeader(time.Hour)
	// The member lacks 500 pieces, and its swaps bring 600 until the deadline.
	rate := SwapRate{BytesPerSecond: 600.5 * pieceSize / grants.ComputeAssistTarget(header.Published, header.Deadline).Sub(now).Seconds(), MeasuredTime: time.Hour}
	for name, test := range map[string]struct {
		hasPriority bool
		laterCount  int64
		laterTime   time.Duration
		expected    int
	}{
		"swaps suffice":               {true, 100, time.Hour, 0},
		"named":                       {true, 400, time.Hour, 300},
		"named, beyond this pack":     {true, 1000, time.Hour, 500},
		"later deadline is met":       {true, 400, 2 * time.Hour, 0},
		"later deadline is missed":    {true, 1000, 61 * time.Minute, 500},
		"unnamed":                     {false, 150, time.Hour, 50},
		"unnamed, a tenth of each":    {false, 250, time.Hour, 100},
		"unnamed, beyond both tenths": {false, 400, time.Hour, 0},
	} {
		progress := Progress{
			HeldCount: header.PieceCount() - 500, MissingCount: 500, SwapRate: rate, HasPriority: test.hasPriority,
			LaterPacks: []LaterPack{{newHeader(test.laterTime), test.laterCount * pieceSize}},
		}
		if actual := Build(now, header, progress, false, true).Shortfall; actual != test.expected {
			t.Errorf("%s: actual shortfall %d, expected %d", name, actual, test.expected)
		}
	}
}

func TestNamedMemberWithoutAnySwapClaimsWhatItLacks(t *testing.T) {
	now := time.Unix(1e9, 0)
	header := &manifest.Header{PieceSize: 1 << 16, TotalSize: 1000 << 16, Published: now.Add(-time.Hour), Deadline: now.Add(time.Hour)}
	for name, test := range map[string]struct {
		progress Progress
		expected int
	}{
		"named":              {Progress{HasPriority: true, TradingStart: now.Add(-5 * time.Minute)}, 50},
		"too short a time":   {Progress{HasPriority: true, TradingStart: now.Add(-time.Minute)}, 0},
		"not trading":        {Progress{HasPriority: true}, 0},
		"swaps have started": {Progress{HasPriority: true, TradingStart: now.Add(-5 * time.Minute), SwapRate: SwapRate{1, time.Second}}, 0},
		"unnamed":            {Progress{TradingStart: now.Add(-5 * time.Minute)}, 0},
	} {
		test.progress.HeldCount, test.progress.MissingCount = header.PieceCount()-50, 50
		if actual := Build(now, header, test.progress, false, true).Shortfall; actual != test.expected {
			t.Errorf("%s: actual shortfall %d, expected %d", name, actual, test.expected)
		}
	}
}
