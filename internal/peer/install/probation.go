package install

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"pollen/internal/platform/buildversion"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/release"
)

// A trial has no network. So the former build stays as the parent of an accepted one, and returns if that crashes or
// reaches no coordinator. The failure is recorded only once the former build has then reached one, since an outage is none.
// An outage that ends with the rollback looks the same, so the lack of a coordinator counts only when it repeats.
//
// These variables and exit codes are part of the contract between builds.
const (
	// probationVariable has the parent's process ID and the child's version. The child stops when its standard input ends.
	probationVariable = "POLLEN_PROBATION"
	// suspectVariable has the version that was rolled back, and the cause if that is to be recorded.
	suspectVariable = "POLLEN_SUSPECT"
	// unreachedVariable has the last version that was rolled back for lack of a coordinator. It stays set through restarts.
	unreachedVariable = "POLLEN_UNREACHED"
	// PageTokenVariable has the token of a restarted build's page, and RollbackTokenVariable those of the builds
	// which can return after a probation, the parent's first, separated by spaces. Other users cannot read them.
	PageTokenVariable     = "POLLEN_PAGE_TOKEN"
	RollbackTokenVariable = "POLLEN_ROLLBACK_PAGE_TOKEN"
	// ExitNotAtFault replaces the exit code 1 of a child whose error says nothing about its build.
	ExitNotAtFault = 3
	// exitNoCoordinator is the exit code of a child that has had no coordinator for contactTimeout.
	exitNoCoordinator = 4
	exitInterrupted   = 130
)

const (
	// probationPeriod is how long after its start a crash of the accepted build is rolled back.
	probationPeriod = 5 * time.Minute
	// probationPollCount is probationPeriod in polls, which omit the time in which no peer runs.
	probationPollCount = int(probationPeriod / defaultPollInterval)
	contactTimeout     = 3 * time.Minute
	// lastAttemptLead is how long before contactTimeout the member dials again, because its retry delay may exceed that.
	lastAttemptLead = 20 * time.Second
	// controlTimeout is how long the former build has to reach a coordinator. After a longer time, an outage may have ended.
	controlTimeout = time.Minute
	// minContactCount is the number of consecutive polls with a coordinator that show a working build.
	minContactCount = 3
	// interruptDelay is how long a child may ignore the end of its standard input, as builds before the probation do.
	// It exceeds an orderly stop, which a second signal would abort in those builds.
	interruptDelay = 5 * time.Second
)

// firstRun is what a restart has left to decide. The zero value has nothing.
type firstRun struct {
	isOnProbation bool
	// suspect, unless empty, was rolled back. If suspectCause is empty, it gets another probation.
	suspect      buildversion.Version
	suspectCause string
	startTime    time.Time
}

// HasParent reports whether a former build has started this process, and waits for it.
func HasParent() bool {
	return strings.HasPrefix(os.Getenv(probationVariable), fmt.Sprint(os.Getppid(), " "))
}

// FollowParent returns a context that also ends when the former build asks this process to stop.
func FollowParent(ctx context.Context) context.Context {
	if !HasParent() {
		return ctx
	}
	ctx, cancel := context.WithCancel(ctx)
	go func() { // It ends with the process.
		_, _ = io.Copy(io.Discard, os.Stdin)
		cancel()
	}()
	return ctx
}

func takeFirstRun(running buildversion.Version) firstRun {
	defer os.Unsetenv(suspectVariable)
	suspect, cause, _ := strings.Cut(os.Getenv(suspectVariable), " ")
	isOnProbation := suspect == "" && os.Getenv(probationVariable) == fmt.Sprint(os.Getppid(), " ", running)
	return firstRun{isOnProbation: isOnProbation, suspect: buildversion.Version(suspect), suspectCause: cause}
}

func (i *Installer) startFirstRun(run firstRun) {
	i.changeState(func(s *state) {
		if s.firstRun, s.startTime = run, time.Now(); run.suspect != "" {
			s.retryTime = s.startTime.Add(retryDelay)
		}
	})
}

// IsDistrusted reports whether version has failed its first start, or has just been rolled back.
func (i *Installer) IsDistrusted(version buildversion.Version) bool {
	current := i.getState()
	return current.isRejected(version) || version != "" && current.suspect == version
}

// IsOnProbation reports whether the running build is rolled back unless it reaches a coordinator.
func (i *Installer) IsOnProbation() bool { return i.getState().isOnProbation }

