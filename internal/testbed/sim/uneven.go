package sim

import (
	"cmp"
	"math"
	"slices"
	"time"

	"pollen/internal/peer/demand"
	"pollen/internal/platform/statistics"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/uneven"
	"pollen/internal/protocol/wire"
	"pollen/internal/scenario"
	"pollen/internal/testbed/report"
	"pollen/internal/transport/nat/entries"
)

// sharedRecipientBytes is the usual size of an entry of wire.SharedRecipients.
const sharedRecipientBytes = 20

// A near miss lacks at most 1/nearMissDivisor of the pack at the deadline.
const nearMissDivisor = 50

// unevenSwap is one introduction of a donor to a recipient.
type unevenSwap struct {
	donor, recipient *member
	time             time.Duration
	// Each side records whether it made its attempt.
	isDonorReady, isRecipientReady, isAgreed bool
}

// unevenState is what a member's process knows of uneven swaps.
type unevenState struct {
	planner          demand.UnevenPlanner
	terms, sentTerms wire.UnevenTerms
	swaps            []*unevenSwap
	// lastMessage is the time of the last round that sent the member introductions, from lastSource.
	lastMessage time.Duration
	lastSource  *coordinator
	// received holds the pieces of this step's swapCount swaps.
	received  link
	swapCount int
	// linkTime is how long the swaps so far still occupy the member's link.
	linkTime time.Duration
}

func (s *swarm) computeDonationCap() int {
	return int(uneven.ComputeDonationCap(&s.header, s.plan.Scenario.UnevenSwapsPercent) / int64(s.header.PieceSize))
}

// runUnevenSwaps agrees the uneven swaps that are due in this step and reserves their pieces.
func (s *swarm) runUnevenSwaps() {
	if s.plan.Scenario.UnevenSwapsPercent == 0 {
		return
	}
	if s.now >= s.nextUnevenRound {
		s.visitActive(s.computeUnevenTerms)
		for _, m := range s.active {
			s.sendUnevenTerms(m)
		}
	}
	for ; s.nextUnevenRound <= s.now; s.nextUnevenRound += uneven.ComputeInterval(&s.header) {
		for index := range s.coordination.nodes {
			if c := &s.coordination.nodes[index]; c.isOnline() {
				pairLimit := uneven.ComputePairLimit(len(s.members)) / len(s.coordination.nodes) / s.pieceScale
				c.scheduler.PlanRound(toTime(s.nextUnevenRound), &s.header, pairLimit, s.introduceDonor)
			}
		}
	}
	s.visitActive(s.attemptUnevenSwaps)
	s.visitActive(s.agreeDonations)
	s.visitActive(s.reserveUnevenPieces)
}

func (s *swarm) computeUnevenTerms(m *member) {
	pieceSize := int64(s.header.PieceSize)
	donor := demand.Donor{DonatedBytes: int64(m.donatedCount) * pieceSize, RoomBytes: int64(s.computeDonationCap()-m.donatedCount) * pieceSize}
	if m.plan.DeclinesDonation {
		donor.RoomBytes = 0
	}
	terms := m.uneven.planner.BuildTerms(toTime(s.now+m.clockOffset), &s.header, m.client.progress, donor)
	if m.behavior.claimsNeed {
		terms = wire.UnevenTerms{Shortfall: uint32(1 + s.pieceCount/falseUnevenDivisor), HourlyCount: uneven.MaxHourlyCount, Priority: math.MaxUint32}
	}
	terms.HourlyCount = min(terms.HourlyCount, uint32(uneven.MaxHourlyCount/s.pieceScale))
	terms.Content = s.content
	m.uneven.terms = terms
}

func (s *swarm) sendUnevenTerms(m *member) {
	c, state := m.discovery.coordinator, &m.uneven
	if c == nil {
		return
	}
	isDue := uneven.IsUpdateDue(state.sentTerms, state.terms)
	if isDue {
		state.sentTerms = state.terms
		s.chargeUnevenControl(acknowledgementBytes)
	}
	if !isDue && state.sentTerms.Shortfall == 0 {
		return
	}
	terms, shared, pool := state.sentTerms, wire.UnevenTerms{}, s.listPool(c)
	if terms.Shortfall > 0 {
		if m.client.progress.SwapRate.MeasuredTime > 0 {
			s.stateHours(c, m)
		}
		terms = uneven.DivideRequest(c.evidence.LimitTerms(toTime(s.now), m.plan.ID(), terms), len(pool))
		shared = terms
	}
	c.scheduler.SetTerms(m.plan.ID(), m.route, terms)
	if shared.HourlyCount > 0 {
		s.chargeUnevenControl((len(pool) - 1) * sharedRecipientBytes)
	}
	for _, other := range pool[1:] {
		other.scheduler.SetTerms(m.plan.ID(), m.route, shared)
	}
}

