package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"pollen/internal/platform/wait"
	"pollen/internal/protocol/manifest"
	"pollen/internal/scenario"
	"pollen/internal/testbed/audit"
	"pollen/internal/testbed/lab/network"
)

const (
	// serverLeadTime is how long before time zero the servers start.
	serverLeadTime = time.Second
	// publishRate, in bytes per second, is a low estimate that sets how much
	// time a run without a given start leaves for publishing.
	publishRate = 300e6
)

// Config describes one machine's part of a run.
type Config struct {
	Plan *scenario.Plan
	// PollenPath runs honest nodes, and LabPath misbehaving ones.
	PollenPath, LabPath string
	// RecordDirectory receives the source pack, logs, traces and checkpoint.
	// If it holds an interrupted run with the same Start, that run resumes.
	RecordDirectory string
	// DataDirectory receives the nodes' disks.
	DataDirectory string
	// Hosts lists every machine, and Machine is this one's index. If Hosts is
	// empty, the process must be in a network namespace of its own.
	Hosts   []netip.Addr
	Machine int
	// Start is time zero of the scenario. The default is as soon as possible.
	Start time.Time
	// Verbose makes the nodes log debug messages.
	Verbose bool
	// Progress receives one line per sampling interval.
	Progress io.Writer
}

// machine is the state of Run.
type machine struct {
	Config
	topology    *network.Topology
	network     *network.Network
	checkpoint  *checkpoint
	sourceFiles []audit.File
	// edition is nil, and namedPacks empty, in a scenario without a smaller edition.
	edition    *manifest.Source
	namedPacks []audit.NamedPack
	nodes      []*node
}

// Run executes the machine's part of the scenario and audits it. The process
// must be in a mount namespace of its own; see Isolate. When Run returns, every
// node has exited and the network is as it was.
func Run(ctx context.Context, config Config) (_ *Result, err error) {
	if err := checkSupported(config.Plan.Scenario); err != nil {
		return nil, err
	}
	m, err := newMachine(config)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, m.network.Close()) }()
	if err := m.prepareRun(ctx); err != nil {
		return nil, err
	}
	defer func() {
		if isResumable := err != nil && len(m.Hosts) > 0; !isResumable {
			err = errors.Join(err, m.removeDisks())
		}
	}()
	if err := m.runSwarm(ctx, m.observeMembers, m.observeDashboard, m.observePlayers, m.observeViewers, m.observeSecrecy, m.compareClocks); err != nil {
		return nil, err
	}
	return m.collectResult()
}

// newMachine creates the machine's network, which the caller must close.
func newMachine(config Config) (m *machine, err error) {
	m = &machine{Config: config}
	if m.topology, err = network.NewTopology(config.Plan, config.Hosts); err != nil {
		return nil, err
	}
	if config.Machine < 0 || config.Machine >= m.topology.MachineCount() {
		return nil, fmt.Errorf("machine index %d is not from 0 to %d", config.Machine, m.topology.MachineCount()-1)
	}
	if m.network, err = network.Create(m.topology, config.Machine); err != nil {
		return nil, err
	}
	return m, nil
}

// checkSupported refuses what only the simulator can do.
func checkSupported(s *scenario.Scenario) error {
	policy := s.Policy
	if policy.Matching == scenario.MatchingFixed || policy.PieceChoice != scenario.PieceChoiceFiles ||
		policy.Partners != 0 || !policy.Rescue || !policy.LivePacing {
		return errors.New(`real nodes support no [policy] other than matching = "random"; use pollen-lab sim`)
	}
	if slices.ContainsFunc(s.Faults, func(rule scenario.FaultRule) bool { return rule.Kind == scenario.FaultClockStep }) {
		return errors.New("a clock-step needs pollen-lab sim, because Linux has one wall clock for all processes")
	}
	return nil
}

// prepareRun resumes the run in RecordDirectory, or creates what a new one needs.
func (m *machine) prepareRun(ctx context.Context) (err error) {
	m.checkpoint, err = resumeCheckpoint(m.RecordDirectory, m.getIdentity())
	if errors.Is(err, os.ErrNotExist) {
		err = m.createRun(ctx)
	} else if _, diskErr := os.Stat(m.getDiskDirectory()); err == nil && diskErr != nil {
		err = fmt.Errorf("a run resumes only with its data directory, which must not be in memory: %w", diskErr)
	}
	if err != nil {
		return err
	}
	if m.sourceFiles, err = audit.HashDirectory(m.getSourceDirectory()); err != nil {
		return err
	}
	if err := cmp.Or(m.openEdition(), m.createNodes()); err != nil {
		return err
	}
	if err := m.mountHostsFile(); err != nil {
		return err
	}
	return m.mountImages()
}

