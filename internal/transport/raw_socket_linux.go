package transport

import (
	"cmp"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"pollen/internal/platform/host"
)

// rawSocket makes its system calls without the Go scheduler. The socket is non-blocking, so the
// scheduler has nothing to do, but every announced system call of an idle process wakes its
// monitor thread (journal/peer-cost.md). Only Linux has a stable system call interface.
type rawSocket struct {
	net.Conn
	raw syscall.RawConn
}

var readRestrictions = sync.OnceValue(host.ReadRestrictions)

func bypassScheduler(socket net.Conn, raw syscall.RawConn) net.Conn {
	if readRestrictions().IsPortable {
		return socket
	}
	return &rawSocket{Conn: socket, raw: raw}
}

func readDescriptor(descriptor uintptr, buffer []byte) (int, error) {
	if readRestrictions().IsPortable {
		return unix.Read(int(descriptor), buffer)
	}
	count, errno := transferBytes(unix.SYS_READ, descriptor, buffer)
	if errno != 0 {
		return 0, errno
	}
	return count, nil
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
