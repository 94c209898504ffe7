package dashboard

import (
	"strings"
	"testing"
	"time"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/wire"
)

// publishWithClockOffset publishes a correction while the clock of the operator and the server is ahead by offset.
func (f *fixture) publishWithClockOffset(offset time.Duration, takedowns ...catalog.Takedown) {
	f.Summarize()
	f.now = f.now.Add(offset)
	f.job.Content, f.job.Published, f.job.Catalog = f.job.Content+1, f.now, &catalog.Catalog{MemberCount: 1, Takedowns: takedowns}
	f.Summarize()
	f.now = f.now.Add(-offset)
}

func (f *fixture) completeCurrentVersion() {
	report := completeReport
	report.Content = f.job.Content
	f.ApplyPage(firstSource, &wire.StatusBatch{Rows: []wire.StatusRow{{Member: 1, Online: true, Report: report}}})
}

// rebootWithClockOffset starts the dashboard while the clock is ahead by offset, and then sets the clock right.
func (f *fixture) rebootWithClockOffset(t *testing.T, offset time.Duration) {
	t.Helper()
	f.restartDashboard(t)
	f.config.BootID, f.uptime, f.now = "second", 0, f.now.Add(offset)
	f.Summarize()
	f.now = f.now.Add(-offset)
}

func TestCorrectionUnderAFastClockCountsForTheDeadline(t *testing.T) {
	for _, isSetByReboot := range []bool{false, true} {
		for _, expected := range []Verdict{VerdictMet, VerdictMissed} {
			f := newFixture(t, 1)
			if expected == VerdictMissed {
				f.completeCurrentVersion()
			}
			f.publishWithClockOffset(48 * time.Hour)
			if isSetByReboot {
				f.rebootWithClockOffset(t, 0)
			}
			if f.advanceTo(-60); expected == VerdictMet {
				f.completeCurrentVersion()
				f.expectVerdict(t, VerdictOnTrack)
			}
			f.advanceTo(60)
			f.restartDashboard(t)
			f.expectVerdict(t, expected)
			f.publishWithClockOffset(0)
			f.expectVerdict(t, expected)
		}
	}
}

func TestWrongClockAtBootDoesNotPredateALateCorrection(t *testing.T) {
	for _, offset := range []time.Duration{-2 * time.Hour, 2 * time.Hour} {
		f := newFixture(t, 1)
		f.completeCurrentVersion()
		f.advanceTo(60)
		f.publishWithClockOffset(0)
		f.rebootWithClockOffset(t, offset)
		f.expectVerdict(t, VerdictMet)
	}
}

// rebootAfter stops the dashboard, and starts it under another boot ID with a clock that has advanced by gap.
func (f *fixture) rebootAfter(t *testing.T, gap time.Duration) {
	t.Helper()
	f.Summarize()
	f.rebootWithClockOffset(t, gap)
	f.now = f.now.Add(gap)
}

// newSlowClockFixture meets the target, publishes a late correction, and then sets the clock back by an hour.
func newSlowClockFixture(t *testing.T) *fixture {
	t.Helper()
	f := newFixture(t, 1)
	f.completeCurrentVersion()
	f.advanceTo(60)
	f.publishWithClockOffset(0)
	f.now = f.now.Add(-time.Hour)
	return f
}

func TestRebootThatCorrectsASlowClockKeepsTheVerdict(t *testing.T) {
	f := newSlowClockFixture(t)
	f.rebootAfter(t, time.Hour+time.Minute)
	f.expectVerdict(t, VerdictMet)
}

func TestRebootKeepsTheCorrectionOfAFastClock(t *testing.T) {
	for _, outage := range []time.Duration{time.Hour, 72 * time.Hour} {
		f := newFixture(t, 1)
		f.publishWithClockOffset(48 * time.Hour)
		f.advanceTo(-60)
		f.completeCurrentVersion()
		f.rebootAfter(t, outage)
		f.expectVerdict(t, VerdictMet)
	}
}

