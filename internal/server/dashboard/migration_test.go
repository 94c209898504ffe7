package dashboard

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/fxamacker/cbor/v2"
)

// A member that never joined is late only if the former dashboard ran across the deadline. No coordinator has sent a page yet.
func TestUpgradeKeepsTheOutcomeOfAnAbsentMemberBeforeTheFirstPage(t *testing.T) {
	t.Parallel()
	for saveOffset, expected := range map[int64]Outcome{100: OutcomeLate, -100: OutcomeUnknown} {
		f, path := newFixture(t, 1), filepath.Join(t.TempDir(), "dashboard")
		const formatKey, egressCurveKey = 1, 4
		data, err := cbor.Marshal(map[int]any{formatKey: 2, egressCurveKey: [][2]int64{{f.job.Deadline.Unix() + saveOffset, 0}}})
		if err == nil {
			err = os.WriteFile(path, data, 0o600)
		}
		if err != nil {
			t.Fatal(err)
		}
		f.jumpTo(1000)
		f.openDashboard(t, path)
		f.expectOutcomes(t, expected)
		f.runUntil(1005)
		f.expectOutcomes(t, expected)
	}
}
