package lab

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// scratchVariable passes the scratch directory to the isolated process.
const scratchVariable = "POLLEN_LAB_SCRATCH_DIRECTORY"

// Isolation configures Isolate.
type Isolation struct {
	// Network adds a network namespace.
	Network bool
	// TimerSlack, if positive, lets the kernel fire timers that much late and
	// selects batch scheduling. With a hundred peers per core this carries about
	// half as much again. It is off by default because it adds jitter; turn it on
	// when the machine's CPU is the limit (journal/test-bed.md).
	TimerSlack time.Duration
}

// Isolate runs this program again, with the same arguments, in a new mount
// namespace and optionally a new network namespace. There the same call invokes
// action with an empty tmpfs directory. The kernel releases all of it when the
// process ends, however it ends. Without root, a user namespace is added.
//
// In the outer process, a failure of the inner one is an *exec.ExitError.
func Isolate(ctx context.Context, isolation Isolation, action func(scratchDirectory string) error) error {
	if directory := os.Getenv(scratchVariable); directory != "" {
		if err := mountTmpfs(directory, 0, unlimitedTmpfsSize); err != nil {
			return err
		}
		return action(directory)
	}
	directory, err := os.MkdirTemp("", "pollen-lab-")
	if err != nil {
		return err
	}
	defer os.Remove(directory)
	command := exec.CommandContext(ctx, "/proc/self/exe")
	command.Args, command.Stdout, command.Stderr = os.Args, os.Stdout, os.Stderr
	// Debian keeps tc out of an ordinary user's PATH.
	command.Env = append(os.Environ(), scratchVariable+"="+directory, "PATH="+os.Getenv("PATH")+":/usr/sbin:/sbin")
	command.Env = append(command.Env, "HOME=", "XDG_CONFIG_HOME=", "XDG_CACHE_HOME=") // Members must not use the user's profile.
	command.SysProcAttr = newNamespaceAttributes(isolation.Network)
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	// The new process inherits the scheduling of the thread that starts it.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if isolation.TimerSlack > 0 {
		if err := errors.Join(
			unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(isolation.TimerSlack), 0, 0, 0),
			unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_BATCH}, 0),
		); err != nil {
			return fmt.Errorf("set timer slack and batch scheduling: %w", err)
		}
	}
	if err := command.Start(); err != nil {
		return fmt.Errorf("create namespaces, which needs root or unprivileged user namespaces: %w", err)
	}
	return command.Wait()
}

func newNamespaceAttributes(isolateNetwork bool) *syscall.SysProcAttr {
	// With Unshareflags, the runtime also stops mounts from propagating outwards.
	attributes := &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGTERM}
	if isolateNetwork {
		attributes.Cloneflags |= syscall.CLONE_NEWNET
	}
	if os.Geteuid() != 0 {
		attributes.Cloneflags |= syscall.CLONE_NEWUSER
		attributes.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		attributes.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	return attributes
}

// unlimitedTmpfsSize is in bytes. A size of zero would also be unlimited, but
// statfs then reports no free space.
const unlimitedTmpfsSize = 1 << 40

func mountTmpfs(directory string, flags uintptr, size int64) error {
	if err := syscall.Mount("tmpfs", directory, "tmpfs", flags, fmt.Sprint("size=", size)); err != nil {
		return fmt.Errorf("mount a tmpfs of %d bytes on %s: %w", size, directory, err)
	}
	return nil
}
