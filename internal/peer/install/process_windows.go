package install

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"os/signal"
	"runtime/debug"
	"strings"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/windows"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/release"
)

const (
	// windowedSuffix ends the platform of a build without a console.
	windowedSuffix = "-gui"
	// replaceTimeout is how long the process that started this one has to exit.
	replaceTimeout       = 3 * time.Second
	replaceRetryInterval = 100 * time.Millisecond
)

// StartSideBySideBuild continues as the newest accepted build, and returns if this is that one or after a failure.
//
// Windows replaces no file from which a process runs, and renaming it first would leave a moment without a program.
// So an accepted build stays in the update directory, and the program starts it.
func StartSideBySideBuild(running release.Program) {
	executable, err := findExecutable()
	if err != nil || running.Key == nil || ReadStart().IsTrial {
		return
	}
	programPath := findProgramPath(executable)
	newest := findSideBySideBuild(disk.OS{}, programPath, program{executable, running.Version})
	switch {
	case newest.path != executable:
		_ = executeProgram(newest.path, os.Environ(), running)
	case executable != programPath && isDetached(running) && replaceProgram(programPath, executable, running) == nil:
		// This process does not keep the program from being replaced, so it can be the parent during a probation.
		if installer, err := Open(Config{Program: running, Logger: slog.Default()}); err == nil {
			_ = installer.ResumeProbation(context.Background())
		}
		_ = executeProgram(programPath, os.Environ(), running) // The firewall's permission is for that path.
	}
}

// isDetached reports whether nothing waits for this process.
func isDetached(running release.Program) bool {
	return strings.HasSuffix(running.Platform, windowedSuffix)
}

// replaceProgram copies the running build over an older program, which succeeds once no process runs from that.
func replaceProgram(programPath, executable string, running release.Program) error {
	ctx, cancel := context.WithTimeout(context.Background(), replaceTimeout)
	defer cancel()
	content, err := os.ReadFile(executable)
	for err == nil {
		// Only a program that no process runs can be opened for writing.
		if file, openErr := os.OpenFile(programPath, os.O_WRONLY, 0); openErr == nil {
			_ = file.Close() // Nothing was written.
			break
		} else if !wait.Sleep(ctx, replaceRetryInterval) {
			err = openErr
		}
	}
	if err != nil {
		return err
	}
	installer := newInstaller(Config{Program: running}, machine{fileSystem: programFileSystem{}, programPath: programPath, checkOwner: checkOwner})
	unlock, err := installer.lockDirectory()
	if err != nil {
		return err
	}
	defer unlock()
	if version, _ := queryVersion(context.Background(), programPath); running.Version.IsOlderThan(version) { // The member may have installed one by hand.
		return nil
	}
	return disk.ReplaceFile(programFileSystem{}, programPath, content, 0o755)
}

// executeProgram ends this process, and returns only after a failure. Unless isDetached, it stays until the new
// process ends and exits with its code, because a terminal or a service manager waits for this one.
func executeProgram(path string, environment []string, running release.Program) (err error) {
	command := exec.Command(path, os.Args[1:]...)
	command.Env = environment
	if windows.Stderr != 0 {
		command.Stdin, command.Stdout, command.Stderr = os.Stdin, os.Stdout, os.Stderr
	}
	if isDetached(running) {
		command.SysProcAttr = &syscall.SysProcAttr{CreationFlags: windows.CREATE_NO_WINDOW}
		if err = command.Start(); err == nil {
			os.Exit(0)
		}
		return err
	}
	signals := make(chan os.Signal, 1) // The new process gets each too.
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	defer signal.Stop(signals)
	debug.FreeOSMemory()
	if err = runBoundProcess(command, false); err == nil || errors.As(err, new(*exec.ExitError)) {
		os.Exit(command.ProcessState.ExitCode())
	}
	return err
}

// runBoundProcess runs a command that ends with this process. The processes that it starts, such as a browser, do not.
func runBoundProcess(command *exec.Cmd, isHidden bool) error {
	if isHidden {
		command.SysProcAttr = &syscall.SysProcAttr{CreationFlags: windows.CREATE_NO_WINDOW}
	}
	job, err := windows.CreateJobObject(nil, nil)
	if err != nil {
		return err
	}
	defer windows.CloseHandle(job)
	if err := command.Start(); err != nil {
		return err
	}
	var limits windows.JOBOBJECT_EXTENDED_LIMIT_INFORMATION
	limits.BasicLimitInformation.LimitFlags = windows.JOB_OBJECT_LIMIT_KILL_ON_JOB_CLOSE | windows.JOB_OBJECT_LIMIT_SILENT_BREAKAWAY_OK
	// After a failure of these calls, the process only outlives a killed parent.
	_, _ = windows.SetInformationJobObject(job, windows.JobObjectExtendedLimitInformation, uintptr(unsafe.Pointer(&limits)), uint32(unsafe.Sizeof(limits)))
	_ = command.Process.WithHandle(func(handle uintptr) { _ = windows.AssignProcessToJobObject(job, windows.Handle(handle)) })
	return command.Wait()
}

func getRunningPath(executable string) string { return executable }

// checkOwner accepts every directory, because it inherits the access list of the program's.
func checkOwner(string) error { return nil }

// listOwnAndSystemUsers includes the owner of a volume without owners, SYSTEM, Administrators and TrustedInstaller.
func listOwnAndSystemUsers() []string {
	users := []string{"", "S-1-1-0", "S-1-5-18", "S-1-5-32-544", "S-1-5-80-956008885-3418522649-1831038044-1853292631-2271478464"}
	if user, err := windows.GetCurrentProcessToken().GetTokenUser(); err == nil {
		users = append(users, user.User.Sid.String())
	}
	return users
}

// readOwner returns "" for an existing path whose owner the system does not tell.
func readOwner(path string) (string, error) {
	if descriptor, err := windows.GetNamedSecurityInfo(path, windows.SE_FILE_OBJECT, windows.OWNER_SECURITY_INFORMATION); err == nil && descriptor != nil {
		if owner, _, err := descriptor.Owner(); err == nil && owner != nil {
			return owner.String(), nil
		}
	}
	_, err := os.Lstat(path)
	return "", err
}
