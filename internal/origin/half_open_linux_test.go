package origin

import (
	"context"
	"errors"
	"net"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"pollen/internal/origin/budget"
	"pollen/internal/platform/wait"
	"pollen/internal/platform/wait/waittest"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/transport"
)

func TestAnswersToUnfinishedHandshakesAreCharged(t *testing.T) {
	t.Parallel()
	const attemptCount, segmentBytes = 20, 74
	limiter := budget.NewLimiter(1e6, nil)
	endpoint, err := transport.Listen(transport.Config{
		Identity: identitytest.NewServer(t, identitytest.NewAuthority(t), identity.RoleOrigin), Address: "127.0.0.1:0", Meter: limiter,
	})
	if err != nil {
		t.Fatal(err)
	}
	defer endpoint.Close()
	dialer := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) (optionErr error) { // The socket drops every SYN-ACK.
		err := socket.Control(func(descriptor uintptr) {
			optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_MINTTL, 255)
		})
		return errors.Join(err, optionErr)
	}}
	for range attemptCount {
		defer wait.StartTask(t.Context(), func(ctx context.Context) {
			if conn, err := dialer.DialContext(ctx, "tcp", endpoint.Address().String()); err == nil {
				t.Errorf("the handshake has completed; close: %v", conn.Close())
			}
		})()
	}
	waittest.Until(t, "each SYN-ACK and its first repetition are charged", func() bool { return limiter.SpentBytes() >= attemptCount*2*segmentBytes })
}
