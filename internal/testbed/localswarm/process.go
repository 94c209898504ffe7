package localswarm

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"pollen/internal/transport/proxy"
)

const stopTimeout = 10 * time.Second

// Process is one running or finished pollen command.
type Process struct {
	name    string
	logPath string
	command *exec.Cmd
	done    chan struct{}
	err     error // valid once done is closed
}

// Start runs the swarm's executable with arguments. Its output is appended to
// the log called name.
func (s *Swarm) Start(name string, arguments ...string) (*Process, error) {
	process := &Process{
		name:    name,
		logPath: filepath.Join(s.directory, name+".log"),
		command: exec.Command(s.executable, arguments...),
		done:    make(chan struct{}),
	}
	log, err := os.OpenFile(process.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	process.command.Stdout, process.command.Stderr = log, log
	if slices.Contains(arguments, "join") { // Without these variables it writes nothing to the user's profile.
		process.command.Env = append(os.Environ(), "HOME=", "XDG_CONFIG_HOME=", "AppData=", "XDG_CACHE_HOME=", "LocalAppData=", proxy.DisablingVariable)
	}
	process.command.SysProcAttr = newProcessAttributes()
	if err := process.command.Start(); err != nil {
		return nil, fmt.Errorf("start %s: %w", name, err)
	}
	go func() {
		process.err = process.command.Wait()
		close(process.done)
	}()
	s.processes = append(s.processes, process)
	return process, nil
}

// HasExited reports whether the process has ended.
func (p *Process) HasExited() bool {
	select {
	case <-p.done:
		return true
	default:
		return false
	}
}

// Err returns nil unless the process has failed. The error includes its log's end.
func (p *Process) Err() error {
	if !p.HasExited() || p.err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w\n%s", p.name, p.err, p.ReadLogTail())
}

// ReadLog returns the process's output.
func (p *Process) ReadLog() string {
	log, err := os.ReadFile(p.logPath)
	if err != nil {
		return err.Error()
	}
	return string(log)
}

// ReadLogTail returns the last lines of the process's output.
func (p *Process) ReadLogTail() string {
	const lineCount = 8
	lines := strings.Split(strings.TrimSpace(p.ReadLog()), "\n")
	return strings.Join(lines[max(0, len(lines)-lineCount):], "\n")
}

// Kill ends the process as a crash would, and waits for it.
func (p *Process) Kill() {
	_ = p.command.Process.Kill() // fails only if it has already ended
	<-p.done
}

// Stop interrupts the process and waits for it. It falls back to Kill after a
// timeout, and on Windows, which cannot send an interrupt.
func (p *Process) Stop() {
	if p.command.Process.Signal(os.Interrupt) == nil {
		select {
		case <-p.done:
		case <-time.After(stopTimeout):
		}
	}
	p.Kill()
}

// SendSignal sends signal to the process and does not wait for its effect.
func (p *Process) SendSignal(signal os.Signal) error { return p.command.Process.Signal(signal) }
