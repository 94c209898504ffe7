package peer

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/peer/swap"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/platform/host"
	"pollen/internal/protocol/wire"
)

// testDevice is a running peer of member 1.
type testDevice struct {
	*Peer
	cancel context.CancelFunc
	// awaitExit returns the result of Run, which is cancelled after a timeout.
	awaitExit func() error
}

func startDevice(t *testing.T, cluster *coordinatortest.Cluster, stateDirectory string) *testDevice {
	t.Helper()
	return runDevice(t, cluster, Config{StateDirectory: stateDirectory, ListenAddress: "127.0.0.1:0"}, coordinatortest.Timeout)
}

func runDevice(t *testing.T, cluster *coordinatortest.Cluster, config Config, timeout time.Duration) *testDevice {
	t.Helper()
	config.Invitation, config.OutputDirectory = cluster.Authority.Invite(1, cluster.Addresses), t.TempDir()
	p, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	result := make(chan error)
	go func() { result <- p.Run(ctx) }()
	device := &testDevice{p, cancel, sync.OnceValue(func() error { return <-result })}
	t.Cleanup(device.stop)
	return device
}

// startRegisteredDevice also waits for the session with a coordinator.
func startRegisteredDevice(t *testing.T, cluster *coordinatortest.Cluster, stateDirectory string) *testDevice {
	t.Helper()
	device := startDevice(t, cluster, stateDirectory)
	coordinatortest.WaitUntil(t, "the device is registered", device.discovery.IsRegistered)
	return device
}

func (d *testDevice) stop() {
	d.cancel()
	_ = d.awaitExit()
}

func (d *testDevice) syncSwap(t *testing.T) {
	t.Helper()
	d.ledger.Put(2, new(swap.Account).Encode())
	if err := d.ledger.Sync(); err != nil {
		t.Fatal(err)
	}
}

// recordSwap syncs a record and waits until the coordinator has its position.
func (d *testDevice) recordSwap(t *testing.T, cluster *coordinatortest.Cluster) {
	t.Helper()
	d.syncSwap(t)
	position := d.ledger.History().LastPosition()
	cluster.WaitForDevice(0, 1, func(record wire.DeviceRecord) bool { return record.Position == position })
}

func copyStateDirectory(t *testing.T, source string) string {
	t.Helper()
	destination := t.TempDir()
	for _, name := range []string{identityFileName, ledgerFileName} {
		contents, err := os.ReadFile(filepath.Join(source, name))
		if err := errors.Join(err, os.WriteFile(filepath.Join(destination, name), contents, 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	return destination
}

func TestCoordinatorDetectsExactlyTheLosses(t *testing.T) {
	for fault, expected := range map[string]uint32{"restart": 0, "move": 0, "rollback": 1, "wipe": 1} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			cluster, original := coordinatortest.StartCluster(t, 1), t.TempDir()
			device := startRegisteredDevice(t, cluster, original)
			backup := copyStateDirectory(t, original)
			device.recordSwap(t, cluster)
			device.stop()
			cluster.WaitForDevice(0, 1, func(record wire.DeviceRecord) bool { return record.IsFinal })

			directories := map[string]string{"restart": original, "move": copyStateDirectory(t, original), "rollback": backup, "wipe": t.TempDir()}
			device = startRegisteredDevice(t, cluster, directories[fault])
			if actual := device.ledger.History().LossCount; actual != expected || !device.discovery.IsLedgerVerified() {
				t.Errorf("actual LossCount %d and IsLedgerVerified %t, expected %d and true", actual, device.discovery.IsLedgerVerified(), expected)
			}
		})
	}
}

func TestIdleDeviceReportsItsPositionAfterALoss(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1)
	original := startRegisteredDevice(t, cluster, t.TempDir())
	original.recordSwap(t, cluster)
	original.stop()
	run := startRegisteredDevice(t, cluster, t.TempDir()).ledger.History().LastPosition().Run
	cluster.WaitForDevice(0, 1, func(record wire.DeviceRecord) bool { return record.Position.Run == run })
}

