// Package systemsim runs unmodified peers, origins and coordinators in one process, on a
// simulated network, disk and clock, and checks each history with the audit.
//
// A seed determines the swarm and the fault schedule. The nodes' state and output are on
// simulated disks. The operator directory and the source files, which nodes only read,
// and the traces are real files. docs/testing/histories.md describes the checks and replay.
package systemsim

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pollen/internal/operator"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/platform/wait"
	"pollen/internal/testbed/audit"
	"pollen/internal/testbed/simnet"
)

// Liveness is the rule that no process fails or hangs, and that every member completes once faults end.
const Liveness audit.Rule = "liveness"

const (
	domain                    = ".test"
	stateDirectory            = "/state"
	coordinatorStateDirectory = stateDirectory + "/coordinator"
	// recoveryTimeout is the time from the end of the last fault by which every member must be complete.
	recoveryTimeout = 10 * time.Minute
)

// Result is the outcome of one history.
type Result struct {
	audit.Result
	// RecoveryTime is the simulated time from the end of the last fault until every member was complete.
	RecoveryTime time.Duration
	Playback     Playback
	// MaxRouterEntryCount is the most entries that a member created in its router in one window.
	MaxRouterEntryCount int
	// MaxTotalShare is the highest share of an egress total that the servers sent.
	MaxTotalShare float64
	// HiddenLossCount is the number of wipes and rollbacks that the plan kept a coordinator
	// from proving at the member's next start. Only those can force a residual excess.
	HiddenLossCount int
	// TraceDigest is equal for two runs only if all members had the same events at the same times.
	TraceDigest string
}

// swarm is the state of one history.
type swarm struct {
	plan         Plan
	directory    string
	start, end   time.Time // end is when the processes begin to be stopped
	logger       *slog.Logger
	network      *simnet.Network
	machines     []*machine
	members      []*member
	servers      []*serverMachine // the first origin first
	total        total
	egress       []*audit.Origin // guarded by the network until it is closed
	serverEgress *audit.Origin   // the sum over all origins and coordinators
	evidence     evidence
	feed         *machine     // nil without a stream, like encoders
	encoders     []*encoder   // the feed's first
	endCount     atomic.Int64 // of the operator's requests to end the stream
	playback     Playback
	served       servedContents

	// operatorHost is nil while the servers read the operator's own directory.
	operatorHost *simnet.Host

	operatorMutex sync.Mutex
	operator      *operator.Directory
	publications  []publication        // the first is version 1
	versions      []fileSet            // the files of all packs after each publication, by their paths in the output
	packVersions  map[string][]fileSet // the versions of each pack, which only corrections use
	fixedDeadline time.Time            // unless it is zero, that of every further version
	takedowns     []signedTakedown
	revocations   atomic.Pointer[[]revocation]
	embargoes     embargoState
	releases      releaseState
}

// Run executes plan and checks the history. It must be called in a testing/synctest bubble,
// whose end detects leaked goroutines. directory must be empty, and receives the traces.
func Run(plan Plan, directory string, logger *slog.Logger) (Result, error) {
	s, err := newSwarm(plan, directory, logger)
	if err == nil && plan.hasFault(Reweighting) {
		err = s.separateServers()
	}
	if err != nil {
		return Result{}, err
	}
	recoveryTime := s.runHistory()
	playback, routerEntryCount, totalShare := s.checkPlayers(), s.checkRouterEntries(), s.total.checkAtEnd()
	s.checkKeyTimes()
	result, err := s.auditHistory()
	result.Playback, result.RecoveryTime, result.MaxRouterEntryCount, result.MaxTotalShare = playback, recoveryTime, routerEntryCount, totalShare
	return result, err
}

func newSwarm(plan Plan, directory string, logger *slog.Logger) (s *swarm, err error) {
	time.Sleep(time.Until(time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC))) // A bubble begins in 2000, before any live epoch.
	s = &swarm{plan: plan, directory: directory, start: time.Now(), logger: logger, network: simnet.New(plan.Seed)}
	s.total.swarm, s.packVersions = s, map[string][]fileSet{}
	s.embargoes.releaseTimes = map[uint64]time.Time{}
	s.releases.builds = map[string][]publishedBuild{}
	s.addServers()
	options := operator.InitOptions{Budget: fmt.Sprint(plan.Budget, "B/s"), UnevenSwapsPercent: plan.UnevenSwapsPercent}
	options.VolatileFileSystem = disktest.New() // Processes with one seed draw the same names of markers.
	options.Origins, options.Coordinators = s.listServerAddresses()
	if s.operator, err = operator.Init(filepath.Join(directory, "operator"), options); err == nil {
		err = s.addMembers()
	}
	if err != nil {
		s.network.Close()
		return nil, err
	}
	s.publishVersion("", plan.drawFiles())
	if plan.Stream != nil {
		s.addFeed()
	}
	return s, nil
}

// findMachine returns nil for an unknown name.
func (s *swarm) findMachine(name string) *machine {
	if index := slices.IndexFunc(s.machines, func(m *machine) bool { return m.name == name }); index >= 0 {
		return s.machines[index]
	}
	return nil
}

// findMember returns nil if target is not the machine of a member.
func (s *swarm) findMember(target *machine) *member {
	if target.role != memberRole {
		return nil
	}
	return s.members[target.number-1]
}

// runHistory runs the schedule, waits for the members, and stops every process and the network.
func (s *swarm) runHistory() (recoveryTime time.Duration) {
	stopOperator := func() {}
	if s.plan.EgressLimit > 0 {
		s.total.changeLimit(s.operator.Apply, func(int64) int64 { return s.plan.EgressLimit })
		stopOperator = wait.StartTask(context.Background(), s.total.respondToStops)
	}
	stopOutsider := wait.StartTask(context.Background(), s.runOutsider)
	s.runSchedule()
	s.withdrawTakenDownFiles()
	s.embargoes.tasks.Wait()
	faultsEnded := time.Now()
	if s.feed != nil {
		s.total.liftLimit()
		s.finishStream()
	}
	if s.plan.Update != nil {
		s.finishUpdates()
	}
	s.awaitMembers()
	if s.plan.hasFault(BulkRevocation) {
		s.revokeDuringOutage()
	}
	s.end = time.Now()
	stopOperator()
	stopOutsider()
	for _, m := range slices.Backward(s.machines) {
		m.stopProcess()
	}
	s.network.Close()
	return s.end.Sub(faultsEnded)
}
