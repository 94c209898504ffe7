package dashboard

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

// advanceTo lets time pass until offsetSeconds after the deadline.
func (f *fixture) advanceTo(offsetSeconds int64) {
	next := f.job.Deadline.Add(time.Duration(offsetSeconds) * time.Second)
	f.now, f.uptime = next, f.uptime+next.Sub(f.now)
}

// applyStatement reports for member 1, whose clock is a day ahead. Each time of detail is in seconds after the deadline, or 0 if absent.
func (f *fixture) applyStatement(content wire.ContentID, report wire.Report, detail wire.PackDetail) {
	const clockOffset = 86400
	for _, stated := range []*int64{
		&detail.CompletionTime, &detail.FormerCompletionTime, &detail.LossTime, &detail.RepairTime, &detail.LateLossTime, &detail.LateRepairTime,
		&detail.EarlierLossTime, &detail.EarlierRepairTime, &detail.LastLossTime, &detail.LastRepairTime, &detail.TakedownTime,
	} {
		if *stated != 0 {
			*stated += f.job.Deadline.Unix() + clockOffset
		}
	}
	report.Content, report.Time, report.Details, report.OtherPacks = content, f.now.Unix()+clockOffset, []wire.PackDetail{detail}, []wire.PackReport{}
	f.ApplyPage(firstSource, &wire.StatusBatch{Rows: []wire.StatusRow{{Member: 1, Online: true, Report: report}}})
}

func (f *fixture) publishCorrection(content wire.ContentID) {
	f.job.Content, f.job.Published, f.job.Catalog = content, f.now, &catalog.Catalog{MemberCount: 1}
}

func TestVerdictAfterAnOutageFollowsTheStatedTimes(t *testing.T) {
	for name, test := range map[string]struct {
		// The dashboard receives a report of an incomplete pack with known at knownTime, unless that is 0.
		knownTime     int64
		known, stated wire.PackDetail
		expected      Verdict
	}{
		"unseen completion":                     {-90, wire.PackDetail{}, wire.PackDetail{CompletionTime: -80}, VerdictMet},
		"unseen late completion":                {-90, wire.PackDetail{}, wire.PackDetail{CompletionTime: 5}, VerdictMissed},
		"completion before a report":            {5, wire.PackDetail{}, wire.PackDetail{CompletionTime: -80}, VerdictMissed},
		"unseen loss and repair":                {0, wire.PackDetail{}, wire.PackDetail{CompletionTime: -80, LossTime: -60, RepairTime: -5}, VerdictMet},
		"unseen loss, late repair":              {0, wire.PackDetail{}, wire.PackDetail{CompletionTime: -80, LossTime: -60, RepairTime: 5}, VerdictMissed},
		"loss that a fast clock takes for late": {0, wire.PackDetail{}, wire.PackDetail{CompletionTime: -80, LateLossTime: -60, LateRepairTime: 5}, VerdictMissed},
		"late loss":                             {0, wire.PackDetail{}, wire.PackDetail{CompletionTime: -80, LateLossTime: 5, LateRepairTime: 9}, VerdictMet},
		"first of two losses with a slow clock": {
			0, wire.PackDetail{}, wire.PackDetail{CompletionTime: -80, EarlierLossTime: -10, EarlierRepairTime: 10, LossTime: 20, RepairTime: 30}, VerdictMissed,
		},
		"second of two losses with a fast clock": {
			0, wire.PackDetail{}, wire.PackDetail{CompletionTime: -80, LateLossTime: -30, LateRepairTime: -20, LastLossTime: -10, LastRepairTime: 10}, VerdictMissed,
		},
		"deadline between two losses": {
			0, wire.PackDetail{}, wire.PackDetail{CompletionTime: -80, EarlierLossTime: -20, EarlierRepairTime: -10, LossTime: 20, RepairTime: 30}, VerdictMet,
		},
		"unseen repair": {
			-60, wire.PackDetail{CompletionTime: -80, LossTime: -60}, wire.PackDetail{CompletionTime: -80, LossTime: -60, RepairTime: -5}, VerdictMet,
		},
		"unseen late repair": {
			-60, wire.PackDetail{CompletionTime: -80, LossTime: -60}, wire.PackDetail{CompletionTime: -80, LossTime: -60, RepairTime: 5}, VerdictMissed,
		},
		"repair of an earlier loss": {
			-20, wire.PackDetail{CompletionTime: -80}, wire.PackDetail{CompletionTime: -80, LossTime: -60, RepairTime: -50}, VerdictMissed,
		},
	} {
		for _, isCorrected := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, corrected %t", name, isCorrected), func(t *testing.T) {
				f, stated := newFixture(t, 1), test.stated
				if test.knownTime == 0 {
					f.advanceTo(-80)
					f.applyStatement(testContent, completeReport, wire.PackDetail{CompletionTime: -80})
				} else {
					f.advanceTo(test.knownTime)
					f.applyStatement(testContent, buildReport(500, 0), test.known)
				}
				f.advanceTo(600)
				f.restartDashboard(t)
				if isCorrected {
					f.publishCorrection(testContent + 1)
					stated.FormerContent, stated.FormerCompletionTime, stated.CompletionTime = testContent, stated.CompletionTime, 600
				}
				f.applyStatement(0, wire.Report{State: wire.StateStarting}, stated)
				for range 2 {
					f.applyStatement(f.job.Content, completeReport, stated)
					f.expectVerdict(t, test.expected)
					f.restartDashboard(t)
				}
			})
		}
	}
}

