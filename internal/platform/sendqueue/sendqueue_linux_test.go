package sendqueue

import (
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// connectWithUnsentBytes returns a connection whose receiver's window is full.
func connectWithUnsentBytes(t *testing.T) (sender, receiver net.Conn) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	sender, dialErr := net.Dial("tcp", listener.Addr().String())
	receiver, acceptErr := listener.Accept()
	if err := errors.Join(dialErr, acceptErr, listener.Close()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = sender.Close(), receiver.Close() })
	for data, writtenBytes := make([]byte, 1<<20), 1; writtenBytes > 0; {
		_ = sender.SetWriteDeadline(time.Now().Add(100 * time.Millisecond))
		writtenBytes, _ = sender.Write(data)
	}
	_ = sender.SetWriteDeadline(time.Time{})
	return sender, receiver
}

func TestWaitEndsOnceTheBytesAreSent(t *testing.T) {
	sender, receiver := connectWithUnsentBytes(t)
	raw, _ := sender.(*net.TCPConn).SyscallConn()
	var ioctlErr error
	_ = raw.Control(func(descriptor uintptr) { _, ioctlErr = unix.IoctlGetUint32(int(descriptor), unix.SIOCOUTQNSD) })
	if errors.Is(ioctlErr, unix.ENOSYS) || errors.Is(ioctlErr, unix.ENOTTY) {
		t.Skip("qemu-user does not implement SIOCOUTQNSD")
	}
	_ = sender.SetWriteDeadline(time.Now().Add(50 * time.Millisecond))
	if err := WaitUntilBelow(sender, 1); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("before the receiver reads: actual %v, expected the deadline", err)
	}
	_ = sender.SetWriteDeadline(time.Time{})
	go func() { _, _ = io.Copy(io.Discard, receiver) }()
	if err := WaitUntilBelow(sender, 1); err != nil {
		t.Errorf("while the receiver reads: %v", err)
	}
}

// The runtime preempts a goroutine with SIGURG, which makes a concurrent poll fail with EINTR.
func TestSignalDoesNotMakeAFullSocketWritable(t *testing.T) {
	const signalCount = 20_000
	sender, _ := connectWithUnsentBytes(t)
	raw, _ := sender.(*net.TCPConn).SyscallConn()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var isDone atomic.Bool
	go func(threadID int) {
		defer isDone.Store(true)
		for range signalCount {
			_ = unix.Tgkill(os.Getpid(), threadID, unix.SIGURG)
		}
	}(unix.Gettid())
	writableCount := 0
	_ = raw.Control(func(descriptor uintptr) {
		_ = setLowWaterMark(descriptor, 2)
		for !isDone.Load() {
			if isWritable(descriptor) {
				writableCount++
			}
		}
	})
	if writableCount != 0 {
		t.Errorf("polls that reported a writable socket: actual %d, expected 0", writableCount)
	}
}

func TestWaitRestoresTheLowWaterMark(t *testing.T) {
	const expected = 50_000
	sender, _ := connectWithUnsentBytes(t)
	raw, _ := sender.(*net.TCPConn).SyscallConn()
	_ = raw.Control(func(descriptor uintptr) { _ = setLowWaterMark(descriptor, expected) })
	_ = sender.SetWriteDeadline(time.Now().Add(50 * time.Millisecond))
	waitErr := WaitUntilBelow(sender, 1)
	_ = raw.Control(func(descriptor uintptr) {
		if actual, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT); actual != expected {
			t.Errorf("TCP_NOTSENT_LOWAT: actual %d, expected %d; errors: %v", actual, expected, errors.Join(waitErr, err))
		}
	})
}

func TestWindowIsFullOnlyWhileALiveConnectionCannotSend(t *testing.T) {
	sender, receiver := connectWithUnsentBytes(t)
	raw, _ := sender.(*net.TCPConn).SyscallConn()
	var info *unix.TCPInfo
	_ = raw.Control(func(descriptor uintptr) {
		info, _ = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	})
	if info.Snd_mss == 0 {
		t.Skip("qemu-user truncates TCP_INFO")
	}
	if window := ReadWindow(sender); !window.IsFull() || window.RoundTrip <= 0 {
		t.Errorf("with unsent bytes: actual %+v, expected a full window and a round trip", window)
	}
	if window := ReadWindow(receiver); window.Size == 0 || window.FreeBytes != window.Size {
		t.Errorf("idle: actual %+v, expected a free window", window)
	}
	_ = receiver.Close()
	if _, err := sender.Read(make([]byte, 1)); err == nil || ReadWindow(sender).IsFull() {
		t.Errorf("after a reset: actual %+v and read error %v, expected no full window", ReadWindow(sender), err)
	}
}

func TestWaitEndsWhenTheConnectionIsReset(t *testing.T) {
	sender, receiver := connectWithUnsentBytes(t)
	time.AfterFunc(10*time.Millisecond, func() { _ = receiver.Close() })
	waitErr := WaitUntilBelow(sender, 1)
	if _, writeErr := sender.Write([]byte{0}); waitErr != nil || writeErr == nil {
		t.Errorf("actual errors %v and %v, expected only the write to fail", waitErr, writeErr)
	}
}
