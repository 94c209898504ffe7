package systemsim

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"pollen/internal/platform/disk/disktest"
	"pollen/internal/platform/host"
	"pollen/internal/protocol/trace"
	"pollen/internal/testbed/audit"
	"pollen/internal/testbed/simnet"
)

// isRuntimeSeeded is true in the build of scripts/histories.sh. With the standard
// runtime a sync must take no time: its caller may hold a mutex, and testing/synctest
// does not advance the clock while a goroutine waits for one.
const isRuntimeSeeded = false

const (
	// crashWindow is how long a planned crash waits for its disk write.
	crashWindow = 500 * time.Millisecond
	// exitTimeout is the time that a cancelled process may take to return.
	exitTimeout = 30 * time.Second
)

const originRole, coordinatorRole, memberRole = "origin", "coordinator", "member"

func formatName(role string, number int) string { return fmt.Sprint(role, number) }

// machine runs one process at a time. One goroutine at a time starts and ends them.
type machine struct {
	swarm          *swarm
	role, name     string
	number         int
	hasCoordinator bool
	plan           MachinePlan
	network        *simnet.Host
	clock          suspendableClock
	entropy        lockedSource
	logger         *slog.Logger
	// runNode is the main function of each process.
	runNode func(context.Context, host.Host) error
	// traceDirectory, if not empty, is on the real file system and so outside all faults.
	traceDirectory string

	disk             *disktest.FS
	sharedDisk       atomic.Pointer[disktest.FS] // disk, for other goroutines
	volatileFiles    *disktest.FS
	bootCount        int
	fullDiskPeriods  []audit.Period
	diskFaults       []audit.DiskFault
	extraSyncLatency atomic.Int64 // a time.Duration that is added to plan.SyncLatency
	drive            driveState   // of externalVolume
	process          *process

	forwardStepSum   time.Duration             // of the wall clock
	retentionEndTime atomic.Pointer[time.Time] // of superseded versions, by those steps
}

type process struct {
	sockets      *simnet.Process
	cancel       context.CancelFunc
	exited       chan struct{}
	closeSockets func(*simnet.Process) // set before the disk crashes
	isKilled     atomic.Bool
}

type lockedSource struct {
	mutex  sync.Mutex
	source rand.PCG
}

func (s *lockedSource) Uint64() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.source.Uint64()
}

// addMachine returns a machine whose runNode the caller must set. onSend may be nil.
func (s *swarm) addMachine(role string, number int, plan MachinePlan, onSend func(wireBytes int)) *machine {
	name := formatName(role, number)
	m := &machine{swarm: s, role: role, number: number, name: name, plan: plan, logger: s.newLogger(name)}
	m.network = s.network.AddHost(simnet.HostConfig{Name: name + domain, Link: plan.Link, NAT: plan.NAT, OnSend: onSend})
	s.machines = append(s.machines, m)
	m.entropy.source.Seed(s.plan.Seed, uint64(len(s.machines)))
	m.bootSystem()
	m.attachDisk(disktest.New())
	return m
}

// bootSystem takes no time. It resets the uptime and the volatile files.
func (m *machine) bootSystem() {
	m.clock.StepLocalTime(time.Millisecond - m.clock.LocalTime())
	m.volatileFiles = disktest.New()
	m.bootCount++
}

func (m *machine) attachDisk(disk *disktest.FS) {
	m.disk, disk.OnCrash = disk, m.isolateProcess
	disk.BeforeSync = func() {
		yieldFor(host.Host{Entropy: &m.entropy}.RandomDuration(1 + m.plan.SyncLatency + time.Duration(m.extraSyncLatency.Load())))
	}
	m.sharedDisk.Store(disk)
}

// yieldFor lets other goroutines run. It takes duration only if isRuntimeSeeded.
func yieldFor(duration time.Duration) {
	if isRuntimeSeeded {
		time.Sleep(duration)
	} else {
		runtime.Gosched()
	}
}

func (m *machine) getFileSystem() volumeFS {
	return volumeFS{newMountFS(m.disk, &m.drive), m.plan.HasSparseFiles, m.plan.Capacity}
}

// replaceDisk dates the fault after every event of the process that has just ended.
func (m *machine) replaceDisk(disk *disktest.FS, fault audit.DiskFault) {
	time.Sleep(time.Nanosecond)
	fault.Time = time.Now()
	m.diskFaults = append(m.diskFaults, fault)
	m.attachDisk(disk)
}

func (m *machine) startProcess() {
	ctx, cancel := context.WithCancel(context.Background())
	started := &process{sockets: m.network.NewProcess(), cancel: cancel, exited: make(chan struct{})}
	nodeHost := host.Host{FileSystem: m.getFileSystem(), VolatileFileSystem: m.volatileFiles, Network: started.sockets, Clock: &m.clock, Entropy: &m.entropy, Day: m.swarm.plan.Day}
	nodeHost.BootID = fmt.Sprintf("%s/%d", m.name, m.bootCount)
	m.process = started
	go func() {
		defer close(started.exited)
		err := m.runNode(ctx, nodeHost)
		m.logger.Info("process ended", "error", err, "killed", started.isKilled.Load())
		if started.isKilled.Load() {
			return
		}
		started.sockets.Crash() // The kernel closes what an exiting process leaves open.
		if err != nil && !errors.Is(err, context.Canceled) {
			m.swarm.evidence.addViolation(Liveness, "%s exited at %v: %v", m.name, time.Since(m.swarm.start), err)
		}
	}()
}

// awaitExit reports whether the process has ended within timeout.
func (m *machine) awaitExit(timeout time.Duration) bool {
	select {
	case <-m.process.exited:
		return true
	case <-time.After(timeout):
		return false
	}
}

// stopProcess is SIGTERM.
func (m *machine) stopProcess() {
	m.process.cancel()
	for hasExited := false; !hasExited && m.extraSyncLatency.Load() > 0; { // exitTimeout assumes an ordinary disk.
		hasExited = m.awaitExit(pollInterval)
	}
	if !m.awaitExit(exitTimeout) {
		m.swarm.evidence.addViolation(Liveness, "%s was still running %v after its cancellation", m.name, exitTimeout)
		<-m.process.exited
	}
}

// killProcess ends the process during one of its next disk writes, or after crashWindow.
func (m *machine) killProcess(random *rand.Rand, closeSockets func(*simnet.Process)) {
	m.process.closeSockets = closeSockets
	m.disk.CrashAt(drawLogUniform(random, 1, 100))
	m.awaitExit(crashWindow)
	m.disk.Crash()
	m.stopProcess()
}

// isolateProcess runs at the instant of a crash. The goroutines of the process run on until
// they notice the cancellation, but can no longer reach the disk, the network or the trace.
func (m *machine) isolateProcess() {
	m.process.isKilled.Store(true)
	m.process.closeSockets(m.process.sockets)
	if err := detachTrace(m.traceDirectory); err != nil {
		m.swarm.evidence.addViolation(audit.MissingEvidence, "%s: %v", m.name, err)
	}
	m.process.cancel()
}

// detachTrace replaces the newest trace file in directory, if any, with a copy that no process has open.
func detachTrace(directory string) error {
	paths, _ := trace.ListFiles(directory) // The directory is absent until the first process traces.
	if len(paths) == 0 {
		return nil
	}
	path := paths[len(paths)-1]
	records, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return errors.Join(os.WriteFile(path+".copy", records, 0o600), os.Rename(path+".copy", path))
}