func TestOnlyTheVersionOfTheDeadlineCountsAfterAnOutage(t *testing.T) {
	for former, expected := range map[wire.ContentID]Verdict{testContent: VerdictMissed, testContent + 1: VerdictMet} {
		f := newFixture(t, 1)
		f.Summarize()
		f.advanceTo(600)
		f.deadlineContent = testContent + 1
		f.publishCorrection(testContent + 2)
		f.applyStatement(f.job.Content, completeReport, wire.PackDetail{FormerContent: former, FormerCompletionTime: -5})
		f.expectVerdict(t, expected)
	}
}

func TestMemberThatHasACorrectionBeforeTheDashboardStaysPunctual(t *testing.T) {
	f := newFixture(t, 1)
	f.advanceTo(600)
	f.applyStatement(testContent+1, completeReport, wire.PackDetail{FormerContent: testContent, FormerCompletionTime: -5})
	f.publishCorrection(testContent + 1)
	f.expectVerdict(t, VerdictMet)
}

// correctMembersClock lets a member finish in time with a clock that is 70 s ahead, and return with the server's time after changeServer.
func correctMembersClock(t *testing.T, changeServer func(*fixture)) *fixture {
	f := newFixture(t, 1)
	f.advanceTo(-30)
	statedTime, report := f.now.Unix()+70, completeReport
	report.Time, report.Details = statedTime, []wire.PackDetail{{CompletionTime: statedTime}}
	f.applyReport(firstSource, 1, true, stampReport(report, 10, 1, 0))
	f.advanceTo(3600)
	f.expectVerdict(t, VerdictMet)
	f.restartDashboard(t)
	changeServer(f)
	report.Time = f.now.Unix()
	f.applyReport(firstSource, 1, true, stampReport(report, 11, 1, 0))
	return f
}

func TestCorrectedMembersClockKeepsItPunctual(t *testing.T) {
	correctMembersClock(t, func(*fixture) {}).expectVerdict(t, VerdictMet)
	correctMembersClock(t, func(f *fixture) { f.now = f.now.Add(70 * time.Second) }).expectVerdict(t, VerdictMissed)
}

// This is an expected failure. The member has also rebooted, so it has not shifted its times by the step.
func TestKnownIssueCorrectedMembersClockMakesItLateAfterAReboot(t *testing.T) {
	correctMembersClock(t, func(f *fixture) { f.uptime = 0 }).expectVerdict(t, VerdictMissed)
}

