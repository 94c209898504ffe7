package dashboard

import (
	"math"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/platform/page/pagetest"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

// newDeadlineFixture returns a running dashboard whose deadline is 1,000 s away.
func newDeadlineFixture(t *testing.T, memberCount int) *fixture {
	f := newFixture(t, memberCount)
	f.job.Deadline = f.now.Add(1000 * time.Second)
	f.runUntil(-999)
	return f
}

// jumpTo sets the time to offset seconds after the deadline, as if every server had been down meanwhile.
func (f *fixture) jumpTo(offset int64) {
	f.now = f.job.Deadline.Add(time.Duration(offset) * time.Second)
}

// runUntil lets both coordinators and the dashboard run until offset seconds after the deadline.
func (f *fixture) runUntil(offset int64) {
	for f.applyRows(firstSource); f.now.Unix() < f.job.Deadline.Unix()+offset; f.applyRows(firstSource) {
		f.now = f.now.Add(time.Second)
		f.applyRows(secondSource)
	}
}

func (f *fixture) stepClock(step time.Duration) {
	f.now, f.bootTime = f.now.Add(step), f.bootTime.Add(step)
	f.applyRows(firstSource)
}

func (f *fixture) loseDashboard(t *testing.T) {
	f.record = wire.RecordOrigin{ID: f.record.ID + 1, StartTime: f.now.Unix()}
	clear(f.generations)
	f.openDashboard(t, filepath.Join(t.TempDir(), "dashboard"))
}

func (f *fixture) changeCatalog(change func(next *catalog.Catalog)) {
	next := *f.job.Catalog
	next.Sequence++
	change(&next)
	f.job.Catalog = &next
}

// publishCorrection dates the correction by an operator's clock that is wrong by clockError.
func (f *fixture) publishCorrection(clockError time.Duration) {
	f.job.Content, f.job.Version, f.job.Published = f.job.Content+1, f.job.Version+1, f.now.Add(clockError)
	f.changeCatalog(func(*catalog.Catalog) {})
}

func (f *fixture) replaceMember(member identity.MemberID) {
	f.changeCatalog(func(next *catalog.Catalog) {
		next.Revoked, f.replacements = catalog.MemberSet{member}, map[identity.MemberID]identity.MemberID{member: next.AddMember()}
	})
}

// setTakedowns gives the takedown at index i the ID i+1. One without digests is cancelled.
func (f *fixture) setTakedowns(digestLists ...[]manifest.Digest) {
	f.changeCatalog(func(next *catalog.Catalog) {
		next.Takedowns = nil
		for index, digests := range digestLists {
			next.Takedowns = append(next.Takedowns, catalog.Takedown{ID: uint32(index + 1), Digests: digests})
		}
	})
	f.applyRows(firstSource)
}

// The ends of a session.
const (
	staysOnline = iota
	exits
	timesOut
)

// reportPack sends an observation of the current version, with all earlier periods on the member's disk.
func (f *fixture) reportPack(member identity.MemberID, hasPack bool, ending int, takedownIDs ...uint32) {
	f.observePeriod(member, hasPack, takedownIDs...)
	report := buildReport(500+500*countIf(hasPack), 0)
	report.Content, report.Periods, report.HasExited = f.job.Content, f.issueReceipts(member), ending == exits
	if len(takedownIDs) > 0 {
		report.State, report.WasComplete = wire.StatePartial, true
	}
	report.Generation, report.Sequence = 1, f.records.getValue(member).getSequence()+1
	f.applyRows(firstSource, wire.StatusRow{Member: member, Online: ending == staysOnline, Report: report})
}

func (r *memberRecord) getSequence() uint64 {
	if r == nil {
		return 0
	}
	return r.Report.Sequence
}

// expectOutcomes compares the outcomes of the export, in order of member number, also after a restart.
func (f *fixture) expectOutcomes(t *testing.T, expected ...Outcome) {
	t.Helper()
	for range 2 {
		list, err := f.findMembers(memberQuery{filters: map[string][]string{"outcome": {"on_time", "late", "unknown"}}, rowLimit: 100})
		var actual []Outcome
		for _, row := range list.Rows {
			actual = append(actual, row.Outcome)
		}
		if err != nil || !slices.Equal(actual, expected) {
			t.Fatalf("actual outcomes %q and error %v, expected %q", actual, err, expected)
		}
		f.restartDashboard(t)
	}
}

// Each history begins 999 s before the deadline. The servers then run until 100 s after it, unless they have already.
func TestOutcomeOfOneMember(t *testing.T) {
	type history struct {
		expected Outcome
		run      func(*testing.T, *fixture)
	}
	film, otherFilm := []manifest.Digest{1}, []manifest.Digest{2}
	for name, test := range map[string]history{
		"never joins":        {OutcomeLate, func(*testing.T, *fixture) {}},
		"finishes and quits": {OutcomeOnTime, func(_ *testing.T, f *fixture) { f.reportPack(1, true, exits) }},
		"quits halfway":      {OutcomeLate, func(_ *testing.T, f *fixture) { f.reportPack(1, false, exits) }},
		"is cut off halfway": {OutcomeUnknown, func(_ *testing.T, f *fixture) { f.reportPack(1, false, timesOut) }},
		"joins afterwards": {OutcomeLate, func(_ *testing.T, f *fixture) {
			f.runUntil(5)
			f.reportPack(1, false, staysOnline)
			f.reportPack(1, true, exits)
		}},
		"finishes a second late": {OutcomeLate, func(_ *testing.T, f *fixture) {
			f.reportPack(1, false, staysOnline)
			f.runUntil(0)
			f.observePeriod(1, false)
			f.runUntil(1)
			f.reportPack(1, true, exits)
		}},
		"is known only by a device record": {OutcomeUnknown, func(_ *testing.T, f *fixture) {
			f.applyRows(secondSource, wire.StatusRow{Member: 1, Report: wire.Report{Age: wire.UnknownAge}})
		}},
		"first reports a directory that it took over": {OutcomeUnknown, func(_ *testing.T, f *fixture) {
			f.runUntil(5)
			f.reportPack(1, true, exits)
		}},

		"loses a file before": {OutcomeLate, func(_ *testing.T, f *fixture) {
			f.reportPack(1, true, staysOnline)
			f.runUntil(-5)
			f.reportPack(1, false, exits)
		}},
		"loses a file afterwards": {OutcomeOnTime, func(_ *testing.T, f *fixture) {
			f.reportPack(1, true, staysOnline)
			f.runUntil(0)
			f.observePeriod(1, true)
			for index := range 3 * maxKeptPeriodCount {
				f.runUntil(int64(index + 1))
				f.reportPack(1, index%2 == 1, staysOnline)
			}
		}},
		"finds a loss when it returns": {OutcomeUnknown, func(_ *testing.T, f *fixture) {
			f.reportPack(1, true, exits)
			f.runUntil(5)
			f.reportPack(1, false, staysOnline)
		}},
		"repairs many losses before and during an outage": {OutcomeOnTime, func(_ *testing.T, f *fixture) {
			for index := range 3 * maxKeptPeriodCount {
				f.runUntil(int64(index - 900))
				f.reportPack(1, index%2 == 1, staysOnline)
			}
			f.jumpTo(0)
			f.observePeriod(1, true)
			f.jumpTo(50)
			f.observePeriod(1, false)
			f.reportPack(1, true, staysOnline)
		}},
		"forgets the period of the deadline during an outage": {OutcomeUnknown, func(_ *testing.T, f *fixture) {
			f.reportPack(1, true, staysOnline)
			for index := range 2 * wire.MaxPeriodCount {
				f.jumpTo(int64(index - 1))
				f.observePeriod(1, index%2 == 1)
			}
			f.reportPack(1, true, staysOnline)
		}},
		"is wiped while offline": {OutcomeUnknown, func(_ *testing.T, f *fixture) {
			f.reportPack(1, true, exits)
			f.runUntil(5)
			clear(f.periods)
			f.reportPack(1, false, staysOnline)
		}},
		"is rolled back before":        {OutcomeLate, func(_ *testing.T, f *fixture) { runRollback(f, -50) }},
		"is rolled back while offline": {OutcomeUnknown, func(_ *testing.T, f *fixture) { runRollback(f, 5) }},

		"finishes before an outage":   {OutcomeOnTime, func(_ *testing.T, f *fixture) { f.reportPack(1, true, timesOut); f.jumpTo(50) }},
		"quits before an outage":      {OutcomeUnknown, func(_ *testing.T, f *fixture) { f.reportPack(1, false, exits); f.jumpTo(-900) }},
		"quits after an outage":       {OutcomeLate, func(_ *testing.T, f *fixture) { f.jumpTo(-900); f.runUntil(-800); f.reportPack(1, false, exits) }},
		"never joins, with an outage": {OutcomeUnknown, func(_ *testing.T, f *fixture) { f.jumpTo(-900) }},
		"never joins, with an outage before the version": {OutcomeLate, func(_ *testing.T, f *fixture) {
			f.jumpTo(-900)
			f.runUntil(-800)
			f.publishCorrection(0)
		}},
		"never joins, and a coordinator restarts": {OutcomeUnknown, func(_ *testing.T, f *fixture) {
			f.ApplyPage(secondSource, &wire.StatusBatch{Time: f.now.Unix(), IsFirst: true})
		}},
		"finishes during an outage": {OutcomeUnknown, func(_ *testing.T, f *fixture) {
			f.reportPack(1, false, staysOnline)
			f.jumpTo(-5)
			f.observePeriod(1, true)
			f.jumpTo(50)
			f.reportPack(1, true, staysOnline)
		}},
		"finishes during an outage, but afterwards": {OutcomeLate, func(_ *testing.T, f *fixture) {
			f.reportPack(1, false, staysOnline)
			f.jumpTo(5)
			f.observePeriod(1, false)
			f.jumpTo(50)
			f.reportPack(1, true, staysOnline)
		}},
		"has a receipt of the other coordinator": {OutcomeOnTime, func(_ *testing.T, f *fixture) {
			f.reportPack(1, false, staysOnline)
			f.jumpTo(-5)
			f.observePeriod(1, true)
			f.issueReceipts(1)
			f.jumpTo(50)
			f.reportPack(1, true, staysOnline)
		}},
		"presents its receipt to a new dashboard": {OutcomeOnTime, func(t *testing.T, f *fixture) {
			f.reportPack(1, true, exits)
			f.runUntil(50)
			f.loseDashboard(t)
			f.reportPack(1, true, staysOnline)
		}},
		"presents its receipt to a new dashboard with a later catalog": {OutcomeUnknown, func(t *testing.T, f *fixture) {
			f.reportPack(1, true, exits)
			f.runUntil(50)
			f.publishCorrection(0)
			f.loseDashboard(t)
			f.reportPack(1, true, staysOnline)
		}},
		"presents the receipt of another member": {OutcomeUnknown, func(_ *testing.T, f *fixture) {
			f.observePeriod(2, true)
			f.periods[1] = f.issueReceipts(2)
			f.runUntil(5)
			f.reportPack(1, true, staysOnline)
		}},
		"predates its receipt": {OutcomeUnknown, func(_ *testing.T, f *fixture) {
			f.runUntil(5)
			f.observePeriod(1, true)
			f.issueReceipts(1)
			f.periods[1][0].Receipt.Time -= 100
			f.reportPack(1, true, staysOnline)
		}},

		"predates its receipt by an unsigned period": {OutcomeLate, func(_ *testing.T, f *fixture) {
			f.runUntil(5)
			f.observePeriod(1, true)
			held := f.issueReceipts(1)[0]
			held.LastTime = 0
			forged := wire.Period{ID: 99, Receipt: wire.Receipt{Time: f.job.Deadline.Unix() - 5}, LastTime: f.job.Deadline.Unix()}
			for sequence, periods := range [][]wire.Period{{held, forged}, {held}} {
				f.applyRows(firstSource, wire.StatusRow{Member: 1, Report: wire.Report{Periods: periods, Generation: 1, Sequence: uint64(1 + sequence)}})
			}
		}},

		"misses a correction": {OutcomeLate, func(_ *testing.T, f *fixture) { f.reportPack(1, true, exits); f.publishCorrection(0) }},
		"gets a correction that a fast clock dates later": {OutcomeOnTime, func(_ *testing.T, f *fixture) {
			f.publishCorrection(48 * time.Hour)
			f.reportPack(1, true, exits)
		}},
		"returns for a late correction that a slow clock dates earlier": {OutcomeOnTime, func(_ *testing.T, f *fixture) {
			f.reportPack(1, true, exits)
			f.runUntil(1)
			f.publishCorrection(-time.Hour)
			f.reportPack(1, false, staysOnline)
		}},
		"gets a correction within the second after the deadline": {OutcomeOnTime, func(_ *testing.T, f *fixture) {
			f.reportPack(1, true, staysOnline)
			f.runUntil(0)
			f.publishCorrection(0)
			f.reportPack(1, false, staysOnline)
			f.reportPack(1, true, staysOnline)
		}},
		"learns of a cancellation within the second after the deadline": {OutcomeOnTime, func(_ *testing.T, f *fixture) {
			f.setTakedowns(film)
			f.reportPack(1, true, staysOnline, 1)
			f.runUntil(0)
			f.setTakedowns(nil)
			f.reportPack(1, false, staysOnline)
		}},
		"is complete, with a correction during an outage": {OutcomeUnknown, func(_ *testing.T, f *fixture) {
			f.reportPack(1, true, exits)
			f.jumpTo(50)
			f.publishCorrection(-time.Hour)
		}},
		"gets a correction from the other coordinator during an outage": {OutcomeOnTime, func(_ *testing.T, f *fixture) {
			f.jumpTo(-50)
			f.publishCorrection(0)
			f.observePeriod(1, true)
			f.issueReceipts(1)
			f.jumpTo(50)
			f.reportPack(1, true, staysOnline)
		}},
		"finishes between a deadline and its extension": {OutcomeOnTime, func(_ *testing.T, f *fixture) {
			f.reportPack(1, false, staysOnline)
			f.runUntil(5)
			f.reportPack(1, true, exits)
			f.job.Deadline = f.job.Deadline.Add(time.Minute)
			f.changeCatalog(func(*catalog.Catalog) {})
		}},

		"lacks a taken-down film": {OutcomeOnTime, func(_ *testing.T, f *fixture) { f.setTakedowns(film); f.reportPack(1, true, exits, 1) }},
		"returns for a later takedown": {OutcomeOnTime, func(_ *testing.T, f *fixture) {
			f.reportPack(1, true, exits)
			f.runUntil(5)
			f.setTakedowns(film)
			f.reportPack(1, true, exits, 1)
		}},
		"misses a cancellation": {OutcomeLate, func(_ *testing.T, f *fixture) {
			f.setTakedowns(film, otherFilm)
			f.reportPack(1, true, exits, 1)
			f.setTakedowns(nil, otherFilm)
		}},
		"misses the cancellation of another film": {OutcomeOnTime, func(_ *testing.T, f *fixture) {
			f.setTakedowns(film, otherFilm)
			f.reportPack(1, true, exits, 1)
			f.setTakedowns(film, nil)
		}},
		"returns for a later cancellation": {OutcomeOnTime, func(_ *testing.T, f *fixture) {
			f.setTakedowns(film)
			f.reportPack(1, true, exits, 1)
			f.runUntil(5)
			f.setTakedowns(nil)
			f.reportPack(1, false, staysOnline)
		}},
		"misses a cancellation and its scheduled repetition in parts": {OutcomeOnTime, func(_ *testing.T, f *fixture) {
			f.setTakedowns([]manifest.Digest{1, 2})
			f.reportPack(1, true, exits, 1)
			f.setTakedowns(nil, film, otherFilm)
			f.changeCatalog(func(next *catalog.Catalog) { next.Takedowns[2].Time = f.job.Deadline.Unix() - 10 })
		}},
		"misses a cancellation and the repetition of a part": {OutcomeUnknown, func(_ *testing.T, f *fixture) {
			f.setTakedowns([]manifest.Digest{1, 2})
			f.reportPack(1, true, exits, 1)
			f.setTakedowns(nil, film)
		}},

		"is replaced, and first uses the invitation afterwards": {OutcomeOnTime, func(_ *testing.T, f *fixture) {
			f.reportPack(1, true, exits)
			f.replaceMember(1)
			f.runUntil(5)
			f.reportPack(2, true, staysOnline)
		}},
		"is replaced halfway":             {OutcomeLate, func(_ *testing.T, f *fixture) { f.replaceMember(1); f.reportPack(1, false, exits) }},
		"is replaced while it is cut off": {OutcomeUnknown, func(_ *testing.T, f *fixture) { f.reportPack(1, false, timesOut); f.replaceMember(1) }},
		"is replaced afterwards": {OutcomeLate, func(_ *testing.T, f *fixture) {
			f.reportPack(1, false, exits)
			f.runUntil(5)
			f.replaceMember(1)
			f.reportPack(2, true, staysOnline)
		}},
		"is replaced during an outage": {OutcomeOnTime, func(_ *testing.T, f *fixture) { f.reportPack(1, true, exits); f.jumpTo(50); f.replaceMember(1) }},

		"finishes, and the clock steps without crossing": {OutcomeOnTime, func(_ *testing.T, f *fixture) {
			f.stepClock(500 * time.Second)
			f.reportPack(1, true, exits)
			f.stepClock(-500 * time.Second)
			f.runUntil(5)
			f.stepClock(time.Hour)
		}},
		"finishes under a clock that is wrongly past the deadline": {OutcomeUnknown, func(_ *testing.T, f *fixture) {
			f.reportPack(1, false, staysOnline)
			f.stepClock(time.Hour)
			f.observePeriod(1, false)
			f.reportPack(1, true, exits)
			f.stepClock(-time.Hour)
		}},
		"finishes under a slow clock that is then set past the deadline": {OutcomeUnknown, func(_ *testing.T, f *fixture) {
			f.reportPack(1, true, exits)
			f.stepClock(time.Hour)
		}},
		"finishes late after a reboot has set the clock back": {OutcomeUnknown, func(t *testing.T, f *fixture) {
			f.runUntil(50)
			f.bootID = "second"
			f.restartDashboard(t)
			f.jumpTo(-500)
			f.reportPack(1, true, exits)
		}},
		"finishes, and the other coordinator's clock is slow": {OutcomeUnknown, func(t *testing.T, f *fixture) {
			f.reportPack(1, true, exits)
			f.runUntil(0)
			f.job.CoordinatorClocks = map[string]catalogsync.ClockCheck{secondSource: {Time: f.now.Unix(), MinOffset: -60}}
			if alerts := f.Summarize().ServerAlerts; len(alerts) != 1 || !strings.Contains(alerts[0], secondSource) {
				t.Errorf("actual alerts %q, expected one for the clock of %s", alerts, secondSource)
			}
			f.job.CoordinatorClocks = nil
		}},
		"finishes, and the other coordinator's pages wait in a queue": {OutcomeOnTime, func(_ *testing.T, f *fixture) {
			f.reportPack(1, true, exits)
			f.runUntil(-30)
			f.jumpTo(30)
			for offset := int64(-28); offset <= 30; offset += 2 {
				f.ApplyPage(secondSource, &wire.StatusBatch{Time: f.job.Deadline.Unix() + offset})
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newDeadlineFixture(t, 1)
			test.run(t, f)
			f.runUntil(100)
			f.applyRows(secondSource)
			f.expectOutcomes(t, test.expected)
			f.expectVerdict(t, map[Outcome]Verdict{OutcomeOnTime: VerdictMet, OutcomeLate: VerdictMissed, OutcomeUnknown: VerdictUndetermined}[test.expected])
		})
	}
}

// runRollback lets a member finish, and return at returnTime with the disk from before that.
func runRollback(f *fixture, returnTime int64) {
	f.reportPack(1, false, staysOnline)
	snapshot := f.periods[1]
	f.runUntil(-900)
	f.reportPack(1, true, exits)
	f.runUntil(returnTime)
	f.periods[1] = snapshot
	f.reportPack(1, false, staysOnline)
	f.runUntil(10)
	f.reportPack(1, false, staysOnline)
}

// Nine of ten finish during an outage that spans the deadline, and three of those quit.
func TestOutageAcrossTheDeadlineGivesBothBounds(t *testing.T) {
	f := newDeadlineFixture(t, 10)
	for member := range identity.MemberID(10) {
		f.reportPack(member+1, member == 0, staysOnline)
	}
	f.jumpTo(50)
	f.restartDashboard(t)
	f.runUntil(55)
	f.reportPack(10, false, staysOnline)
	for member := identity.MemberID(2); member <= 6; member++ {
		f.reportPack(member, true, staysOnline)
	}
	if actual := f.Summarize(); actual.Verdict != VerdictUndetermined || actual.OnTimeCount != 1 || actual.UnknownCount != 8 {
		t.Errorf("actual %q with %d on time and %d unknown, expected %q with 1 and 8", actual.Verdict, actual.OnTimeCount, actual.UnknownCount, VerdictUndetermined)
	}
	if metrics := f.requestPath("/metrics").Body.String(); !strings.Contains(metrics, `pollen_members_at_deadline{outcome="late"} 1`) {
		t.Errorf("the metrics lack the late member:\n%s", metrics)
	}
	server := httptest.NewServer(f.Handler(""))
	defer server.Close()
	browser := pagetest.Open(t, server.URL)
	browser.WaitForText("#verdict", "undetermined")
	browser.WaitForText("#forecast", "% to 90")
	browser.WaitForText("#forecast-detail", "1 of 10 members on time, 8 unknown")
}

func TestListOfLateMembersOutlastsACorrectionAndARevocation(t *testing.T) {
	f := newDeadlineFixture(t, 4)
	f.reportPack(1, true, exits)
	f.reportPack(2, true, staysOnline)
	f.reportPack(3, false, staysOnline)
	f.runUntil(5)
	f.observePeriod(3, false)
	f.reportPack(3, true, staysOnline)
	f.expectExport(t, "cause=any", "3 "+causeCompletedLate, "4 not joined")
	f.publishCorrection(0)
	f.changeCatalog(func(next *catalog.Catalog) { next.MemberCount++ })
	f.reportPack(2, false, staysOnline)
	f.reportPack(3, true, staysOnline)
	f.expectExport(t, "cause=any", "3 "+causeCompletedLate, "4 not joined")
	if actual := f.Summarize().CauseCounts; len(actual) != 2 || actual[causeCompletedLate] != 1 || actual["not joined"] != 1 {
		t.Errorf("actual causes %v, expected those of members 3 and 4", actual)
	}
	f.changeCatalog(func(next *catalog.Catalog) { next.Revoked = catalog.MemberSet{3, 4} })
	f.expectOutcomes(t, OutcomeOnTime, OutcomeOnTime, OutcomeLate, OutcomeLate)
	f.expectVerdict(t, VerdictMissed)
}

// No signer's clock dates the change, so it may be on either side of the deadline.
func TestChangeOfMembersDuringAnOutageMakesOnlyThemUnknown(t *testing.T) {
	f := newDeadlineFixture(t, 2)
	f.reportPack(1, true, exits)
	f.reportPack(2, true, exits)
	f.jumpTo(50)
	f.changeCatalog(func(next *catalog.Catalog) { next.MemberCount, next.Revoked = 3, catalog.MemberSet{2} })
	f.expectOutcomes(t, OutcomeOnTime, OutcomeUnknown, OutcomeUnknown)
}

func TestDirectoryOfARevokedMemberMakesNobodyElsePunctual(t *testing.T) {
	f := newDeadlineFixture(t, 2)
	f.reportPack(1, true, exits)
	f.reportPack(2, false, staysOnline)
	f.changeCatalog(func(next *catalog.Catalog) { next.Revoked = catalog.MemberSet{1} })
	f.runUntil(5)
	f.reportPack(2, false, exits)
	f.periods[2] = f.periods[1]
	f.reportPack(2, true, staysOnline)
	f.expectOutcomes(t, OutcomeLate)
}

func TestReceiptMayArriveBeforeTheCatalogOfItsPack(t *testing.T) {
	f := newFixture(t, 1)
	f.job.Deadline = f.now.Add(10 * time.Second)
	f.observePeriod(1, true)
	f.job.Version = 0
	f.applyRows(secondSource, wire.StatusRow{Member: 1, Report: wire.Report{Periods: f.issueReceipts(1), HasExited: true}})
	f.job.Version = 1
	f.changeCatalog(func(*catalog.Catalog) {})
	f.runUntil(5)
	f.expectOutcomes(t, OutcomeOnTime)
}

// The second coordinator reads a report only after the member has left it, finished, and dropped the period of that report.
func TestLateReceiptForAnOldReportIsNoLoss(t *testing.T) {
	f := newDeadlineFixture(t, 1)
	f.observePeriod(1, false)
	old := f.periods[1][0]
	clear(f.periods)
	f.reportPack(1, true, exits)
	expected := formatTime(f.now.Unix())
	f.runUntil(-900)
	old.Receipt.Time = f.now.Unix()
	f.applyRows(secondSource, wire.StatusRow{Member: 1, Report: wire.Report{Periods: []wire.Period{old}, Generation: 1, Sequence: 1}})
	if list, err := f.findMembers(memberQuery{rowLimit: 1}); err != nil || list.Rows[0].ReportedFinish != expected {
		t.Errorf("actual rows %+v and error %v, expected the finish time %s", list.Rows, err, expected)
	}
}

func TestRestoredStateFileMakesNobodyLate(t *testing.T) {
	f := newDeadlineFixture(t, 1)
	f.restartDashboard(t)
	snapshot, err := os.ReadFile(f.config.StatePath)
	f.runUntil(-900)
	f.reportPack(1, true, exits)
	f.runUntil(50)
	if err == nil {
		err = os.WriteFile(f.config.StatePath, snapshot, 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	f.openDashboard(t, f.config.StatePath)
	f.runUntil(55)
	f.expectOutcomes(t, OutcomeUnknown)
	f.reportPack(1, true, staysOnline)
	f.expectOutcomes(t, OutcomeOnTime)
}

func TestReceiptFromBeforeTheFirstStartShowsLostReports(t *testing.T) {
	f := newDeadlineFixture(t, 2)
	f.observePeriod(1, true)
	f.issueReceipts(1)
	f.runUntil(-900)
	f.openDashboard(t, filepath.Join(t.TempDir(), "dashboard"))
	f.runUntil(5)
	f.reportPack(1, true, staysOnline)
	f.expectOutcomes(t, OutcomeOnTime, OutcomeUnknown)
}

func TestCancelledTakedownWithdrawsAnOfflineMembersCompletionUntilItIsRepeated(t *testing.T) {
	f := newDeadlineFixture(t, 1)
	f.setTakedowns([]manifest.Digest{1})
	f.reportPack(1, true, exits, 1)
	f.expectStatusCounts(t, map[Status]int{StatusUnconfirmed: 1})
	f.setTakedowns(nil)
	f.restartDashboard(t)
	f.expectStatusCounts(t, map[Status]int{StatusOffline: 1})
	f.setTakedowns(nil, []manifest.Digest{1})
	f.expectStatusCounts(t, map[Status]int{StatusUnconfirmed: 1})
	f.expectExport(t, "unconfirmed=2", "1")
}

// The servers' clock is an hour slow throughout, so no input differs from that of a punctual member.
func TestLimitClockThatIsWrongOnEveryServerMovesTheDeadline(t *testing.T) {
	f := newDeadlineFixture(t, 1)
	f.runUntil(-10)
	f.reportPack(1, true, exits)
	f.runUntil(5)
	f.stepClock(time.Hour)
	f.expectOutcomes(t, OutcomeOnTime)
}

// The restored disk and the dashboard have the same state as if the member had never finished.
func TestLimitRollbackErasesAnUnreportedCompletion(t *testing.T) {
	f := newDeadlineFixture(t, 1)
	f.reportPack(1, false, timesOut)
	snapshot := f.periods[1]
	f.observePeriod(1, true)
	f.runUntil(5)
	f.periods[1] = snapshot
	f.reportPack(1, false, staysOnline)
	f.expectOutcomes(t, OutcomeLate)
}

// The member has dropped its first period, and a coordinator that was cut off delivers it afterwards.
func TestDelayedReportsKeepTheOrderOfPeriodsWithinOneSecond(t *testing.T) {
	receipt := wire.Receipt{Time: 18}
	lacking, complete, later := wire.Period{ID: 1, Receipt: receipt}, wire.Period{ID: 2, Content: 1, Receipt: receipt}, wire.Period{ID: 3, Receipt: wire.Receipt{Time: 46}}
	for _, oldReports := range [][][]wire.Period{{{lacking, complete}}, {{lacking}, {lacking, complete}}, {{lacking, complete}, {lacking}}} {
		periods := periodList{}.mergePeriods([]wire.Period{complete, later}, math.MaxInt64)
		for _, reported := range oldReports {
			periods = periods.mergeOldReport(reported, 46)
		}
		if actual := periods[periods.findLastBefore(38)]; actual.ID != complete.ID {
			t.Errorf("after the reports %v: actual periods %+v, expected the completion to be second", oldReports, periods)
		}
	}
}

// A coordinator on another machine may have served the members, and kept none of their reports.
func TestFirstStartAfterTheDeadlineMakesNobodyLate(t *testing.T) {
	f := newDeadlineFixture(t, 1)
	f.jumpTo(5)
	f.openDashboard(t, filepath.Join(t.TempDir(), "dashboard"))
	f.runUntil(10)
	f.expectOutcomes(t, OutcomeUnknown)
}

// The reports are the same whether the files were finished or copied before the deadline or after it.
func TestLimitCompletionBetweenTwoInvitationsIsUnknown(t *testing.T) {
	f := newDeadlineFixture(t, 1)
	f.reportPack(1, false, exits)
	f.replaceMember(1)
	f.runUntil(5)
	f.reportPack(2, true, staysOnline)
	f.expectOutcomes(t, OutcomeUnknown)
}

// Until the member returns, the first dashboard has the same input as if no other coordinator had run.
func TestLimitReceiptOfALostCoordinatorBeforeTheFirstServeIsMissed(t *testing.T) {
	f := newDeadlineFixture(t, 1)
	f.observePeriod(1, true)
	f.issueReceipts(1)
	f.jumpTo(-500)
	f.record.StartTime = f.now.Unix()
	f.openDashboard(t, filepath.Join(t.TempDir(), "dashboard"))
	f.runUntil(5)
	f.expectOutcomes(t, OutcomeLate)
	f.reportPack(1, true, staysOnline)
	f.expectOutcomes(t, OutcomeOnTime)
}

func TestOnlyAReceiptFromItsSignerNeedsNoVerification(t *testing.T) {
	for isOwnReceipt, expectedCount := range map[bool]int{false: 0, true: 1} {
		f := newFixture(t, 1)
		f.observePeriod(1, true)
		periods := f.issueReceipts(1)
		periods[0].Receipt.Proof, periods[0].IsOwnReceipt = nil, isOwnReceipt
		f.applyRows(firstSource, wire.StatusRow{Member: 1, Online: true, Report: wire.Report{Periods: periods}})
		if actual := len(f.records.getValue(1).Periods.findList(periods[0].Pack)); actual != expectedCount {
			t.Errorf("with IsOwnReceipt %v and no proof, %d periods are kept, expected %d", isOwnReceipt, actual, expectedCount)
		}
	}
}
