package sim

import "testing"

func TestOnlyTheFirstOriginAssists(t *testing.T) {
	t.Parallel()
	skipInShortMode(t)
	// Trading alone takes about 3% too long.
	overrides := []string{"members=100", "pack.size=36MB", "origin.budget=20MB/s", "origin.count=2", "origin.assist=true"}
	summary, _ := runSimulation(t, overrides...)
	assertBetween(t, "complete share with both origins", summary.CompleteShare, 0.8, 1)
	_, measurements := runSimulation(t, append(overrides, `faults=[{kind="crash", role="origin", indexes=[0], start="1s", permanent=true}]`)...)
	if actual := measurements.Details["assist_copies"]; actual != 0 {
		t.Errorf("actual %v copies of assist without the first origin, expected none", actual)
	}
}
