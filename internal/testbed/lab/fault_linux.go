package lab

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"syscall"
	"time"

	"pollen/internal/scenario"
	"pollen/internal/testbed/audit"
)

// registrationAllowance is the time that a member may take to register with a reachable coordinator.
const registrationAllowance = 5 * time.Second

// step is one entry of a node's timeline.
type step struct {
	time   time.Duration
	action func() error
}

// insertStep keeps steps ordered by time, and by insertion among equal times.
func insertStep(steps []step, added step) []step {
	return slices.Insert(steps, sort.Search(len(steps), func(index int) bool { return steps[index].time > added.time }), added)
}

func (n *node) listSteps() []step {
	var steps []step
	if n.hasFault(scenario.FaultDiskFull) {
		steps = append(steps, step{n.arrival, n.mountDisk})
	}
	steps = append(steps, step{n.arrival, n.startProcess})
	for _, fault := range n.faults {
		steps = insertStep(steps, step{fault.Start, func() error { return n.beginFault(fault.Kind) }})
		for _, added := range n.listFaultSteps(fault) {
			steps = insertStep(steps, added)
		}
		if fault.Kind.StopsProcess() {
			steps = insertStep(steps, step{fault.End, n.startProcess})
		}
	}
	return steps
}

func (n *node) hasFault(kind scenario.FaultKind) bool {
	return slices.ContainsFunc(n.faults, func(fault scenario.Fault) bool { return fault.Kind == kind })
}

// beginFault counts the fault, and stops the process if the fault requires it.
func (n *node) beginFault(kind scenario.FaultKind) error {
	n.machine.checkpoint.updateObservations(func(state *observations) { state.Measurements.AddDetail("faults_"+string(kind), 1) })
	if kind == scenario.FaultShutdown {
		n.stopProcess(syscall.SIGTERM)
	} else if kind.StopsProcess() {
		n.stopProcess(syscall.SIGKILL)
	}
	return nil
}

// listFaultSteps returns what a fault does besides stopping the process. The
// network applies outages and partitions by itself.
func (n *node) listFaultSteps(fault scenario.Fault) []step {
	switch fault.Kind {
	case scenario.FaultPause:
		return []step{{fault.Start, n.newPauseAction(true)}, {fault.End, n.newPauseAction(false)}}
	case scenario.FaultDiskFull:
		return []step{{fault.Start, n.fillDisk}, {fault.End, n.freeDisk}}
	case scenario.FaultSlowUpload:
		return []step{n.newUploadStep(fault.Start), n.newUploadStep(fault.End)}
	case scenario.FaultPowerLoss:
		return []step{{fault.Start, n.dropUnsyncedWrites}}
	case scenario.FaultWipe:
		return []step{n.newDiskStep(fault, &audit.DiskFault{Kind: audit.DiskWiped}, n.wipeDisk)}
	case scenario.FaultRollback:
		return n.listRollbackSteps(fault)
	case scenario.FaultCorrupt:
		return n.listCorruptionSteps(fault)
	default:
		return nil
	}
}

// newUploadStep sets the member's upload rate to what its faults leave it at the instant.
func (n *node) newUploadStep(instant time.Duration) step {
	return step{instant, func() error {
		return n.machine.network.LimitUpload(n.id, n.member.Upload*scenario.ComputeUploadFactor(n.faults, instant))
	}}
}

func (n *node) listRollbackSteps(fault scenario.Fault) []step {
	m, snapshot := n.machine, fmt.Sprintf("%s-snapshot-%d", n.disk, fault.Group)
	record := &audit.DiskFault{Kind: audit.DiskRolledBack, DetectionDeadline: m.Start.Add(findRegistrationDeadline(m.Plan, fault))}
	return []step{
		{max(n.arrival, fault.Start-fault.Age), func() error {
			record.SnapshotTime = time.Now()
			return n.saveSnapshot(snapshot)
		}},
		n.newDiskStep(fault, record, func() error { return n.restoreSnapshot(snapshot) }),
	}
}

// listCorruptionSteps damages a member's files, which the member must repair,
// or an origin's source files, which the operator restores at the fault's end.
func (n *node) listCorruptionSteps(fault scenario.Fault) []step {
	random := rand.New(n.machine.Plan.Scenario.NewSource(fmt.Sprint("corrupt/", n.name, "/", fault.Group)))
	var damage corruption
	if n.member != nil {
		return []step{n.newDiskStep(fault, &audit.DiskFault{Kind: audit.DiskCorrupted}, func() error { return damage.damageFiles(n.getOutputDirectory(), random) })}
	}
	return []step{
		{fault.Start, func() error { return damage.damageFiles(n.machine.getSourceDirectory(), random) }},
		{fault.End, damage.invertBytes},
	}
}

// newDiskStep tells the audit of the damage that action is about to do.
func (n *node) newDiskStep(fault scenario.Fault, record *audit.DiskFault, action func() error) step {
	return step{fault.Start, func() error {
		record.Time = time.Now()
		n.machine.checkpoint.updateNode(n.name, func(observed *nodeObservations) { observed.DiskFaults = append(observed.DiskFaults, *record) })
		if err := n.machine.checkpoint.saveObservations(); err != nil {
			return err
		}
		return action()
	}}
}

// findRegistrationDeadline returns the end of the first registrationAllowance after
// restart in which neither its node nor any coordinator has a fault.
func findRegistrationDeadline(plan *scenario.Plan, restart scenario.Fault) time.Duration {
	start := restart.Start
	for _, fault := range plan.Faults {
		if fault.Start < start+registrationAllowance && (fault.Node == restart.Node || fault.Node.Role == scenario.RoleCoordinator) {
			start = max(start, min(fault.End, plan.Deadline()))
		}
	}
	return start + registrationAllowance
}

func (n *node) newPauseAction(isPaused bool) func() error {
	return func() error {
		n.setPaused(isPaused)
		return nil
	}
}

func (n *node) setPaused(isPaused bool) {
	if n.isPaused = isPaused; isPaused {
		n.sendSignal(syscall.SIGSTOP)
	} else {
		n.sendSignal(syscall.SIGCONT)
	}
}
