package lab

import (
	"strings"
	"testing"
	"time"

	"pollen/internal/scenario"
	"pollen/internal/testbed/audit"
	"pollen/internal/testbed/report"
)

// newCompleteResults returns a run of three machines with one complete member each.
func newCompleteResults(t *testing.T) (*scenario.Plan, []*Result) {
	t.Helper()
	s, err := scenario.Parse("merge.toml", nil, "members=3", "deadline=60s", "pack.size=10MB", `links=[{upload="1MB/s", share=1}]`)
	if err != nil {
		t.Fatal(err)
	}
	var results []*Result
	for machine := range 3 {
		results = append(results, &Result{
			RunIdentity:  RunIdentity{Format: resultFormat, ScenarioDigest: s.Digest(), MachineCount: 3},
			Machine:      machine,
			Measurements: report.Measurements{Outcomes: []report.Outcome{{Member: machine, Complete: true, Completion: 11 * time.Second}}},
			Audit:        audit.Result{RequireCompletion: true, MemberCount: 1, CompleteCount: 1},
		})
	}
	return s.Expand(), results
}

func TestMergeRequiresEachMachineOfOneRunOnce(t *testing.T) {
	plan, results := newCompleteResults(t)
	later, otherScenario := *results[2], *results[0]
	later.StartTime++
	otherScenario.ScenarioDigest = "0"
	for expected, selection := range map[string][]*Result{
		"no results":                    nil,
		"machine 2 of 3 has no result":  results[:2],
		"two results":                   {results[0], results[1], results[2], results[1]},
		"machine 2 is from another run": {results[0], results[1], &later},
		"machine 0 is from another run": {&otherScenario},
	} {
		if _, err := Merge(plan, selection, nil); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("actual %v, expected %q", err, expected)
		}
	}
}

func TestMembersOfALostMachineAreIncomplete(t *testing.T) {
	plan, results := newCompleteResults(t)
	for lossTime, expectedFeasible := range map[time.Duration]int{12 * time.Second: 2, 13 * time.Second: 3} {
		measurements, err := Merge(plan, results[:2], map[int]time.Duration{2: lossTime})
		if err != nil {
			t.Fatal(err)
		}
		if actual := report.Summarize(plan, measurements); actual.CompleteShare != 2.0/3 || actual.FeasibleMembers != expectedFeasible {
			t.Errorf("loss at %v: actual %+v, expected 2 of 3 complete and %d feasible", lossTime, actual.PackFigures, expectedFeasible)
		}
	}
}

func TestRecoveredResultCountsCompletionsBeforeTheLoss(t *testing.T) {
	plan, results := newCompleteResults(t)
	measurements, err := Merge(plan, results, map[int]time.Duration{1: 10 * time.Second, 2: 12 * time.Second})
	if err != nil || measurements.Outcomes[1].Complete || !measurements.Outcomes[2].Complete {
		t.Errorf("actual %+v, %v, expected only the completion before the loss to count", measurements, err)
	}
}

func TestMergeFindsAChunkPlayedLateOnAnotherMachine(t *testing.T) {
	plan, results := newCompleteResults(t)
	results[0].Audit.Live = audit.LiveEvidence{7: {Deadline: 100}}
	results[1].Audit.Live = audit.LiveEvidence{7: {LastPlayed: 101, LastViewer: 2}}
	results[1].Measurements.Outcomes[0].Playback.OnTime = 5
	measurements, err := Merge(plan, results, nil)
	if err != nil || measurements.ViolationCount != 1 || measurements.Outcomes[1].Playback != (report.Playback{OnTime: 4, Missed: 1, LatePlayed: 1}) {
		t.Errorf("actual %+v, %v, expected one late chunk of the second member", measurements, err)
	}
}

func TestCompletionPromiseCoversTheMembersOfALostMachine(t *testing.T) {
	plan, results := newCompleteResults(t)
	for name, test := range map[string]struct {
		results                []*Result
		lossTime               time.Duration
		expectedViolationCount int
	}{
		"no result":                {results[:2], 30 * time.Second, 1},
		"complete after the loss":  {results, 10 * time.Second, 1},
		"complete before the loss": {results, 30 * time.Second, 0},
	} {
		measurements, err := Merge(plan, test.results, map[int]time.Duration{2: test.lossTime})
		if err != nil {
			t.Fatal(err)
		}
		if measurements.ViolationCount != test.expectedViolationCount {
			t.Errorf("%s: actual violations %q, expected %d", name, measurements.Violations, test.expectedViolationCount)
		}
	}
}

func TestRunThatDeliversTooLittleHasAViolation(t *testing.T) {
	for expected, overrides := range map[string][]string{
		"0.0% of the 5 feasible members": {"deadline=60s", "pack.size=10MB", `links=[{upload="1MB/s", share=0.5}, {upload="1kB/s", share=0.5}]`},
		"on_time_share is 0.400":         {"live.bitrate=1Mbit/s", "live.duration=20s"},
	} {
		s, err := scenario.Parse("merge.toml", nil, append(overrides, "members=10")...)
		if err != nil {
			t.Fatal(err)
		}
		measurements, err := Merge(s.Expand(), []*Result{{
			RunIdentity:  RunIdentity{Format: resultFormat, ScenarioDigest: s.Digest(), MachineCount: 1},
			Measurements: report.Measurements{Outcomes: []report.Outcome{{Playback: report.Playback{OnTime: 2, Missed: 3}}}},
		}}, nil)
		if err != nil || measurements.ViolationCount != 1 || !strings.Contains(measurements.Violations[0], expected) {
			t.Errorf("actual %+v, %v, expected one violation with %q", measurements, err, expected)
		}
	}
}

func TestMergeSaysWhatIsMissingWithoutAServersMachine(t *testing.T) {
	s, err := scenario.Parse("merge.toml", nil, "members=4", "live.bitrate=1Mbit/s", "live.duration=8s", "live.min_on_time_share=0")
	if err != nil {
		t.Fatal(err)
	}
	survivor := &Result{
		RunIdentity: RunIdentity{Format: resultFormat, ScenarioDigest: s.Digest(), MachineCount: 4}, Machine: 3,
		Audit: audit.Result{Live: audit.LiveEvidence{1: {LastPlayed: 1, LastViewer: 4}}},
	}
	actual, err := Merge(s.Expand(), []*Result{survivor}, map[int]time.Duration{0: 0, 1: 0, 2: 0})
	if err != nil {
		t.Fatal(err)
	}
	if actual.Details["servers_without_result"] != 2 || len(actual.Violations) != 1 || !strings.Contains(actual.Violations[0], "feed's machine") {
		t.Errorf("actual details %v and violations %q, expected 2 servers and the feed to be missing", actual.Details, actual.Violations)
	}
}