// This is an expected failure: it passes only while the known issue of the README shows.
func TestKnownIssueSlowClockBeforeALongOutageChangesTheVerdict(t *testing.T) {
	f := newSlowClockFixture(t)
	f.rebootAfter(t, 2*time.Hour)
	f.expectVerdict(t, VerdictMissed)
}

func TestNobodyConfirmsATakedownThatOmittedFilesBeforeItsTime(t *testing.T) {
	for _, isEarly := range []bool{true, false} {
		f, confirmation := newTakedownFixture(t, 1)
		takedown := f.job.Catalog.Takedowns[0]
		takedown.Time, takedown.OmitsLaterFiles = f.job.Deadline.Unix(), true
		expectedRows := []string{"1 on an old version"}
		if !isEarly {
			f.advanceTo(0)
			expectedRows = nil
		}
		f.publishWithClockOffset(48*time.Hour, takedown)
		if alerts := strings.Join(f.Summarize().ServerAlerts, "\n"); strings.Contains(alerts, "takedown 1 lacks files") != isEarly {
			t.Errorf("isEarly %v: actual alerts %q", isEarly, alerts)
		}
		f.advanceTo(60)
		f.rebootWithClockOffset(t, 0)
		f.applyReport(firstSource, 1, true, confirmation)
		f.expectExport(t, "unconfirmed=1", expectedRows...)
		if actual := f.Summarize().Takedowns[0]; actual.MayLackFiles != isEarly || actual.ConfirmedCount != countIf(!isEarly) {
			t.Errorf("isEarly %v: actual takedown %+v", isEarly, actual)
		}
	}
}

// This is an expected failure: it passes only while the known issue of the README shows.
func TestKnownIssueLateCorrectionUnderASlowClockChangesTheVerdict(t *testing.T) {
	f := newFixture(t, 1)
	f.completeCurrentVersion()
	f.advanceTo(60)
	f.expectVerdict(t, VerdictMet)
	f.publishWithClockOffset(-time.Hour)
	f.expectVerdict(t, VerdictMissed)
}

// The server's clock is set back by two days after the member's only report.
func TestCompletionFollowsAClockStepOnlyIfTheMembersClockConfirmsIt(t *testing.T) {
	for memberClockOffset, expected := range map[time.Duration]Verdict{-48 * time.Hour: VerdictMet, 0: VerdictMissed} {
		f, report := newFixture(t, 1), completeReport
		f.now = f.now.Add(48 * time.Hour)
		report.Content, report.Time = testContent, f.now.Add(memberClockOffset).Unix()
		report.Details = []wire.PackDetail{{CompletionTime: report.Time}}
		f.ApplyPage(firstSource, &wire.StatusBatch{Rows: []wire.StatusRow{{Member: 1, Report: report}}})
		f.now = f.now.Add(-48 * time.Hour)
		f.advanceTo(60)
		f.expectVerdict(t, expected)
	}
}

// This is an expected failure: it passes only while the known issue of the README shows.
func TestKnownIssueOutageAsLongAsAClockStepUndoesItsCorrection(t *testing.T) {
	f := newFixture(t, 1)
	f.publishWithClockOffset(48 * time.Hour)
	f.advanceTo(-60)
	f.completeCurrentVersion()
	f.rebootAfter(t, 48*time.Hour+time.Minute)
	f.expectVerdict(t, VerdictMissed)
}

// This is an expected failure. The report states no time.
func TestKnownIssueCompletionUnderAFastServerClockIsLateWithoutTheMembersClock(t *testing.T) {
	f := newFixture(t, 1)
	f.now = f.now.Add(48 * time.Hour)
	f.completeCurrentVersion()
	f.now = f.now.Add(-48 * time.Hour)
	f.advanceTo(60)
	f.expectVerdict(t, VerdictMissed)
}
