package peer

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/identity"
	"pollen/internal/swap"
)

// testDevice is a running peer of member 1.
type testDevice struct {
	*Peer
	cancel context.CancelFunc
	// awaitExit returns the result of Run, which is cancelled after coordinatortest.Timeout.
	awaitExit func() error
}

// startDevice returns once the peer may trade.
func startDevice(t *testing.T, cluster *coordinatortest.Cluster, stateDirectory string) *testDevice {
	t.Helper()
	p, err := New(Config{
		Invitation: cluster.Authority.Invite(1, cluster.Addresses), ListenAddress: "127.0.0.1:0",
		OutputDirectory: t.TempDir(), StateDirectory: stateDirectory,
	})
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), coordinatortest.Timeout)
	result := make(chan error)
	go func() { result <- p.Run(ctx) }()
	device := &testDevice{p, cancel, sync.OnceValue(func() error { return <-result })}
	t.Cleanup(device.stop)
	if err := p.mesh.AwaitLedgerCheck(ctx); err != nil {
		t.Fatal(err)
	}
	return device
}

// startRegisteredDevice also waits for the session with a coordinator.
func startRegisteredDevice(t *testing.T, cluster *coordinatortest.Cluster, stateDirectory string) *testDevice {
	t.Helper()
	device := startDevice(t, cluster, stateDirectory)
	coordinatortest.WaitUntil(t, "the device is registered", device.mesh.IsRegistered)
	return device
}

func (d *testDevice) stop() {
	d.cancel()
	_ = d.awaitExit()
}

// recordSwap syncs a record and stops the device once the coordinator has its position.
func (d *testDevice) recordSwap(t *testing.T, cluster *coordinatortest.Cluster, partner identity.MemberID) {
	t.Helper()
	d.ledger.Put(partner, new(swap.Account).Encode())
	if err := d.ledger.Sync(); err != nil {
		t.Fatal(err)
	}
	cluster.WaitForPosition(0, d.ledger.History().LastPosition())
	d.stop()
}

func copyStateDirectory(t *testing.T, source string) string {
	t.Helper()
	destination := t.TempDir()
	if err := os.CopyFS(destination, os.DirFS(source)); err != nil {
		t.Fatal(err)
	}
	return destination
}

func TestLossIsDetectedBeforeTrading(t *testing.T) {
	for fault, expected := range map[string]uint32{"restart": 0, "move": 0, "rollback": 1, "wipe": 1} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			cluster, original := coordinatortest.StartCluster(t, 1), t.TempDir()
			startDevice(t, cluster, original).recordSwap(t, cluster, 2)
			backup := copyStateDirectory(t, original)
			startDevice(t, cluster, original).recordSwap(t, cluster, 3)
			directories := map[string]string{"restart": original, "move": copyStateDirectory(t, original), "rollback": backup, "wipe": t.TempDir()}
			if actual := startDevice(t, cluster, directories[fault]).ledger.History().LossCount; actual != expected {
				t.Errorf("actual LossCount %d, expected %d", actual, expected)
			}
		})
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
