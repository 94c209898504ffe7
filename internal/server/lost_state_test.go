package server

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"pollen/internal/origin/egress"
	"pollen/internal/platform/units"
	"pollen/internal/platform/wait/waittest"
	"pollen/internal/protocol/catalog"
)

func TestSoleOriginLearnsItsLostAssistFromASeparateCoordinator(t *testing.T) {
	f := newFixture(t, 1)
	lost, stopLost := f.startOrigin(f.copyDirectory(), OriginConfig{})
	f.waitForRate(lost, testBudget)
	lost.origin.Load().RaiseAssistCount(5000)
	path := f.copyDirectory()
	coordinator, stopCoordinator := f.startCoordinator(nil)
	waittest.Until(t, "the coordinator has the count", func() bool { return coordinator.describeServer().OtherAssistBytes[f.first] == 5000 })
	stopLost()
	stopCoordinator()
	f.startCoordinator(nil)
	replacement, _ := f.startOrigin(path, OriginConfig{})
	waittest.Until(t, "the replacement has the count", func() bool { return replacement.Status().Origin.AssistBytes == 5000 })
}

func TestSoleServerWithoutItsDiskSendsNothingUntilItsAssistIsStated(t *testing.T) {
	f := newFixture(t, 1)
	f.applyTotal(1e9)
	process, stop := f.startServe()
	f.waitForRate(process, testBudget)
	process.origin.Load().RaiseAssistCount(5000)
	stop()
	f.checkError(os.RemoveAll(filepath.Join(f.directory.Path, "state")))
	process, _ = f.startServe()
	if actual := process.CheckReady(); !errors.Is(actual, egress.ErrUnknownCount) {
		t.Fatalf("actual %v, expected %v", actual, egress.ErrUnknownCount)
	}
	f.checkError(f.directory.RestartTotal(new(process.Status().Egress.Account), &catalog.EgressStart{SpentBytes: 4e8, AssistBytes: 5000}))
	f.waitForRate(process, testBudget)
	waittest.Until(t, "the origin continues the stated assist", func() bool {
		status := process.Status().Origin
		return status.AssistLimit-status.AssistBytes == f.directory.Catalog().AssistLimit-5000
	})
	if actual := process.Status().Egress.RemainingBytes; actual > 5.9e8 || actual < 5.8e8 {
		t.Errorf("actual %d remaining bytes, expected just under 5.9e8", actual)
	}
}

func TestLimitSoleServerWithoutATotalForgetsItsAssistWithItsDisk(t *testing.T) {
	f := newFixture(t, 1)
	process, stop := f.startServe()
	f.waitForRate(process, testBudget)
	process.origin.Load().RaiseAssistCount(5000)
	for _, expected := range []int64{5000, 0} {
		if stop(); expected == 0 {
			f.checkError(os.RemoveAll(filepath.Join(f.directory.Path, "state")))
		}
		process, stop = f.startServe()
		f.waitForRate(process, testBudget)
		waittest.Until(t, "only the start without a state lacks the count", func() bool { return process.Status().Origin.AssistBytes == expected })
	}
}

func TestFirstTotalCountsFromItsSigningWhateverWasLost(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"none", "backup", "damage"} {
		t.Run(fault, func(t *testing.T) {
			f := newFixture(t, 1)
			process, stop := f.startServe()
			stop()
			path := filepath.Join(process.roles[0].stateDirectory, "egress")
			backup, err := os.ReadFile(path)
			f.checkError(err)
			process, stop = f.startServe()
			process.limiter.ChargeBytes(2e7)
			stop()
			if restored := map[string][]byte{"backup": backup, "damage": backup[1:]}[fault]; restored != nil {
				f.checkError(os.WriteFile(path, restored, 0o600))
			}
			f.directory.Config.EgressLimit = new(units.Size(1e8))
			f.checkError(f.directory.RestartTotal(nil, &catalog.EgressStart{SpentBytes: 3e7}))
			process, _ = f.startServe()
			if actual := process.Status().Egress; actual.RemainingBytes > 6.9e7 || actual.RemainingBytes < 6.8e7 || actual.StopCause != nil {
				t.Errorf("actual %+v, expected 99%% of the total less the 3e7 stated bytes", actual)
			}
		})
	}
}