func TestLedgerIsUnverifiedAfterAProcessEndedDuringAnOutage(t *testing.T) {
	cluster, stateDirectory := coordinatortest.StartCluster(t, 1), t.TempDir()
	device := startRegisteredDevice(t, cluster, stateDirectory)
	device.recordSwap(t, cluster)
	cluster.Stop(0)
	device.stop()
	cluster.Start(0, nil)
	for restartIndex := range 2 {
		device = startRegisteredDevice(t, cluster, stateDirectory)
		if device.discovery.IsLedgerVerified() {
			t.Errorf("restart %d: the ledger is verified, expected unverified", restartIndex)
		}
		device.recordSwap(t, cluster)
		device.stop()
	}
}

func TestDeletedLedgerIsDetectedWithoutACoordinator(t *testing.T) {
	cluster, stateDirectory := coordinatortest.StartCluster(t, 1), t.TempDir()
	cluster.Stop(0)
	startDevice(t, cluster, stateDirectory).stop()
	if err := os.Remove(filepath.Join(stateDirectory, ledgerFileName)); err != nil {
		t.Fatal(err)
	}
	if actual := startDevice(t, cluster, stateDirectory).ledger.History().LossCount; actual != 1 {
		t.Errorf("actual LossCount %d, expected 1", actual)
	}
}

func TestRestoredLedgerIsDetectedWithoutACoordinator(t *testing.T) {
	cluster, stateDirectory := coordinatortest.StartCluster(t, 1), t.TempDir()
	cluster.Stop(0)
	startDevice(t, cluster, stateDirectory).stop()
	backup := copyStateDirectory(t, stateDirectory)
	device := startDevice(t, cluster, stateDirectory)
	device.syncSwap(t)
	device.stop()
	if actual := startDevice(t, cluster, backup).ledger.History().LossCount; actual != 1 {
		t.Errorf("actual LossCount %d, expected 1", actual)
	}
}

func TestCopyOnARebootedMachineIsALossUnlessACoordinatorSawItsProcessEnd(t *testing.T) {
	for endsDuringOutage, expected := range map[bool]uint32{false: 0, true: 1} {
		cluster, original := coordinatortest.StartCluster(t, 1), t.TempDir()
		device := startRegisteredDevice(t, cluster, original)
		device.recordSwap(t, cluster)
		if endsDuringOutage {
			cluster.Stop(0)
			device.stop()
			cluster.Start(0, nil)
		} else {
			device.stop()
			cluster.WaitForDevice(0, 1, func(record wire.DeviceRecord) bool { return record.IsFinal })
		}
		config := Config{StateDirectory: copyStateDirectory(t, original), Host: host.Host{VolatileFileSystem: disktest.New()}, ListenAddress: "127.0.0.1:0"}
		device = runDevice(t, cluster, config, coordinatortest.Timeout)
		coordinatortest.WaitUntil(t, "the device is registered", device.discovery.IsRegistered)
		if actual := device.ledger.LossCount(); actual != expected || device.ledger.IsUnconfirmedCopy() {
			t.Errorf("outage %t: actual LossCount %d and IsUnconfirmedCopy %t, expected %d and false", endsDuringOutage, actual, device.ledger.IsUnconfirmedCopy(), expected)
		}
	}
}

func TestLaterDeviceStopsTheEarlierOne(t *testing.T) {
	cluster, firstDirectory := coordinatortest.StartCluster(t, 1), t.TempDir()
	startRegisteredDevice(t, cluster, firstDirectory).stop()
	clonedDirectory := copyStateDirectory(t, firstDirectory)
	earlier := startRegisteredDevice(t, cluster, firstDirectory)
	for _, stateDirectory := range []string{clonedDirectory, t.TempDir(), firstDirectory} {
		later := startRegisteredDevice(t, cluster, stateDirectory)
		if err := earlier.awaitExit(); !errors.Is(err, ErrReplaced) {
			t.Fatalf("Run of the earlier device = %v, expected ErrReplaced", err)
		}
		earlier = later
	}
	earlier.cancel()
	if err := earlier.awaitExit(); err != nil {
		t.Errorf("Run of the last device = %v, expected nil", err)
	}
}
