// Package install replaces a member's program with a newer build.
//
// A build is staged beside the program, makes its first start as a trial that changes nothing, and is then
// accepted or rejected. An accepted build then has a probation. These invariants hold after a kill or a loss of power at any point:
//
//   - The program's path has a whole build that is either the installed one or has passed a trial.
//     The path changes only by one rename of a synced file. It returns to an older version only if the newer one has
//     failed its probation, and the older one passes a trial on the state that this has left.
//   - A build that is not accepted has neither written nor sent anything, so a rejection restores nothing.
//   - A recorded failure is permanent. An interrupted trial is no failure.
//
// Several processes may share one program. An Installer is safe for concurrent use.
package install

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"pollen/internal/platform/buildversion"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/release"
)

// Config configures an Installer. Only Program and Logger are required.
type Config struct {
	Program release.Program
	// Packager names what installs this build instead, such as "debian". It is declared at build time.
	Packager string
	// ProfileDirectory, if set, gets a copy of each record, for the member's other copies of the program.
	ProfileDirectory string
	Logger           *slog.Logger
}

// Installer updates the program of one process. The zero value never does.
type Installer struct {
	config Config
	machine

	// directoryMutex serializes the users of the directory's lock within this process.
	directoryMutex sync.Mutex
	refreshMutex   sync.Mutex // guards programInfo
	programInfo    disk.Info  // as of the last query of the program's version

	mutex sync.Mutex
	state
}

// machine is what tests replace.
type machine struct {
	fileSystem disk.FS
	// programPath is the file that the member starts, and runningPath one that starts the running build.
	programPath, runningPath string
	// locksRunningProgram means that the system refuses to replace a file from which a process runs.
	locksRunningProgram bool
	queryVersion        func(ctx context.Context, path string) (buildversion.Version, error)
	runTrial            func(ctx context.Context, path string, expected buildversion.Version) error
	checkOwner          func(directory string) error
	checkProgram        func(path string) error
	// formerFile reads the build to which a rollback returns: the running one, except in ResumeProbation. It is nil where locksRunningProgram.
	formerFile   io.ReaderAt
	exitProcess  func(code int)
	pollInterval time.Duration
}

type state struct {
	records
	isUnwritable bool
	// staged is known to this process only, so that a restart needs the coordinator's permit again.
	staged *release.Build
	// permitTime is when a coordinator last permitted staged.
	permitTime time.Time
	// accepted is the newest build that the program's path starts.
	accepted program
	activity Activity
	problem  error // of the last attempt at a trial, if it was not the build's fault
	// retryTime is the earliest start of the next trial, and playTime the last at which something was playing.
	retryTime, playTime time.Time
	firstRun
}

// program is an executable file.
type program struct {
	path    string
	version buildversion.Version
}

// Open returns the Installer of this process. It leaves no file behind.
func Open(config Config) (*Installer, error) {
	executable, err := findExecutable()
	if err != nil {
		return nil, fmt.Errorf("find the running program: %w", err)
	}
	i := newInstaller(config, newMachine(executable, findTrustedOwners(executable)))
	if i.canUpdate() && !i.locksRunningProgram {
		if file, err := os.Open(i.runningPath); err == nil { // It is closed with the process. Without it there is no rollback.
			i.formerFile = file
		}
	}
	i.startFirstRun(takeFirstRun(config.Program.Version))
	return i, nil
}

// newMachine runs no file but the running one unless owners admits it.
func newMachine(executable string, owners trustedOwners) machine {
	checkProgram := func(path string) error {
		if path == runningProgramLink {
			return nil
		}
		return owners.checkProgram(findProgramPath(path)) // Whoever may write a side-by-side build may also replace the program.
	}
	return machine{
		fileSystem: programFileSystem{}, programPath: findProgramPath(executable), runningPath: getRunningPath(executable),
		locksRunningProgram: runtime.GOOS == "windows", checkOwner: checkOwner, checkProgram: checkProgram, exitProcess: os.Exit,
		queryVersion: func(ctx context.Context, path string) (buildversion.Version, error) {
			if err := checkProgram(path); err != nil {
				return "", err
			}
			return queryVersion(ctx, path)
		},
		runTrial: func(ctx context.Context, path string, expected buildversion.Version) error {
			if err := checkProgram(path); err != nil {
				return err
			}
			return runTrial(ctx, path, os.Args[1:], expected, trialTimeout)
		},
	}
}

func newInstaller(config Config, machine machine) *Installer {
	i := &Installer{config: config, machine: machine}
	i.pollInterval = defaultPollInterval
	i.accepted = program{machine.runningPath, config.Program.Version}
	i.programInfo, _ = i.fileSystem.Lstat(i.programPath) // refreshState handles a missing file.
	if i.canUpdate() {
		probePath := getUpdateDirectory(i.programPath) + ".probe"
		i.isUnwritable = isUnwritable(i.fileSystem.MakeDirectory(probePath, 0o755))
		_ = i.fileSystem.Remove(probePath) // Another process may have removed it.
		i.records = i.readRecords()
		// A process may have been killed between its rename and its sync. It fails only where none could have renamed.
		_ = i.fileSystem.SyncDirectory(filepath.Dir(i.programPath))
	}
	return i
}

func isUnwritable(err error) bool { return errors.Is(err, fs.ErrPermission) || disk.IsReadOnly(err) }

