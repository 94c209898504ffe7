package systemsim

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"pollen/internal/operator/roster"
	"pollen/internal/peer"
	"pollen/internal/peer/playback"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/host"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/completion"
	"pollen/internal/protocol/edition"
	"pollen/internal/protocol/identity"
	"pollen/internal/testbed/audit"
)

const pollInterval = 250 * time.Millisecond

// member is a machine that runs a peer.
type member struct {
	*machine
	invitation *identity.Invitation
	player     *player                   // nil without a stream
	installer  *installer                // nil without Plan.Update
	node       atomic.Pointer[peer.Peer] // nil unless it runs
	// status is the last one of the current process, or nil.
	status             atomic.Pointer[peer.Status]
	hasExitedAsRevoked atomic.Bool
	mayBeReplaced      atomic.Bool // while two of its devices run

	isJuror, wasJuror atomic.Bool          // of the audience of juryPack
	partialFiles      []audit.PartialFile  // guarded by swarm.operatorMutex
	juryAbsences      []audit.GroupAbsence // guarded by swarm.operatorMutex

	own        ownFiles
	playedFile playback.File // owned by playFiles

	// These belong to the goroutine that starts the processes.
	locationIndex   int  // into listOutputDirectories
	hasCopiedOutput bool // since the last stopForRelocation
	idleRuns        []idleRun
	choices         []choice
	restarts        []lossRestart // for each of diskFaults
}

func (s *swarm) addMembers() error {
	numbers, err := roster.AddMembers(s.operator, len(s.plan.Members)+s.plan.AbsentMemberCount)
	if err != nil {
		return err
	}
	authority, err := s.operator.LoadAuthority()
	if err != nil {
		return err
	}
	for index, number := range numbers[:len(s.plan.Members)] {
		added := &member{
			machine:    s.addMachine(memberRole, int(number), s.plan.Members[index], nil),
			invitation: authority.Invite(number, s.operator.Catalog().Coordinators),
		}
		added.runNode, added.traceDirectory = added.runPeer, audit.MemberDirectory(s.directory, number)
		if added.plan.HasStateOnDrive && !added.plan.HasSeparateState {
			added.locationIndex = len(listOutputDirectories()) - 1
		}
		if s.plan.Update != nil {
			added.addInstaller()
		}
		s.members = append(s.members, added)
	}
	return nil
}

// runPeer starts another peer after the loss of the state directory, as "pollen join" does. Only a drive may cause that loss.
func (m *member) runPeer(ctx context.Context, nodeHost host.Host) error {
	nodeHost.FileSystem = m.trackMovedOwnFiles(nodeHost.FileSystem)
	err := m.runPeerOnce(ctx, nodeHost, false)
	for m.plan.HasStateOnDrive && errors.Is(err, peer.ErrStateLost) {
		err = m.runPeerOnce(ctx, nodeHost, true)
	}
	return err
}

func (m *member) runPeerOnce(ctx context.Context, nodeHost host.Host, isResumed bool) error {
	m.status.Store(nil)
	m.hasExitedAsRevoked.Store(false)
	unmountCount := m.drive.unmountCount.Load()
	startVersion := m.swarm.findNewestVersion("", publicPack)
	var hours completion.Hours
	if m.plan.IsAlwaysOn {
		if err := hours.Set("always"); err != nil {
			return err
		}
	}
	if later := time.Now().Add(completion.Day / 2); m.plan.StatesFalseHours {
		if err := hours.Set(later.Format("15:00-15:") + "30"); err != nil {
			return err
		}
	}
	var editionChoice *edition.Choice
	if m.plan.EditionChoice != edition.ChoiceAuto {
		editionChoice = &m.plan.EditionChoice
	}
	node, err := peer.NewWithRetry(ctx, m.installer.configurePeer(peer.Config{
		Invitation: m.invitation, OutputDirectory: m.getOutputDirectory(), StateDirectory: m.getStateDirectory(), EditionChoice: editionChoice, UploadLimit: m.plan.UploadLimit,
		OnlineHours: hours, DeclinesDonation: m.plan.DeclinesDonation, ExitOnComplete: m.plan.ExitsOnComplete, TraceDirectory: m.traceDirectory, Host: nodeHost, Logger: m.logger,
		IsResumed: isResumed,
	}))
	if err != nil && ctx.Err() != nil {
		return nil // It was stopped while it waited for disk space.
	} else if err != nil {
		return err
	}
	pollContext, stopPolling := context.WithCancel(ctx)
	var poller sync.WaitGroup
	inspectedFS := mountFS{m.sharedDisk.Load(), &m.drive} // The checks read what a failing drive stores.
	if m.swarm.plan.OpensLibrary {
		poller.Go(func() { m.browseLibrary(pollContext, node) })
	}
	poller.Go(func() {
		for revocations := (&revocationCheck{}); wait.Sleep(pollContext, pollInterval); {
			m.checkStatus(node, inspectedFS, startVersion)
			m.checkRevocations(node, revocations)
			m.followAdvice(node, m.status.Load())
		}
	})
	if m.player != nil {
		defer wait.StartTask(context.WithoutCancel(ctx), func(ctx context.Context) { m.player.playStream(ctx, node.Player()) })()
	}
	if m.swarm.plan.PlaysFiles {
		poller.Go(func() { m.playFiles(pollContext, node) })
	}
	m.node.Store(node)
	err = node.Run(ctx)
	m.node.Store(nil)
	stopPolling()
	poller.Wait()
	m.checkStatus(node, inspectedFS, startVersion)
	if m.isExpectedReplacement(err) {
		return nil
	}
	if m.isExpectedRevocation(err) {
		m.hasExitedAsRevoked.Store(true)
		return nil
	}
	hasLostState := m.plan.HasStateOnDrive && m.drive.unmountCount.Load() != unmountCount
	if (disk.IsFull(err) || hasLostState && disk.IsMediumError(err)) && (ctx.Err() != nil || m.plan.ExitsOnComplete) {
		return nil // An intended exit reports that its last writes failed.
	}
	return err
}

func (m *member) isRevoked() bool { return m.swarm.operator.Catalog().IsRevoked(m.invitation.Member) }

func (m *member) isExpectedRevocation(err error) bool {
	return errors.Is(err, peer.ErrRevoked) && m.isRevoked()
}
