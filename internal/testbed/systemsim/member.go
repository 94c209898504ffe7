package systemsim

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pollen/internal/peer"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/platform/host"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/completion"
	"pollen/internal/protocol/identity"
	"pollen/internal/testbed/audit"
)

const pollInterval = 250 * time.Millisecond

// member is a machine that runs a peer.
type member struct {
	*machine
	invitation *identity.Invitation
	player     *player // nil without a stream
	// status is the last one of the current process, or nil.
	status             atomic.Pointer[peer.Status]
	hasExitedAsRevoked atomic.Bool
	mayBeReplaced      atomic.Bool // while two of its devices run

	isJuror, wasJuror atomic.Bool // of the audience of juryPack

	// These belong to the goroutine that starts the processes.
	locationIndex int // into listOutputDirectories
	idleRuns      []idleRun
	choices       []choice
	restarts      []lossRestart // for each of diskFaults
}

func (s *swarm) addMembers() error {
	numbers, err := s.operator.AddMembers(len(s.plan.Members))
	if err != nil {
		return err
	}
	authority, err := s.operator.LoadAuthority()
	if err != nil {
		return err
	}
	for index, number := range numbers {
		added := &member{
			machine:    s.addMachine(memberRole, int(number), s.plan.Members[index], nil),
			invitation: authority.Invite(number, s.operator.Catalog().Coordinators),
		}
		added.runNode, added.traceDirectory = added.runPeer, audit.MemberDirectory(s.directory, number)
		s.members = append(s.members, added)
	}
	return nil
}

func (m *member) runPeer(ctx context.Context, nodeHost host.Host) error {
	m.status.Store(nil)
	m.hasExitedAsRevoked.Store(false)
	startVersion := m.swarm.findNewestVersion("", publicPack)
	var hours completion.Hours
	if m.plan.IsAlwaysOn {
		if err := hours.Set("always"); err != nil {
			return err
		}
	}
	node, err := peer.NewWithRetry(ctx, peer.Config{
		Invitation: m.invitation, OutputDirectory: m.getOutputDirectory(), StateDirectory: m.getStateDirectory(),
		OnlineHours: hours, ExitOnComplete: m.plan.ExitsOnComplete, TraceDirectory: m.traceDirectory, Host: nodeHost, Logger: m.logger,
	})
	if err != nil && ctx.Err() != nil {
		return nil // It was stopped while it waited for disk space.
	} else if err != nil {
		return err
	}
	pollContext, stopPolling := context.WithCancel(ctx)
	var poller sync.WaitGroup
	poller.Go(func() {
		for wait.Sleep(pollContext, pollInterval) {
			m.checkStatus(node, nodeHost.FS(), startVersion)
		}
	})
	if m.player != nil {
		defer wait.StartTask(context.WithoutCancel(ctx), func(ctx context.Context) { m.player.playStream(ctx, node.Player()) })()
	}
	err = node.Run(ctx)
	stopPolling()
	poller.Wait()
	m.checkStatus(node, nodeHost.FS(), startVersion)
	if m.isExpectedReplacement(err) {
		return nil
	}
	if m.isExpectedRevocation(err) {
		m.hasExitedAsRevoked.Store(true)
		return nil
	}
	if disk.IsFull(err) && (ctx.Err() != nil || m.plan.ExitsOnComplete) {
		return nil // An intended exit reports that its last writes failed.
	}
	return err
}

func (m *member) isRevoked() bool { return m.swarm.operator.Catalog().IsRevoked(m.invitation.Member) }

func (m *member) isExpectedRevocation(err error) bool {
	return errors.Is(err, peer.ErrRevoked) && m.isRevoked()
}

// checkStatus compares the output with each new report of completion, which must be of
// startVersion, the newest when the process started, or a later one.
func (m *member) checkStatus(node *peer.Peer, fileSystem disk.FS, startVersion uint64) {
	status := node.Status()
	previous := m.status.Swap(&status)
	m.swarm.evidence.countObservation(audit.StatusReports)
	if previous == nil || previous.AppliedTakedowns != status.AppliedTakedowns {
		m.checkConfirmations(status.AppliedTakedowns)
	}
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

// isFinished reports whether the member has what it chose of the newest version or, if revoked, has stopped.
func (m *member) isFinished() bool {
	if m.isRevoked() {
		return m.hasExitedAsRevoked.Load()
	}
	status, version := m.status.Load(), m.swarm.findNewestVersion(m.listPackNames()...)
	if status == nil || status.Version != version || m.isJuror.Load() && m.swarm.findNewestVersion(juryPack) > 0 && !slices.Contains(listReportedPacks(status), juryPack) {
		return false
	}
	if len(m.choices)+len(m.swarm.listTakedowns()) > 0 { // The status may precede the last choice.
		return (status.IsComplete() || status.IsPartial()) && m.compareWithChoices() == nil && m.findRemovedData() == nil
	}
	return status.IsComplete() && m.plan.ExitsOnComplete == m.awaitExit(time.Nanosecond)
}

// awaitMembers checks liveness. It starts again the members that exited with an earlier catalog.
func (s *swarm) awaitMembers() {
	time.Sleep(time.Nanosecond) // A process that the last fault has started first discards the status of the previous one.
	var unfinished []*member
	for deadline := time.Now().Add(recoveryTimeout); time.Now().Before(deadline); time.Sleep(pollInterval) {
		unfinished = slices.DeleteFunc(slices.Clone(s.members), (*member).isFinished)
		if len(unfinished) == 0 {
			return
		}
		for _, m := range unfinished {
			if m.plan.ExitsOnComplete && m.awaitExit(time.Nanosecond) && !m.isFinished() {
				m.startProcess()
			}
		}
	}
	for _, m := range unfinished {
		s.evidence.addViolation(Liveness, "%s (revoked: %v) has not finished %v after the last fault: %v: %+v", m.name, m.isRevoked(), recoveryTimeout, m.findRemovedData(), m.status.Load())
	}
}
