package coordinator

import (
	"fmt"
	"time"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/match"
	"pollen/internal/protocol/wire"
)

// A member learns its upload rate by filling its uplink, which takes fast
// partners and a first piece. Both are allotted by upload rate, so the
// coordinator measures the uplink at registration, while it is still idle.
//
// A probe lasts for match.ComputeProbeDuration and for minArrivalCount messages.
const minArrivalCount = 12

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
	elapsed := p.arrivals[len(p.arrivals)-1].Sub(p.arrivals[0])
	return elapsed >= match.ComputeProbeDuration(p.roundTrip)
}

// estimateRate returns bytes per second, or 0 with too few arrivals. It ignores
// the first half, which slow start and the burst allowance of a shaper distort.
func (p *probe) estimateRate() int64 {
	arrivals := truncateAtRetransmission(p.arrivals)
	measured := arrivals[len(arrivals)/2:]
	if len(measured) < 2 {
		return 0
	}
	elapsed := max(measured[len(measured)-1].Sub(measured[0]), time.Millisecond)
	return int64(float64((len(measured)-1)*wire.ProbePaddingBytes) / elapsed.Seconds())
}

// truncateAtRetransmission returns the arrivals before the first lost packet, which
// delays the following ones and then releases them at once. It shows as a gap
// that slow start, by doubling the previous ones, cannot explain.
func truncateAtRetransmission(arrivals []time.Time) []time.Time {
	const minGap, minGapGrowth = 20 * time.Millisecond, 2.5
	var longestGap time.Duration
	for index := 1; index < len(arrivals); index++ {
		gap := arrivals[index].Sub(arrivals[index-1])
		if index >= minArrivalCount && gap > minGap && gap.Seconds() > minGapGrowth*longestGap.Seconds() {
			return arrivals[:index]
		}
		longestGap = max(longestGap, gap)
	}
	return arrivals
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
