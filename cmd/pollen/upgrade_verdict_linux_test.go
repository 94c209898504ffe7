package main

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"pollen/internal/server/dashboard"
)

// storedVerdict is a release that testdata/verdicts/record.sh describes, served by this program.
type storedVerdict struct {
	*testSwarm
	summary dashboard.Summary
}

func serveStoredVerdict(t *testing.T, release string) *storedVerdict {
	t.Helper()
	s := &storedVerdict{testSwarm: extractStoredRelease(t, filepath.Join("verdicts", release))}
	requireNoError(t, s.StartServer(t.Context(), "--dashboard", defaultDashboardAddress))
	s.waitUntil("the dashboard answers", s.readSummary)
	return s
}

func (s *storedVerdict) readSummary() bool {
	return requestJSON(s.t, http.MethodGet, "http://"+defaultDashboardAddress+"/api/summary", "", &s.summary)
}

func (s *storedVerdict) expectOutcomes(expected ...dashboard.Outcome) {
	s.t.Helper()
	var list struct {
		Rows []struct {
			Outcome dashboard.Outcome `json:"deadline_outcome"`
		}
	}
	requestJSON(s.t, http.MethodGet, "http://"+defaultDashboardAddress+"/api/members", "", &list)
	var actual []dashboard.Outcome
	for _, row := range list.Rows {
		actual = append(actual, row.Outcome)
	}
	if !slices.Equal(actual, expected) {
		s.t.Errorf("actual outcomes %q, expected %q", actual, expected)
	}
}

func TestUpgradeKeepsTheVerdictOfVersion0_4(t *testing.T) {
	if !enterNamespace(t) {
		return
	}
	var stored dashboard.Summary
	text, err := os.ReadFile("testdata/verdicts/0.4.0/summary.json")
	requireNoError(t, err)
	requireNoError(t, json.Unmarshal(text, &stored))
	swarm := serveStoredVerdict(t, "0.4.0")
	expectVerdict := func(completedCount int) {
		t.Helper()
		actual := swarm.summary
		if actual.Verdict != stored.Verdict || actual.ForecastCount != stored.ForecastCount || actual.VerdictMemberCount != stored.VerdictMemberCount || actual.CompletedCount != completedCount {
			t.Errorf("actual %q with %d of %d on time and %d complete, expected %d complete and %s",
				actual.Verdict, actual.ForecastCount, actual.VerdictMemberCount, actual.CompletedCount, completedCount, text)
		}
		swarm.expectOutcomes(dashboard.OutcomeOnTime, dashboard.OutcomeOnTime, dashboard.OutcomeLate, dashboard.OutcomeLate, "")
	}
	expectVerdict(stored.CompletedCount)

	t.Log("the members return with their stored completions, and the server restarts on the converted file")
	swarm.startMembers(swarm.Members)
	swarm.waitUntil("all have the correction", func() bool { return swarm.readSummary() && swarm.summary.CompletedCount == 5 })
	swarm.Server.Stop()
	requireNoError(t, swarm.StartServer(t.Context(), "--dashboard", defaultDashboardAddress))
	swarm.waitUntil("the dashboard answers", swarm.readSummary)
	expectVerdict(5)
}

// The file of 0.3.0 has only each member's last completion, which for member 1 is that of the correction.
func TestLimitUpgradeFromVersion0_3AfterALateCorrectionIsUndetermined(t *testing.T) {
	if !enterNamespace(t) {
		return
	}
	if actual := serveStoredVerdict(t, "0.3.0").summary; actual.Verdict != dashboard.VerdictUndetermined || actual.CompletedCount != 1 {
		t.Errorf("actual %q with %d complete, expected %q with 1", actual.Verdict, actual.CompletedCount, dashboard.VerdictUndetermined)
	}
}
