package systemsim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/peer"
	"pollen/internal/platform/host"
	"pollen/internal/protocol/trace"
	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/simnet"
)

// device is one of the computers on which member 1 uses its invitation.
type device struct {
	*member
	resume func()
}

func (s *swarm) addDevice(traceDirectory string) *device {
	owner := s.members[0]
	added := &member{machine: s.addMachine(memberRole, owner.number, owner.plan, nil), invitation: owner.invitation}
	added.traceDirectory = traceDirectory
	added.runNode = func(ctx context.Context, nodeHost host.Host) error {
		node, err := peer.New(peer.Config{
			Invitation: added.invitation, OutputDirectory: added.getOutputDirectory(), TraceDirectory: traceDirectory, Host: nodeHost, Logger: added.logger,
		})
		if err != nil {
			return err
		}
		return node.Run(ctx)
	}
	return &device{added, added.startProcess}
}

// leave quits, suspends or disconnects the device. Before it quits for good, it may start 33 times.
func (d *device) leave(random *rand.Rand) (description string) {
	switch kind := random.IntN(5); kind {
	case 0, 1:
		d.network.SetSuspended(true)
		d.clock.suspendedAt.Store(new(d.clock.readTimes()))
		d.resume = func() { d.clock.suspendedAt.Store(nil); d.network.SetSuspended(false) }
		return "sleeps"
	case 2:
		d.network.SetSuspended(true)
		d.resume = func() { d.network.SetSuspended(false) }
		return "is cut off"
	default:
		d.stopProcess()
		for range 33 * (kind - 3) {
			d.startProcess()
			time.Sleep(200 * time.Millisecond)
			d.stopProcess()
		}
		d.resume = d.startProcess
		return fmt.Sprint("quits ", 1+33*(kind-3), " times")
	}
}

// findFirstEvent returns the time from start to the first event of kind after it, and whether there is one.
func (m *member) findFirstEvent(kind trace.Kind, start time.Time) (offset time.Duration, isFound bool) {
	m.visitEvents(func(event trace.Event) {
		if !isFound && event.Kind == kind && event.Time >= start.UnixNano() {
			offset, isFound = time.Duration(event.Time-start.UnixNano()), true
		}
	})
	return offset, isFound
}

func (m *member) waitForEvent(kind trace.Kind, start time.Time) (isFound bool) {
	for !isFound && time.Since(start) < 3*wire.VerificationTimeout {
		time.Sleep(time.Second)
		_, isFound = m.findFirstEvent(kind, start)
	}
	return isFound
}

// Member 1 trades with member 2 on two or three devices in turn. Member 2 then loses its ledger, and member 1 returns to a device
// that lacks their last swaps. Neither record bounds the pair, so no block may flow unless the device gave up waiting for a coordinator.
func TestAlternatingDeviceHistories(t *testing.T) {
	runSeeds(t, 24, 4, func(t *testing.T, seed uint64) {
		logger, directory := newLogger(t), t.TempDir()
		synctest.Test(t, func(t *testing.T) {
			member := MachinePlan{Link: simnet.Link{UplinkBytesPerSecond: 20e3, Delay: 5 * time.Millisecond}}
			s, err := newSwarm(Plan{
				Seed: seed, PackSize: 6 << 20, PieceSize: 4 << 10, FileCount: 1, Budget: 30e3, PackLifetime: 24 * time.Hour,
				Origins: make([]MachinePlan, 1), Coordinators: make([]MachinePlan, 1), Members: []MachinePlan{member, member},
			}, directory, logger)
			if err != nil {
				t.Fatal(err)
			}
			alternateDevices(t, s, rand.New(rand.NewPCG(seed, 0)))
			for _, m := range slices.Backward(s.machines) {
				if m.process != nil {
					m.stopProcess()
				}
			}
			s.network.Close()
		})
	})
}

func alternateDevices(t *testing.T, s *swarm, random *rand.Rand) {
	partner, coordinator := s.members[1], s.findMachine(formatName(coordinatorRole, 0))
	for _, server := range s.servers {
		server.startProcess()
	}
	var devices []*device
	for index := range 2 + random.IntN(4)/3 {
		devices = append(devices, s.addDevice(path.Join(s.directory, fmt.Sprint("device", index))))
	}
	turnCount := len(devices) + random.IntN(3)
	for turn := range turnCount {
		active, start := devices[turn%len(devices)], time.Now()
		active.resume()
		partner.startProcess()
		// The loss ends a session that preceded it.
		if turn > 0 && !active.waitForEvent(trace.HistoryLost, start) || !active.waitForEvent(trace.PieceReceived, time.Now()) {
			t.Errorf("turn %d: device %d recorded no loss, or received no piece from member 2 after it", turn, turn%len(devices))
			return
		}
		time.Sleep(drawLogUniform(random, time.Second, 8*time.Second))
		partner.node.Load().SetPaused(true) // An open swap would be written off at the change of device.
		time.Sleep(40 * time.Second)
		partner.stopProcess()
		t.Logf("device %d trades and %s", turn%len(devices), active.leave(random))
		time.Sleep(minSleepDuration)
	}
	if err := partner.disk.Remove(path.Join(partner.getStateDirectory(), "ledger")); err != nil {
		t.Error(err)
	}
	partner.startProcess()
	time.Sleep(time.Second)
	returning, start := devices[turnCount%len(devices)], time.Now()
	coordinator.network.SetSuspended(true)
	returning.resume()
	time.Sleep(drawInstant(random, 4*time.Second))
	coordinator.network.SetSuspended(false)
	time.Sleep(20 * time.Second)

	sendOffset, hasSent := returning.findFirstEvent(trace.BlockSent, start)
	lossOffset, hasRecordedLoss := returning.findFirstEvent(trace.HistoryLost, start)
	if !hasRecordedLoss || hasSent && (sendOffset < wire.ShortVerificationTimeout || sendOffset > lossOffset) {
		t.Errorf("the returning device recorded a loss: %t, after %v; it sent a block: %t, after %v; expected a loss, and no block before %v or after the loss",
			hasRecordedLoss, lossOffset, hasSent, sendOffset, wire.ShortVerificationTimeout)
	}
}
