package nat

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"pollen/internal/platform/host"
)

type udpNetwork struct{ host.Network }

func (udpNetwork) ListenUDP(address netip.Addr) (net.PacketConn, error) {
	return net.ListenUDP("udp", &net.UDPAddr{IP: address.AsSlice()})
}

// Linux answers 127.0.0.1 from 127.0.0.1, so 127.0.0.2 is a secondary address.
func TestAnswerLeavesFromTheQueriedAddress(t *testing.T) {
	for _, network := range []string{"udp", "udp4"} {
		listen := func(network string, address net.IP) *net.UDPConn {
			socket, err := net.ListenUDP(network, &net.UDPAddr{IP: address})
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { socket.Close() })
			return socket
		}
		server, client := listen(network, nil), listen("udp4", net.IPv4(127, 0, 0, 1))
		go ServeObservations(udpNetwork{}, server, func(netip.Addr) bool { return true })
		queried := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.2"), host.ConvertAddress(server.LocalAddr()).Port())
		// The first request may arrive before the server has asked for destination addresses.
		for index, kind := range []datagramKind{kindObserve, kindObserve, kindTestFilter} {
			_ = client.SetDeadline(time.Now().Add(20 * time.Second))
			_, _ = client.WriteToUDPAddrPort(datagram{datagramID: datagramID{kind, 1}}.encode(), queried)
			if _, source, err := client.ReadFromUDPAddrPort(make([]byte, DatagramBytes)); err != nil || (index > 0 && source.Addr() != queried.Addr()) {
				t.Errorf("%s, kind %d: actual source %s and error %v, expected %s", network, kind, source, err, queried.Addr())
			}
		}
	}
}
