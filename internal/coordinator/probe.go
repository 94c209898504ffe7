package coordinator

import (
	"fmt"
	"slices"
	"time"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/match"
	"pollen/internal/protocol/wire"
)

// A member learns its upload rate by filling its uplink, which takes fast
// partners and a first piece. Both are allotted by upload rate, so the
// coordinator measures the uplink at registration, while it is still idle.
const (
	// A probe lasts for match.ComputeProbeDuration and for minArrivalCount messages, and
	// for up to maxProbeOvertime more until it has windowCount windows (journal/rate-probe.md).
	minArrivalCount  = 12
	maxProbeOvertime = 300 * time.Millisecond
	windowCount      = 3
	// A window has at least minWindowDuration and minWindowArrivalCount, and starts with a gap of minInputWait.
	minWindowDuration     = 10 * time.Millisecond
	minWindowArrivalCount = 4
	minInputWait          = time.Millisecond
	// A shaper may pass the first burstArrivalCount messages at line rate.
	burstArrivalCount = 8
)

// computeProbeBytes returns the padding that one member may send, or zero.
func computeProbeBytes(current *catalog.Catalog) (byteCount int) {
	for _, pack := range current.ListPacks() {
		header := &pack.Manifest
		byteCount = max(byteCount, match.ComputeProbeBytes(header.TotalSize, float64(current.Budget), current.MemberCount, header.Deadline.Sub(header.Published)))
	}
	return byteCount
}

func isProbed(current *catalog.Catalog, member identity.MemberID, byteCount int) bool {
	return match.IsProbed(member, byteCount, float64(current.Budget), current.MemberCount)
}

// probe estimates an upload rate from the arrival times of padding.
type probe struct {
	// roundTrip is not measured from RegisterResponse to the first padding: a distant member
	// waits for its dial-back in between. A probe that long overflows the
	// router's queue, and retransmissions distort the arrival times.
	roundTrip time.Duration
	arrivals  []time.Time
	answered  bool
}

// isDue reports whether the measurement has lasted long enough. On a slow link
// that time passes before enough padding has arrived to outlast a shaper's burst.
func (p *probe) isDue() bool {
	if len(p.arrivals) < minArrivalCount {
		return false
	}
	overtime := p.arrivals[len(p.arrivals)-1].Sub(p.arrivals[0]) - match.ComputeProbeDuration(p.roundTrip)
	return overtime >= maxProbeOvertime || overtime >= 0 && len(p.listWindowRates()) == windowCount
}

// estimateRate returns bytes per second, or 0 with too few arrivals. It takes the median of the
// last windows, so one pause of either side or one retransmission does not change it.
func (p *probe) estimateRate() int64 {
	if rates := p.listWindowRates(); len(rates) > 0 {
		slices.Sort(rates)
		return rates[len(rates)/2]
	}
	// The probe had few arrivals, or was faster than one window. Its first half includes a shaper's burst.
	if secondHalf := p.arrivals[len(p.arrivals)/2:]; len(secondHalf) > 1 {
		return min(computeArrivalRate(secondHalf), computeArrivalRate(p.arrivals))
	}
	return 0
}

// listWindowRates returns the rates of the last windowCount windows, or of fewer. A window starts where the
// coordinator has waited for input. Elsewhere it may be reading a backlog, which would measure its own CPU.
func (p *probe) listWindowRates() (rates []int64) {
	end := len(p.arrivals) - 1
	for start := end - 1; start >= burstArrivalCount-1 && len(rates) < windowCount; start-- {
		hasWaited := p.arrivals[start+1].Sub(p.arrivals[start]) >= minInputWait
		if hasWaited && end-start >= minWindowArrivalCount && p.arrivals[end].Sub(p.arrivals[start]) >= minWindowDuration {
			rates, end = append(rates, computeArrivalRate(p.arrivals[start:end+1])), start
		}
	}
	return rates
}

// computeArrivalRate returns the bytes per second that followed the first of arrivals.
func computeArrivalRate(arrivals []time.Time) int64 {
	elapsed := max(arrivals[len(arrivals)-1].Sub(arrivals[0]), time.Millisecond)
	return int64(float64((len(arrivals)-1)*wire.ProbePaddingBytes) / elapsed.Seconds())
}

func (s *session) handleProbe(paddingBytes int) error {
	probe := s.probe
	if probe == nil || len(probe.arrivals)*wire.ProbePaddingBytes > match.MaxProbeBytes {
		return fmt.Errorf("%w: padding beyond the probe allowance", wire.ErrMalformed)
	}
	isLast := paddingBytes == 0
	if isLast {
		s.probe = nil
	} else {
		probe.arrivals = append(probe.arrivals, time.Now())
	}
	if !probe.answered && (isLast || probe.isDue()) {
		probe.answered = true
		s.outbox.Enqueue(&wire.RateEstimate{BytesPerSecond: probe.estimateRate()})
	}
	return nil
}
