package transport

import (
	"cmp"
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"pollen/internal/platform/host"
)

// rawSocket makes its system calls without the Go scheduler. The socket is non-blocking, so the
// scheduler has nothing to do, but every announced system call of an idle process wakes its
// monitor thread (journal/peer-cost.md). Only Linux has a stable system call interface.
// Only one goroutine at a time may read.
type rawSocket struct {
	net.Conn
	raw syscall.RawConn

	// The current Read is kept here to avoid allocations.
	readAttempt func(descriptor uintptr) (isDone bool)
	readBuffer  []byte
	readCount   int
	readErrno   unix.Errno
}

func bypassScheduler(socket net.Conn, raw syscall.RawConn) net.Conn {
	if host.ReadRestrictions().IsPortable {
		return socket
	}
	s := &rawSocket{Conn: socket, raw: raw}
	s.readAttempt = func(descriptor uintptr) bool {
		s.readCount, s.readErrno = transferBytes(unix.SYS_READ, descriptor, s.readBuffer)
		return s.readErrno != unix.EAGAIN
	}
	return s
}

func (s *rawSocket) Read(buffer []byte) (int, error) {
	s.readBuffer = buffer
	pollErr := s.raw.Read(s.readAttempt)
	s.readBuffer = nil
	if pollErr == nil && s.readCount > 0 {
		return s.readCount, nil
	}
	return 0, cmp.Or(pollErr, convertErrno("read", s.readErrno), io.EOF)
}

func (s *rawSocket) Write(data []byte) (total int, _ error) {
	var errno unix.Errno
	pollErr := s.raw.Write(func(descriptor uintptr) (isDone bool) {
		for errno = 0; total < len(data) && errno == 0; {
			var count int
			count, errno = transferBytes(unix.SYS_WRITE, descriptor, data[total:])
			total += count
		}
		return errno != unix.EAGAIN
	})
	return total, cmp.Or(pollErr, convertErrno("write", errno))
}

func transferBytes(trap, descriptor uintptr, buffer []byte) (int, unix.Errno) {
	for {
		count, _, errno := unix.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
		if errno != unix.EINTR {
			return max(int(count), 0), errno
		}
	}
}

func convertErrno(operation string, errno unix.Errno) error {
	if errno == 0 {
		return nil
	}
	return os.NewSyscallError(operation, errno)
}

// setLowWaterMark cannot fail on an open TCP socket.
func setLowWaterMark(descriptor uintptr, byteCount int) {
	value := int32(byteCount)
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT,
		uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value), 0)
}
