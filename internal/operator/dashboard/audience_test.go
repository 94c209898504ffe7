package dashboard

import (
	"path/filepath"
	"testing"
	"time"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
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

// inviteMember signs one more member, by a clock that reads offsetSeconds after the deadline.
func (f *fixture) inviteMember(offsetSeconds int64) {
	previous := *f.job.Catalog
	previous.Manifest = &manifest.Header{Version: 1, Deadline: f.job.Deadline}
	f.job.Catalog = &catalog.Catalog{MemberCount: previous.MemberCount + 1}
	f.job.Catalog.RecordMemberChange(&previous, time.Unix(f.job.Deadline.Unix()+offsetSeconds, 0))
}

func TestVerdictAfterAnOutageCountsTheMembersOfTheDeadline(t *testing.T) {
	f := newFixture(t, 1)
	f.applyReport(firstSource, 1, true, completeReport)
	f.restartDashboard(t)
	f.advanceTo(600)
	for _, offsetSeconds := range []int64{-60, 60, 120} {
		f.inviteMember(offsetSeconds)
	}
	f.Dashboard = New(f.config)
	if actual := f.Summarize().VerdictMemberCount; actual != 2 {
		t.Errorf("actual VerdictMemberCount %d, expected 2", actual)
	}
}

func TestChangeOfMembersIsDatedDespiteOneWrongClock(t *testing.T) {
	for serverClockStep, expected := range map[time.Duration]Verdict{0: VerdictMissed, time.Hour: VerdictMet} {
		f := newFixture(t, 0)
		f.inviteMember(-90)
		f.applyReport(firstSource, 1, true, completeReport)
		f.advanceTo(-60)
		f.inviteMember(3540)
		f.Summarize()
		f.now = f.now.Add(serverClockStep)
		f.advanceTo(7200)
		f.restartDashboard(t)
		f.expectVerdict(t, expected)
	}
}

func TestAudienceOfARestoredBackupDoesNotReplaceALaterOne(t *testing.T) {
	f := newFixture(t, 0)
	f.inviteMember(-90)
	backup := f.job.Catalog
	f.advanceTo(-60)
	f.inviteMember(-60)
	f.applyReport(firstSource, 1, true, completeReport)
	f.advanceTo(60)
	f.job.Catalog = backup
	f.inviteMember(60)
	f.expectVerdict(t, VerdictMissed)
}

func TestFirstStartUnderAFastClockShowsNoLostReports(t *testing.T) {
	f := newFixture(t, 2)
	f.now = f.now.Add(48 * time.Hour)
	f.openDashboard(t, filepath.Join(t.TempDir(), "dashboard"))
	f.restartDashboard(t)
	f.now = f.now.Add(-48 * time.Hour)
	f.advanceTo(600)
	if f.applyStatement(testContent, completeReport, wire.PackDetail{CompletionTime: -60}); f.hasLostReports {
		t.Error("hasLostReports is set by a completion that followed the first start")
	}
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

// This is an expected failure. Member 2 is invited after the deadline, during an outage, by a clock that is 11 minutes behind.
func TestKnownIssueSlowClockWithoutAServerPredatesAChangeOfMembers(t *testing.T) {
	f := newFixture(t, 1)
	f.applyReport(firstSource, 1, true, completeReport)
	f.restartDashboard(t)
	f.advanceTo(600)
	f.inviteMember(-60)
	f.Dashboard = New(f.config)
	f.expectVerdict(t, VerdictMissed)
}
