package systemsim

import (
	"path"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"pollen/internal/coordinator"
	"pollen/internal/platform/host"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/ledger"
	"pollen/internal/protocol/match"
	"pollen/internal/protocol/trace"
	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/audit"
)

const (
	// registrationAllowance is the time without an outage in which a member must register with a coordinator.
	registrationAllowance = 5 * time.Second
	// reportAllowance is the time in which the coordinators must store the position of a registered member.
	reportAllowance = 2 * time.Second
)

// lossRestart is the first start of a member after a wipe or a rollback.
type lossRestart struct {
	time            time.Time
	wasLossProvable bool // by what the coordinators had stored
	hasMarker       bool // the machine has kept the evidence of ledger.OpenMember
}

// restartAfterLoss reboots the machine every other time, as after the restore of a disk image.
func (m *member) restartAfterLoss() {
	if (m.swarm.plan.Seed+uint64(m.number+len(m.restarts)))%2 == 0 {
		m.bootSystem()
	}
	hasMarker := len(host.Host{VolatileFileSystem: m.volatileFiles}.ListMarkers("")) > 0
	m.restarts = append(m.restarts, lossRestart{time.Now(), m.swarm.canProveLoss(m), hasMarker})
	m.startProcess()
}

// findQuietPeriodEnd returns the end of the first period of duration after start in which
// neither m nor a coordinator had an outage. The history must have ended.
func (e *evidence) findQuietPeriodEnd(m *machine, start time.Time, duration time.Duration) time.Time {
	for _, o := range e.outages {
		isRelevant := o.machine == nil || o.machine == m || o.machine.hasCoordinator
		if isRelevant && o.start.Before(start.Add(duration)) && o.end.After(start) {
			start = o.end
		}
	}
	return start.Add(duration)
}

// describeDiskFault sets the detection deadline. There is none if the plan keeps the proof from the
// coordinators, and a wipe is then an invisible rollback to an empty disk. A loss that is not
// hidden, by that or by an outage, must be detected before the first swap.
func (m *member) describeDiskFault(index int) (fault audit.DiskFault, isHidden bool) {
	fault, restart := m.diskFaults[index], m.restarts[index]
	interruptsStart := func(o outage) bool {
		return o.machine == m.machine && o.start.After(restart.time) && o.start.Before(restart.time.Add(registrationAllowance))
	}
	if restart.hasMarker && !slices.ContainsFunc(m.swarm.evidence.outages, interruptsStart) {
		fault.DetectionDeadline = fault.Time // No other node is needed.
		return fault, false
	}
	fault.DetectionDeadline = m.swarm.evidence.findQuietPeriodEnd(m.machine, fault.Time, registrationAllowance)
	losesRecord := func(other audit.DiskFault) bool {
		return other.Time.After(fault.SnapshotTime) && other.SnapshotTime.Before(fault.Time) && other.Time.Before(fault.DetectionDeadline)
	}
	isRecordLost := slices.ContainsFunc(m.swarm.machines, func(server *machine) bool {
		return server.hasCoordinator && slices.ContainsFunc(server.diskFaults, losesRecord)
	})
	// A coordinator that fails to store a position must not excuse itself.
	wasReported := m.hadTimeToReport(fault)
	if !wasReported && !restart.wasLossProvable || isRecordLost {
		fault.Kind, fault.IsAtomic, fault.DetectionDeadline = audit.DiskRolledBack, true, time.Now()
		return fault, true
	}
	if fault.DetectionDeadline.After(restart.time.Add(registrationAllowance)) {
		if !wasReported { // The coordinator that the member reaches may have no record of it.
			fault.Kind, fault.IsAtomic = audit.DiskRolledBack, true
		}
		return fault, true
	}
	if index+1 == len(m.diskFaults) || m.diskFaults[index+1].Time.After(fault.DetectionDeadline) {
		m.checkDetection(fault)
	}
	fault.DetectionDeadline = fault.Time
	return fault, false
}

// hadTimeToReport decides from the schedule and the trace of m whether the coordinators must know
// a position that fault discards. A swap is in the ledger before its first block is sent.
func (m *member) hadTimeToReport(fault audit.DiskFault) bool {
	start := m.swarm.start.Add(m.plan.Arrival)
	if fault.Kind == audit.DiskRolledBack {
		swapTime := m.findFirstSwap(fault.SnapshotTime)
		if swapTime.IsZero() {
			return false
		}
		// A large audience reports its positions less often, but at least with each report.
		allowance := reportAllowance
		if current := m.swarm.operator.Catalog(); m.swarm.plan.AbsentMemberCount > 0 {
			reportInterval := match.ComputeReportInterval(swapTime.Sub(start), match.ComputeMinReportInterval(current.MemberCount, float64(current.Budget)))
			allowance = max(allowance, min(coordinator.ComputePositionInterval(current), reportInterval+reportAllowance))
		}
		start = slices.MaxFunc([]time.Time{start, swapTime.Add(allowance - registrationAllowance)}, time.Time.Compare)
	}
	return m.swarm.evidence.findQuietPeriodEnd(m.machine, start, registrationAllowance).Before(fault.Time)
}

// findFirstSwap returns when m first sent a block in a swap that it had not requested by start, or the zero time.
func (m *member) findFirstSwap(start time.Time) (first time.Time) {
	isEarlier := map[[2]uint64]bool{}
	m.visitEvents(func(event trace.Event) {
		key, instant := [2]uint64{uint64(event.Partner), event.Sequence}, time.Unix(0, event.Time)
		if !instant.After(start) {
			isEarlier[key] = true
		} else if event.Kind == trace.BlockSent && !isEarlier[key] && first.IsZero() {
			first = instant
		}
	})
	return first
}

// checkDetection requires that m records a loss of swaps, if it could trade before the deadline
// of fault and the history lasts that long.
func (m *member) checkDetection(fault audit.DiskFault) {
	swapTime, isDetected, hasOpenedPack := m.findFirstSwap(fault.SnapshotTime), false, false
	m.visitEvents(func(event trace.Event) {
		if event.Time >= fault.Time.UnixNano() {
			isDetected = isDetected || event.Kind == trace.HistoryLost
			hasOpenedPack = hasOpenedPack || event.Kind == trace.StoreOpened && event.Time < fault.DetectionDeadline.UnixNano()
		}
	})
	hasLostSwap := !swapTime.IsZero() && swapTime.Add(reportAllowance).Before(fault.Time)
	if hasLostSwap && hasOpenedPack && !isDetected && fault.DetectionDeadline.Before(m.swarm.end) && !m.isRevoked() {
		m.swarm.evidence.addViolation(Protocol, "%s never detected that it lost swaps at %v", m.name, fault.Time.Sub(m.swarm.start))
	}
}

// canProveLoss reports whether a coordinator has stored a position that the ledger of m lacks.
// The last positions before a crash or during an outage reach none.
func (s *swarm) canProveLoss(m *member) bool {
	own, err := m.openLedgerCopy()
	var history wire.LedgerHistory // A wiped disk has no state directory.
	if err == nil {
		history = own.History()
	}
	return slices.ContainsFunc(s.machines, func(server *machine) bool {
		if !server.hasCoordinator {
			return false
		}
		devices, err := ledger.Open(server.sharedDisk.Load().Clone(), path.Join(coordinatorStateDirectory, "devices"))
		var record wire.DeviceRecord
		return err == nil && cbor.Unmarshal(devices.Get(identity.MemberID(m.number)), &record) == nil && history.Lacks(record.Position)
	})
}
