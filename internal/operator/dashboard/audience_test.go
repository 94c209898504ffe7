package dashboard

import (
	"testing"
	"time"

	"pollen/internal/protocol/catalog"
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
	f.job.Catalog, f.config.InitialCatalogTime = &catalog.Catalog{MemberCount: 3}, f.job.Deadline.Add(time.Minute)
	f.Dashboard = New(f.config)
	f.expectVerdict(t, VerdictMet)
}
