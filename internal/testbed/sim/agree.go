package sim

import (
	"slices"

	"pollen/internal/peer/partners"
	"pollen/internal/peer/picker"
)

// A pair may agree at once the swaps for 1/batchesPerJob of the faster member's job, if those are at
// most 1/batchSurplus of the swaps possible. Batching only saves simulation time.
const (
	batchesPerJob = 128
	batchSurplus  = 8
)

// agreeSwaps refills the swap queue of every pair. A pair reserves pieces of both members, so only
// pairs of one color run in parallel. The order of the colors alternates, so that none has priority.
func (s *swarm) agreeSwaps() {
	s.visitActive(s.updateReserve)
	colors := slices.Clone(s.pairsByColor)
	if s.stepIndex%2 == 1 {
		slices.Reverse(colors)
	}
	visitPhases(colors, func(_ int, pairs []*pair) {
		buffers := s.pool.takeBuffers()
		defer s.pool.returnBuffers(buffers)
		for _, p := range pairs {
			s.refillQueues(p, buffers)
		}
	})
}

// refillQueues agrees enough swaps to keep the pair busy for this step, if both have the pieces.
func (s *swarm) refillQueues(p *pair, buffers *choiceBuffers) {
	l := &p.ends[0]
	if l.isBlocked() {
		p.stalledFor += s.step
		return
	}
	p.stalledFor = 0
	l.record.SetProgress(l.partner.computeProgress())
	l.reverse.record.SetProgress(l.owner.computeProgress())
	if !l.owner.partners.MayTrade(l.record) || !l.partner.partners.MayTrade(l.reverse.record) {
		p.isDrained = true
		return
	}
	swapRate := min(l.computeRateLimit(), l.reverse.computeRateLimit(), l.computeWindowLimit(s.step, s.pieceSize)/s.step.Seconds()) / s.pieceSize
	setupDelay := l.roundTrip + l.owner.setupDelay + l.partner.setupDelay
	// The product keeps depth swaps open at all times, so those that end in this step come on top.
	round := max(l.owner.partners.Timers().Round, l.partner.partners.Timers().Round)
	depth := partners.ComputeRequestDepth(swapRate*s.pieceSize, l.roundTrip+4*syncDelay, round, s.parameters.PieceSize, l.owner.measuredRate == 0)
	neededCount := int(swapRate*s.step.Seconds()) + depth - len(l.queue)
	if neededCount <= 0 {
		return
	}
	swapCount := max(neededCount, int(swapRate*min(l.owner.bound, l.partner.bound).Seconds()/batchesPerJob))
	ends := l.orderEndsByProgress()
	for side, end := range ends {
		possibleCount := end.sampleCandidates(&buffers.samples[side], swapCount)
		buffers.possibleCounts[side] = possibleCount
		swapCount = min(swapCount, buffers.samples[side].CandidateCount(), max(neededCount, possibleCount/batchSurplus))
	}
	p.isDrained = swapCount < neededCount
	if room := max(countBacklogRoom(l.owner, l.partner), countBacklogRoom(l.partner, l.owner)); swapCount > max(room, 0) {
		swapCount, p.isDrained = room, false
	}
	if allowedCount := min(s.countAllowedSwaps(l), s.countAllowedSwaps(l.reverse)); swapCount > allowedCount {
		swapCount, p.isDrained = allowedCount, true
	}
	if swapCount <= 0 {
		return
	}
	if len(l.queue) == 0 {
		p.readyAt = max(p.readyAt, s.now+setupDelay)
	}
	for side, end := range ends {
		s.reservePieces(end, buffers, side, swapCount)
	}
}

// countBacklogRoom returns the number of further swaps that proposer may request and answerer accept.
func countBacklogRoom(proposer, answerer *member) int {
	return min(proposer.proposalLimit-proposer.countOpenSwaps(), answerer.answerLimit-answerer.countOpenSwaps())
}

// orderEndsByProgress puts first the end that has fewer candidates, which bounds the other's scan.
func (l *link) orderEndsByProgress() [2]*link {
	if l.owner.heldOrReserved.Count() >= l.partner.heldOrReserved.Count() {
		return [2]*link{l, l.reverse}
	}
	return [2]*link{l.reverse, l}
}

// sampleCandidates fills sample for a choice of pieceCount pieces. It returns the number of
// candidates in the whole pack, extrapolated from the part that it read.
func (l *link) sampleCandidates(sample *picker.PieceSample, pieceCount int) int {
	sample.Reset()
	if pieceCount == 0 || l.partner.announced.Count() == 0 {
		return 0
	}
	offered, heldOrReserved := l.partner.announced.Words(), l.owner.heldOrReserved.Words()
	firstIndex, readCount := l.owner.random.IntN(len(offered)), 0
	for _, part := range [2]struct{ start, end int }{{firstIndex, len(offered)}, {0, firstIndex}} {
		heldOrReserved := heldOrReserved[part.start:part.end]
		for offset, word := range offered[part.start:part.end] {
			word &^= heldOrReserved[offset]
			if word == 0 {
				continue
			}
			sample.Add(part.start+offset, word)
			if sample.IsSufficient(pieceCount) {
				return sample.CandidateCount() * len(offered) / (readCount + offset + 1)
			}
		}
		readCount += len(heldOrReserved)
	}
	return sample.CandidateCount()
}
