package systemsim

import (
	"math/rand/v2"
	"sync"
	"time"

	"pollen/internal/platform/disk/disktest"
	"pollen/internal/testbed/audit"
	"pollen/internal/testbed/simnet"
)

// FaultKind says what a Fault does.
type FaultKind string

// The kinds up to Rollback end the machine's process, and start another after the fault's Duration.
const (
	Restart      FaultKind = "restart" // an orderly stop
	Crash        FaultKind = "crash"
	PowerLoss    FaultKind = "power-loss"
	Wipe         FaultKind = "wipe"
	Rollback     FaultKind = "rollback" // the snapshot is taken at Start, and restored some seconds later
	DiskFull     FaultKind = "disk-full"
	Offline      FaultKind = "offline"
	DegradedLink FaultKind = "degraded-link"
	ClockStep    FaultKind = "clock-step"
	Partition    FaultKind = "partition"
	Correction   FaultKind = "correction"
	Revocation   FaultKind = "revocation"

	// Plan.addUserActions draws these.
	FileChoice     FaultKind = "file-choice"
	Reorganization FaultKind = "reorganization"
	OrderChange    FaultKind = "order-change"
	Move           FaultKind = "move"
	Sleep          FaultKind = "sleep"
	SecondDevice   FaultKind = "second-device"
	SlowDisk       FaultKind = "slow-disk"
	Delisting      FaultKind = "delisting"
	TotalChange    FaultKind = "total-change"
	NewPack        FaultKind = "new-pack"
	GroupChange    FaultKind = "group-change"
	Takedown       FaultKind = "takedown"
	KeyRevocation  FaultKind = "key-revocation"
	Pause          FaultKind = "pause"

	// Only the server plans have this.
	ServerMove FaultKind = "server-move"

	// Only the storage plans have these.
	Unplug         FaultKind = "unplug"
	ManualCopy     FaultKind = "manual-copy"
	SharedContents FaultKind = "shared-contents"

	// Only the edition plans have this.
	Edition FaultKind = "edition"

	// Only the update plans have these.
	Release     FaultKind = "release"
	ShareChange FaultKind = "share-change"
	WireChange  FaultKind = "wire-change"

	// Only the catalog plans have this.
	BulkRevocation FaultKind = "bulk-revocation"

	// Only the uneven plans have this. It switches uneven swaps off for its duration.
	UnevenPause FaultKind = "uneven-pause"

	// Only the remux plans have this.
	Remux FaultKind = "remux"

	// Only Plan.AddOwnFiles adds this.
	OwnFile FaultKind = "own-file"

	// Only the NAT and live plans have these.
	AddressChange FaultKind = "address-change"
	ClockPause    FaultKind = "clock-pause"
)

func listFaultKinds() []FaultKind {
	return []FaultKind{Restart, Crash, PowerLoss, Wipe, Rollback, DiskFull, Offline, DegradedLink, ClockStep, Partition, Correction, Revocation}
}

// Fault is one entry of the fault schedule.
type Fault struct {
	Kind FaultKind
	// Machine is the name of the target. It is empty for a Partition and for what the operator does.
	Machine string
	// Start is postponed while an earlier fault has the same resource.
	Start, Duration time.Duration
	// Seed determines the details, such as the write at which a process crashes.
	Seed uint64
}

// getResource names what the fault needs exclusively.
func (f Fault) getResource() string {
	switch f.Kind {
	case Restart, Crash, PowerLoss, Wipe, Rollback, DiskFull, FileChoice, Move, Sleep, SecondDevice, Delisting, Unplug, ManualCopy, OwnFile:
		return f.Machine
	case CrowdRestart, CrowdCrash, LeaseRestore, RaiseRestore, Reweighting:
		return f.Machine
	case SlowDisk:
		return f.Machine + " disk"
	case Reorganization, Remux, NewPack, Takedown, SharedContents, Edition:
		return string(Correction)
	case Offline, DegradedLink, AddressChange, ClockPause:
		return f.Machine + " link"
	default:
		return string(f.Kind)
	}
}

