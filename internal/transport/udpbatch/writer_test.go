package udpbatch

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const fullBytes = 1400

var firstTarget, secondTarget = netip.MustParseAddrPort("192.0.2.1:1"), netip.MustParseAddrPort("192.0.2.2:1")

// recordingSocket keeps the length of each send that succeeds.
type recordingSocket struct {
	offloadErr error

	mutex   sync.Mutex
	lengths []int
}

func (s *recordingSocket) WriteToUDPAddrPort(data []byte, _ netip.AddrPort) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lengths = append(s.lengths, len(data))
	return len(data), nil
}

func (s *recordingSocket) WriteMsgUDPAddrPort(data, _ []byte, target netip.AddrPort) (dataCount, _ int, err error) {
	if s.offloadErr != nil {
		return 0, 0, s.offloadErr
	}
	dataCount, err = s.WriteToUDPAddrPort(data, target)
	return dataCount, 0, err
}

func (s *recordingSocket) expectSends(t *testing.T, step string, expected ...int) {
	t.Helper()
	synctest.Wait()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !slices.Equal(s.lengths, expected) {
		t.Fatalf("%s: actual sends %v, expected %v", step, s.lengths, expected)
	}
	s.lengths = nil
}

func writeDatagrams(t *testing.T, writer *Writer, target netip.AddrPort, count, length int) {
	t.Helper()
	for range count {
		if err := writer.WriteDatagram(make([]byte, length), target); err != nil {
			t.Fatal(err)
		}
	}
}

func TestBurstEndsWhenFullOrAtAnotherSizeOrAfterItsDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		socket := new(recordingSocket)
		writer := newWriter(socket, true)
		writeDatagrams(t, writer, firstTarget, maxBurstCount+3, fullBytes)
		socket.expectSends(t, "full burst", maxBurstCount*fullBytes)
		writeDatagrams(t, writer, secondTarget, 1, 40)
		socket.expectSends(t, "another target", 40)
		writeDatagrams(t, writer, firstTarget, 1, 40)
		socket.expectSends(t, "short datagram", 3*fullBytes+40)
		writeDatagrams(t, writer, firstTarget, 2, fullBytes)
		writeDatagrams(t, writer, firstTarget, 1, fullBytes+1)
		socket.expectSends(t, "longer datagram", fullBytes, fullBytes)
		time.Sleep(maxBurstDelay)
		socket.expectSends(t, "delay", fullBytes+1)
	})
}

func TestObserverIsCalledWhenTheBurstLeaves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writer, start, delays := newWriter(new(recordingSocket), true), time.Now(), make(chan time.Duration, 2)
		writer.CallAtNextSend(firstTarget, func() { delays <- time.Since(start) })
		writeDatagrams(t, writer, firstTarget, 1, fullBytes)
		writeDatagrams(t, writer, secondTarget, 1, 40)
		actual := <-delays
		writeDatagrams(t, writer, firstTarget, 1, 40)
		if actual != maxBurstDelay || len(delays) > 0 {
			t.Errorf("actual a call after %v and %d more, expected one after %v", actual, len(delays), maxBurstDelay)
		}
	})
}

func TestRefusedOffloadLosesNoDatagram(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		socket := &recordingSocket{offloadErr: errors.ErrUnsupported}
		writeDatagrams(t, newWriter(socket, true), firstTarget, maxBurstCount, fullBytes)
		socket.expectSends(t, "refusal", slices.Repeat([]int{fullBytes}, maxBurstCount)...)
	})
}

func TestOffloadIsSuspendedOnlyWhileMostOfItIsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guard := offloadGuard{isSupported: true}
		countAdmitted := func(lostPerBurst int) (datagramCount int) {
			for range maxJudgedCount {
				if guard.admitBurst(maxBurstCount) {
					datagramCount += maxBurstCount
				}
				guard.recordLosses(lostPerBurst)
			}
			return datagramCount
		}
		for range 2 {
			if actual := countAdmitted(2); actual != maxJudgedCount*maxBurstCount {
				t.Errorf("at 20%% loss: %d datagrams were offloaded, expected all", actual)
			}
			if actual := countAdmitted(maxBurstCount); actual > maxJudgedCount {
				t.Errorf("at 100%% loss: %d datagrams were offloaded, expected at most %d", actual, maxJudgedCount)
			}
			time.Sleep(suspensionDuration)
		}
	})
}

func TestSystemSocketDeliversEachDatagramInOrder(t *testing.T) {
	udp, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer udp.Close()
	writer, self := NewWriter(udp), netip.MustParseAddrPort(udp.LocalAddr().String())
	lengths := append(slices.Repeat([]int{fullBytes}, maxBurstCount+4), 700, 30, fullBytes)
	for index, length := range lengths {
		if err := writer.WriteDatagram(bytes.Repeat([]byte{byte(index)}, length), self); err != nil {
			t.Fatal(err)
		}
	}
	_ = udp.SetReadDeadline(time.Now().Add(time.Minute))
	buffer := make([]byte, 1<<16)
	for index, length := range lengths {
		if count, err := udp.Read(buffer); err != nil || !bytes.Equal(buffer[:count], bytes.Repeat([]byte{byte(index)}, length)) {
			t.Fatalf("datagram %d: actual %d bytes, %v, expected %d bytes of that index", index, count, err, length)
		}
	}
}
