package peer

import (
	"testing"
	"time"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/platform/host"
	"pollen/internal/platform/host/hosttest"
)

func TestLedgerIsUnverifiedFromWakingUntilACoordinatorAnswers(t *testing.T) {
	t.Parallel()
	cluster, clock := coordinatortest.StartCluster(t, 1), new(hosttest.SteppedClock)
	device := runDevice(t, cluster, Config{StateDirectory: t.TempDir(), Host: host.Host{Clock: clock}, ListenAddress: "127.0.0.1:0"}, coordinatortest.Timeout)
	coordinatortest.WaitUntil(t, "the ledger is verified", device.discovery.IsLedgerVerified)
	device.recordSwap(t, cluster)
	count := device.discovery.CountInterruptions()
	clock.StepLocalTime(time.Hour)
	if actual := device.discovery.CountInterruptions(); actual <= count {
		t.Errorf("actual CountInterruptions %d after a sleep, expected over %d", actual, count)
	}
	coordinatortest.WaitUntil(t, "the registration has confirmed the ledger", device.discovery.IsLedgerVerified)
	cluster.Stop(0)
	coordinatortest.WaitUntil(t, "the registration has ended", func() bool { return !device.discovery.IsRegistered() })
	clock.StepLocalTime(time.Hour)
	if device.discovery.IsLedgerVerified() {
		t.Error("the ledger is verified after a sleep without a coordinator, expected unverified")
	}
	cluster.Start(0, nil)
	coordinatortest.WaitUntil(t, "a new registration has confirmed the ledger", device.discovery.IsLedgerVerified)
}

func TestUnansweredConfirmationMakesTheLedgerUnverified(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.StartCluster(t, 1)
	device := startRegisteredDevice(t, cluster, t.TempDir())
	coordinatortest.WaitUntil(t, "a confirmation leaves the ledger verified", func() bool {
		device.discovery.ConfirmLedger()
		return device.discovery.IsLedgerVerified()
	})
	cluster.Stop(0)
	coordinatortest.WaitUntil(t, "a confirmation fails", func() bool {
		device.discovery.ConfirmLedger()
		return !device.discovery.IsLedgerVerified()
	})
}