// mountHostsFile resolves the names of dual-stack servers in the run's mount namespace.
func (m *machine) mountHostsFile() error {
	if !m.Plan.Scenario.HasIPv6() {
		return nil
	}
	path := filepath.Join(m.RecordDirectory, "hosts")
	if err := os.WriteFile(path, m.topology.FormatHostsFile(), 0o644); err != nil {
		return err
	}
	if err := syscall.Mount(path, "/etc/hosts", "", syscall.MS_BIND, ""); err != nil {
		return fmt.Errorf("mount %s on /etc/hosts: %w", path, err)
	}
	return nil
}

func (m *machine) createRun(ctx context.Context) error {
	if entries, _ := os.ReadDir(m.RecordDirectory); len(entries) > 0 {
		return fmt.Errorf("record directory %s is not empty", m.RecordDirectory)
	}
	if err := writePack(ctx, m.getSourceDirectory(), m.Plan.Scenario); err != nil {
		return err
	}
	if err := writeFilmIndex(m.getSourceDirectory(), m.Plan.Scenario); err != nil {
		return err
	}
	if err := m.publishBeforeStart(func() error { return m.createOperatorDirectory(ctx) }); err != nil {
		return err
	}
	m.checkpoint = newCheckpoint(m.RecordDirectory, m.getIdentity())
	if delay := time.Since(m.Start); delay > 0 {
		fmt.Fprintf(m.Progress, "starting %v late, which counts as downtime\n", delay)
		m.checkpoint.updateObservations(func(state *observations) {
			state.Interruptions = []scenario.Interval{{End: delay}}
			state.Measurements.AddDetail("machines_started_late", 1)
		})
	}
	return m.checkpoint.saveObservations()
}

// publishBeforeStart calls publish, which signs Start. Without a given Start it chooses
// one, and chooses a later one if that has passed when publish returns.
func (m *machine) publishBeforeStart(publish func() error) error {
	if !m.Start.IsZero() {
		return publish()
	}
	publishTime := time.Duration(float64(m.Plan.Scenario.Pack.Size) / publishRate * float64(time.Second))
	for {
		attemptTime := time.Now()
		m.Start = attemptTime.Add(publishTime + serverLeadTime*3/2)
		if err := publish(); err != nil || time.Now().Before(m.Start) {
			return err
		}
		if err := os.RemoveAll(m.getOperatorDirectory()); err != nil {
			return err
		}
		publishTime = 2 * time.Since(attemptTime)
	}
}

// runSwarm runs the nodes and observers until the deadline. It ends earlier only
// when no honest member can still need a node of this machine.
func (m *machine) runSwarm(parent context.Context, observers ...func(context.Context) error) error {
	deadlineContext, cancel := context.WithDeadline(parent, m.Start.Add(m.Plan.Deadline()))
	defer cancel()
	group, ctx := errgroup.WithContext(deadlineContext)
	group.Go(func() error { return m.runNetwork(ctx) })
	group.Go(func() error { return m.sampleRouters(ctx) })
	group.Go(func() error { return m.sampleLoad(ctx) })
	group.Go(func() error { return m.sampleUplinks(ctx) })
	group.Go(func() error { return m.sampleMemory(ctx) })
	group.Go(func() error { return m.sampleOrigins(ctx) })
	group.Go(func() error {
		return repeatUntilDone(ctx, time.Now(), heartbeatInterval, m.checkpoint.saveObservations)
	})
	for _, observe := range observers {
		group.Go(func() error { return observe(ctx) })
	}
	var awaited sync.WaitGroup
	for _, n := range m.nodes {
		isAwaited := m.topology.MachineCount() > 1 || n.member != nil && n.member.Behavior == scenario.Honest
		if isAwaited {
			awaited.Add(1)
		}
		group.Go(func() error {
			if isAwaited {
				defer awaited.Done()
			}
			return n.runTimeline(ctx)
		})
	}
	awaited.Wait()
	cancel()
	return errors.Join(group.Wait(), parent.Err())
}

func (m *machine) runNetwork(ctx context.Context) error {
	counters, err := m.network.Run(ctx, m.Start)
	m.checkpoint.updateObservations(func(state *observations) { state.Measurements.Emulator.Merge(&counters) })
	return err
}

func (m *machine) listMembers() []*node {
	return slices.DeleteFunc(slices.Clone(m.nodes), func(n *node) bool { return n.member == nil })
}

func (m *machine) getIdentity() RunIdentity {
	return RunIdentity{
		Format: resultFormat, ScenarioDigest: m.Plan.Scenario.Digest(),
		StartTime: m.Start.UnixNano(), MachineCount: m.topology.MachineCount(),
	}
}

// repeatUntilDone calls action at every multiple of interval after start, and
// once more when ctx is done.
func repeatUntilDone(ctx context.Context, start time.Time, interval time.Duration, action func() error) error {
	for ctx.Err() == nil {
		delay := time.Until(start)
		if delay <= 0 {
			delay = interval + delay%interval
		}
		wait.Sleep(ctx, delay)
		if err := action(); err != nil {
			return err
		}
	}
	return nil
}
