package network

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"pollen/internal/scenario"
	"pollen/internal/testbed/namespacetest"
)

// startNetwork runs a private network of four members until the test ends.
func startNetwork(t testing.TB, overrides ...string) *Network {
	t.Helper()
	topology, err := NewTopology(expandPlan(t, append(overrides, "network.congestion_control=reno")...), nil)
	if err != nil {
		t.Fatal(err)
	}
	network, err := Create(topology, 0)
	if err != nil {
		t.Fatal(err)
	}
	result := make(chan error, 1)
	go func() {
		_, err := network.Run(t.Context(), time.Now())
		result <- err
	}()
	t.Cleanup(func() {
		if err := errors.Join(<-result, network.Close()); err != nil {
			t.Error(err)
		}
	})
	return network
}

// connectMembers opens a TCP connection between the members at two indexes.
func connectMembers(ctx context.Context, network *Network, sender, receiver int) (outbound, inbound net.Conn, _ error) {
	getAddress := func(index int) *net.TCPAddr {
		return net.TCPAddrFromAddrPort(network.topology.Address(network.plan.Members[index].Node()))
	}
	listener, err := net.ListenTCP("tcp", getAddress(receiver))
	if err != nil {
		return nil, nil, err
	}
	defer listener.Close()
	outbound, err = (&net.Dialer{LocalAddr: getAddress(sender)}).DialContext(ctx, "tcp", listener.Addr().String())
	if err != nil {
		return nil, nil, err
	}
	inbound, err = listener.Accept()
	if err != nil {
		return nil, nil, errors.Join(err, outbound.Close())
	}
	return outbound, inbound, nil
}

// transferBytes sends byteCount bytes over a new TCP connection between two
// members, and returns the time from dialing to the last byte's arrival.
func transferBytes(ctx context.Context, network *Network, sender, receiver, byteCount int) (time.Duration, error) {
	start := time.Now()
	outbound, inbound, err := connectMembers(ctx, network, sender, receiver)
	if err != nil {
		return 0, err
	}
	defer outbound.Close()
	defer inbound.Close()
	go func() { _, _ = outbound.Write(make([]byte, byteCount)) }() // a failure ends the read
	_, err = io.CopyN(io.Discard, inbound, int64(byteCount))
	return time.Since(start), err
}

func TestQueuesLimitAndCountBytes(t *testing.T) {
	for name, link := range map[string]string{"upload": `upload="1MB/s"`, "download": `upload="100MB/s", download="1MB/s"`} {
		t.Run(name, func(t *testing.T) {
			if !namespacetest.Enter(t) {
				return
			}
			network := startNetwork(t, "links=[{share=1, "+link+"}]")
			if elapsed, err := transferBytes(t.Context(), network, 0, 1, 600_000); err != nil || elapsed < 500*time.Millisecond {
				t.Errorf("600 kB at 1 MB/s took %v, %v", elapsed, err)
			}
			counters, err := network.ReadCounters()
			sent, idle := counters[network.plan.Members[0].Node()], counters[network.plan.Members[2].Node()]
			if err != nil || sent < 600_000*1514/1448 || idle != 0 || counters[scenario.Node{}] != 0 {
				t.Errorf("actual counters %v, %v, expected payload and headers from the first member", counters, err)
			}
		})
	}
}

func TestQueuedPacketsAreNotChargedToTheirSocket(t *testing.T) {
	if !namespacetest.Enter(t) {
		return
	}
	network := startNetwork(t, `links=[{share=1, upload="10kB/s"}]`)
	getAddress := func(index int) *net.UDPAddr {
		return net.UDPAddrFromAddrPort(network.topology.Address(network.plan.Members[index].Node()))
	}
	socket, err := net.ListenUDP("udp", getAddress(0))
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	for range 80 { // This exceeds the link's burst by two seconds of its rate.
		if _, err := socket.WriteTo(make([]byte, 1000), getAddress(1)); err != nil {
			t.Fatal(err)
		}
	}
	var chargedBytes int
	err = controlSocket(socket, func(descriptor int) (err error) {
		chargedBytes, err = unix.IoctlGetInt(descriptor, unix.SIOCOUTQ)
		return err
	})
	if err != nil || chargedBytes != 0 {
		t.Errorf("actual %d bytes, %v, expected none: a socket cannot see a router's queue", chargedBytes, err)
	}
}

func TestDelayLineDelaysAndDrops(t *testing.T) {
	if !enterWithDelayLine(t) {
		return
	}
	network := startNetwork(t, "network.round_trip=200ms", `faults=[{kind="outage", indexes=[3], permanent=true}]`)
	if elapsed, err := transferBytes(t.Context(), network, 0, 1, 1); err != nil || elapsed < 300*time.Millisecond {
		t.Errorf("a handshake and one byte took %v, %v, expected 1.5 round trips", elapsed, err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := transferBytes(ctx, network, 2, 3, 1); !os.IsTimeout(err) {
		t.Errorf("dialing into an outage: actual %v, expected a timeout", err)
	}
}
