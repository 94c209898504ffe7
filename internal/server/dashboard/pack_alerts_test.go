package dashboard

import (
	"slices"
	"testing"
	"time"

	"pollen/internal/protocol/catalog"
	"pollen/internal/scenario"
)

func TestLargeAudienceGetsTheAlertsOfOtherPacksPeriodically(t *testing.T) {
	f, later := newFixture(t, minCachedMemberCount), catalog.Pack{Name: "Day 2"}
	later.Manifest.Version, later.Manifest.Deadline = 2, f.job.Deadline
	f.job.Catalog.SetPack(later)
	f.job.Packs = []PackSummary{f.job.Pack, {Name: later.Name, Key: later.Key(), Content: testContent + 1}}
	summaryCount := 0
	f.config.LoadAudience = func(job *Job) []scenario.Member { // Each summary calls it.
		summaryCount += countIf(job.Pack.Name == later.Name)
		return nil
	}
	for index, step := range []struct {
		delay         time.Duration
		warnings      []string
		expectedCount int
	}{{0, []string{"a server does not answer"}, 1}, {packAlertLifetime - 1, nil, 1}, {1, nil, 2}} {
		f.now, f.job.Warnings = f.now.Add(step.delay), step.warnings
		if actual := f.listAlerts(f.Summarize()); summaryCount != step.expectedCount || !slices.Equal(actual, step.warnings) {
			t.Errorf("step %d: actual %d summaries and alerts %q, expected %d and %q", index, summaryCount, actual, step.expectedCount, step.warnings)
		}
	}
}
