package systemsim

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"pollen/internal/peer"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/platform/host"
	"pollen/internal/platform/host/hosttest"
	"pollen/internal/platform/wait"
	"pollen/internal/testbed/audit"
	"pollen/internal/testbed/simnet"
)

const (
	// A computer needs minSleepDuration to suspend and resume. longSleepDuration exceeds every idle timeout.
	minSleepDuration, longSleepDuration = 3 * time.Second, 130 * time.Second
	// maxPlayerLag is the longest time between a suspend and the requests of the player before and after it.
	maxPlayerLag = 3 * time.Second
	// secondDeviceSuffix follows the member's name in the logs of its idle second device.
	secondDeviceSuffix = "-second"
)

// suspendableClock shows no time passing during a suspend, and all of it at the resume.
type suspendableClock struct {
	hosttest.SteppedClock
	suspendedAt atomic.Pointer[clockReading] // nil while the machine is awake
}

type clockReading struct {
	wallTime  time.Time
	localTime time.Duration
}

func (c *suspendableClock) readTimes() clockReading {
	if reading := c.suspendedAt.Load(); reading != nil {
		return *reading
	}
	return clockReading{c.SteppedClock.WallTime(), c.SteppedClock.LocalTime()}
}

func (c *suspendableClock) WallTime() time.Time      { return c.readTimes().wallTime }
func (c *suspendableClock) LocalTime() time.Duration { return c.readTimes().localTime }

// suspendDuring approximates a laptop that sleeps until action returns. Its clocks stand
// still, and it has no packets and no player, although its timers run.
func (m *member) suspendDuring(random *rand.Rand, action func()) {
	if m.player != nil {
		m.player.isIdle.Store(true)
		time.Sleep(drawInstant(random, maxPlayerLag))
		defer func() {
			m.player.recordResume()
			time.Sleep(drawInstant(random, maxPlayerLag))
			m.player.isIdle.Store(false)
		}()
	}
	m.network.SetSuspended(true)
	m.clock.suspendedAt.Store(new(m.clock.readTimes()))
	action()
	m.clock.suspendedAt.Store(nil)
	m.network.SetSuspended(false)
}

func (m *member) sleepDevice(random *rand.Rand, duration time.Duration) {
	duration += drawElement(random, []time.Duration{minSleepDuration, minSleepDuration, 4 * minSleepDuration, 4 * minSleepDuration, longSleepDuration})
	m.suspendDuring(random, func() { m.swarm.sleepThroughOutage(m.machine, duration) })
}

// pauseDownload does nothing if the peer has yet to start.
func (m *member) pauseDownload(duration time.Duration) {
	if node := m.node.Load(); node != nil {
		node.SetPaused(true)
		time.Sleep(duration)
		node.SetPaused(false)
	}
}

// useSecondDevice uses the invitation of m on an empty disk for duration, while the first
// device is asleep, running or stopped. The member then returns to the first.
func (m *member) useSecondDevice(random *rand.Rand, duration time.Duration) {
	switch random.IntN(4) {
	case 0:
		m.suspendDuring(random, func() {
			m.runIdleDevice(duration)
			m.swarm.sleepThroughOutage(m.machine, drawLogUniform(random, minSleepDuration, 4*minSleepDuration))
		})
	case 1:
		m.mayBeReplaced.Store(true)
		m.runIdleDevice(duration)
		m.stopProcess()
		m.mayBeReplaced.Store(false)
		m.startProcess()
	case 2:
		m.stopProcess()
		m.runIdleDevice(duration)
		m.startProcess()
	default:
		m.runTradingDevice(duration)
	}
}

// idleRun is the lifetime of a second device that made no swap.
type idleRun struct {
	start        time.Time
	duration     time.Duration
	isConcurrent bool // with the first device
}

// canProveNoLoss reports whether m must learn that its other devices made no swap. A device record covers only one of them.
func (m *member) canProveNoLoss() bool {
	return len(m.idleRuns) <= 1 && !slices.ContainsFunc(m.idleRuns, m.swarm.mayLackExitReport)
}

// mayLackExitReport reports whether the first device may find no proof that run made no swap.
func (s *swarm) mayLackExitReport(run idleRun) bool {
	period := run.duration + registrationAllowance
	return run.isConcurrent || s.evidence.findQuietPeriodEnd(nil, run.start, period).After(run.start.Add(period)) ||
		slices.ContainsFunc(s.machines, func(server *machine) bool { return server.hasCoordinator && len(server.diskFaults) > 0 })
}

// runIdleDevice runs a paused peer of m on another machine. It makes no swap, so it needs no
// trace, and the first device has lost no history.
func (m *member) runIdleDevice(duration time.Duration) {
	m.idleRuns = append(m.idleRuns, idleRun{time.Now(), duration, m.mayBeReplaced.Load()})
	sockets := m.swarm.network.AddHost(simnet.HostConfig{Link: m.plan.Link, NAT: m.plan.NAT}).NewProcess()
	defer sockets.Crash()
	node, err := peer.New(peer.Config{
		Invitation: m.invitation, OutputDirectory: m.getOutputDirectory(), Logger: m.swarm.newLogger(m.name + secondDeviceSuffix),
		Host: host.Host{FileSystem: disktest.New(), VolatileFileSystem: disktest.New(), Network: sockets, Clock: &hosttest.SteppedClock{}, Entropy: &m.entropy},
	})
	if err == nil {
		node.SetPaused(true)
		stopDevice := wait.StartTask(context.Background(), func(ctx context.Context) { err = node.Run(ctx) })
		m.swarm.sleepThroughOutage(m.machine, duration)
		stopDevice()
	}
	if err != nil && !m.isExpectedReplacement(err) && !m.isExpectedRevocation(err) {
		m.swarm.evidence.addViolation(Liveness, "the second device of %s exited by %v: %v", m.name, time.Since(m.swarm.start), err)
	}
}

// runTradingDevice is a wipe and a rollback to the disk of the stopped process.
func (m *member) runTradingDevice(duration time.Duration) {
	m.stopProcess()
	first, stopTime := m.disk, time.Now()
	m.replaceDisk(disktest.New(), audit.DiskFault{Kind: audit.DiskWiped})
	m.restartAfterLoss()
	time.Sleep(duration)
	m.stopProcess()
	m.replaceDisk(first, audit.DiskFault{Kind: audit.DiskRolledBack, SnapshotTime: stopTime, IsAtomic: true})
	m.restartAfterLoss()
}

func (m *member) isExpectedReplacement(err error) bool {
	return errors.Is(err, peer.ErrReplaced) && m.mayBeReplaced.Load()
}
