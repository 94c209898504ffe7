package sim

import "slices"

// allocationPassCount passes of max-min fair allocation run in each step, starting from the result
// of the previous step. With fewer, uplinks appear idle and members raise their partner targets.
const allocationPassCount = 8

// The pacer expedites scarce paths, and partners that are faster by expediteRatio. expeditedWeight is
// their share of a full uplink, relative to another partner's.
const (
	expediteRatio   = 1.5
	expeditedWeight = 6
)

// transferPieces divides every uplink among its pairs and delivers what they exchange in this step.
func (s *swarm) transferPieces() {
	if s.allocations == nil {
		s.allocations, s.fairShares = make([]allocation, len(s.members)), [2][]float64{make([]float64, len(s.members)), make([]float64, len(s.members))}
	}
	s.visitActiveRepeatedly(allocationPassCount+1, func(m *member, pass int) {
		if pass < allocationPassCount {
			s.allocateUplink(m, pass)
		} else {
			s.receivePieces(m)
		}
	})
}

// uplinks is the state of the allocation, by member index. It repeats fields of members and links
// in dense arrays, so that only the first and the last pass take a cache miss for each link.
type uplinks struct {
	allocations []allocation
	fairShares  [2][]float64 // by the parity of the pass
}

// allocation is one member's uplink in this step.
type allocation struct {
	capacity float64
	flows    []flow // one for each link
}

// flow is one link in the allocation. demand is the rate that the pair could use in this step.
type flow struct {
	demand, grant         float64
	weight, partnerWeight float32
	partnerIndex          int
}

// computeDemand returns the mean rate over this step that the pair could reach on idle links.
func (s *swarm) computeDemand(l *link) float64 {
	duration := min(s.step, s.now+s.step-l.readyAt)
	if duration <= 0 || l.stalledFor > 0 || len(l.queue) == 0 {
		return 0
	}
	queuedBytes := float64(len(l.queue))*s.pieceSize - l.partialBytes
	// The extra byte keeps a rounding error from leaving the last piece unfinished.
	return (1 + min(queuedBytes, l.byteLimit-l.receivedBytes, l.computeWindowLimit(duration, s.pieceSize))) / s.step.Seconds()
}

// allocateUplink reads the partners' fair shares of the previous pass and writes that of m for this one.
func (s *swarm) allocateUplink(m *member, pass int) {
	a := &s.allocations[m.index]
	if pass == 0 {
		a.capacity, a.flows = m.capacity*max(1-s.computeUnevenShare(m), 0), a.flows[:0]
		for _, l := range m.links {
			demand := s.computeDemand(l)
			a.flows = append(a.flows, flow{demand, min(demand, l.reverse.rateOffer), float32(l.weight), float32(l.reverse.weight), l.partnerIndex})
		}
	} else {
		previousShares := s.fairShares[(pass-1)%2]
		for index := range a.flows {
			f := &a.flows[index]
			f.grant = min(f.demand, float64(f.partnerWeight)*previousShares[f.partnerIndex])
		}
	}
	share := computeFairShare(a.flows, a.capacity)
	s.fairShares[pass%2][m.index] = share
	if pass == allocationPassCount-1 {
		m.fairShare = share
		for index, l := range m.links {
			l.grant, l.rateOffer = min(a.flows[index].grant, l.weight*share), l.weight*share
		}
	}
}

// computeFairShare returns the cap on each link's grant, for a weight of 1, at which the grants add up
// to capacity. If they add up to less, it returns the largest grant plus the spare capacity.
func computeFairShare(flows []flow, capacity float64) float64 {
	var previousWeight float64
	for index := range flows {
		previousWeight += float64(flows[index].weight)
	}
	for share := capacity / max(previousWeight, 1); ; {
		spare, cappedWeight := capacity, 0.0
		for index := range flows {
			if grant, weight := flows[index].grant, float64(flows[index].weight); grant > share*weight {
				cappedWeight += weight
			} else {
				spare -= grant
			}
		}
		if cappedWeight == 0 {
			var largest float64
			for _, f := range flows {
				largest = max(largest, f.grant/float64(f.weight))
			}
			return largest + spare
		}
		if cappedWeight >= previousWeight {
			return share
		}
		share, previousWeight = spare/cappedWeight, cappedWeight
	}
}

// receivePieces advances each link of m by the smaller of the pair's two grants.
func (s *swarm) receivePieces(m *member) {
	m.stepBytes = 0
	for _, l := range m.links {
		byteCount := min(l.grant, l.reverse.grant) * s.step.Seconds()
		m.stepBytes += byteCount
		l.receivedBytes += byteCount
		pieceCount := min(int((l.partialBytes+byteCount)/s.pieceSize), len(l.queue))
		l.partialBytes += byteCount - float64(pieceCount)*s.pieceSize
		l.deliverPieces(pieceCount)
		if len(l.queue) == 0 {
			l.partialBytes = 0
		}
	}
	m.swapBytes = m.stepBytes
	s.finishUnevenSwaps(m)
	s.observePartners(m)
}

// deliverPieces moves the oldest pieceCount pieces from the queue to the owner's holdings.
func (l *link) deliverPieces(pieceCount int) {
	m := l.owner
	for _, piece := range l.queue[:pieceCount] {
		if piece == supersededPiece {
			continue
		}
		m.swappedCount++
		m.held.Set(int(piece))
		if m.announced != m.held {
			m.announced.Set(int(piece))
		}
	}
	l.queue = slices.Delete(l.queue, 0, pieceCount)
}
