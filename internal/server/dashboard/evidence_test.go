package dashboard

import (
	"slices"
	"strings"
	"testing"
	"time"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/operator/packhistory"
	"pollen/internal/operator/state"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

// reportCheckedLack is reportPack for a member that has applied the takedowns of the current catalog, and still lacks a file.
func (f *fixture) reportCheckedLack(member identity.MemberID, ending int) {
	f.observePeriod(member, false)
	f.periods[member][len(f.periods[member])-1].CheckedSequence = f.job.Catalog.Sequence
	f.reportPack(member, false, ending)
}

// takeOverDirectory begins the first period of member, in the directory of formerMember.
func (f *fixture) takeOverDirectory(member, formerMember identity.MemberID, hasPack bool) {
	f.observePeriod(member, hasPack)
	f.periods[member][0].FormerMember = formerMember
}

// takeDownShare takes down files with share of the pack's bytes. A member of reportPack without the pack has half.
func (f *fixture) takeDownShare(share float64) {
	f.requirement = &packhistory.Requirement{
		FileCount: countIf(share < 1), Bytes: int64((1 - share) * float64(f.job.PackBytes)), HasTakedown: true, PackBytes: map[uint64]int64{testContent: f.job.PackBytes},
	}
	f.setTakedowns([]manifest.Digest{1})
}

// withdrawFile publishes a correction that adds nothing to version 1.
func (f *fixture) withdrawFile() {
	f.requirement = &packhistory.Requirement{FileCount: 1, Bytes: f.job.PackBytes / 4, SufficientVersions: []uint64{1}, FirstPossibleVersion: 1, PackBytes: map[uint64]int64{testContent: f.job.PackBytes}}
	f.publishCorrection(0)
}

// restartCoordinator gives the second coordinator a new link, 5 s later.
func (f *fixture) restartCoordinator() {
	f.jumpTo(f.now.Unix() - f.job.Deadline.Unix() + 5)
	f.isLinked[secondSource] = false
	f.applyRows(secondSource)
}

// runIsolated is runUntil for a first server that reaches nobody.
func (f *fixture) runIsolated(offset int64) {
	for f.job.OwnAddress, f.job.IsIsolated = firstSource, true; f.now.Unix() < f.job.Deadline.Unix()+offset; f.applyRows(firstSource) {
		f.now = f.now.Add(time.Second)
	}
	f.job.IsIsolated = false
}

func (f *fixture) listCoordinators(addresses ...string) {
	f.changeCatalog(func(next *catalog.Catalog) { next.Coordinators = addresses })
}

// removeSecondCoordinator removes it 2 s after its last page, and runs the first alone until 100 s after the deadline.
func (f *fixture) removeSecondCoordinator(sendsAnotherPage bool) {
	f.now = f.now.Add(2 * time.Second)
	f.listCoordinators(firstSource)
	if f.applyRows(firstSource); sendsAnotherPage {
		f.applyRows(secondSource)
	}
	for f.now.Before(f.job.Deadline.Add(100 * time.Second)) {
		f.now = f.now.Add(time.Second)
		f.applyRows(firstSource)
	}
}

// Each history is as in TestOutcomeOfOneMember.
func TestOutcomeNeedsEvidence(t *testing.T) {
	const thirdSource = "three.example:7400"
	for name, test := range map[string]struct {
		expected Outcome
		run      func(*testing.T, *fixture)
	}{
		"has the version that a cut-off server takes for current": {OutcomeUnknown, func(_ *testing.T, f *fixture) {
			f.reportPack(1, true, exits)
			f.isCutOff = true
			f.runUntil(5)
			f.publishCorrection(0)
			f.isCutOff = false
		}},
		"lacks the pack, and a cut-off server skips a takedown before a correction": {OutcomeUnknown, func(_ *testing.T, f *fixture) {
			f.reportPack(1, false, exits)
			f.isCutOff = true
			f.runUntil(5)
			f.changeCatalog(func(next *catalog.Catalog) { next.Takedowns = []catalog.Takedown{{ID: 1}} })
			f.publishCorrection(0)
			f.isCutOff = false
		}},
		"is complete, and nothing has changed while the server was cut off": {OutcomeOnTime, func(_ *testing.T, f *fixture) {
			f.reportPack(1, true, exits)
			f.isCutOff = true
			f.runUntil(5)
			f.isCutOff = false
			f.runUntil(6)
			f.publishCorrection(0)
		}},

		"never joins, and every server restarts": {OutcomeLate, func(t *testing.T, f *fixture) { f.restartDashboard(t); f.restartCoordinator() }},
		"quits, and every server restarts": {OutcomeLate, func(t *testing.T, f *fixture) {
			f.reportPack(1, false, exits)
			f.restartDashboard(t)
			f.restartCoordinator()
		}},
		"never joins, and no origin runs during an outage": {OutcomeLate, func(_ *testing.T, f *fixture) {
			f.job.HasOtherOrigin, f.state.Deadlines[0].HasOtherOrigin = false, false
			f.jumpTo(-500)
		}},
		"never joins, and another coordinator runs during an outage": {OutcomeLate, func(_ *testing.T, f *fixture) {
			f.jumpTo(-500)
			f.applyRows(firstSource)
			f.ApplyPage(secondSource, &wire.StatusBatch{Time: f.now.Unix(), RunningSeconds: 500})
		}},
		"quits, and the only running coordinator loses its network": {OutcomeUnknown, func(_ *testing.T, f *fixture) {
			f.reportPack(1, false, exits)
			f.runIsolated(5)
		}},
		"quits, and one of two coordinators loses its network": {OutcomeLate, func(_ *testing.T, f *fixture) {
			f.reportPack(1, false, exits)
			f.runIsolated(5)
			f.ApplyPage(secondSource, &wire.StatusBatch{Time: f.now.Unix(), RunningSeconds: 1005})
		}},
		"finishes, and a coordinator returns afterwards with a fast clock": {OutcomeOnTime, func(_ *testing.T, f *fixture) {
			f.job.CoordinatorClocks = map[string]catalogsync.ClockCheck{secondSource: {Time: f.now.Unix()}}
			f.reportPack(1, true, exits)
			f.job.CoordinatorClocks = nil
			f.runUntil(30)
			f.job.CoordinatorClocks = map[string]catalogsync.ClockCheck{secondSource: {Time: f.now.Unix(), MinOffset: 20}}
		}},
		"finishes, and its fast clock applies a later takedown": {OutcomeOnTime, func(_ *testing.T, f *fixture) {
			f.changeCatalog(func(next *catalog.Catalog) {
				next.Takedowns = []catalog.Takedown{{ID: 1, Digests: []manifest.Digest{1}, Time: f.job.Deadline.Unix() + 300}}
			})
			f.reportPack(1, true, staysOnline)
			f.runUntil(-200)
			f.reportPack(1, true, exits, 1)
		}},
		"registers with a coordinator that loses the report": {OutcomeUnknown, func(_ *testing.T, f *fixture) { f.generations[1] = 1; f.restartCoordinator() }},
		"quits, and returns to a coordinator that loses the report": {OutcomeUnknown, func(_ *testing.T, f *fixture) {
			f.reportPack(1, false, exits)
			f.generations[1] = 2
			f.restartCoordinator()
		}},
		"never joins, and a coordinator of 0.5.0 is upgraded": {OutcomeLate, func(_ *testing.T, f *fixture) {
			f.state.Coverage.Sources[secondSource] = sourceRecord{Time: f.now.Unix()}
			f.record = wire.RecordOrigin{ID: 2, StartTime: f.now.Unix() + 5}
			f.restartCoordinator()
		}},
		"never joins, and coordinators lose many records afterwards": {OutcomeLate, func(_ *testing.T, f *fixture) {
			f.record.ID++
			f.restartCoordinator()
			f.runUntil(-900)
			f.publishCorrection(0)
			for offset := range int64(40) {
				f.runUntil(10 * (offset + 1))
				f.record.ID++
				f.restartCoordinator()
			}
		}},
		"may have used a coordinator that was never linked": {OutcomeUnknown, func(_ *testing.T, f *fixture) {
			f.listCoordinators(firstSource, secondSource, thirdSource)
			f.runUntil(-500)
			f.listCoordinators(firstSource, secondSource)
		}},
		"may have used a coordinator that lost its record before its first link": {OutcomeUnknown, func(_ *testing.T, f *fixture) {
			f.listCoordinators(firstSource, secondSource, thirdSource)
			f.runUntil(5)
			f.ApplyPage(thirdSource, &wire.StatusBatch{Time: f.now.Unix(), IsFirst: true, Record: wire.RecordOrigin{ID: 99, StartTime: f.now.Unix() - 500}})
		}},
		"never joins, and a coordinator is added afterwards": {OutcomeLate, func(_ *testing.T, f *fixture) {
			f.runUntil(5)
			f.listCoordinators(firstSource, secondSource, thirdSource)
		}},
		"never joins, and a coordinator stops after its removal": {OutcomeLate, func(t *testing.T, f *fixture) {
			f.removeSecondCoordinator(true)
			f.expectOutcomes(t, OutcomeLate)
		}},
		"may have finished at a coordinator in the seconds before its removal": {OutcomeLate, func(t *testing.T, f *fixture) {
			f.removeSecondCoordinator(false)
			f.expectOutcomes(t, OutcomeUnknown) // until its next page
		}},
		"may have finished a version that a wiped server gets late": {OutcomeUnknown, func(t *testing.T, f *fixture) {
			f.loseDashboard(t)
			f.isCutOff = true
			f.runUntil(-900)
			f.publishCorrection(0)
			f.runUntil(-899)
			f.isCutOff = false
		}},

		"finishes with a revoked invitation": {OutcomeUnknown, func(_ *testing.T, f *fixture) {
			f.reportPack(1, false, staysOnline)
			f.replaceMember(1)
			f.observePeriod(1, true)
			f.applyRows(firstSource, wire.StatusRow{Member: 1, Report: wire.Report{Periods: f.periods[1], Generation: 1, Sequence: 2, HasExited: true}})
		}},
		"quits, and may lack only what is then taken down": {OutcomeUnknown, func(_ *testing.T, f *fixture) { f.reportPack(1, false, exits); f.takeDownShare(0.6) }},
		"quits, and lacks more than is then taken down":    {OutcomeLate, func(_ *testing.T, f *fixture) { f.reportPack(1, false, exits); f.takeDownShare(0.4) }},
		"still lacks a file after a takedown": {OutcomeLate, func(_ *testing.T, f *fixture) {
			f.takeDownShare(0.6)
			f.reportCheckedLack(1, exits)
		}},
		"lacks the file table after a takedown": {OutcomeLate, func(_ *testing.T, f *fixture) {
			f.takeDownShare(0.6)
			f.runUntil(0)
			f.observePeriod(1, false)
			f.periods[1][0].NoTableTime = f.now.Unix()
			f.runUntil(5)
			f.reportPack(1, true, exits, 1)
		}},
		"lacks a file before a takedown": {OutcomeUnknown, func(_ *testing.T, f *fixture) { f.reportCheckedLack(1, exits); f.takeDownShare(0.6) }},
		"returns, and still lacks a file after a takedown": {OutcomeLate, func(_ *testing.T, f *fixture) {
			f.reportPack(1, false, exits)
			f.takeDownShare(0.6)
			f.runUntil(5)
			f.reportCheckedLack(1, staysOnline)
		}},
		"returns after a takedown, and lacks only a file that it has lost since": {OutcomeUnknown, func(_ *testing.T, f *fixture) {
			f.reportPack(1, false, exits)
			f.takeDownShare(0.4)
			f.runUntil(5)
			f.periods[1] = append(f.periods[1], wire.Period{ID: 99, Version: 1, FollowsLoss: true})
			f.reportCheckedLack(1, staysOnline)
		}},
		"misses a takedown, and returns after its cancellation": {OutcomeUnknown, func(_ *testing.T, f *fixture) {
			f.reportCheckedLack(1, exits)
			f.takeDownShare(0.6)
			f.runUntil(5)
			f.setTakedowns(nil)
			f.reportCheckedLack(1, staysOnline)
		}},
		"still lacks a file after a takedown, and after its cancellation": {OutcomeLate, func(_ *testing.T, f *fixture) {
			f.takeDownShare(0.6)
			f.reportCheckedLack(1, exits)
			f.runUntil(5)
			f.setTakedowns(nil)
			f.reportCheckedLack(1, staysOnline)
		}},
		"is killed, and had reported less than a takedown leaves": {OutcomeUnknown, func(_ *testing.T, f *fixture) {
			f.reportPack(1, false, exits)
			f.records.getValue(1).Report.LacksLastReport = true
			f.takeDownShare(0.4)
		}},
		"learns a time that is briefly ahead, and finishes unheard": {OutcomeUnknown, func(_ *testing.T, f *fixture) {
			f.stepClock(time.Minute)
			f.reportPack(1, false, timesOut)
			f.stepClock(-time.Minute)
			f.periods[1][0].LastTime = f.job.Deadline.Unix() + 30
			f.runUntil(50)
			f.reportPack(1, true, exits)
		}},
		"lacks the pack at the deadline, after a clock was briefly ahead": {OutcomeLate, func(_ *testing.T, f *fixture) {
			f.stepClock(time.Minute)
			f.stepClock(-time.Minute)
			f.runUntil(0)
			f.reportPack(1, false, staysOnline)
			f.runUntil(5)
			f.reportPack(1, true, exits)
		}},
		"quits with half of 48 GB before an outage of 15 s": {OutcomeLate, func(_ *testing.T, f *fixture) {
			f.takeDownShare(0)
			f.reportCheckedLack(1, exits)
			f.jumpTo(-984)
		}},
		"quits with half of 48 GB before an outage of 20 s": {OutcomeUnknown, func(_ *testing.T, f *fixture) {
			f.takeDownShare(0)
			f.reportCheckedLack(1, exits)
			f.jumpTo(-979)
		}},
		"finishes afterwards, while a coordinator's clock is briefly behind": {OutcomeUnknown, func(_ *testing.T, f *fixture) {
			f.runUntil(0)
			f.reportPack(1, false, staysOnline)
			f.runUntil(10)
			f.observePeriod(1, true)
			held := &f.periods[1][1]
			held.Receipt = held.IssueReceipt(f.coordinator, 1, f.now.Unix()-60, f.job.Catalog.Sequence)
			f.reportPack(1, true, exits)
		}},
		"has half at the deadline, misses a brief takedown, and finishes": {OutcomeLate, func(_ *testing.T, f *fixture) {
			f.runUntil(-1)
			f.takeDownShare(0.4)
			f.runUntil(0)
			f.reportPack(1, false, staysOnline)
			f.runUntil(1)
			f.setTakedowns(nil)
			f.runUntil(20)
			f.reportPack(1, true, exits)
		}},
		"finishes, is replaced, and afterwards lacks a file in that directory": {OutcomeUnknown, func(_ *testing.T, f *fixture) {
			f.reportPack(1, true, timesOut)
			f.replaceMember(1)
			f.runUntil(5)
			f.takeOverDirectory(2, 1, false)
			f.reportPack(2, false, staysOnline)
		}},
		"finishes, is replaced, and gets a later correction in that directory": {OutcomeOnTime, func(_ *testing.T, f *fixture) {
			f.reportPack(1, true, timesOut)
			f.replaceMember(1)
			f.runUntil(5)
			f.publishCorrection(0)
			f.takeOverDirectory(2, 1, false)
			f.reportPack(2, false, staysOnline)
		}},
		"first joins after a withdrawal, and a later takedown leaves it nothing to fetch": {OutcomeLate, func(_ *testing.T, f *fixture) {
			f.withdrawFile()
			f.runUntil(5)
			f.setTakedowns([]manifest.Digest{1})
			f.observePeriod(1, false)
			f.periods[1][0].NoTableTime = f.now.Unix()
			f.reportPack(1, true, exits, 1)
		}},
		"never joins, and only an empty file is left": {OutcomeLate, func(_ *testing.T, f *fixture) { f.takeDownShare(1); f.requirement.FileCount = 1 }},
		"is replaced before a takedown, and then still lacks a file in that directory": {OutcomeLate, func(_ *testing.T, f *fixture) {
			f.reportPack(1, false, exits)
			f.replaceMember(1)
			f.takeDownShare(0.6)
			f.runUntil(5)
			f.takeOverDirectory(2, 1, false)
			f.reportCheckedLack(2, staysOnline)
		}},
		"is replaced before a takedown, and then lacks a file in another directory": {OutcomeUnknown, func(_ *testing.T, f *fixture) {
			f.reportPack(1, false, exits)
			f.replaceMember(1)
			f.takeDownShare(0.6)
			f.runUntil(5)
			f.reportCheckedLack(2, staysOnline)
		}},
		"finishes, is replaced, and loses a file in that directory": {OutcomeLate, func(_ *testing.T, f *fixture) {
			f.reportPack(1, true, exits)
			f.replaceMember(1)
			f.takeOverDirectory(2, 1, false)
			f.reportPack(2, false, exits)
		}},
		"finishes, is replaced, and lacks the pack in another directory": {OutcomeOnTime, func(_ *testing.T, f *fixture) {
			f.reportPack(1, true, exits)
			f.replaceMember(1)
			f.reportPack(2, false, exits)
		}},
		"finishes, is replaced while it is cut off, and returns to that directory afterwards": {OutcomeOnTime, func(_ *testing.T, f *fixture) {
			f.reportPack(1, true, timesOut)
			f.replaceMember(1)
			f.runUntil(5)
			f.takeOverDirectory(2, 1, true)
			f.reportPack(2, true, exits)
		}},
		"never joins, and every file is taken down":       {OutcomeUnknown, func(_ *testing.T, f *fixture) { f.takeDownShare(1) }},
		"quits, and may lack only what is then withdrawn": {OutcomeUnknown, func(_ *testing.T, f *fixture) { f.reportPack(1, false, exits); f.withdrawFile() }},
		"may have finished in a gap before a file is withdrawn": {OutcomeUnknown, func(t *testing.T, f *fixture) {
			f.reportPack(1, true, exits)
			f.loseDashboard(t)
			f.runUntil(-900)
			f.withdrawFile()
		}},
		"has removed a film, and lacks only what is then taken down": {OutcomeUnknown, func(_ *testing.T, f *fixture) {
			f.observePeriod(1, false)
			report := wire.Report{Content: testContent, Progress: 100, SkipsFiles: true, Periods: f.issueReceipts(1), HasExited: true}
			f.applyRows(firstSource, wire.StatusRow{Member: 1, Report: report})
			f.takeDownShare(0.1)
		}},
		"has every file of a correction that it misses": {OutcomeOnTime, func(_ *testing.T, f *fixture) {
			f.reportPack(1, true, exits)
			f.withdrawFile()
			f.runUntil(5)
			f.reportPack(1, false, staysOnline)
			f.reportPack(1, true, staysOnline)
		}},
		"quits before it has looked at its files": {OutcomeUnknown, func(_ *testing.T, f *fixture) {
			f.applyRows(firstSource, wire.StatusRow{Member: 1, Report: wire.Report{Content: testContent, State: wire.StateDownloading, HasExited: true}})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newDeadlineFixture(t, 1)
			test.run(t, f)
			f.runUntil(100)
			f.applyRows(secondSource)
			f.expectOutcomes(t, test.expected)
		})
	}
}

// The coordinator's record has a new origin, as it has after the restore of a disk image.
func TestLimitLossOfPowerLeavesAnAbsentMemberUnknown(t *testing.T) {
	f := newDeadlineFixture(t, 1)
	f.record = wire.RecordOrigin{ID: 2, StartTime: f.now.Unix() + 1}
	f.restartCoordinator()
	f.runUntil(100)
	f.expectOutcomes(t, OutcomeUnknown)
}

func TestLimitSilentServerWithholdsTheVerdict(t *testing.T) {
	f := newDeadlineFixture(t, 1)
	f.reportPack(1, true, exits)
	f.isCutOff = true
	f.runUntil(100)
	f.expectOutcomes(t, OutcomeUnknown)
	if actual := f.Summarize().UnknownCause; !strings.Contains(actual, "pollen status") {
		t.Errorf("actual cause %q, expected it to name the remedy", actual)
	}
	f.job.MayLackCatalog = true
	if actual := f.Summarize(); actual.UnknownCause != mayLackCatalogWarning || !slices.Contains(actual.ServerAlerts, mayLackCatalogWarning) {
		t.Errorf("actual cause %q and alerts %q, expected both to name an old disk", actual.UnknownCause, actual.ServerAlerts)
	}
	f.isCutOff = false
	f.expectOutcomes(t, OutcomeOnTime)
}

// The dashboard runs, but sees only the last of several catalogs. Member 3 has meanwhile joined the jury and left it.
func TestTakedownListsTheAudienceOfSkippedCatalogs(t *testing.T) {
	const created, changed = changelog.ID(1), changelog.ID(2)
	pack := catalog.Pack{Name: "Jury"}
	for name, test := range map[string]struct {
		change   func(*fixture)
		expected []string
	}{
		"no change of the group": {func(f *fixture) { f.job.Catalog.Revoked = catalog.MemberSet{3} }, []string{"1", "2"}},
		"removal": {func(f *fixture) {
			f.revisions[state.FormatSetRevision("jury")], f.exclusions = changed, map[state.ExclusionKey]state.Exclusion{{Set: "jury", Member: 3}: {}}
		}, []string{"1", "2", "3"}},
		"revocation": {func(f *fixture) {
			f.revisions[state.FormatSetRevision("jury")], f.job.Catalog.Revoked = changed, catalog.MemberSet{3}
		}, []string{"1", "2", "3"}},
		"another group": {func(f *fixture) { f.revisions[state.FormatAudienceRevision(pack)] = changed }, []string{"1", "2", "3", "4"}},
		"older log":     {func(f *fixture) { f.job.Log = &state.State{} }, []string{"1", "2", "3", "4"}},
		"new dashboard": {func(f *fixture) { f.loseDashboard(t) }, []string{"1 not joined", "2 not joined"}},
	} {
		t.Run(name, func(t *testing.T) {
			f, _ := newGroupTakedownFixture(t)
			f.revisions = map[string]changelog.ID{state.FormatAudienceRevision(pack): created, state.FormatRecordRevision(state.FormatCreationRecord(pack.Name)): created}
			f.Summarize()
			f.changeCatalog(func(next *catalog.Catalog) { next.Sequence += 2 })
			test.change(f)
			f.expectExport(t, "unconfirmed=1", test.expected...)
		})
	}
}