// canUpdate reports whether this build replaces itself at all.
func (i *Installer) canUpdate() bool {
	return i.config.Packager == "" && i.config.Program.Key != nil && i.config.Program.Version.IsValid()
}

func (i *Installer) getState() state {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.state
}

func (i *Installer) changeState(change func(*state)) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	change(&i.state)
}

// refreshState reads what other processes have recorded or installed.
func (i *Installer) refreshState(ctx context.Context) {
	i.refreshMutex.Lock()
	defer i.refreshMutex.Unlock()
	recorded, accepted := i.readRecords(), i.getState().accepted
	if info, err := i.fileSystem.Lstat(i.programPath); err == nil && info != i.programInfo {
		version, _ := i.queryVersion(ctx, i.programPath) // After an error it is not newer than any.
		if accepted = (program{i.programPath, version}); ctx.Err() == nil {
			i.programInfo = info
		}
	}
	if i.locksRunningProgram {
		accepted = findSideBySideBuild(i.fileSystem, i.programPath, accepted)
	}
	i.changeState(func(s *state) { s.accepted = accepted; s.mergeRecords(recorded) })
}

// findCandidate returns the build whose trial is next. Its path is empty if there is none.
func (i *Installer) findCandidate(current state) (candidate program) {
	isEligible := func(version buildversion.Version) bool {
		return i.config.Program.Version.IsOlderThan(version) && !current.isRejected(version)
	}
	switch {
	case i.getMode(current) != ModeAutomatic:
	case isEligible(current.accepted.version):
		candidate = current.accepted
	case current.staged != nil && isEligible(current.staged.Version):
		candidate = program{i.getStagedPath(), current.staged.Version}
	}
	return candidate
}

// Facts returns what the coordinator is told. It does no I/O.
func (i *Installer) Facts() release.InstallFacts {
	current := i.getState()
	facts := release.InstallFacts{IsEnabled: i.getMode(current) == ModeAutomatic, StagedVersion: i.findCandidate(current).version}
	facts.FailedVersion, facts.FailureCause = current.findHighestFailure()
	facts.NeedsPermit = facts.StagedVersion != "" && current.activity == ActivityAwaitingPermit
	return facts
}

// RenewPermit says that a coordinator has just permitted the staged build again.
func (i *Installer) RenewPermit() {
	i.changeState(func(s *state) { s.permitTime, s.activity = time.Now(), "" })
}

// Stage copies a build that a coordinator has just permitted beside the program, for Supervise. It waits for another process that is using the
// directory, and does nothing if that has decided about the build meanwhile. The caller may retry after any error.
func (i *Installer) Stage(ctx context.Context, build *release.Build, content io.Reader) error {
	permitTime := time.Now()
	build, err := i.config.Program.Accept(build.Signed())
	if err != nil {
		return err
	}
	switch current := i.getState(); {
	case i.getMode(current) != ModeAutomatic:
		return fmt.Errorf("build %s is not installed, because the update mode is %q", build.Version, i.getMode(current))
	case current.isRejected(build.Version):
		return fmt.Errorf("build %s is not installed, because it has failed its first start", build.Version)
	}
	unlock, err := i.awaitDirectoryLock(ctx)
	if err == nil {
		defer unlock()
		i.refreshState(ctx)
		if current := i.getState(); current.isRejected(build.Version) || current.accepted.version == build.Version {
			return nil
		}
		err = i.writeStagedFile(build, content)
	}
	if err != nil {
		return fmt.Errorf("stage build %s: %w", build.Version, err)
	}
	i.changeState(func(s *state) { s.staged, s.permitTime, s.activity, s.problem = build, permitTime, "", nil })
	return nil
}

// Discard forgets the staged build, and removes its file unless that is in use.
func (i *Installer) Discard() error {
	if i.getState().staged == nil {
		return nil
	}
	i.changeState(func(s *state) { s.staged = nil })
	if unlock, err := i.lockDirectory(); err == nil {
		defer unlock()
		i.removeStagedFile()
	}
	return nil
}

// lockDirectory creates the update directory if necessary. It fails with disk.ErrLocked instead of waiting.
func (i *Installer) lockDirectory() (unlock func(), err error) {
	if !i.directoryMutex.TryLock() {
		return nil, disk.ErrLocked
	}
	directory := getUpdateDirectory(i.programPath)
	var lock io.Closer
	if err = disk.MakeDirectories(i.fileSystem, directory, 0o755); err == nil {
		err = i.checkOwner(directory)
	}
	if err == nil {
		lock, err = i.fileSystem.LockFile(filepath.Join(directory, lockFileName), false)
	}
	if err != nil {
		i.directoryMutex.Unlock()
		i.changeState(func(s *state) { s.isUnwritable = s.isUnwritable || isUnwritable(err) })
		return nil, err
	}
	return func() { _ = lock.Close(); i.directoryMutex.Unlock() }, nil // The lock ends with its handle.
}

// awaitDirectoryLock is lockDirectory, but waits for another process until ctx is done.
func (i *Installer) awaitDirectoryLock(ctx context.Context) (unlock func(), err error) {
	unlock, err = i.lockDirectory()
	for errors.Is(err, disk.ErrLocked) && wait.Sleep(ctx, i.pollInterval/10) {
		unlock, err = i.lockDirectory()
	}
	return unlock, err
}
