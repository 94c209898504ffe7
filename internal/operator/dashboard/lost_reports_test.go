package dashboard

import (
	"os"
	"path/filepath"
	"testing"

	"pollen/internal/protocol/wire"
)

func TestUnconfirmedListIsCompleteWithoutTheOriginalStateFile(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		f, confirmation := newTakedownFixture(t, 2)
		f.applyReport(firstSource, 1, true, confirmation)
		f.restartDashboard(t)
		f.config.MayHaveServed = true
		f.Dashboard = New(f.config)
		f.expectExport(t, "unconfirmed=1")
		directory := t.TempDir()
		if isRestored {
			if err := os.CopyFS(directory, os.DirFS(filepath.Dir(f.config.StatePath))); err != nil {
				t.Fatal(err)
			}
		}
		f.config.StatePath = filepath.Join(directory, filepath.Base(f.config.StatePath))
		f.Dashboard = New(f.config)
		f.applyReport(firstSource, 1, true, confirmation)
		f.restartDashboard(t)
		if actual := f.Summarize().Takedowns[0]; actual.MemberCount != 2 || actual.ConfirmedCount != 1 {
			t.Errorf("isRestored %t: actual %+v, expected 1 of 2 confirmed", isRestored, actual)
		}
	}
}

// A member of an earlier release does not state when it finished.
func TestUndatedCompletionAfterLostReportsIsNotLate(t *testing.T) {
	for memberCount, expected := range map[int]Verdict{1: VerdictUnrecorded, 2: VerdictMissed} {
		f := newFixture(t, memberCount)
		f.advanceTo(600)
		f.config.MayHaveServed = true
		f.Dashboard = New(f.config)
		f.applyReport(firstSource, 1, true, wire.Report{State: wire.StateVerifying})
		f.applyReport(firstSource, 1, true, completeReport)
		f.restartDashboard(t)
		f.expectVerdict(t, expected)
		if actual := f.Summarize().CauseCounts; actual[causeUndated] != 1 {
			t.Errorf("actual causes %v, expected %q once", actual, causeUndated)
		}
	}
}

func TestObservedLateCompletionAfterLostReportsIsLate(t *testing.T) {
	f := newFixture(t, 1)
	f.advanceTo(600)
	f.config.MayHaveServed = true
	f.Dashboard = New(f.config)
	f.applyReport(firstSource, 1, true, buildReport(500, 0))
	f.applyReport(firstSource, 1, true, completeReport)
	f.expectVerdict(t, VerdictMissed)
}

// This is an expected failure. The pack records and the dashboard's file of 9608cf5 do not show who had the version of the deadline.
func TestKnownIssueUpgradeAfterALateCorrectionHasNoVerdict(t *testing.T) {
	f := newFixture(t, 1)
	f.applyReport(firstSource, 1, true, completeReport)
	f.advanceTo(600)
	f.publishCorrection(testContent + 1)
	f.applyStatement(f.job.Content, completeReport, wire.PackDetail{})
	f.expectVerdict(t, VerdictMet)
	clear(f.outcomes)
	f.restartDashboard(t)
	f.expectVerdict(t, VerdictUnrecorded)
}
