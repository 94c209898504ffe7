package transport

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// directSocket reads and writes without telling the Go scheduler. The socket is
// non-blocking, so the scheduler has nothing to do, but every announced system
// call of an otherwise idle process wakes its monitor thread, and a peer is idle
// between any two blocks (journal/peer-cost.md).
type directSocket struct {
	net.Conn
	raw            syscall.RawConn
	reader, writer socketCall

	// Guarded by reader.mutex.
	records      recordScanner
	lowWaterMark int
}

// socketCall is the state of one direction, kept to avoid allocating a closure.
type socketCall struct {
	mutex   sync.Mutex
	attempt func(descriptor uintptr) (done bool)
	buffer  []byte
	count   uintptr
	errno   unix.Errno
}

func newDirectSocket(socket net.Conn) net.Conn {
	raw := getRawConn(socket)
	if raw == nil {
		return socket
	}
	direct := &directSocket{Conn: socket, raw: raw, lowWaterMark: 1}
	direct.reader.attempt, direct.writer.attempt = direct.attemptRead, direct.attemptWrite
	return direct
}

func (s *directSocket) Read(buffer []byte) (int, error) {
	count, err := s.reader.transferBytes("read", s.raw.Read, buffer)
	if count == 0 && err == nil && len(buffer) > 0 {
		err = io.EOF
	}
	return count, err
}

func (s *directSocket) Write(data []byte) (total int, err error) {
	for total < len(data) && err == nil {
		var count int
		count, err = s.writer.transferBytes("write", s.raw.Write, data[total:])
		total += count
	}
	return total, err
}

func (s *directSocket) attemptWrite(descriptor uintptr) (done bool) {
	return s.writer.invokeSyscall(unix.SYS_WRITE, descriptor)
}

func (s *directSocket) attemptRead(descriptor uintptr) (done bool) {
	if !s.reader.invokeSyscall(unix.SYS_READ, descriptor) {
		s.reader.errno = s.setLowWaterMark(descriptor, max(1, s.records.missingCount))
		return s.reader.errno != 0
	}
	if s.reader.errno == 0 {
		s.records.scanBytes(s.reader.buffer[:s.reader.count])
	}
	return true
}

// setLowWaterMark makes the poller wait for byteCount bytes. Part of a TLS record
// cannot be decrypted, so this saves a wake-up for every packet but its last.
func (s *directSocket) setLowWaterMark(descriptor uintptr, byteCount int) unix.Errno {
	if byteCount == s.lowWaterMark {
		return 0
	}
	s.lowWaterMark = byteCount
	value := int32(byteCount)
	_, _, errno := unix.RawSyscall6(unix.SYS_SETSOCKOPT, descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT,
		uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value), 0)
	return errno
}

// invokeSyscall returns false if the call would block.
func (c *socketCall) invokeSyscall(trap, descriptor uintptr) bool {
	for c.errno = unix.EINTR; c.errno == unix.EINTR; {
		c.count, _, c.errno = unix.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(c.buffer))), uintptr(len(c.buffer)))
	}
	return c.errno != unix.EAGAIN
}

// transferBytes makes one successful call. poll waits until the socket is ready.
func (c *socketCall) transferBytes(name string, poll func(func(uintptr) bool) error, buffer []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.buffer = buffer
	err := poll(c.attempt)
	c.buffer = nil
	if err != nil {
		return 0, err
	}
	if c.errno != 0 {
		return 0, os.NewSyscallError(name, c.errno)
	}
	return int(c.count), nil
}

// recordScanner follows the boundaries of the TLS records in a byte stream.
type recordScanner struct {
	header       [recordHeaderBytes]byte
	headerLength int
	missingCount int // payload bytes of the current record that are still to come
}

func (r *recordScanner) scanBytes(data []byte) {
	for len(data) > r.missingCount {
		data = data[r.missingCount:]
		count := copy(r.header[r.headerLength:], data)
		data, r.headerLength, r.missingCount = data[count:], r.headerLength+count, 0
		if r.headerLength == len(r.header) {
			r.headerLength, r.missingCount = 0, decodeRecordLength(r.header)
		}
	}
	r.missingCount -= len(data)
}