// runSchedule starts each machine at its arrival, and returns when the last fault has ended.
func (s *swarm) runSchedule() {
	queues := map[string][]Fault{}
	var resources []string // in a fixed order, unlike the keys of queues
	for _, m := range s.machines {
		resources = append(resources, m.name)
	}
	for _, fault := range s.plan.Faults {
		resource := fault.getResource()
		if queues[resource] == nil && s.findMachine(resource) == nil {
			resources = append(resources, resource)
		}
		queues[resource] = append(queues[resource], fault)
	}
	var tasks sync.WaitGroup
	for _, resource := range resources {
		tasks.Go(func() {
			if m := s.findMachine(resource); m != nil {
				s.sleepUntil(m.plan.Arrival)
				m.startProcess()
			}
			for _, fault := range queues[resource] {
				s.sleepUntil(fault.Start)
				s.logger.Info("fault begins", "kind", fault.Kind, "machine", fault.Machine)
				s.injectFault(fault, s.findMachine(fault.Machine), rand.New(rand.NewPCG(fault.Seed, 0)))
				s.logger.Info("fault ends", "kind", fault.Kind, "machine", fault.Machine)
			}
		})
	}
	tasks.Wait()
}

func (s *swarm) sleepUntil(offset time.Duration) { time.Sleep(time.Until(s.start.Add(offset))) }

// injectFault returns when the fault has ended.
func (s *swarm) injectFault(fault Fault, m *machine, random *rand.Rand) {
	switch fault.Kind {
	case Restart, Crash, PowerLoss, Wipe, Rollback:
		s.replaceProcess(fault, m, random)
	case DiskFull:
		m.fillDisk(fault.Duration, func() {})
	case Offline:
		m.network.SetOffline(true)
		s.sleepThroughOutage(m, fault.Duration)
		m.network.SetOffline(false)
	case DegradedLink:
		link := m.plan.Link
		link.Delay, link.Loss = drawLogUniform(random, link.Delay, time.Second), drawLogUniform(random, 0.01, 0.3)
		link.UplinkBytesPerSecond /= drawLogUniform(random, 1.0, 8)
		m.network.SetLink(link)
		s.sleepThroughOutage(m, fault.Duration)
		m.network.SetLink(m.plan.Link)
	case ClockStep:
		m.stepWallTime(time.Duration(1-2*random.IntN(2)) * drawLogUniform(random, 100*time.Millisecond, 400*24*time.Hour))
	case Partition:
		var side []*simnet.Host
		for _, index := range random.Perm(len(s.machines))[:1+random.IntN(len(s.machines)/2)] {
			side = append(side, s.machines[index].network)
		}
		s.network.Partition(side...)
		s.sleepThroughOutage(nil, fault.Duration)
		s.network.Heal()
	case AddressChange:
		m.network.ChangeAddress()
		s.sleepThroughOutage(m, fault.Duration)
	case ClockPause:
		s.pauseLocalTime(m, fault.Duration)
	case Correction:
		s.correctPack(random)
	case Edition:
		s.publishEditions(random)
	case Release:
		s.publishNextRelease(random)
	case ShareChange:
		s.changeShare(random)
	case WireChange:
		s.changeWireVersion()
	case Remux:
		s.remuxFile(random)
	case KeyRevocation:
		s.revokeServerKeys()
	case Pause:
		s.findMember(m).pauseDownload(fault.Duration)
	case Takedown:
		s.takeDownFile(random, fault.Duration)
	case NewPack:
		s.addPack(random)
	case GroupChange:
		s.setJuror(s.findMember(m), !s.findMember(m).isJuror.Load())
	case Revocation:
		s.revokeMembers(s.findMember(m).invitation.Member)
	case BulkRevocation:
		s.revokeAbsentMembers(random)
	case Reorganization:
		s.reorganizePack(random, fault.Duration)
	case OrderChange:
		s.changeOrder(random)
	case UnevenPause:
		s.applySettings(map[string]any{"uneven_swaps_percent": 0}, s.operator.Apply)
		time.Sleep(fault.Duration)
		s.applySettings(map[string]any{"uneven_swaps_percent": s.plan.UnevenSwapsPercent}, s.operator.Apply)
	case Delisting:
		s.delistServer(fault, random)
	case ServerMove:
		s.moveOrigin(m)
	case TotalChange:
		s.total.drawLimit(random)
	case FileChoice:
		s.findMember(m).makeChoice(random, fault.Duration)
	case Move:
		s.findMember(m).changeLocation(random, fault.Duration)
	case Unplug:
		s.findMember(m).unplugDrive(random, fault.Duration)
	case ManualCopy:
		s.findMember(m).copyOutput(random, fault.Duration)
	case OwnFile:
		s.findMember(m).saveOwnFiles(random, fault.Duration)
	case SharedContents:
		s.shareContents(random, fault.Duration)
	case Sleep:
		s.findMember(m).sleepDevice(random, fault.Duration)
	case SecondDevice:
		s.findMember(m).useSecondDevice(random, fault.Duration)
	case SlowDisk:
		m.extraSyncLatency.Store(int64(drawLogUniform(random, 100*time.Millisecond, 2*time.Second)))
		s.sleepThroughOutage(m, fault.Duration)
		m.extraSyncLatency.Store(0)
	default:
		s.injectBudgetFault(fault, m, random)
	}
}

