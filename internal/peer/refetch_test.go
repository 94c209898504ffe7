package peer

import (
	"path/filepath"
	"testing"

	"pollen/internal/operator/dashboard"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
)

var removedModelFile = modelFile{isSkipped: true, isRemoved: true}

// newRemovalModel returns a model whose member has completed the pack and then removed the file 0.
func newRemovalModel(t *testing.T) *verdictModel {
	t.Helper()
	m := newVerdictModel(filepath.Join(t.TempDir(), "dashboard"), 0, modelDeadlineStep)
	for index := range m.files {
		m.files[index].isHeld = true
	}
	m.advanceStep()
	m.files[0] = removedModelFile
	m.advanceStep()
	return m
}

func (m *verdictModel) advanceStep() {
	m.now = m.now.Add(modelStepInterval)
	m.exchangeReport()
}

// expectFalseMiss requires that the target is met after prepare alone, and missed if trigger follows it before the deadline.
func expectFalseMiss(t *testing.T, prepare, trigger func(*verdictModel)) {
	t.Helper()
	for hasTrigger, expected := range map[bool]dashboard.Verdict{false: dashboard.VerdictMet, true: dashboard.VerdictMissed} {
		m := newRemovalModel(t)
		prepare(m)
		m.advanceStep()
		if hasTrigger {
			trigger(m)
		}
		for range modelStepCount {
			m.advanceStep()
		}
		if actual := m.dashboard.Summarize().Verdict; actual != expected || !m.isComplete() {
			t.Errorf("hasTrigger %t: actual %q, expected the known %q; isComplete is %t", hasTrigger, actual, expected, m.isComplete())
		}
	}
}

func startRefetch(m *verdictModel) { m.files[0].isSkipped = false }

// This is an expected failure: journal/bug-removal-during-refetch-misses-target.md.
func TestKnownIssueRemovalDuringARefetchCountsAsALoss(t *testing.T) {
	expectFalseMiss(t, startRefetch, func(m *verdictModel) { m.files[1] = removedModelFile })
}

// This is an expected failure: journal/bug-upgrade-during-refetch-misses-target.md.
func TestKnownIssueUpgradeDuringARefetchCountsAsALoss(t *testing.T) {
	expectFalseMiss(t, startRefetch, func(m *verdictModel) { m.peer.completions = newCompletionLog(m) })
}

// This is an expected failure: journal/bug-cancelled-takedown-of-removed-film-misses-target.md.
func TestKnownIssueCancelledTakedownOfARemovedFilmCountsAsALoss(t *testing.T) {
	addTakedown := func(m *verdictModel) { m.setTakedowns([]catalog.Takedown{{Digests: []manifest.Digest{1}}}) }
	expectFalseMiss(t, addTakedown, func(m *verdictModel) {
		m.isMemberUp = false
		m.setTakedowns([]catalog.Takedown{{CancellationTime: m.now.Unix()}})
	})
}
