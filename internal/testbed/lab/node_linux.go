package lab

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"pollen/internal/scenario"
	"pollen/internal/testbed/lab/network"
)

const (
	logFileName = "log"
	// logTailSize is how much of a log the report of a failure quotes, in bytes.
	logTailSize = 300
	// restartDelay follows an exit that no fault caused.
	restartDelay    = 2 * time.Second
	shutdownTimeout = 10 * time.Second
)

// node supervises the successive processes of one member or server. Only the
// goroutine in runTimeline changes it.
type node struct {
	machine *machine
	id      scenario.Node
	name    string
	member  *scenario.Member // nil for a server
	arrival time.Duration
	faults  []scenario.Fault
	// arguments is the command line, program included.
	arguments []string
	// disk holds everything that the node stores, and is subject to faults.
	// recordDirectory holds its log and trace, and is not.
	disk, recordDirectory string

	// process is nil while the node is down. The sampler reads it too.
	process atomic.Pointer[os.Process]
	exit    chan *os.ProcessState // receives the result of process; nil while the node is down
	// isPaused and isStopped say that a fault is in progress.
	isPaused, isStopped bool

	// verifiedProcess is the last process whose report of completion was checked.
	// It belongs to observeMembers.
	verifiedProcess *os.Process
	// runQueueTime is the last sample of sampledProcess. Both belong to sampleMemory.
	sampledProcess *os.Process
	runQueueTime   time.Duration
}

// runTimeline executes the node's timeline until the node leaves or ctx is done.
func (n *node) runTimeline(ctx context.Context) error {
	if n.machine.checkpoint.getNode(n.name).HasLeft {
		return nil
	}
	defer n.stopProcess(syscall.SIGKILL)
	for steps := n.listSteps(); ctx.Err() == nil; {
		var due <-chan time.Time
		if len(steps) > 0 {
			due = time.After(steps[0].time - time.Since(n.machine.Start))
		}
		select {
		case <-ctx.Done():
		case <-due:
			if err := steps[0].action(); err != nil {
				return fmt.Errorf("%s at %v: %w", n.name, steps[0].time, err)
			}
			steps = steps[1:]
		case state := <-n.exit:
			n.exit = nil
			if state.Success() && (n.member != nil || n.id.Role == network.RoleFeed) {
				return n.recordDeparture()
			}
			n.reportExit(state)
			steps = insertStep(steps, step{time.Since(n.machine.Start) + restartDelay, n.restartAfterFailure})
		}
	}
	return nil
}

func (n *node) startProcess() error {
	n.isStopped = false
	log, err := os.OpenFile(filepath.Join(n.recordDirectory, logFileName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(n.arguments[0], n.arguments[1:]...)
	command.Stdout, command.Stderr = log, log
	// In its own process group, the node does not receive the terminal's Ctrl-C.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if err := n.startCommand(command); err != nil {
		return err
	}
	exit := make(chan *os.ProcessState, 1)
	n.process.Store(command.Process)
	n.exit = exit
	go func() {
		_ = command.Wait() // ProcessState has the result
		n.process.Store(nil)
		n.machine.checkpoint.updateNode(n.name, func(observed *nodeObservations) {
			observed.Usage.CPU += command.ProcessState.UserTime() + command.ProcessState.SystemTime()
		})
		exit <- command.ProcessState
	}()
	return nil
}

func (n *node) startCommand(command *exec.Cmd) error {
	if delay := time.Duration(n.machine.Plan.Scenario.Disk.FlushDelay); delay > 0 && n.member != nil {
		return startWithFlushDelay(command, delay)
	}
	return command.Start()
}

// restartAfterFailure does nothing if a fault has stopped or restarted the
// node since the failure.
func (n *node) restartAfterFailure() error {
	if n.isStopped || n.exit != nil {
		return nil
	}
	return n.startProcess()
}

// stopProcess sends signal and waits for the exit, with SIGKILL after shutdownTimeout.
func (n *node) stopProcess(signal syscall.Signal) {
	n.isStopped = true
	for n.exit != nil {
		n.sendSignal(signal)
		select {
		case <-n.exit:
			n.exit = nil
		case <-time.After(shutdownTimeout):
			signal = syscall.SIGKILL
		}
	}
}

func (n *node) sendSignal(signal syscall.Signal) {
	if process := n.process.Load(); process != nil {
		_ = process.Signal(signal) // fails only if the process has just exited
	}
}

// recordDeparture hashes a member's output. A correct one is deleted to free
// its space; a wrong one stays for the audit.
func (n *node) recordDeparture() error {
	m := n.machine
	isVerified := n.member != nil && n.describeMember().CompareOutput(m.sourceFiles) == nil
	m.checkpoint.updateNode(n.name, func(observed *nodeObservations) { observed.HasLeft, observed.IsVerified = true, isVerified })
	if err := m.checkpoint.saveObservations(); err != nil || !isVerified {
		return err
	}
	return n.wipeDisk()
}

// reportExit records an exit that no fault caused as a violation.
func (n *node) reportExit(exit *os.ProcessState) {
	log, _ := os.ReadFile(filepath.Join(n.recordDirectory, logFileName)) // the excerpt is optional
	start := max(strings.LastIndex(string(log), "panic: "), strings.LastIndex(string(log), "fatal error: "))
	if start < 0 {
		start = max(0, len(log)-logTailSize)
	}
	description := fmt.Sprintf("unexpected exit: %s: %v: %q", n.name, exit, log[start:min(len(log), start+logTailSize)])
	fmt.Fprintln(n.machine.Progress, description)
	n.machine.checkpoint.updateObservations(func(state *observations) { state.Measurements.AddViolation(description) })
}