func TestCancellationWithdrawsOnlyTheCompletionsThatRestOnIt(t *testing.T) {
	active, report := catalog.Takedown{Digests: []manifest.Digest{1}}, takenDownReport
	report.Takedowns = 0b11
	for mask, expected := range map[uint64]Verdict{0b01: VerdictMet, 0b10: VerdictMissed, 0b11: VerdictMissed} {
		f, detail := newFixture(t, 1), wire.PackDetail{HasTakedown: true, Takedowns: mask}
		f.job.Catalog.Takedowns = []catalog.Takedown{active, active}
		f.applyStatement(testContent, report, detail)
		f.job.Catalog = &catalog.Catalog{MemberCount: 1, Takedowns: []catalog.Takedown{active, {}}}
		f.Summarize()
		f.advanceTo(600)
		f.expectVerdict(t, expected)
		detail.LossTime, detail.RepairTime = -60, -50 // It has yet to learn of the cancellation.
		f.applyStatement(testContent, report, detail)
		f.expectVerdict(t, expected)
	}
}

func TestLostOutcomeNeverMeetsTheTarget(t *testing.T) {
	for deadlineContent, expected := range map[wire.ContentID]Verdict{0: VerdictUnrecorded, testContent: VerdictMissed} {
		f := newFixture(t, 1)
		f.advanceTo(600)
		f.deadlineContent = deadlineContent
		f.publishCorrection(testContent + 1)
		f.applyStatement(f.job.Content, completeReport, wire.PackDetail{CompletionTime: 600})
		f.expectVerdict(t, expected)
	}
}

func TestNewDeadlineStartsAReleaseThatNobodyHasJoined(t *testing.T) {
	f := newFixture(t, 1)
	f.Summarize()
	expected := f.now.Add(time.Hour)
	for range 2 {
		f.now = f.now.Add(time.Hour)
		f.job.Published, f.job.Deadline = f.now, f.now.Add(36*time.Hour)
		if actual := f.Summarize().Published; !actual.Equal(expected) {
			t.Errorf("actual start %s, expected %s", actual, expected)
		}
		f.applyReport(firstSource, 1, true, completeReport)
	}
}

func TestExtensionOfAPassedDeadlineStartsNoRelease(t *testing.T) {
	f := newFixture(t, 2)
	f.applyReport(firstSource, 1, true, completeReport)
	expected := f.Summarize().Published
	f.advanceTo(3600)
	f.job.Published, f.job.Deadline, f.republicationDelay = f.now, f.now.Add(36*time.Hour), f.now.Sub(expected)
	if actual := f.Summarize().Published; !actual.Equal(expected) {
		t.Errorf("actual start %s, expected %s", actual, expected)
	}
}

func TestDownloadOfALateCorrectionKeepsAnEarlierLoss(t *testing.T) {
	f := newFixture(t, 1)
	f.advanceTo(-60)
	f.applyStatement(testContent, buildReport(500, 0), wire.PackDetail{CompletionTime: -80, LossTime: -60})
	f.advanceTo(600)
	f.publishCorrection(testContent + 1)
	f.applyStatement(f.job.Content, buildReport(500, 0), wire.PackDetail{FormerContent: testContent, FormerCompletionTime: -80, LossTime: -60})
	f.expectVerdict(t, VerdictMissed)
}

