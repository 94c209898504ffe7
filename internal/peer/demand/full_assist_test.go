package demand

import (
	"testing"
	"time"

	"pollen/internal/protocol/manifest"
)

// At 100 kB/s, swaps bring 860 pieces by the deadline.
func TestOnlyANamedMemberWhoseSwapsBringLittleNeedsFullAssist(t *testing.T) {
	header := &manifest.Header{TotalSize: 10_000 << 20, PieceSize: 1 << 20, Published: time.Unix(0, 0), Deadline: time.Unix(10_000, 0)}
	for _, test := range []struct {
		hasPriority  bool
		missingCount int
		expected     bool
	}{{true, 9000, true}, {true, 3000, false}, {true, 0, false}, {false, 9000, false}} {
		progress := Progress{
			HasPriority: test.hasPriority, HeldCount: 10_000 - test.missingCount, MissingCount: test.missingCount,
			SwapRate: SwapRate{BytesPerSecond: 100e3, MeasuredTime: 1000 * time.Second},
		}
		if actual := NeedsFullAssist(time.Unix(1000, 0), header, progress); actual != test.expected {
			t.Errorf("%+v: actual %t", test, actual)
		}
	}
}

func TestSwapsAreOverdueWhileALaterPackNeedsAssist(t *testing.T) {
	header := &manifest.Header{TotalSize: 10_000 << 20, PieceSize: 1 << 20, Published: time.Unix(0, 0), Deadline: time.Unix(10_000, 0)}
	for laterBytes, expected := range map[int64]bool{100 << 20: false, 9000 << 20: true} {
		progress := Progress{
			HasPriority: true, HeldCount: 9996, SwapRate: SwapRate{BytesPerSecond: 100e3, MeasuredTime: 1000 * time.Second},
			LaterPacks: []LaterPack{{Header: header, MissingBytes: laterBytes}},
		}
		if actual := AreSwapsOverdue(time.Unix(1000, 0), header, progress); actual != expected {
			t.Errorf("with %d later bytes: actual %t, expected %t", laterBytes, actual, expected)
		}
	}
}
