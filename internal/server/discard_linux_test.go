package server

import (
	"errors"
	"net"
	"os"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/transport"
)

func TestHeldPortAnswersNothingWithoutCapabilities(t *testing.T) {
	listener, udp, err := transport.SystemNetwork{}.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer udp.Close()
	defer listener.Close()
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread ends with the goroutine.
		var none [2]unix.CapUserData
		result <- errors.Join(unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &none[0]), discardPackets(listener))
	}()
	if err := <-result; err != nil {
		t.Fatal(err)
	}
	if _, err := net.DialTimeout("tcp", listener.Addr().String(), 300*time.Millisecond); !os.IsTimeout(err) {
		t.Errorf("actual %v, expected a timeout", err)
	}
}

func TestRedialsGetNoResetWhileAServerStopsAtTheTotal(t *testing.T) {
	f := newFixture(t, 1)
	f.applyTotal(1e9)
	process, _ := f.startOrigin(f.directory.Path, OriginConfig{})
	f.waitForRate(process, testBudget)
	authority, err := f.directory.LoadAuthority()
	f.checkError(err)
	member, err := transport.Listen(transport.Config{Identity: identitytest.NewMember(t, authority, 1), Address: "127.0.0.1:0"})
	f.checkError(err)
	defer member.Close()
	conn, err := member.Dial(t.Context(), f.first)
	f.checkError(err)
	process.limiter.ChargeBytes(1e9)
	// The member does not close its side, so the origin lingers.
	for _, err = conn.Receive(); err == nil; _, err = conn.Receive() {
	}
	var refusalCount int
	for range 20 {
		if socket, err := net.DialTimeout("tcp", f.first, 20*time.Millisecond); err == nil {
			f.checkError(socket.Close())
		} else if !os.IsTimeout(err) {
			refusalCount++
		}
	}
	if refusalCount > 2 { // A SYN can meet a listener at the instant of its close.
		t.Errorf("actual %d resets for 20 attempts, expected at most 2", refusalCount)
	}
}
