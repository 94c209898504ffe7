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
	for pass := range allocationPassCount {
		s.visitActive(func(m *member) { s.allocateUplink(m, pass) })
	}
	s.visitActive(s.receivePieces)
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

// allocateUplink reads the partners' offers of the previous pass and writes those of m for this one.
func (s *swarm) allocateUplink(m *member, pass int) {
	previousPass := (pass + allocationPassCount - 1) % allocationPassCount
	for _, l := range m.links {
		if pass == 0 {
			l.demand = s.computeDemand(l)
		}
		l.grant = min(l.demand, l.reverse.rateOffers[previousPass])
	}
	m.fairShare = computeFairShare(m.links, m.capacity*max(1-s.computeUnevenShare(m)-s.computeOriginUploadShare(m), 0))
	for _, l := range m.links {
		l.grant, l.rateOffers[pass] = min(l.grant, l.weight*m.fairShare), l.weight*m.fairShare
	}
}

// computeFairShare returns the cap on each link's grant, for a weight of 1, at which the grants add up
// to capacity. If they add up to less, it returns the largest grant plus the spare capacity.
func computeFairShare(links []*link, capacity float64) float64 {
	var previousWeight float64
	for _, l := range links {
		previousWeight += l.weight
	}
	for share := capacity / max(previousWeight, 1); ; {
		spare, largest, cappedWeight := capacity, 0.0, 0.0
		for _, l := range links {
			if l.grant > share*l.weight {
				cappedWeight += l.weight
			} else {
				spare, largest = spare-l.grant, max(largest, l.grant/l.weight)
			}
		}
		if cappedWeight == 0 {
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
