package systemsim

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"pollen/internal/peer"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/testbed/audit"
)

// checkStatus compares the output with each new report of completion, which must be of
// startVersion, the newest when the process started, or a later one.
func (m *member) checkStatus(node *peer.Peer, fileSystem disk.FS, startVersion uint64) {
	status := node.Status()
	previous := m.status.Swap(&status)
	m.swarm.evidence.countObservation(audit.StatusReports)
	m.checkOwnFiles()
	if m.plan.DeclinesDonation && status.DonatedBytes > 0 {
		m.swarm.evidence.addViolation(audit.DonorCap, "%s declines to donate and has given %d extra bytes", m.name, status.DonatedBytes)
	}
	if previous == nil || previous.AppliedTakedowns != status.AppliedTakedowns {
		m.checkConfirmations(status.AppliedTakedowns)
	}
	m.checkHeldEditions(previous, &status)
	if !status.IsComplete() || isSameCompletion(previous, &status) {
		return
	}
	if status.Version < startVersion {
		m.swarm.evidence.addViolation(audit.Completion, "%s started after version %d and reported version %d complete", m.name, startVersion, status.Version)
	}
	err := m.compareOutput(fileSystem, m.swarm.listVersions()[status.Version-1].selectPacks(listReportedPacks(&status)...), expectEveryFile)
	if err != nil && !errors.Is(err, disktest.ErrCrashed) && isSameCompletion(new(node.Status()), &status) {
		m.swarm.evidence.addViolation(audit.Completion, "%s reported version %d complete, but %v", m.name, status.Version, err)
	}
}

func isSameCompletion(other, status *peer.Status) bool {
	return other != nil && other.IsComplete() && other.Version == status.Version && len(other.Packs) == len(status.Packs)
}

// listReportedPacks returns the packs that a report of completion covers.
func listReportedPacks(status *peer.Status) []string {
	names := []string{"", publicPack}
	for _, pack := range status.Packs {
		names = append(names, pack.Name)
	}
	return names
}

func (m *member) coversNewestVersions(status *peer.Status) bool {
	needsJuryPack := m.isJuror.Load() && m.swarm.findNewestVersion(juryPack) > 0
	return status.Version == m.swarm.findNewestVersion(m.listPackNames()...) && needsJuryPack == slices.Contains(listReportedPacks(status), juryPack)
}

// isFinished reports whether the member has what it chose of the newest version or, if revoked, has stopped.
func (m *member) isFinished() bool {
	if m.isRevoked() {
		return m.hasExitedAsRevoked.Load()
	}
	status := m.status.Load()
	if status == nil || !m.coversNewestVersions(status) {
		return false
	}
	if len(m.choices)+len(m.swarm.listTakedowns()) > 0 { // The status may precede the last choice.
		return (status.IsComplete() || status.IsPartial()) && m.compareWithChoices() == nil && m.findRemovedData() == nil && m.hasConfirmedTakedowns(status)
	}
	return status.IsComplete() && m.findStaleEditionFile() == nil && m.plan.ExitsOnComplete == m.awaitExit(time.Nanosecond)
}

// awaitMembers checks liveness. It starts again the members that exited with an earlier catalog.
func (s *swarm) awaitMembers() {
	time.Sleep(time.Nanosecond) // A process that the last fault has started first discards the status of the previous one.
	unfinished := s.members
	for deadline := time.Now().Add(recoveryTimeout); time.Now().Before(deadline); time.Sleep(pollInterval) {
		wereFinished := len(unfinished) == 0 // A status can be older than the output that it was compared with.
		unfinished = slices.DeleteFunc(slices.Clone(s.members), (*member).isFinished)
		if wereFinished && len(unfinished) == 0 {
			return
		}
		for _, m := range unfinished {
			if m.plan.ExitsOnComplete && m.awaitExit(time.Nanosecond) && !m.isFinished() {
				m.startProcess()
			}
		}
	}
	for _, m := range unfinished {
		s.evidence.addViolation(Liveness, "%s (revoked: %v) has not finished %v after the last fault: %v: %+v",
			m.name, m.isRevoked(), recoveryTimeout, cmp.Or(m.compareWithChoices(), m.findRemovedData()), m.status.Load())
	}
}
