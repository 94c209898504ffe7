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

// 0.5.0 has written the file. It called a member late that was replaced while it was cut off, which is now unknown.
func TestVerdictThatVersion0_5HasClosedStays(t *testing.T) {
	t.Parallel()
	f := newDeadlineFixture(t, 1)
	f.replaceMember(1)
	data, err := os.ReadFile("testdata/closed-verdict-0.5.0")
	if err == nil {
		err = os.WriteFile(f.config.StatePath, data, 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	f.jumpTo(200)
	f.record.IsFirstStart, f.record.StartTime, f.isCutOff = false, f.now.Unix(), true
	f.openDashboard(t, f.config.StatePath)
	f.runUntil(205)
	f.expectOutcomes(t, OutcomeLate)
}
