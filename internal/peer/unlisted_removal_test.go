package peer

import (
	"path/filepath"
	"testing"

	"pollen/internal/operator/dashboard"
	"pollen/internal/protocol/catalog"
)

// The tests of this file are expected failures: journal/bug-over-100-removed-files-falsify-verdict.md.

// expectWrongVerdictIfUnlisted requires trueVerdict after steps, and wrongVerdict after the same steps with isOmittedListFull.
func expectWrongVerdictIfUnlisted(t *testing.T, trueVerdict, wrongVerdict dashboard.Verdict, steps ...func(*verdictModel)) {
	t.Helper()
	for isOmittedListFull, expected := range map[bool]dashboard.Verdict{false: trueVerdict, true: wrongVerdict} {
		m := newVerdictModel(filepath.Join(t.TempDir(), "dashboard"), 0, modelDeadlineStep)
		m.isOmittedListFull = isOmittedListFull
		for _, step := range steps {
			step(m)
			m.advanceStep()
		}
		for range modelStepCount {
			m.advanceStep()
		}
		if actual := m.dashboard.Summarize().Verdict; actual != expected || m.isComplete() != (trueVerdict == dashboard.VerdictMet) {
			t.Errorf("isOmittedListFull %t: actual %q, expected %q; isComplete is %t", isOmittedListFull, actual, expected, m.isComplete())
		}
	}
}

func setFiles(file modelFile, indexes ...int) func(*verdictModel) {
	return func(m *verdictModel) {
		for _, index := range indexes {
			m.files[index] = file
		}
	}
}

func TestKnownIssueSkippedFilmReplacesAnUnlistedRemovedOne(t *testing.T) {
	expectWrongVerdictIfUnlisted(t, dashboard.VerdictMissed, dashboard.VerdictMet,
		addTakedown(1), setFiles(modelFile{isHeld: true}, 1, 2, 3), setFiles(removedModelFile, 2), setFiles(modelFile{isSkipped: true}, 0),
		func(m *verdictModel) {
			m.setTakedowns([]catalog.Takedown{{CancellationTime: m.now.Unix()}})
			m.files[2] = modelFile{isHeld: true}
		})
}

func TestKnownIssueRemovalDuringARefetchOfAnUnlistedFileCountsAsALoss(t *testing.T) {
	expectWrongVerdictIfUnlisted(t, dashboard.VerdictMet, dashboard.VerdictMissed,
		setFiles(modelFile{isHeld: true}, 0, 1, 2, 3), setFiles(removedModelFile, 0), startRefetch, setFiles(removedModelFile, 1))
}

func TestKnownIssueCancelledTakedownOfAnUnlistedFileCountsAsALoss(t *testing.T) {
	expectWrongVerdictIfUnlisted(t, dashboard.VerdictMet, dashboard.VerdictMissed,
		setFiles(modelFile{isHeld: true}, 0, 1, 2, 3), setFiles(removedModelFile, 0), addTakedown(1), cancelWhileOffline)
}