// judgeFirstRun takes the number of polls since member has started, and of the last consecutive ones at which it has had
// a coordinator. Only polls measure contactTimeout, because no peer dials while its drive is absent or the computer sleeps.
// It returns true unless it has ended the process.
func (i *Installer) judgeFirstRun(member Member, pollCount, contactCount int) bool {
	switch current := i.getState(); {
	case !current.isOnProbation && current.suspect == "":
		if pollCount > 0 && pollCount%probationPollCount == 0 {
			i.removeFormerBuild(i.config.Program.Version) // Until then a crash is rolled back, also after a restart.
		}
	case current.isOnProbation && i.hasReachedCoordinator():
		i.endFirstRun()
	case contactCount >= minContactCount:
		if current.isOnProbation {
			i.recordContact()
		} else if current.suspectCause == "" {
			i.changeState(func(s *state) { s.retryTime = time.Time{} })
		} else if measureAge(current.startTime) < controlTimeout {
			err := i.recordFailure(current.suspect, current.suspectCause)
			i.changeState(func(s *state) { s.retryTime = time.Time{} })
			i.config.Logger.Warn("the new build has failed with a network, so this one stays", "version", current.suspect, "cause", current.suspectCause, "record_error", err)
		}
		i.endFirstRun()
	case current.isOnProbation && pollCount == int((contactTimeout-lastAttemptLead)/i.pollInterval):
		member.RetryRegistration()
	case current.isOnProbation && time.Duration(pollCount)*i.pollInterval > contactTimeout && contactCount == 0 && !member.HasPlayer():
		i.exitProcess(exitNoCoordinator) // The member may hang, and its state survives a kill.
		return false
	}
	return true
}

func (i *Installer) endFirstRun() { i.changeState(func(s *state) { s.firstRun = firstRun{} }) }

// ResumeProbation returns nil at once, unless the running build's probation was interrupted before it had run for probationPeriod.
// It then continues as the parent of that build, and returns only after a failure. The build gets no standard input,
// so variables must pass on what this process has read from a stream.
func (i *Installer) ResumeProbation(ctx context.Context, variables ...string) error {
	running := program{i.programPath, i.config.Program.Version}
	isProgramLocked := i.locksRunningProgram && i.runningPath == i.programPath
	if !i.canUpdate() || HasParent() || isProgramLocked || i.checkOwner(getUpdateDirectory(i.programPath)) != nil {
		return nil
	}
	// The child deletes the file, which Windows refuses while it is open.
	content, err := disk.ReadFile(i.fileSystem, i.getFormerPath(running.version), release.MaxProgramSize)
	if err != nil {
		return nil
	}
	i.formerFile = bytes.NewReader(content)
	return i.runOnProbation(ctx, running, variables)
}

// runOnProbation exits like the accepted build, or continues as the former one after a rollback. It returns only after a failure.
// variables are for the accepted build alone.
func (i *Installer) runOnProbation(ctx context.Context, accepted program, variables []string) error {
	command := exec.CommandContext(ctx, accepted.path, os.Args[1:]...)
	rollbackTokens := cmp.Or(os.Getenv(RollbackTokenVariable), rand.Text())
	command.Env = slices.Concat(os.Environ(), variables, []string{
		fmt.Sprint(probationVariable, "=", os.Getpid(), " ", accepted.version), RollbackTokenVariable + "=" + rollbackTokens,
	})
	if !isDetached(i.config.Program) {
		command.Stdout, command.Stderr = os.Stdout, os.Stderr
	}
	stdin, err := command.StdinPipe()
	if err != nil {
		return err
	}
	command.Cancel = func() error {
		// Signal fails after the child's exit, and on Windows, whose console signals every process.
		time.AfterFunc(interruptDelay, func() { _ = command.Process.Signal(os.Interrupt) })
		return stdin.Close()
	}
	debug.FreeOSMemory()
	startTime := time.Now()
	if err := runBoundProcess(command, isDetached(i.config.Program)); command.ProcessState == nil {
		return err
	}
	exitCode := command.ProcessState.ExitCode()
	// A start by the member can fail for its arguments, or for another process. A restart repeats one that has worked.
	isOwnError := exitCode == 1 && accepted.version == i.config.Program.Version && !ReadStart().IsRestart
	if cause := explainExit(exitCode, time.Since(startTime)); cause != "" && !isOwnError && ctx.Err() == nil {
		i.config.Logger.Warn("returning to the former build", "version", accepted.version, "cause", cause)
		// syscall.Exec would pass both values of a repeated variable. These calls fail only for an invalid name.
		ownToken, earlierTokens, _ := strings.Cut(rollbackTokens, " ")
		_, _ = os.Setenv(PageTokenVariable, ownToken), os.Setenv(RollbackTokenVariable, earlierTokens)
		if exitCode == exitNoCoordinator && os.Getenv(unreachedVariable) != string(accepted.version) {
			cause, _ = "", os.Setenv(unreachedVariable, string(accepted.version))
		}
		path, err := i.rollBack(ctx, accepted)
		switch {
		case ctx.Err() != nil:
		case err == nil:
			return i.executeProgram(path, buildRestartEnvironment(fmt.Sprint(suspectVariable, "=", accepted.version, " ", cause)))
		default:
			i.config.Logger.Warn("the former build cannot return, so the new one starts again", "error", err)
			return i.executeProgram(i.getState().accepted.path, buildRestartEnvironment())
		}
	}
	if exitCode < 0 || exitCode == exitNoCoordinator || exitCode == ExitNotAtFault && !HasParent() {
		exitCode = 1
	}
	i.exitProcess(exitCode)
	return nil
}

