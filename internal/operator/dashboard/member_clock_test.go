package dashboard

import (
	"testing"
	"time"

	"pollen/internal/protocol/wire"
)

// applyClockReport reports for member 1, whose clock is clockOffset seconds ahead. completionTime is
// in seconds after the deadline by that clock, or 0 for a member that has not finished.
func (f *fixture) applyClockReport(clockOffset, completionTime, clockStepTotal int64) {
	report := buildReport(500, 0)
	if completionTime != 0 {
		report = completeReport
		report.Details = []wire.PackDetail{{CompletionTime: f.job.Deadline.Unix() + completionTime}}
	}
	report.Time, report.ClockStepTotal = f.now.Unix()+clockOffset, clockStepTotal
	f.applyReport(firstSource, 1, true, report)
}

func TestStepOfAMembersClockDuringAnOutageNeverMakesItPunctual(t *testing.T) {
	for clockStepTotal, expected := range map[int64]Verdict{0: VerdictMissed, 120: VerdictMet} {
		f := newFixture(t, 1)
		f.applyClockReport(-120, 0, 0)
		f.advanceTo(600)
		f.restartDashboard(t)
		starting := wire.Report{Time: f.now.Unix(), ClockStepTotal: clockStepTotal, OtherPacks: []wire.PackReport{}}
		f.ApplyPage(firstSource, &wire.StatusBatch{Rows: []wire.StatusRow{{Member: 1, Online: true, Report: starting}}})
		f.applyClockReport(0, -110, clockStepTotal)
		f.expectVerdict(t, expected)
	}
}

// This is an expected failure. The member finished 10 s late, with a clock that was 120 s behind and was set during a reboot.
func TestKnownIssueClockStepBeforeTheFirstReportMakesAMemberPunctual(t *testing.T) {
	f := newFixture(t, 1)
	f.advanceTo(600)
	f.applyClockReport(0, 10-120, 0)
	f.expectVerdict(t, VerdictMet)
}

func TestClockCorrectedInOneProcessKeepsAMemberPunctual(t *testing.T) {
	for _, uptimesMilli := range [][2]int64{{0, 0}, {1, 3630001}} {
		f := newFixture(t, 1)
		f.advanceTo(-30)
		statedTime, report := f.now.Unix()+70, completeReport
		report.Time, report.Details, report.UptimeMilli = statedTime, []wire.PackDetail{{CompletionTime: statedTime}}, uptimesMilli[0]
		f.applyReport(firstSource, 1, true, stampReport(report, 10, 1, 0))
		f.advanceTo(3600)
		f.expectVerdict(t, VerdictMet)
		report.Time, report.UptimeMilli = f.now.Unix(), uptimesMilli[1]
		f.applyReport(firstSource, 1, true, stampReport(report, 10, 2, 0))
		f.expectVerdict(t, VerdictMet)
	}
}

func TestSteadyMembersClockCorrectsASlewedServersClock(t *testing.T) {
	f := newFixture(t, 1)
	f.applyClockReport(0, 0, 0)
	f.advanceTo(-30)
	statedTime, report := f.now.Unix()+70, completeReport
	report.Time, report.Details, report.UptimeMilli = statedTime, []wire.PackDetail{{CompletionTime: statedTime}}, 1
	f.applyReport(firstSource, 1, true, stampReport(report, 10, 1, 0))
	f.advanceTo(3600) // A slew also advances the server's uptime.
	f.expectVerdict(t, VerdictMet)
	report.Time, report.UptimeMilli = f.now.Unix(), 1+f.now.Sub(time.Unix(statedTime, 0)).Milliseconds()
	f.applyReport(firstSource, 1, true, stampReport(report, 10, 2, 0))
	f.expectVerdict(t, VerdictMissed)
}
