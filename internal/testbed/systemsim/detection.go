package systemsim

import (
	"path"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"pollen/internal/platform/ledger"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/audit"
)

// registrationAllowance is the time without an outage in which a member must detect a rollback.
const registrationAllowance = 5 * time.Second

// findDetectionDeadline returns the end of the first registrationAllowance after start in
// which neither m nor a coordinator had an outage. The history must have ended.
func (e *evidence) findDetectionDeadline(m *machine, start time.Time) time.Time {
	for _, o := range e.outages {
		isRelevant := o.machine == nil || o.machine == m || o.machine.hasCoordinator
		if isRelevant && o.start.Before(start.Add(registrationAllowance)) && o.end.After(start) {
			start = o.end
		}
	}
	return start.Add(registrationAllowance)
}

// describeDiskFault sets the detection deadline. There is none if the coordinators
// lack or lose the proof, and a wipe is then an invisible rollback to an empty disk.
func (s *swarm) describeDiskFault(m *machine, index int) audit.DiskFault {
	fault := m.diskFaults[index]
	fault.DetectionDeadline = s.evidence.findDetectionDeadline(m, fault.Time)
	losesRecord := func(other audit.DiskFault) bool {
		return other.Time.After(fault.SnapshotTime) && other.SnapshotTime.Before(fault.Time) && other.Time.Before(fault.DetectionDeadline)
	}
	// A coordinator that fails to store a position must not excuse itself.
	hadTimeToReport := s.evidence.findDetectionDeadline(m, s.start.Add(m.plan.Arrival)).Before(fault.Time)
	requiresProof := m.wasLossProvable[index] || fault.Kind == audit.DiskWiped && hadTimeToReport
	if !requiresProof || slices.ContainsFunc(s.machines, func(m *machine) bool { return m.hasCoordinator && slices.ContainsFunc(m.diskFaults, losesRecord) }) {
		fault.Kind, fault.IsAtomic, fault.DetectionDeadline = audit.DiskRolledBack, true, time.Now()
	}
	return fault
}

// canProveLoss reports whether a coordinator has stored a position that the ledger of m lacks.
// The last positions before a crash or during an outage reach none.
func (s *swarm) canProveLoss(m *machine) bool {
	own, err := ledger.Open(m.disk.Clone(), path.Join(outputDirectory, ".pollen", "ledger"))
	var history wire.LedgerHistory // A wiped disk has no state directory.
	if err == nil {
		history = own.History()
	}
	return slices.ContainsFunc(s.machines, func(server *machine) bool {
		if !server.hasCoordinator {
			return false
		}
		devices, err := ledger.Open(server.sharedDisk.Load().Clone(), path.Join(stateDirectory, coordinatorRole, "devices"))
		var record wire.DeviceRecord
		return err == nil && cbor.Unmarshal(devices.Get(identity.MemberID(m.number)), &record) == nil && history.Lacks(record.Position)
	})
}
