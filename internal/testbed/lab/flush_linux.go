package lab

import (
	"errors"
	"fmt"
	"os/exec"
	"runtime"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// seccompNotification is struct seccomp_notif; see seccomp_unotify(2).
type seccompNotification struct {
	id uint64
	_  [72]byte
}

// seccompResponse is struct seccomp_notif_resp.
type seccompResponse struct {
	id    uint64
	_     [12]byte
	flags uint32
}

// startWithFlushDelay starts command so that each of its flushes blocks for
// delay before it executes. Concurrent flushes wait concurrently.
func startWithFlushDelay(command *exec.Cmd, delay time.Duration) error {
	started := make(chan error)
	go func() {
		// The process inherits this thread's filter. A filter cannot be removed,
		// so the thread stays locked. It must also survive: its exit would send
		// Pdeathsig to the nodes that it started before it was locked.
		runtime.LockOSThread()
		defer func() { select {} }()
		listener, err := installFlushFilter()
		if err != nil {
			started <- fmt.Errorf("disk.flush_delay needs the seccomp notifications of Linux 5.19: %w", err)
			return
		}
		defer unix.Close(listener)
		var process int
		command.SysProcAttr.PidFD = &process
		err = command.Start()
		started <- err
		if err == nil {
			defer unix.Close(process)
			delayFlushes(listener, process, delay)
		}
	}()
	return <-started
}

// installFlushFilter suspends each flush of the calling thread and its future
// children until it is answered on listener.
func installFlushFilter() (listener int, _ error) {
	flushCalls := []uint32{unix.SYS_FSYNC, unix.SYS_FDATASYNC, unix.SYS_SYNCFS, unix.SYS_SYNC, unix.SYS_MSYNC}
	filter := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}} // loads the system call number
	for index, number := range flushCalls {
		filter = append(filter, unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ, K: number, Jt: uint8(len(flushCalls) - index)})
	}
	filter = append(filter,
		unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
		unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF})
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return 0, err
	}
	// As in a real flush, only a fatal signal ends the wait. SPEC_ALLOW avoids
	// mitigations that would raise the measured CPU time.
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV | unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	descriptor, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return 0, errno
	}
	return int(descriptor), nil
}

// delayFlushes answers each notification after delay, until the pidfd process reports an exit.
func delayFlushes(listener, process int, delay time.Duration) {
	var responses sync.WaitGroup
	defer responses.Wait()
	events := []unix.PollFd{{Fd: int32(process), Events: unix.POLLIN}, {Fd: int32(listener), Events: unix.POLLIN}}
	for events[0].Revents == 0 {
		_, err := unix.Poll(events, -1)
		if err != nil || events[1].Revents == 0 {
			continue // interrupted by a signal, or the process has exited
		}
		// Either request fails only if a signal has ended the flush.
		var notification seccompNotification
		if err := sendIoctl(listener, unix.SECCOMP_IOCTL_NOTIF_RECV, &notification); err != nil {
			continue
		}
		responses.Go(func() {
			time.Sleep(delay)
			response := seccompResponse{id: notification.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
			_ = sendIoctl(listener, unix.SECCOMP_IOCTL_NOTIF_SEND, &response)
		})
	}
}

func sendIoctl[T any](descriptor int, request uintptr, argument *T) error {
	for {
		_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(descriptor), request, uintptr(unsafe.Pointer(argument)))
		if errno == 0 {
			return nil
		} else if !errors.Is(errno, unix.EINTR) {
			return errno
		}
	}
}
