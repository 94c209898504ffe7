package lab

import (
	"net"
	"testing"
	"time"

	"pollen/internal/testbed/audit"
)

func TestQueryClockMeasuresTheOffsetWithinItsError(t *testing.T) {
	const expected = -time.Hour
	listen := func() *net.UDPConn {
		socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { socket.Close() })
		return socket
	}
	server := listen()
	go serveClock(server, func() time.Time { return time.Now().Add(expected) })
	actual, err := queryClock(listen(), server.LocalAddr().(*net.UDPAddr).AddrPort())
	if err != nil || (actual.Offset-expected).Abs() > actual.RoundTrip/2+time.Millisecond {
		t.Errorf("actual %+v, %v, expected an offset of %v", actual, err, expected)
	}
}

func TestPlayTimesUseTheMostExactSampleOfTheirWindow(t *testing.T) {
	start := time.Unix(0, 0).Add(1000 * clockWindow)
	var samples clockSamples
	samples.addSample(clockSample{start, 90, 200})
	samples.addSample(clockSample{start.Add(time.Second), 10, 2})
	samples.addSample(clockSample{start.Add(2 * time.Second), 50, 100})
	samples.addSample(clockSample{start.Add(clockWindow), -30, 4})
	early, late := start.UnixNano(), start.Add(2*clockWindow).UnixNano()
	evidence := audit.LiveEvidence{1: {LastPlayed: early}, 2: {LastPlayed: late}, 3: {}}
	samples.convertPlayTimes(evidence)
	for number, expected := range map[uint64]int64{1: early + 10, 2: late - 30, 3: 0} {
		if actual := evidence[number].LastPlayed; actual != expected {
			t.Errorf("segment %d: actual %d, expected %d", number, actual, expected)
		}
	}
}
