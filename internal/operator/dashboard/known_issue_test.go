package dashboard

import (
	"testing"
	"time"

	"pollen/internal/protocol/wire"
)

// This is an expected failure: it passes only while the known issue of the README shows.
func TestKnownIssueCorrectedMembersClockMakesItLate(t *testing.T) {
	const memberClockOffset = 70 * time.Second
	f := newFixture(t, 1)
	f.now = f.job.Deadline.Add(-30 * time.Second)
	statedTime, report := f.now.Add(memberClockOffset).Unix(), completeReport
	report.Time, report.Details = statedTime, []wire.PackDetail{{CompletionTime: statedTime}}
	f.applyReport(firstSource, 1, true, stampReport(report, 10, 1, 0))
	f.now = f.job.Deadline.Add(time.Hour)
	f.expectVerdict(t, VerdictMet)

	report.Time = f.now.Unix()
	f.applyReport(firstSource, 1, true, stampReport(report, 10, 2, 0))
	f.expectVerdict(t, VerdictMissed)
}
