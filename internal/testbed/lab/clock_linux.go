package lab

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"pollen/internal/platform/wait"
	"pollen/internal/scenario"
	"pollen/internal/testbed/audit"
	"pollen/internal/testbed/lab/network"
)

const (
	// clockPort is the UDP port at which the feed's machine tells its time. It is not shaped.
	clockPort          = 8190
	clockQueryInterval = 2 * time.Second
	// clockWindow is the time for which one sample is kept. A clock drifts about 1 ms in it.
	clockWindow = 20 * time.Second
	// A query is the sender's time in nanoseconds. The reply appends the receiver's.
	timestampSize = 8
)

// clockSample is one comparison with the clock of the feed's machine, which sets the deadlines.
type clockSample struct {
	Time time.Time
	// Offset is that clock minus the local one. Its error is at most half of RoundTrip.
	Offset, RoundTrip time.Duration
}

// clockSamples holds the most exact sample of each clockWindow.
type clockSamples []clockSample

func (s *clockSamples) addSample(sample clockSample) {
	last := len(*s) - 1
	if last < 0 || !(*s)[last].Time.Truncate(clockWindow).Equal(sample.Time.Truncate(clockWindow)) {
		*s = append(*s, sample)
	} else if sample.RoundTrip < (*s)[last].RoundTrip {
		(*s)[last] = sample
	}
}

// convertPlayTimes moves the times at which segments were played to the feed's clock.
// s must not be empty.
func (s clockSamples) convertPlayTimes(evidence audit.LiveEvidence) {
	for number, segment := range evidence {
		if segment.LastPlayed == 0 {
			continue
		}
		played := time.Unix(0, segment.LastPlayed)
		nearest := slices.MinFunc(s, func(a, b clockSample) int { return cmp.Compare(a.Time.Sub(played).Abs(), b.Time.Sub(played).Abs()) })
		segment.LastPlayed += int64(nearest.Offset)
		evidence[number] = segment
	}
}

func (m *machine) getClockAddress() netip.AddrPort {
	return netip.AddrPortFrom(m.topology.Address(scenario.Node{Role: network.RoleFeed}).Addr(), clockPort)
}

func (m *machine) hasRemoteFeed() bool {
	return m.Plan.Scenario.HasLive() && len(m.Hosts) > 0 && m.Hosts[m.Machine] != m.getClockAddress().Addr()
}

// compareClocks serves or queries the clock of the feed's machine until ctx is done.
func (m *machine) compareClocks(ctx context.Context) error {
	if !m.Plan.Scenario.HasLive() || len(m.Hosts) < 2 {
		return nil
	}
	socket, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(m.Hosts[m.Machine], clockPort)))
	if err != nil {
		return fmt.Errorf("compare the machines' clocks: %w", err)
	}
	context.AfterFunc(ctx, func() { socket.Close() })
	if !m.hasRemoteFeed() {
		serveClock(socket, time.Now)
		return nil
	}
	// The machines take turns, so that no query waits behind the others.
	wait.Sleep(ctx, clockQueryInterval*time.Duration(m.Machine)/time.Duration(len(m.Hosts)))
	return repeatUntilDone(ctx, time.Now(), clockQueryInterval, func() error {
		if sample, err := queryClock(socket, m.getClockAddress()); err == nil { // applyClockOffsets requires one success.
			m.checkpoint.updateObservations(func(state *observations) { state.ClockSamples.addSample(sample) })
		}
		return nil
	})
}

// serveClock answers queries until socket is closed.
func serveClock(socket *net.UDPConn, readClock func() time.Time) {
	query := make([]byte, timestampSize)
	for {
		_, source, err := socket.ReadFromUDPAddrPort(query)
		if err != nil {
			return
		}
		_, _ = socket.WriteToUDPAddrPort(binary.BigEndian.AppendUint64(query, uint64(readClock().UnixNano())), source) // The source asks again.
	}
}

func queryClock(socket *net.UDPConn, server netip.AddrPort) (clockSample, error) {
	if err := socket.SetReadDeadline(time.Now().Add(clockQueryInterval)); err != nil {
		return clockSample{}, err
	}
	sent := time.Now()
	if _, err := socket.WriteToUDPAddrPort(binary.BigEndian.AppendUint64(nil, uint64(sent.UnixNano())), server); err != nil {
		return clockSample{}, err
	}
	reply := make([]byte, 2*timestampSize)
	for int64(binary.BigEndian.Uint64(reply)) != sent.UnixNano() { // Skip late replies to earlier queries.
		if _, err := socket.Read(reply); err != nil {
			return clockSample{}, err
		}
	}
	roundTrip, remote := time.Since(sent), time.Unix(0, int64(binary.BigEndian.Uint64(reply[timestampSize:])))
	return clockSample{Time: sent, Offset: remote.Sub(sent) - roundTrip/2, RoundTrip: roundTrip}, nil
}

// applyClockOffsets converts the live evidence in result, and records the offsets and their error.
func (m *machine) applyClockOffsets(result *Result) {
	if !m.hasRemoteFeed() {
		return
	}
	samples := m.checkpoint.state.ClockSamples
	if len(samples) == 0 {
		result.Audit.AddViolation(audit.MissingEvidence, "machine %d never reached the feed's clock at %v", m.Machine, m.getClockAddress())
		return
	}
	samples.convertPlayTimes(result.Audit.Live)
	for _, sample := range samples {
		result.MaxClockOffset = max(result.MaxClockOffset, sample.Offset.Abs())
		result.MaxClockError = max(result.MaxClockError, sample.RoundTrip/2)
	}
}
