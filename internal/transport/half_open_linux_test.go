package transport

import (
	"context"
	"errors"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"pollen/internal/platform/wait"
	"pollen/internal/platform/wait/waittest"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
)

type chargeCounter struct {
	BacklogMeter
	byteCount atomic.Int64
}

func (c *chargeCounter) ChargeBytes(byteCount int) { c.byteCount.Add(int64(byteCount)) }

func (*chargeCounter) IsOverdrawn() bool { return false }

func TestAnswersToUnfinishedHandshakesAreCharged(t *testing.T) {
	t.Parallel()
	checkUnfinishedHandshakes(t, 20, fullBacklogLength)
}

func TestSynCookiesOfAFullListenerAreCharged(t *testing.T) {
	if setting, _ := os.ReadFile("/proc/sys/net/ipv4/tcp_syncookies"); strings.TrimSpace(string(setting)) != "1" {
		t.Skip("needs net.ipv4.tcp_syncookies = 1")
	}
	t.Parallel()
	checkUnfinishedHandshakes(t, 200, 1)
}

func checkUnfinishedHandshakes(t *testing.T, attemptCount, backlogLength int) {
	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if errors.Is(err, unix.EPROTONOSUPPORT) || errors.Is(err, unix.EAFNOSUPPORT) {
		t.Skipf("needs sock_diag(7), which qemu-user lacks: %v", err)
	}
	if err = errors.Join(err, unix.Close(descriptor)); err != nil {
		t.Fatal(err)
	}
	meter := &chargeCounter{}
	endpoint, err := Listen(Config{Identity: identitytest.NewServer(t, identitytest.NewAuthority(t), identity.RoleOrigin), Address: "127.0.0.1:0", Meter: meter})
	if err != nil {
		t.Fatal(err)
	}
	defer endpoint.Close()
	listener := endpoint.listener.(*net.TCPListener)
	setBacklogLength(listener, backlogLength)
	dialer := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) (optionErr error) { // The socket drops every SYN-ACK.
		err := socket.Control(func(descriptor uintptr) {
			optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_MINTTL, 255)
		})
		return errors.Join(err, optionErr)
	}}
	for range attemptCount {
		defer wait.StartTask(t.Context(), func(ctx context.Context) {
			if conn, err := dialer.DialContext(ctx, "tcp", listener.Addr().String()); err == nil {
				t.Errorf("the handshake has completed; close: %v", conn.Close())
			}
		})()
	}
	waittest.Until(t, "two SYN-ACKs are charged for each attempt", func() bool { return meter.byteCount.Load() >= int64(attemptCount*2*synAckBytes) })
}
