package sendqueue

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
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

func TestWaitEndsWhenTheConnectionIsReset(t *testing.T) {
	sender, receiver := connectWithUnsentBytes(t)
	time.AfterFunc(10*time.Millisecond, func() { _ = receiver.Close() })
	waitErr := WaitUntilBelow(sender, 1)
	if _, writeErr := sender.Write([]byte{0}); waitErr != nil || writeErr == nil {
		t.Errorf("actual errors %v and %v, expected only the write to fail", waitErr, writeErr)
	}
}