// explainExit returns "" for an exit that is no failure of the probation. exitCode is negative after a signal, such as a kill.
func explainExit(exitCode int, runTime time.Duration) (cause string) {
	switch {
	case exitCode == exitNoCoordinator:
		return fmt.Sprintf("it reached no coordinator within %v", contactTimeout)
	case exitCode <= 0 || exitCode == ExitNotAtFault || exitCode == exitInterrupted || runTime > probationPeriod:
		return ""
	}
	return fmt.Sprintf("exit status %d after %v with a network", exitCode, runTime.Round(time.Second))
}

// rollBack makes the program start the former build again, and returns the path that does.
func (i *Installer) rollBack(ctx context.Context, failed program) (path string, err error) {
	unlock, err := i.awaitDirectoryLock(ctx)
	if err != nil {
		return "", err
	}
	defer unlock()
	defer func() {
		// After a failure, a later start tries again. On Windows every restart would, without end.
		if err == nil || i.locksRunningProgram && ctx.Err() == nil {
			i.removeFormerBuild(failed.version)
		}
	}()
	i.forgetProgramInfo()
	i.refreshState(ctx)
	if installed := i.getState().accepted.version; failed.version.IsOlderThan(installed) {
		return "", fmt.Errorf("version %s has replaced it meanwhile", installed)
	}
	isSideBySide := i.locksRunningProgram && failed.path != i.programPath
	formerVersion := i.config.Program.Version
	switch _, copyErr := i.fileSystem.Lstat(i.getFormerPath(failed.version)); {
	case isSideBySide:
		path = i.runningPath
	case copyErr == nil && !i.locksRunningProgram: // It needs no space. Another member may have made it, from another version.
		path, formerVersion = i.getFormerPath(failed.version), failed.version
	case i.formerFile == nil:
		return "", errors.New("its file is unreadable")
	default:
		path = i.getStagedPath()
		defer i.removeStagedFile()
		err = i.writeProgramFile(path, io.NewSectionReader(i.formerFile, 0, math.MaxInt64))
	}
	if err == nil && formerVersion == failed.version { // The file is not the running build.
		formerVersion, err = i.queryVersion(ctx, path)
	}
	if err == nil { // It fails if the newer build has converted the state.
		err = i.runTrial(ctx, path, formerVersion)
	}
	if err != nil {
		return "", err
	}
	if i.locksRunningProgram { // The program would start that file again. This process may run from it, so only a rename works.
		sideBySidePath := getSideBySidePath(i.programPath, failed.version)
		if err = i.fileSystem.Rename(sideBySidePath, filepath.Join(filepath.Dir(sideBySidePath), rejectedFileName)); errors.Is(err, os.ErrNotExist) {
			err = nil
		}
	}
	if err == nil && !isSideBySide {
		path, err = i.programPath, i.fileSystem.Rename(path, i.programPath)
	}
	if err == nil {
		_ = i.fileSystem.SyncDirectory(filepath.Dir(failed.path)) // Either build may start after a loss of power.
	}
	return path, err
}