func TestVerdictAfterAnOutageFollowsTheTimeOfACancellation(t *testing.T) {
	for _, test := range []struct {
		cancellationTime, repairTime int64
		hasRemovedFiles              bool
		expectedBefore, expected     Verdict
	}{{-60, 5, false, VerdictMissed, VerdictMissed}, {-60, 5, true, VerdictMissed, VerdictMissed}, {-60, -5, false, VerdictMissed, VerdictMet}, {5, 9, false, VerdictMet, VerdictMet}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			f, report := newFixture(t, 1), takenDownReport
			f.job.Catalog.Takedowns, report.SkipsFiles = []catalog.Takedown{{Digests: []manifest.Digest{1}}}, test.hasRemovedFiles
			f.advanceTo(-80)
			f.applyStatement(testContent, report, wire.PackDetail{CompletionTime: -80, HasTakedown: true, Takedowns: 1})
			f.advanceTo(600)
			f.job.Catalog = &catalog.Catalog{MemberCount: 1, Takedowns: []catalog.Takedown{{CancellationTime: f.job.Deadline.Unix() + test.cancellationTime}}}
			f.expectVerdict(t, test.expectedBefore)
			f.applyStatement(testContent, completeReport, wire.PackDetail{CompletionTime: -80, LossTime: test.cancellationTime, RepairTime: test.repairTime})
			f.expectVerdict(t, test.expected)
		})
	}
}

func TestStatedLossNeverPrecedesACompleteReport(t *testing.T) {
	f := newFixture(t, 1)
	for _, reportTime := range []int64{-80, 10} {
		f.advanceTo(reportTime)
		f.applyStatement(testContent, completeReport, wire.PackDetail{CompletionTime: -80})
	}
	f.advanceTo(20)
	f.applyStatement(testContent, buildReport(500, 0), wire.PackDetail{CompletionTime: -80, LossTime: -3600})
	f.expectVerdict(t, VerdictMet)
}

func TestRepairBeforeAnExtendedDeadlineIsPunctual(t *testing.T) {
	f := newFixture(t, 1)
	f.advanceTo(20)
	f.applyStatement(testContent, buildReport(500, 0), wire.PackDetail{CompletionTime: -80, LateLossTime: 10})
	f.publishCorrection(testContent)
	f.job.Deadline = f.job.Deadline.Add(100 * time.Second)
	f.advanceTo(600)
	f.applyStatement(testContent, completeReport, wire.PackDetail{CompletionTime: -180, LateLossTime: -90, LateRepairTime: -5})
	f.expectVerdict(t, VerdictMet)
}

func TestCancellationWithdrawsTheCompletionOfAnEarlierRelease(t *testing.T) {
	f := newFixture(t, 1)
	f.job.Catalog.Takedowns = []catalog.Takedown{{CancellationTime: f.now.Unix()}}
	f.applyReport(firstSource, 1, false, wire.Report{State: wire.StatePartial, WasComplete: true, SkipsFiles: true, Takedowns: 1})
	f.advanceTo(600)
	f.expectVerdict(t, VerdictMissed)
}

// The member is offline while its takedown is cancelled, repeated and perhaps cancelled again. Times are in seconds after the deadline.
func TestRepeatedTakedownRestoresACompletionUntilTheDeadline(t *testing.T) {
	for _, test := range []struct {
		repetitionTime, secondCancellationTime int64
		expected                               Verdict
	}{{-40, 0, VerdictMet}, {40, 0, VerdictMissed}, {-40, -20, VerdictMissed}, {-40, 20, VerdictMet}} {
		for seenMask := range 4 {
			f, digests := newFixture(t, 1), []manifest.Digest{1}
			takedowns := []catalog.Takedown{{ID: 1, Digests: digests}}
			signCatalog := func(isSeen bool) {
				if f.job.Catalog = (&catalog.Catalog{MemberCount: 1, Takedowns: slices.Clone(takedowns)}); isSeen {
					f.Summarize()
					f.restartDashboard(t)
				}
			}
			signCatalog(true)
			f.applyReport(firstSource, 1, false, takenDownReport)
			f.advanceTo(-60)
			takedowns[0] = catalog.Takedown{ID: 1, CancellationTime: f.now.Unix()}
			signCatalog(seenMask&1 != 0)
			f.advanceTo(test.repetitionTime)
			takedowns[0].RepetitionID, takedowns[0].RepetitionTime = 2, f.now.Unix()
			takedowns = append(takedowns, catalog.Takedown{ID: 2, Digests: digests})
			signCatalog(seenMask&2 != 0)
			if test.secondCancellationTime != 0 {
				f.advanceTo(test.secondCancellationTime)
				takedowns[1] = catalog.Takedown{ID: 2, CancellationTime: f.now.Unix()}
				signCatalog(false)
			}
			f.advanceTo(600)
			f.expectVerdict(t, test.expected)
		}
	}
}

