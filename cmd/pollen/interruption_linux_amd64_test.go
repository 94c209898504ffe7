package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"pollen/internal/testbed/longtest"
)

// runUntilWrite runs pollen, and kills it as it enters the write after the first writeCount. It reports whether it did.
func runUntilWrite(t *testing.T, writeCount int, arguments ...string) (isKilled bool) {
	t.Helper()
	runtime.LockOSThread() // Only the thread that started a process may trace it.
	defer runtime.UnlockOSThread()
	executable, err := os.Executable()
	requireNoError(t, err)
	command := exec.Command(executable, arguments...)
	command.SysProcAttr = &syscall.SysProcAttr{Ptrace: true, Setpgid: true}
	command.Env = append(os.Environ(), "GOMAXPROCS=1") // Each call of an idle thread would stop too.
	output, err := os.Create(filepath.Join(t.TempDir(), "output"))
	requireNoError(t, err)
	defer output.Close()
	command.Stderr = output
	requireNoError(t, command.Start())
	processID := command.Process.Pid
	defer func() { requireNoError(t, command.Process.Release()) }()
	writes := []uint64{unix.SYS_PWRITE64, unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2, unix.SYS_MKDIRAT, unix.SYS_UNLINKAT}
	for isFirstStop := true; ; isFirstStop = false {
		var status unix.WaitStatus
		threadID, err := unix.Wait4(-processID, &status, unix.WALL, nil)
		if err == unix.EINTR {
			continue
		}
		requireNoError(t, err)
		if isFirstStop {
			requireNoError(t, unix.PtraceSetOptions(processID, unix.PTRACE_O_TRACECLONE|unix.PTRACE_O_TRACESYSGOOD|unix.PTRACE_O_EXITKILL))
		}
		if !status.Stopped() {
			if threadID != processID {
				continue
			}
			if !isKilled {
				text, _ := os.ReadFile(output.Name()) // It only explains a failure.
				t.Logf("pollen %q ended with exit code %d and signal %v: %s", arguments, status.ExitStatus(), status.Signal(), text)
			}
			return isKilled
		}
		signal := status.StopSignal()
		var registers unix.PtraceRegs
		// The kernel sets the result to -ENOSYS before it runs a call.
		isWrite := signal == unix.SIGTRAP|0x80 && unix.PtraceGetRegs(threadID, &registers) == nil &&
			int64(registers.Rax) == -int64(unix.ENOSYS) && slices.Contains(writes, registers.Orig_rax)
		if isWrite {
			if writeCount--; writeCount < 0 {
				isKilled = true
				requireNoError(t, unix.Kill(processID, unix.SIGKILL))
			}
		}
		if signal&^0x80 == unix.SIGTRAP || signal == unix.SIGSTOP {
			signal = 0
		}
		_ = unix.PtraceSyscall(threadID, int(signal)) // The thread may have ended.
	}
}

// After a kill, servers can run from the directory. The repetition ends as one or two uninterrupted runs
// do, also if another command comes first, and fails only if the first run had already done everything.
func TestEveryCommandCanBeKilledAtAnyWriteAndRepeated(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	template := newCommandTemplate(t)
	for _, line := range []string{
		"apply DIR", "recover DIR", "recover DIR --moved",
		"publish DIR @correction --into-embargo 1:Moth --outside-embargo trailer --into-takedown 1 --yes", "publish DIR @other --pack Day --group jury --embargo * --release-at 2099-01-01T12:00Z",
		"release DIR 1 --yes", "release DIR 1 --hold", "release DIR 1 --at 2098-01-01T12:00Z",
		"takedown DIR Moth --yes", "takedown DIR programme --at 2099-01-01T12:00Z --yes", "takedown DIR --cancel 1",
		"invite DIR --count 2", "invite DIR @longer.csv", "add-device DIR a@example.org", "replace DIR a@example.org", "replace DIR #1",
		"revoke DIR a@example.org", "address DIR a@example.org new@example.org", "address DIR a@example.org --erase",
		"group DIR b@example.org --name jury", "group DIR a@example.org --name jury --remove", "assist DIR b@example.org",
		"key issue DIR third DIR/third", "key revoke DIR second", "key revoke DIR",
	} {
		t.Run(line, func(t *testing.T) {
			t.Parallel()
			reference := template.copyDirectory(t)
			before := describeDirectory(t, reference)
			firstCode, output := executeLine(t, template.expandLine(line, reference))
			once := describeDirectory(t, reference)
			if firstCode != exitSuccess && once == before { // "release --yes" fails without a server, but stores the key.
				t.Fatal(output)
			}
			// An interrupted replacement may leave a number that nobody has seen. The repetition revokes it, as one by address does.
			secondCode, _ := executeLine(t, template.expandLine(strings.Replace(line, "#1", "a@example.org", 1), reference))
			twice := describeDirectory(t, reference)
			for index := 0; ; index++ {
				path, writeCount, isInterleaved := template.copyDirectory(t), index/2, index%2 == 1
				arguments := template.expandLine(line, path)
				if !runUntilWrite(t, writeCount, arguments...) {
					if actual := describeDirectory(t, path); writeCount == 0 || actual != once {
						t.Errorf("the command ended after %d writes with\n%s\nexpected:\n%s", writeCount, actual, once)
					}
					return
				}
				describeDirectory(t, path)
				if isInterleaved {
					runCommand(t, exitSuccess, "apply", path)
				}
				code, output := executeLine(t, arguments)
				if actual := describeDirectory(t, path); (actual != once || code != firstCode) && (actual != twice || code != secondCode) {
					t.Fatalf("killed after %d writes, isInterleaved %t: exit code %d\n%sactual:\n%s\nexpected:\n%s\nor:\n%s", writeCount, isInterleaved, code, output, actual, once, twice)
				}
			}
		})
	}
}

func TestInitCanBeKilledAtAnyWriteAndRepeated(t *testing.T) {
	t.Parallel()
	address := findServerAddresses(t)[0]
	for writeCount := 0; ; writeCount++ {
		path := filepath.Join(t.TempDir(), "festival")
		if !runUntilWrite(t, writeCount, "init", path, "--address", address) {
			describeDirectory(t, path)
			return
		}
		if code, output := executeLine(t, []string{"init", path, "--address", address}); code != exitSuccess && !strings.Contains(output, "is not empty") {
			t.Fatalf("killed after %d writes: %s", writeCount, output)
		}
		assertContains(t, describeDirectory(t, path), fmt.Sprintf("coordinators [%s]", address))
	}
}