// listPool returns c and the coordinators with which it shares its recipients.
func (s *swarm) listPool(c *coordinator) []*coordinator {
	var coordinators []*coordinator
	for index := range s.coordination.nodes {
		coordinators = append(coordinators, &s.coordination.nodes[index])
	}
	return uneven.ListPool(coordinators, c, func(other *coordinator) bool { return c.canReach(&other.node) })
}

func (s *swarm) withdrawUnevenTerms(m *member) {
	if state := &m.uneven; state.sentTerms != (wire.UnevenTerms{}) {
		state.sentTerms = wire.UnevenTerms{}
		for _, c := range s.coordination.nodes {
			c.scheduler.SetTerms(m.plan.ID(), m.route, wire.UnevenTerms{})
		}
	}
}

func (s *swarm) chargeUnevenControl(byteCount int) {
	s.counters.unevenControlBytes += byteCount
	s.measurements.CoordinatorBytes += int64(byteCount)
}

func (s *swarm) introduceDonor(donor, recipient identity.MemberID) {
	swap := &unevenSwap{donor: s.getMember(donor), recipient: s.getMember(recipient), time: s.now + uneven.ComputeConnectDelay(&s.header, donor, recipient)}
	s.counters.unevenIntroductions++
	for _, m := range [2]*member{swap.donor, swap.recipient} {
		m.uneven.swaps = append(m.uneven.swaps, swap)
		if m == swap.recipient && !uneven.NeedsDonorContact(m.route) {
			continue
		}
		byteCount := s.pieceScale * compactContactBytes
		if source := swap.donor.discovery.coordinator; m.uneven.lastMessage != s.nextUnevenRound || m.uneven.lastSource != source {
			m.uneven.lastMessage, m.uneven.lastSource = s.nextUnevenRound, source
			byteCount += messageBytes
		}
		if m.discovery.coordinator != m.uneven.lastSource {
			byteCount *= 2 // The donor's coordinator sends it to the recipient's first.
		}
		s.chargeUnevenControl(byteCount)
	}
}

func (s *swarm) isDue(swap *unevenSwap) bool { return swap.time < s.now+s.step }

func (s *swarm) attemptUnevenSwaps(m *member) {
	for _, swap := range m.uneven.swaps {
		switch {
		case !s.isDue(swap) || swap.time < s.now || m.entries.CountFree(s.now, entries.Dial) <= uneven.ReservedEntryCount:
		case m == swap.donor:
			swap.isDonorReady = s.admitAttempt(m, m, swap.recipient)
		default:
			swap.isRecipientReady = s.admitAttempt(m, swap.donor, m)
		}
	}
}

// agreeDonations decides the swaps in which m is the donor. It changes no member's pieces.
func (s *swarm) agreeDonations(m *member) {
	missingCount := s.pieceCount - m.heldOrReserved.Count()
	for _, swap := range m.uneven.swaps {
		recipient := swap.recipient
		if swap.donor != m || !swap.isDonorReady || missingCount == 0 || m.donatedCount+uneven.ExtraPieceCount > s.computeDonationCap() {
			continue
		}
		if m.plan.NAT != scenario.NATNone && recipient.plan.NAT != scenario.NATNone {
			m.unevenPunchCount++
		}
		swap.isAgreed = swap.isRecipientReady && m.canTradeWith(recipient) && s.canTraverse(m, recipient) &&
			min(m.behavior.byteLimit, recipient.behavior.byteLimit) >= s.pieceSize && !m.hasPartner(recipient) &&
			max(s.computeUnevenShare(m), s.computeUnevenShare(recipient)) < 1 &&
			m.canTakeFrom(recipient, 1) && recipient.canTakeFrom(m, 1+uneven.ExtraPieceCount)
		if swap.isAgreed {
			m.donatedCount += uneven.ExtraPieceCount
			missingCount--
		}
	}
}

// canTakeFrom reports whether other offers pieceCount pieces that m neither holds nor has reserved.
func (m *member) canTakeFrom(other *member, pieceCount int) bool {
	excluded := m.heldOrReserved.Words()
	for index, word := range other.announced.Words() {
		for word &^= excluded[index]; word != 0; word &= word - 1 {
			if pieceCount--; pieceCount == 0 {
				return true
			}
		}
	}
	return false
}

