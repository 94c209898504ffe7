package peer

import (
	"testing"

	"pollen/internal/peer/download"
	"pollen/internal/peer/store"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
	"pollen/internal/server/dashboard"
)

var removedModelFile = modelFile{isSkipped: true, isRemoved: true}

// newRemovalModel returns a model whose member has completed the pack and then removed the file 0.
func newRemovalModel(t *testing.T) *verdictModel {
	t.Helper()
	m := newVerdictModel(t, 0, modelDeadlineStep)
	for index := range m.files {
		m.files[index].isHeld = true
	}
	m.advanceStep()
	m.files[0] = removedModelFile
	m.advanceStep()
	return m
}

func (m *verdictModel) advanceStep() {
	m.advanceTime()
	m.exchangeReport()
}

// expectVerdict requires that the target is met after prepare alone. If trigger follows it before the deadline,
// the dashboard must give verdict, and the true state must be isComplete.
func expectVerdict(t *testing.T, verdict dashboard.Verdict, isComplete bool, prepare, trigger func(*verdictModel)) {
	t.Helper()
	for hasTrigger, expected := range map[bool]dashboard.Verdict{false: dashboard.VerdictMet, true: verdict} {
		m := newRemovalModel(t)
		prepare(m)
		m.advanceStep()
		if hasTrigger {
			trigger(m)
		}
		for range modelStepCount {
			m.advanceStep()
		}
		if actual := m.dashboard.Summarize().Verdict; actual != expected || m.isComplete() != (isComplete || !hasTrigger) {
			t.Errorf("hasTrigger %t: actual %q, expected %q; isComplete is %t", hasTrigger, actual, expected, m.isComplete())
		}
	}
}

func startRefetch(m *verdictModel) { m.files[0].isSkipped = false }

func TestLossDuringARefetchIsNoRemoval(t *testing.T) {
	for _, removedIndex := range []int{0, 1, 2} {
		prepare := func(m *verdictModel) {
			m.files[1] = removedModelFile
			m.advanceStep()
			m.files[0].isSkipped, m.files[1].isSkipped = false, false
		}
		expectVerdict(t, dashboard.VerdictMissed, false, prepare, func(m *verdictModel) {
			m.files[removedIndex], m.files[3].isHeld = removedModelFile, false
		})
	}
}

func TestRemovalDuringARefetchIsNoLoss(t *testing.T) {
	expectVerdict(t, dashboard.VerdictMet, true, startRefetch, func(m *verdictModel) { m.files[1] = removedModelFile })
}

// upgradeMember leaves the member without a record of its removals, as the first releases did.
func upgradeMember(m *verdictModel) { m.peer.receipts = newReceiptLog(m) }

func TestUpgradeDuringARefetchIsNoLoss(t *testing.T) {
	expectVerdict(t, dashboard.VerdictMet, true, startRefetch, upgradeMember)
}

func TestUpgradeDuringARefetchHidesNoLoss(t *testing.T) {
	expectVerdictAfterSteps(t, dashboard.VerdictMissed, fetchAllFiles, setFiles(removedModelFile, 0), startRefetch, upgradeMember, setFiles(modelFile{}, 1))
}

func TestUpgradeAfterACancellationRecoversNoCompletion(t *testing.T) {
	status := download.Status{State: wire.StateDownloading, FileIndexes: store.FileIndexes{Pending: *bitmap.NewFull(1), WerePendingRemoved: true}}
	if reportStatus(newReceiptLog(nil), status, catalog.Takedown{}).WasComplete {
		t.Error("WasComplete is true, although a cancelled takedown may have deleted the pending file")
	}
}

func TestUpgradeDuringARefetchAfterACancellationIsNoLoss(t *testing.T) {
	expectVerdict(t, dashboard.VerdictMet, true, func(m *verdictModel) {
		m.setTakedowns([]catalog.Takedown{{}})
		startRefetch(m)
	}, upgradeMember)
}

func embargoLastFile(m *verdictModel) { m.isLastFileEmbargoed = true }

