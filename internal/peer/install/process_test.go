package install

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"pollen/internal/platform/buildversion"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/wait"
	"pollen/internal/platform/wait/waittest"
	"pollen/internal/protocol/release"
)

// A test program is a copy of the test binary, followed by a trailer with a version, a behaviour and a platform.
const (
	trailerFormat = "\ntest program %-10s %-10s %-20s"
	trailerSize   = len("\ntest program ") + 11 + 11 + 20
	// killVariable is the number of the file system call before which a test program kills itself.
	killVariable = "POLLEN_TEST_KILL_AT"
	// holdVariable delays the crash of a test program with the behaviour "online".
	holdVariable = "POLLEN_TEST_HOLD"
	// tokenVariable is what a test program passes to the build on probation, which writes it to the file "token-VERSION".
	tokenVariable = PageTokenVariable
	// quotedArgument must survive every start.
	quotedArgument = `two "words" \ é`
)

func buildTestProgram(t *testing.T, version buildversion.Version, behavior, platform string) []byte {
	executable, err := os.Executable()
	requireNoError(t, err)
	content, err := os.ReadFile(executable)
	requireNoError(t, err)
	return fmt.Appendf(content, trailerFormat, version, behavior, platform)
}

func readTrailer(path string) (running release.Program, behavior string, err error) {
	file, err := os.Open(path)
	if err != nil {
		return running, "", err
	}
	defer file.Close()
	info, _ := file.Stat()
	trailer := make([]byte, trailerSize)
	_, _ = file.ReadAt(trailer, info.Size()-int64(trailerSize))
	_, err = fmt.Sscanf(string(trailer), "\ntest program %s %s %s", &running.Version, &behavior, &running.Platform)
	running.Key = releaseKey
	return running, behavior, err
}

func TestMain(m *testing.M) {
	executable, _ := os.Executable()
	running, behavior, err := readTrailer(getRunningPath(executable))
	if err != nil {
		os.Exit(m.Run())
	}
	if err := runTestProgram(running, behavior); err != nil {
		fmt.Fprintln(os.Stderr, "pollen:", err)
		os.Exit(1)
	}
}

