package budget_test

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/origin/budget"
	"pollen/internal/testbed/simnet"
)

func TestRetransmissionsAfterCloseAreCharged(t *testing.T) {
	const byteCount = 10_000
	for outage, expectedByteCount := range map[time.Duration]int{time.Second: byteCount, time.Minute: 0} {
		synctest.Test(t, func(t *testing.T) {
			network, limiter := simnet.New(1), budget.NewLimiter(1e6, nil)
			defer network.Close()
			go limiter.Run(t.Context())
			origin, member := network.AddHost(simnet.HostConfig{}), network.AddHost(simnet.HostConfig{Link: simnet.Link{Delay: time.Millisecond}})
			listener, listenErr := member.NewProcess().ListenTCP(":7400")
			socket, dialErr := origin.NewProcess().DialTCP(t.Context(), netip.AddrPort{}, netip.AddrPortFrom(member.Address(), 7400))
			if err := errors.Join(listenErr, dialErr); err != nil {
				t.Fatal(err)
			}
			remote, acceptErr := listener.Accept()
			metered := limiter.WrapTCP(socket)
			member.SetOffline(true)
			_, writeErr := metered.Write(make([]byte, byteCount))
			if err := errors.Join(acceptErr, writeErr, metered.Close()); err != nil {
				t.Fatal(err)
			}
			if _, err := metered.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
				t.Errorf("Read after Close: actual %v, expected %v", err, net.ErrClosed)
			}
			time.Sleep(outage)
			member.SetOffline(false)
			time.AfterFunc(time.Minute, func() { remote.Close() })
			received, _ := io.ReadAll(remote)
			time.Sleep(2 * time.Minute)
			if len(received) != expectedByteCount || origin.SentBytes() > limiter.SpentBytes() {
				t.Errorf("outage of %v: received %d bytes, expected %d; sent %d and charged %d",
					outage, len(received), expectedByteCount, origin.SentBytes(), limiter.SpentBytes())
			}
			if _, err := socket.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
				t.Errorf("outage of %v: the socket gives %v, expected %v", outage, err, net.ErrClosed)
			}
		})
	}
}