// fillDisk makes every write of data fail during action, and for duration after it.
func (m *machine) fillDisk(duration time.Duration, action func()) {
	start := time.Now()
	if target := m.swarm.findMember(m); target != nil && (target.wasJuror.Load() || m.swarm.plan.hasFault(Edition)) {
		target.recordPartialFiles(start)
	}
	m.disk.SetFull(true)
	action()
	m.swarm.sleepThroughOutage(m, duration)
	m.disk.SetFull(false)
	m.fullDiskPeriods = append(m.fullDiskPeriods, audit.Period{Start: start, End: time.Now()})
}

// pauseLocalTime approximates a paused virtual machine whose wall clock is corrected: m is
// offline and its local time stands still, although its timers run.
func (s *swarm) pauseLocalTime(m *machine, duration time.Duration) {
	const stepInterval = 10 * time.Millisecond
	var outage sync.WaitGroup
	m.network.SetOffline(true)
	outage.Go(func() { s.sleepThroughOutage(m, duration) })
	for range duration / stepInterval {
		time.Sleep(stepInterval)
		m.clock.StepLocalTime(-stepInterval)
	}
	outage.Wait()
	m.network.SetOffline(false)
}

func (s *swarm) replaceProcess(fault Fault, m *machine, random *rand.Rand) {
	switch fault.Kind {
	case Restart:
		m.stopProcess()
	case Crash:
		m.killProcess(random, (*simnet.Process).Crash)
		m.disk.Restart()
	case PowerLoss:
		m.killProcess(random, (*simnet.Process).LosePower)
		m.disk.LosePower([]*rand.Rand{nil, random}[random.IntN(2)])
		m.bootSystem()
	case Wipe:
		m.killProcess(random, (*simnet.Process).Crash)
		m.replaceDisk(disktest.New(), audit.DiskFault{Kind: audit.DiskWiped})
	default:
		snapshot, snapshotTime := m.disk.Clone(), time.Now()
		time.Sleep(drawLogUniform(random, 100*time.Millisecond, 10*time.Second))
		m.killProcess(random, []func(*simnet.Process){(*simnet.Process).Crash, (*simnet.Process).LosePower}[random.IntN(2)])
		m.replaceDisk(snapshot, audit.DiskFault{Kind: audit.DiskRolledBack, SnapshotTime: snapshotTime, IsAtomic: true})
		if m.role != memberRole && random.IntN(2) == 0 { // a disk image, instead of a file system snapshot
			m.bootSystem()
		}
	}
	s.checkFinishedFiles(m)
	s.sleepThroughOutage(m, fault.Duration)
	if target := s.findMember(m); target != nil && (fault.Kind == Wipe || fault.Kind == Rollback) {
		target.restartAfterLoss()
	} else {
		m.startProcess()
	}
}