// runTestProgram takes a directory and quotedArgument. It installs the file "offer" in that directory, and writes its status there.
func runTestProgram(running release.Program, behavior string) error {
	switch behavior {
	case "panics":
		panic("at start")
	case "exits":
		return nil
	case "hangs":
		time.Sleep(time.Hour)
	}
	StartSideBySideBuild(running)
	if os.Args[1] == "--version" {
		fmt.Println(versionPrefix + running.Version)
		return nil
	}
	if len(os.Args) != 3 || os.Args[2] != quotedArgument {
		return fmt.Errorf("the arguments are %q", os.Args)
	}
	start := TakeStart()
	if start.IsTrial {
		return PerformTrial(running.Version, func() error { return nil })
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	if behavior != "no-stdin" {
		ctx = FollowParent(ctx)
	}
	directory := os.Args[1]
	installer, err := Open(Config{Program: running, ProfileDirectory: filepath.Join(filepath.Dir(directory), "profile"), Logger: slog.Default()})
	if err == nil {
		err = installer.StartUpdatedCopy(context.Background())
	}
	if err != nil {
		return err
	}
	if !start.IsRestart {
		if err := installer.ResumeProbation(ctx, tokenVariable+"=resumed"); err != nil {
			return err
		}
	}
	_ = os.WriteFile(filepath.Join(directory, "token-"+string(running.Version)), []byte(os.Getenv(tokenVariable)), 0o600)
	_ = os.WriteFile(filepath.Join(directory, "token-rollback-"+string(running.Version)), []byte(os.Getenv(RollbackTokenVariable)), 0o600)
	_ = os.Unsetenv(tokenVariable)
	if outagePath := filepath.Join(directory, "outage"); behavior == "unreached" || HasParent() && os.Remove(outagePath) == nil {
		os.Exit(exitNoCoordinator)
	}
	if behavior == "online" {
		if os.Getenv(holdVariable) != "" {
			<-ctx.Done()
		}
		panic("with a network")
	}
	killer := &killingFileSystem{FS: installer.fileSystem}
	_, _ = fmt.Sscan(os.Getenv(killVariable), &killer.remainingCount)
	installer.fileSystem, installer.pollInterval = killer, 20*time.Millisecond
	for err = ErrResume; errors.Is(err, ErrResume); {
		err = installer.Supervise(ctx, testMember{}, func(ctx context.Context) error { return runTestMember(ctx, installer, directory) })
	}
	if errors.Is(err, ErrRestart) {
		return installer.Restart(ctx, tokenVariable+"=restarted")
	}
	return err
}

type testMember struct{}

func (testMember) HasPlayer() bool { return false }

func (testMember) RetryRegistration() {}

func (testMember) HasAudience() bool { return false }

func (testMember) HasCoordinator() bool { return true }

func runTestMember(ctx context.Context, installer *Installer, directory string) error {
	for offerPath := filepath.Join(directory, "offer"); wait.Sleep(ctx, 20*time.Millisecond); {
		if _, err := os.Stat(filepath.Join(directory, "quit")); err == nil {
			os.Exit(exitInterrupted)
		}
		if installer.Facts().NeedsPermit {
			installer.RenewPermit()
		}
		_ = os.WriteFile(filepath.Join(directory, "status"), fmt.Appendf(nil, "%s: %s", installer.Status().Version, installer.Status().Description), 0o600)
		offered, _, err := readTrailer(offerPath)
		if facts := installer.Facts(); err == nil && facts.StagedVersion == "" && facts.FailedVersion != offered.Version && installer.Status().Version.IsOlderThan(offered.Version) {
			content, _ := os.ReadFile(offerPath)
			_ = stageProgram(installer, offered.Version, content)
		}
	}
	return nil
}

// killingFileSystem ends its process before the call that takes remainingCount to zero.
type killingFileSystem struct {
	disk.FS
	remainingCount int
}

func (k *killingFileSystem) countCall() {
	if k.remainingCount > 0 {
		if k.remainingCount--; k.remainingCount == 0 {
			process, _ := os.FindProcess(os.Getpid())
			_ = process.Kill()
			time.Sleep(time.Hour)
		}
	}
}

func (k *killingFileSystem) OpenFile(path string, flag int, permissions fs.FileMode) (disk.File, error) {
	k.countCall()
	return k.FS.OpenFile(path, flag, permissions)
}

func (k *killingFileSystem) Rename(oldPath, newPath string) error {
	k.countCall()
	return k.FS.Rename(oldPath, newPath)
}

func (k *killingFileSystem) SyncDirectory(path string) error {
	k.countCall()
	return k.FS.SyncDirectory(path)
}

// testInstallation is version 1.0.0 of a test program.
type testInstallation struct {
	t                           *testing.T
	root, programPath, platform string
}

func createTestInstallation(t *testing.T, platform string) testInstallation {
	t.Parallel()
	root := t.TempDir()
	installation := testInstallation{t, root, filepath.Join(root, "Start Pollen.exe"), platform}
	writeTestProgram(t, installation.programPath, buildTestProgram(t, "1.0.0", "works", platform))
	return installation
}

// writeTestProgram keeps the forks of parallel tests from inheriting the open file, which would make it busy.
func writeTestProgram(t *testing.T, path string, content []byte) {
	defer lockForks()()
	requireNoError(t, disk.ReplaceFile(disk.OS{}, path, content, 0o750))
}

type testProcess struct {
	testInstallation
	directory string
	exited    chan struct{}
	command   *exec.Cmd
}

func (s testInstallation) startMember(name string, environment ...string) testProcess {
	p := testProcess{s, filepath.Join(s.root, name), make(chan struct{}), nil}
	requireNoError(s.t, os.MkdirAll(p.directory, 0o700))
	_, _ = os.Remove(filepath.Join(p.directory, "status")), os.Remove(filepath.Join(p.directory, "quit"))
	p.command = exec.Command(s.programPath, p.directory, quotedArgument)
	p.command.Env = append(append(os.Environ(), "GORACE=atexit_sleep_ms=0"), environment...)
	var output bytes.Buffer
	p.command.Stderr = &output // Wait returns once every successor has closed it.
	requireNoError(s.t, p.command.Start())
	go func() { _ = p.command.Wait(); close(p.exited) }()
	s.t.Cleanup(func() {
		if p.quitProcess(); s.t.Failed() {
			s.t.Log(output.String())
		}
	})
	return p
}

func (p testProcess) quitProcess() (exitCode int) {
	requireNoError(p.t, os.WriteFile(filepath.Join(p.directory, "quit"), nil, 0o600))
	<-p.exited
	return p.command.ProcessState.ExitCode()
}

func (p testProcess) offerBuild(version buildversion.Version, behavior string) {
	content := buildTestProgram(p.t, version, behavior, p.platform)
	waittest.Until(p.t, "the offer is written", func() bool { return disk.WriteFile(filepath.Join(p.directory, "offer"), content, 0o600) == nil })
}

func (p testProcess) hasStatus(expected string) bool {
	status, _ := os.ReadFile(filepath.Join(p.directory, "status"))
	return strings.Contains(string(status), expected)
}

func (p testProcess) waitForStatus(expected string) {
	p.t.Helper()
	waittest.Until(p.t, "the status has "+expected, func() bool { return p.hasStatus(expected) })
}

func (s testInstallation) readVersion() string {
	output, err := exec.Command(s.programPath, "--version").Output()
	requireNoError(s.t, err)
	return strings.TrimSpace(strings.TrimPrefix(string(output), versionPrefix))
}

func TestProcessesRejectBadBuildsAndRestartAsGoodOnes(t *testing.T) {
	installation := createTestInstallation(t, testPlatform)
	first, second := installation.startMember("first"), installation.startMember("second")
	first.offerBuild("1.1.0", "panics")
	first.waitForStatus("1.0.0: version 1.1.0 did not start on this computer (exit status 2: panic: at start)")
	first.offerBuild("1.2.0", "exits")
	second.waitForStatus("1.0.0: version 1.2.0 did not start on this computer (it exited without confirming version 1.2.0)")
	for _, version := range []buildversion.Version{"2.0.0", "3.0.0"} {
		first.offerBuild(version, "works")
		first.waitForStatus(string(version) + ": automatic updates are on")
		second.waitForStatus(string(version) + ": automatic updates are on")
	}
	if actual := first.quitProcess(); actual != exitInterrupted {
		t.Errorf("the caller got exit code %d, expected that of the new build, 130", actual)
	}
	if actual := installation.readVersion(); actual != "3.0.0" {
		t.Errorf("the program's path starts %s, expected 3.0.0", actual)
	}
	if info, err := os.Stat(installation.programPath); runtime.GOOS != "windows" && (err != nil || info.Mode().Perm() != 0o750) {
		t.Errorf("actual %v and error %v, expected the permissions 0750 of the replaced file", info, err)
	}
}

func TestOlderCopyStartsTheUpdatedOne(t *testing.T) {
	installation := createTestInstallation(t, testPlatform)
	member := installation.startMember("member")
	member.offerBuild("2.0.0", "works")
	member.waitForStatus("2.0.0: ")
	member.quitProcess()
	installation.programPath = filepath.Join(installation.root, "copy.exe")
	writeTestProgram(t, installation.programPath, buildTestProgram(t, "1.0.0", "works", testPlatform))
	installation.startMember("other").waitForStatus("2.0.0: ")
}

func TestWindowedProgramIsReplacedOnceItHasExited(t *testing.T) {
	installation := createTestInstallation(t, testPlatform+"-gui")
	member := installation.startMember("member")
	member.offerBuild("2.0.0", "works")
	member.waitForStatus("2.0.0: ")
	if actual, _, err := readTrailer(installation.programPath); actual.Version != "2.0.0" {
		t.Errorf("the program's file has version %q (error %v), expected 2.0.0", actual.Version, err)
	}
	waittest.Until(t, "the probation has ended", func() bool {
		_, err := os.Stat(filepath.Join(getUpdateDirectory(installation.programPath), formerPrefix+"2.0.0"))
		return err != nil
	})
	member.quitProcess() // On Windows the parent of the probation has run from the update directory.
	installation.startMember("member")
	waittest.Until(t, "only the lock and the record of the contact remain", func() bool {
		names, _ := disk.OS{}.ListDirectory(getUpdateDirectory(installation.programPath))
		slices.Sort(names)
		return slices.Equal(names, []string{contactFileName, lockFileName})
	})
}

func TestKillBeforeEachFileOperationLeavesAProgramThatRuns(t *testing.T) {
	installation := createTestInstallation(t, testPlatform)
	for callNumber := 1; installation.readVersion() == "1.0.0"; callNumber++ {
		member := installation.startMember("member", fmt.Sprint(killVariable, "=", callNumber))
		if callNumber == 1 {
			member.offerBuild("2.0.0", "works")
		}
		select {
		case <-member.exited:
		case <-time.After(time.Minute):
			t.Fatalf("call %d was not reached", callNumber)
		}
	}
	installation.startMember("member").waitForStatus("2.0.0: automatic updates are on")
}

func TestTrialEndsABuildThatHangsOrCannotRun(t *testing.T) {
	t.Parallel()
	for expected, content := range map[string][]byte{
		"did not finish starting within 300ms": buildTestProgram(t, "2.0.0", "hangs", testPlatform),
		"the system does not run it":           []byte("no executable"),
	} {
		path := filepath.Join(t.TempDir(), stagedFileName)
		writeTestProgram(t, path, content)
		if err := runTrial(t.Context(), path, nil, "2.0.0", 300*time.Millisecond); err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), path) {
			t.Errorf("actual %v, expected %q and no path", err, expected)
		}
	}
}
