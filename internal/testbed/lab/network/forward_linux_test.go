package network

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/netip"
	"strconv"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"pollen/internal/scenario"
	"pollen/internal/testbed/namespacetest"
)

// enterWithDelayLine is namespacetest.Enter for a test that needs a TUN device.
func enterWithDelayLine(t *testing.T) bool {
	t.Helper()
	if err := unix.Access("/dev/net/tun", unix.R_OK|unix.W_OK); err != nil {
		t.Skipf("/dev/net/tun: %v", err)
	}
	return namespacetest.Enter(t)
}

func controlSocket(socket syscall.Conn, action func(descriptor int) error) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) { err = action(int(descriptor)) })
	return errors.Join(controlErr, err)
}

func TestLossAppliesToEachDatagramOfABatch(t *testing.T) {
	const batchCount, batchSize, segmentSize, loss, tolerance = 1000, 20, 8, 0.2, 0.2
	for burst, expectedBurst := range map[int]float64{0: 1 / (1 - loss), 4: 4} {
		t.Run(fmt.Sprint("loss_burst=", burst), func(t *testing.T) {
			if !enterWithDelayLine(t) {
				return
			}
			network := startNetwork(t, fmt.Sprint("network.loss=", loss), fmt.Sprint("network.loss_burst=", burst), "network.shaped=false")
			listen := func(index int) probeSocket {
				return listenPublic(t, network.topology.Address(network.plan.Members[index].Node()).Addr(), firstMemberPort)
			}
			sender, receiver := listen(0), listen(1)
			if err := controlSocket(sender, func(descriptor int) error {
				return unix.SetsockoptInt(descriptor, unix.IPPROTO_UDP, unix.UDP_SEGMENT, segmentSize)
			}); err != nil {
				t.Fatal(err)
			}
			var nextNumber, lostCount, burstCount int
			buffer := make([]byte, ethernetMTU)
			for batch := range batchCount {
				var text []byte
				for index := range batchSize {
					text = fmt.Appendf(text, "%0*d", segmentSize, batch*batchSize+index)
				}
				sender.sendText(string(text), receiver.getAddress())
				// The window is longer than any burst, and shorter than the receive buffer.
				for nextNumber < (batch-5)*batchSize {
					deadlineErr := receiver.SetReadDeadline(time.Now().Add(receiveTimeout))
					length, readErr := receiver.Read(buffer)
					number, err := strconv.Atoi(string(buffer[:length]))
					if err := errors.Join(deadlineErr, readErr, err); err != nil || number < nextNumber {
						t.Fatalf("actual datagram %d, %v, expected %d or later", number, err, nextNumber)
					}
					lostCount, burstCount, nextNumber = lostCount+number-nextNumber, burstCount+min(1, number-nextNumber), number+1
				}
			}
			actualLoss, actualBurst := float64(lostCount)/float64(nextNumber), float64(lostCount)/float64(burstCount)
			t.Logf("loss %.4f in bursts of %.2f", actualLoss, actualBurst)
			if math.Abs(actualLoss/loss-1) > tolerance || math.Abs(actualBurst/expectedBurst-1) > tolerance {
				t.Errorf("expected loss %v in bursts of %v", loss, expectedBurst)
			}
		})
	}
}

func TestTCPStreamSurvivesLossThroughRouter(t *testing.T) {
	if !enterWithNAT(t) {
		return
	}
	network, _ := startRouters(t, `port_allocation="sequential", mapping="endpoint-independent"`,
		"members=1", "nat.ipv6_share=1", "network.loss=0.02", "network.jitter=2ms", "network.shaped=false")
	server := network.topology.Address(scenario.Node{Role: scenario.RoleCoordinator})
	listener, err := net.Listen("tcp", fmt.Sprint(":", server.Port()))
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	expected := make([]byte, 2_000_001)
	rand.Read(expected)
	for _, address := range []netip.Addr{server.Addr(), buildIPv6Address(server.Port())} {
		var outbound net.Conn
		if err := network.byNumber[1].Home.runInside(func() (err error) {
			outbound, err = net.DialTimeout("tcp", netip.AddrPortFrom(address, server.Port()).String(), receiveTimeout)
			return err
		}); err != nil {
			t.Fatal(err)
		}
		var sender errgroup.Group
		sender.Go(func() error {
			_, err := outbound.Write(expected)
			return errors.Join(err, outbound.Close())
		})
		inbound, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		actual, err := io.ReadAll(inbound)
		if err := errors.Join(err, inbound.Close(), sender.Wait()); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("%v: received %d bytes that differ from the %d sent: %v", address, len(actual), len(expected), err)
		}
	}
}

// TCP would hide a wrong sequence number or length by retransmitting, as additional loss.
func TestCopySegmentsRewritesTCPHeaders(t *testing.T) {
	const ack = 0x10
	buildFrame := func(sequenceNumber, flags byte, payload string) frame {
		f := make(frame, virtioHeaderSize+40)
		f[virtioGSOTypeOffset] = unix.VIRTIO_NET_HDR_GSO_TCPV4
		binary.NativeEndian.PutUint16(f[virtioSegmentSizeOffset:], 2)
		packet := f[virtioHeaderSize:]
		packet[0], packet[3], packet[9] = 0x45, byte(40+len(payload)), protocolTCP
		packet[10], packet[11] = ^packet[0], ^(packet[3] + protocolTCP)
		packet[27], packet[32], packet[33], packet[37] = sequenceNumber, 5<<4, flags, byte(protocolTCP+20+len(payload))
		return append(f, payload...)
	}
	batch := buildFrame(100, ack|tcpCWR|tcpFIN|tcpPSH, "aabbccd")
	for segments, expected := range map[[2]int]frame{
		{0, 1}: buildFrame(100, ack|tcpCWR, "aa"),
		{1, 3}: buildFrame(102, ack, "bbcc"),
		{2, 4}: buildFrame(104, ack|tcpFIN|tcpPSH, "ccd"),
		{0, 4}: batch,
	} {
		if actual := batch.copySegments(segments[0], segments[1], new(framePool)); !bytes.Equal(actual[virtioHeaderSize:], expected[virtioHeaderSize:]) {
			t.Errorf("segments %v: actual %x, expected %x", segments, actual, expected)
		}
	}
}
