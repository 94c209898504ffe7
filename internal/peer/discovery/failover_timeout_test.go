package discovery

import (
	"net"
	"testing"
	"time"

	"pollen/internal/protocol/identity/identitytest"
)

func TestSilentCoordinatorsDoubleTheTimeoutOncePerRound(t *testing.T) {
	const firstTimeout = 20 * time.Millisecond
	var addresses []string
	for range 3 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		addresses = append(addresses, listener.Addr().String())
	}
	member := newMember(t, identitytest.NewMember(t, identitytest.NewAuthority(t), 1, addresses...), t.TempDir())
	timeout := firstTimeout
	_, err := member.tryCoordinators(t.Context(), &timeout)
	if timeout != 2*firstTimeout {
		t.Errorf("timeout = %s after %v, expected %s", timeout, err, 2*firstTimeout)
	}
}