func TestRemovalDuringARefetchUnderAnEmbargoIsNoLoss(t *testing.T) {
	for _, prepare := range []func(*verdictModel){func(*verdictModel) {}, addTakedown(3)} {
		expectVerdictAfterSteps(t, dashboard.VerdictMet,
			embargoLastFile, prepare, fetchAllFiles, setFiles(removedModelFile, 0), startRefetch, setFiles(removedModelFile, 1))
	}
}

func TestRefetchHidesNoLossOfAnEmbargoedFile(t *testing.T) {
	expectVerdictAfterSteps(t, dashboard.VerdictMissed,
		embargoLastFile, addTakedown(3), fetchAllFiles, setFiles(removedModelFile, 0), startRefetch, setFiles(modelFile{}, 3))
}

func TestSkippedRestoredFilmMissesTheTarget(t *testing.T) {
	expectVerdictAfterSteps(t, dashboard.VerdictMissed,
		addTakedown(1), setFiles(modelFile{isHeld: true}, 1, 2, 3), setFiles(removedModelFile, 2), setFiles(modelFile{isSkipped: true}, 0),
		func(m *verdictModel) {
			m.setTakedowns([]catalog.Takedown{{}})
			m.files[2] = modelFile{isHeld: true}
		})
}

// expectVerdictAfterSteps requires that expected is both the true verdict and that of the dashboard.
func expectVerdictAfterSteps(t *testing.T, expected dashboard.Verdict, steps ...func(*verdictModel)) {
	t.Helper()
	m := newVerdictModel(t, 0, modelDeadlineStep)
	for _, step := range steps {
		step(m)
		m.advanceStep()
	}
	for range modelStepCount {
		m.advanceStep()
	}
	if actual := m.dashboard.Summarize().Verdict; actual != expected || m.isComplete() != (expected == dashboard.VerdictMet) {
		t.Errorf("actual %q, expected %q; isComplete is %t", actual, expected, m.isComplete())
	}
}

func setFiles(file modelFile, indexes ...int) func(*verdictModel) {
	return func(m *verdictModel) {
		for _, index := range indexes {
			m.files[index] = file
		}
	}
}

func fetchAllFiles(m *verdictModel) { setFiles(modelFile{isHeld: true}, 0, 1, 2, 3)(m) }

func addTakedown(digests ...manifest.Digest) func(*verdictModel) {
	return func(m *verdictModel) { m.setTakedowns([]catalog.Takedown{{Digests: digests}}) }
}

func cancelWhileOffline(m *verdictModel) {
	m.isMemberUp = false
	m.setTakedowns([]catalog.Takedown{{}})
}

func TestCancelledTakedownOfARemovedFilmIsNoLoss(t *testing.T) {
	expectVerdict(t, dashboard.VerdictMet, true, addTakedown(1), cancelWhileOffline)
}

func TestCancelledTakedownOfARemovedAndAKeptFilmIsALoss(t *testing.T) {
	expectVerdict(t, dashboard.VerdictMissed, false, addTakedown(1, 2), cancelWhileOffline)
}

func TestSelectingARemovedAndTakenDownFilmHidesNoLoss(t *testing.T) {
	expectVerdict(t, dashboard.VerdictMissed, false, addTakedown(1), func(m *verdictModel) {
		startRefetch(m)
		m.files[1].isHeld = false
	})
}

func TestRefetchOfTwoFilmsDoesNotReplaceASkippedOne(t *testing.T) {
	m, held := newVerdictModel(t, 0, modelDeadlineStep), modelFile{isHeld: true}
	addTakedown(1)(m)
	for step, files := range [][2]modelFile{{held, held}, {removedModelFile, removedModelFile}, {}, {held, {}}, {held, held}} {
		if m.files = [4]modelFile{{isSkipped: true}, held, files[0], files[1]}; step == 3 {
			m.setTakedowns([]catalog.Takedown{{}})
		}
		m.advanceStep()
	}
	for range modelStepCount {
		m.advanceStep()
	}
	if actual := m.dashboard.Summarize().Verdict; actual != dashboard.VerdictMissed {
		t.Errorf("actual %q, although the member never had the file 0", actual)
	}
}