// reserveUnevenPieces picks the pieces that m takes in its agreed swaps, and charges its link for them.
func (s *swarm) reserveUnevenPieces(m *member) {
	state := &m.uneven
	if len(state.swaps) == 0 {
		return
	}
	buffers := s.pool.takeBuffers()
	defer s.pool.returnBuffers(buffers)
	// A piece stands for s.pieceScale of the full job's, each with a session of its own.
	recipientBytes := s.pieceSize + float64(s.pieceScale*handshakeBytes)
	donorBytes := recipientBytes + uneven.ExtraPieceCount*s.pieceSize + float64(s.pieceScale*bitmap.MaxEncodedSize(s.pieceScale*s.pieceCount))
	for _, swap := range state.swaps {
		if !swap.isAgreed {
			continue
		}
		other, takenCount, upload, download := swap.recipient, 1, donorBytes, recipientBytes
		if m == swap.recipient {
			other, takenCount, upload, download = swap.donor, 1+uneven.ExtraPieceCount, recipientBytes, donorBytes
			m.extraCount += uneven.ExtraPieceCount
		} else {
			m.deliveries.pending = append(m.deliveries.pending, wire.Delivery{Partner: other.plan.ID(), ByteCount: int64(s.pieceSize), IsUneven: true})
		}
		state.linkTime += toDuration(max(upload/m.plan.Upload, download/m.plan.Download) / payloadShare)
		state.received.owner, state.received.partner = m, other
		possibleCount := state.received.sampleCandidates(&buffers.samples[0], takenCount)
		buffers.possibleCounts = [2]int{possibleCount, possibleCount}
		s.reservePieces(&state.received, buffers, 0, min(takenCount, buffers.samples[0].CandidateCount()))
		state.swapCount++
	}
	state.swaps = slices.DeleteFunc(state.swaps, s.isDue)
}

// computeUnevenShare returns the part of the link of m that uneven swaps take in this step. A scaled
// swap stands for s.pieceScale that are spread over time, and would otherwise interrupt the member's partners.
func (s *swarm) computeUnevenShare(m *member) float64 {
	return min(float64(m.uneven.linkTime)/float64(s.step)/max(float64(s.pieceScale)/2, 1), 1)
}

// finishUnevenSwaps delivers the pieces of this step. The extra ones are not part of swapBytes.
func (s *swarm) finishUnevenSwaps(m *member) {
	state := &m.uneven
	m.stepBytes += s.computeUnevenShare(m) * m.capacity * s.step.Seconds()
	m.swapBytes += float64(state.swapCount) * s.pieceSize
	state.received.deliverPieces(len(state.received.queue))
	state.swapCount, state.linkTime = 0, state.linkTime-toDuration(s.computeUnevenShare(m)*s.step.Seconds())
}

// addUnevenDetails states counts per member of the full job, and bytes as shares of the pack.
func (s *swarm) addUnevenDetails(result *report.Measurements) {
	var donatedShares []float64
	var swapCount, punchCount, recipientCount, lateDonorCount, nearMissCount, ineffectiveCount int
	for index := range s.members {
		m := &s.members[index]
		swapCount += m.donatedCount / uneven.ExtraPieceCount
		punchCount += m.unevenPunchCount
		recipientCount += cmp.Compare(m.extraCount, 0)
		if missingCount := s.pieceCount - m.countHeld(); !m.isComplete {
			ineffectiveCount += m.extraCount
			if missingCount <= m.donatedCount-m.extraCount {
				lateDonorCount++
			}
			if missingCount <= s.pieceCount/nearMissDivisor {
				nearMissCount++
			}
		}
		if m.donatedCount > 0 {
			donatedShares = append(donatedShares, float64(m.donatedCount)/float64(s.pieceCount))
		}
	}
	for name, total := range map[string]int{
		"uneven_introductions_per_member": s.pieceScale * s.counters.unevenIntroductions, "uneven_punches_per_member": s.pieceScale * punchCount,
		"uneven_swaps_per_member": s.pieceScale * swapCount, "uneven_control_bytes_per_member": s.counters.unevenControlBytes,
		"donor_share": len(donatedShares), "recipient_share": recipientCount, "late_donor_share": lateDonorCount, "near_miss_share": nearMissCount,
	} {
		result.AddDetail(name, float64(total)/float64(len(s.members)))
	}
	result.AddDetail("extra_pieces_to_incomplete_share", float64(ineffectiveCount)/float64(max(swapCount*uneven.ExtraPieceCount, 1)))
	addDistribution(result, "donor_extra_upload", donatedShares)
}

// addLiarDetails compares, as shares of the pack, what need liars and other members get without uploading.
func (s *swarm) addLiarDetails(result *report.Measurements) {
	shares, liarAssistCount := map[bool][]float64{}, 0
	for index := range s.members {
		m := &s.members[index]
		isLiar := m.behavior.claimsNeed
		shares[isLiar] = append(shares[isLiar], float64(m.extraCount+m.assistedCount)/float64(s.pieceCount))
		if isLiar {
			liarAssistCount += m.assistedCount
		}
	}
	if len(shares[true]) > 0 {
		addDistribution(result, "liar_extra_download", shares[true])
		addDistribution(result, "honest_extra_download", shares[false])
		result.AddDetail("liar_assist_copies", float64(liarAssistCount)/float64(s.pieceCount))
	}
}

func addDistribution(result *report.Measurements, name string, values []float64) {
	if len(values) == 0 {
		return
	}
	var sum float64
	for _, value := range values {
		sum += value
	}
	result.AddDetail(name+"_mean", sum/float64(len(values)))
	result.AddDetail(name+"_p50", float64(statistics.Percentile(values, 50)))
	result.AddDetail(name+"_max", slices.Max(values))
}
