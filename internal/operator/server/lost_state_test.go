package server

import (
	"os"
	"path/filepath"
	"testing"

	"pollen/internal/platform/wait/waittest"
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

// This is an expected failure: journal/bug-sole-origin-forgets-assist.md.
func TestKnownIssueSoleServerForgetsItsAssistWithItsDisk(t *testing.T) {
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

// This is an expected failure: journal/bug-first-total-omits-lost-count.md.
func TestKnownIssueFirstTotalOmitsALostCount(t *testing.T) {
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
			f.applyTotal(1e10)
			process, _ = f.startServe()
			actual := process.Status().Egress
			if isCounted := actual.SentBytes+actual.OthersSentBytes >= 2e7; isCounted != (fault == "none") || actual.StopCause != nil {
				t.Errorf("actual %+v, expected that exactly a fault loses the 2e7 sent bytes", actual)
			}
		})
	}
}
