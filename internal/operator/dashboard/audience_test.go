package dashboard

import (
	"path/filepath"
	"testing"
	"time"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

func TestChangeOfMembersAfterTheDeadlineKeepsTheVerdict(t *testing.T) {
	type groups = map[string]catalog.MemberSet
	for name, test := range map[string]struct {
		group         string
		before, after catalog.Catalog
		expected      Verdict
	}{
		"revoke":  {"", catalog.Catalog{MemberCount: 2}, catalog.Catalog{MemberCount: 2, Revoked: catalog.MemberSet{2}}, VerdictMissed},
		"invite":  {"", catalog.Catalog{MemberCount: 1}, catalog.Catalog{MemberCount: 2}, VerdictMet},
		"replace": {"", catalog.Catalog{MemberCount: 1}, catalog.Catalog{MemberCount: 2, Revoked: catalog.MemberSet{1}}, VerdictMet},
		"group":   {"jury", catalog.Catalog{MemberCount: 2, Groups: groups{"jury": {1, 2}}}, catalog.Catalog{MemberCount: 2, Groups: groups{"jury": {1}}}, VerdictMissed},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 0)
			f.job.Catalog, f.job.Pack.Group = &test.before, test.group
			f.applyReport(firstSource, 1, true, completeReport)
			f.advanceTo(60)
			f.job.Catalog = &test.after
			f.expectVerdict(t, test.expected)
			f.restartDashboard(t)
			f.expectVerdict(t, test.expected)
			f.job.Content, f.job.Published, f.job.Catalog = testContent+1, f.now, new(test.after)
			f.expectVerdict(t, test.expected)
		})
	}
}

func TestInvitationDuringAnOutageCountsIfItPrecedesTheDeadline(t *testing.T) {
	for offset, expected := range map[time.Duration]Verdict{-time.Minute: VerdictMissed, time.Minute: VerdictMet} {
		f := newFixture(t, 1)
		f.applyReport(firstSource, 1, true, completeReport)
		f.restartDashboard(t)
		f.advanceTo(600)
		f.job.Catalog, f.config.InitialCatalogTime = &catalog.Catalog{MemberCount: 2}, f.job.Deadline.Add(offset)
		f.Dashboard = New(f.config)
		f.expectVerdict(t, expected)
	}
}

// This is an expected failure. During one outage, member 2 is invited before the deadline and member 3 after it.
func TestKnownIssueOutageHidesAChangeOfMembersBeforeTheDeadline(t *testing.T) {
	f := newFixture(t, 1)
	f.applyReport(firstSource, 1, true, completeReport)
	f.restartDashboard(t)
	f.advanceTo(600)
	f.job.Catalog, f.config.InitialCatalogTime = &catalog.Catalog{MemberCount: 3, MemberChangeTime: f.job.Deadline.Unix() + 60}, f.job.Deadline.Add(time.Minute)
	f.Dashboard = New(f.config)
	f.expectVerdict(t, VerdictMet)
}

// The catalog is from a recovery, or from a command that followed the deadline during an outage.
func TestLateCatalogSuppliesTheMembersOfTheDeadline(t *testing.T) {
	for offset, expected := range map[int64]Verdict{-60: VerdictMissed, 60: VerdictMet} {
		f := newFixture(t, 1)
		f.applyReport(firstSource, 1, true, completeReport)
		f.advanceTo(600)
		f.expectVerdict(t, VerdictMet)
		f.job.Catalog = &catalog.Catalog{MemberCount: 10, MemberChangeTime: f.job.Deadline.Unix() + offset}
		f.expectVerdict(t, expected)
	}
}

// Member 4 replaces 3 after the deadline, and the reporting member 1 replaces 4.
func TestLateReplacementReportsTheCompletionOfItsPredecessor(t *testing.T) {
	for completionTime, expected := range map[int64]Verdict{-80: VerdictMet, 5: VerdictMissed} {
		f := newFixture(t, 0)
		f.job.Pack.Group, f.job.Catalog = "jury", &catalog.Catalog{MemberCount: 4, Groups: map[string]catalog.MemberSet{"jury": {3}}}
		f.config.LoadReplacements = func() (map[identity.MemberID]identity.MemberID, error) {
			return map[identity.MemberID]identity.MemberID{3: 4, 4: 1}, nil
		}
		f.advanceTo(600)
		f.expectVerdict(t, VerdictMissed)
		f.job.Catalog = &catalog.Catalog{MemberCount: 4, Revoked: catalog.MemberSet{3, 4}, Groups: map[string]catalog.MemberSet{"jury": {1}}}
		f.applyStatement(testContent, completeReport, wire.PackDetail{CompletionTime: completionTime})
		f.expectVerdict(t, expected)
	}
}

// expectHolderCount starts the first dashboard at the deadline. Of two members, only one reports, with completionTime.
func expectHolderCount(t *testing.T, completionTime int64, expected int) {
	t.Helper()
	f, _ := newTakedownFixture(t, 2)
	f.advanceTo(0)
	f.openDashboard(t, filepath.Join(t.TempDir(), "dashboard"))
	f.advanceTo(600)
	f.restartDashboard(t)
	f.applyStatement(testContent, completeReport, wire.PackDetail{CompletionTime: completionTime})
	if actual := f.Summarize().Takedowns[0].MemberCount; actual != expected {
		t.Errorf("actual %d possible holders, expected %d", actual, expected)
	}
}

func TestCompletionBeforeTheFirstStartShowsLostReports(t *testing.T) {
	expectHolderCount(t, -60, 2)
}

// This is an expected failure. A copy of the directory has served member 2, which stays offline.
func TestKnownIssueOriginalOfAServedCopyOmitsOfflineMembers(t *testing.T) {
	expectHolderCount(t, 60, 1)
}