// The member deletes the film at takedownTime, by a catalog that lacks the cancellation.
func TestLossByAnOutdatedTakedownBeginsWithTheDeletion(t *testing.T) {
	for takedownTime, expected := range map[int64]Verdict{5: VerdictMet, -5: VerdictMissed, 0: VerdictMissed} {
		f := newFixture(t, 1)
		f.job.Catalog.Takedowns = []catalog.Takedown{{CancellationTime: f.job.Deadline.Unix() - 60}}
		f.advanceTo(-80)
		f.applyStatement(testContent, completeReport, wire.PackDetail{CompletionTime: -80})
		f.advanceTo(600)
		f.expectVerdict(t, VerdictMet)
		f.applyStatement(testContent, takenDownReport, wire.PackDetail{CompletionTime: -80, HasTakedown: true, Takedowns: 1, TakedownTime: takedownTime})
		f.expectVerdict(t, expected)
	}
}

// This is an expected failure. The member has merged its losses from -70 to -60 and from 5 to 10.
func TestKnownIssueMergedLossesMakeAMemberLate(t *testing.T) {
	f := newFixture(t, 1)
	f.advanceTo(600)
	f.applyStatement(testContent, completeReport, wire.PackDetail{CompletionTime: -80, EarlierLossTime: -70, EarlierRepairTime: 10, LossTime: 20, RepairTime: 30})
	f.expectVerdict(t, VerdictMissed)
}

// Member 1 takes over the directory of member 2 after the deadline.
func TestInheritedCompletionCountsOnlyIfItsMemberIsRevoked(t *testing.T) {
	for expected, revoked := range map[Verdict]catalog.MemberSet{VerdictMet: {2}, VerdictMissed: nil} {
		for _, detail := range []wire.PackDetail{
			{CompletionTime: -80, CompletionMember: 2},
			{FormerContent: testContent, FormerCompletionTime: -80, FormerCompletionMember: 2},
		} {
			f := newFixture(t, 1)
			f.Summarize()
			if f.advanceTo(600); detail.FormerContent != 0 {
				f.publishCorrection(testContent + 1)
			}
			f.job.Catalog.Revoked = revoked
			f.applyStatement(f.job.Content, completeReport, detail)
			f.expectVerdict(t, expected)
		}
	}
}

// This is an expected failure. The member is offline while its takedown is cancelled, and scheduled again for a time before the deadline.
func TestKnownIssueScheduledRepetitionLeavesAnOfflineMemberIncomplete(t *testing.T) {
	f, first := newFixture(t, 1), catalog.Takedown{ID: 1, Digests: []manifest.Digest{1}}
	f.job.Catalog.Takedowns = []catalog.Takedown{first}
	f.applyReport(firstSource, 1, false, takenDownReport)
	takedowns := []catalog.Takedown{{ID: 1, CancellationTime: f.now.Unix(), DigestChecksum: first.ComputeDigestChecksum()}, {ID: 2, Digests: first.Digests, Time: f.now.Unix() + 1}}
	catalog.RecordRepetition(takedowns, takedowns[1], f.now)
	f.job.Catalog = &catalog.Catalog{MemberCount: 1, Takedowns: takedowns}
	f.advanceTo(600)
	f.expectVerdict(t, VerdictMissed)
}

// Member 1 has not replaced member 2, and takes over its directory after the deadline.
func TestKnownIssueAnyMemberInheritsARevokedMembersCompletionTime(t *testing.T) {
	f := newFixture(t, 1)
	f.Summarize()
	f.advanceTo(600)
	f.job.Catalog.Revoked = catalog.MemberSet{2}
	f.applyStatement(f.job.Content, completeReport, wire.PackDetail{CompletionTime: -80, CompletionMember: 2})
	f.expectVerdict(t, VerdictMet)
}
