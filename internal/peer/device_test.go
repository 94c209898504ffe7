package peer

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/platform/host"
	"pollen/internal/testbed/simnet"
)

// settleTime suffices for a registration and for every answer that follows from it.
const settleTime = 3 * time.Second

// simulatedDevice is a testDevice on a machine of its own.
type simulatedDevice struct {
	*testDevice
	machine *simnet.Host
	process *simnet.Process
}

// simulateDevices runs test in a bubble with one coordinator. start returns after settleTime.
func simulateDevices(t *testing.T, name string, test func(t *testing.T, start func(stateDirectory string) simulatedDevice)) {
	t.Helper()
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			cluster, network := coordinatortest.StartSimulatedCluster(t, 1)
			test(t, func(stateDirectory string) simulatedDevice {
				machine := network.AddHost(simnet.HostConfig{Link: simnet.Link{Delay: 10 * time.Millisecond}})
				process := machine.NewProcess()
				device := runDevice(t, cluster, Config{StateDirectory: stateDirectory, Host: host.Host{Network: process}, ListenAddress: ":7410"}, time.Hour)
				time.Sleep(settleTime)
				return simulatedDevice{device, machine, process}
			})
		})
	})
}

func TestNewDeviceCountsALossUnlessTheOldOneProvablyMadeNoSwap(t *testing.T) {
	kill := func(_ *testing.T, d simulatedDevice) { d.process.Crash(); d.stop() }
	for name, test := range map[string]struct {
		endOldDevice func(*testing.T, simulatedDevice)
		expected     uint32
	}{
		"quit":              {func(_ *testing.T, d simulatedDevice) { d.stop() }, 0},
		"killed":            {kill, 0},
		"running":           {func(*testing.T, simulatedDevice) {}, 0},
		"cut off":           {func(_ *testing.T, d simulatedDevice) { d.machine.SetOffline(true) }, 1},
		"quit after a swap": {func(t *testing.T, d simulatedDevice) { d.syncSwap(t); d.stop() }, 1},
		"changed its address and was cut off": {func(_ *testing.T, d simulatedDevice) {
			d.machine.ChangeAddress()
			time.Sleep(5 * time.Minute)
			d.machine.SetOffline(true)
		}, 1},
		"killed after a swap": {func(t *testing.T, d simulatedDevice) {
			d.syncSwap(t)
			synctest.Wait()
			kill(t, d)
		}, 1},
	} {
		simulateDevices(t, name, func(t *testing.T, start func(string) simulatedDevice) {
			test.endOldDevice(t, start(t.TempDir()))
			for _, ordinal := range []string{"second", "third"} {
				device := start(t.TempDir())
				if actual := device.ledger.History().LossCount; actual != test.expected || !device.discovery.IsLedgerVerified() {
					t.Errorf("%s device: actual LossCount %d and IsLedgerVerified %t, expected %d and true",
						ordinal, actual, device.discovery.IsLedgerVerified(), test.expected)
				}
				device.stop()
			}
		})
	}
}

func TestBackupThatHasEverySwapCountsNoLoss(t *testing.T) {
	simulateDevices(t, "restored", func(t *testing.T, start func(string) simulatedDevice) {
		original := t.TempDir()
		device := start(original)
		device.syncSwap(t)
		device.stop()
		backup := copyStateDirectory(t, original)
		start(original).stop()
		if actual := start(backup).ledger.History().LossCount; actual != 0 {
			t.Errorf("actual LossCount %d, expected 0", actual)
		}
	})
}

func TestWakingDeviceStopsOnlyForARunningOne(t *testing.T) {
	for _, delay := range []time.Duration{0, time.Second, 5 * time.Second, 20 * time.Second} {
		for _, isRunning := range []bool{false, true} {
			simulateDevices(t, fmt.Sprint(delay, isRunning), func(t *testing.T, start func(string) simulatedDevice) {
				sleeping := start(t.TempDir())
				sleeping.syncSwap(t)
				time.Sleep(settleTime)
				sleeping.machine.SetOffline(true)
				if second := start(t.TempDir()); !isRunning {
					second.stop()
				}
				time.Sleep(delay)
				sleeping.machine.SetOffline(false)
				time.Sleep(10 * time.Minute)
				sleeping.cancel()
				if err := sleeping.awaitExit(); errors.Is(err, ErrReplaced) != isRunning {
					t.Errorf("Run = %v, expected ErrReplaced: %t", err, isRunning)
				}
				if actual := sleeping.ledger.History().LossCount; actual != 0 {
					t.Errorf("actual LossCount %d, expected 0 because the second device made no swap", actual)
				}
			})
		}
	}
}
