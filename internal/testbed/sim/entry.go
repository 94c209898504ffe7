package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"pollen/internal/origin/superseed"
	"pollen/internal/peer/entry"
	"pollen/internal/platform/statistics"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/match"
	"pollen/internal/protocol/merkle"
	"pollen/internal/protocol/wire"
	"pollen/internal/scenario"
	"pollen/internal/testbed/report"
)

// fragmentSetupDelay covers the three rounds and syncs of one swap of fragments. Its messages add two round trips.
const fragmentSetupDelay = 3 * (10*time.Millisecond + syncDelay)

// barter is the entry swaps of one newcomer, which owns both links. It takes pieces[i] over links[i].
type barter struct {
	links  [2]*link
	pieces [2]int
	end    time.Duration
}

// entryState is what a member's process knows of entry swaps.
type entryState struct {
	// barter is the member's own, and newcomerCount counts those in which it is a partner.
	barter        *barter
	newcomerCount int
	isSeedRefused bool
	// start is when an origin has told it to begin, or zero.
	start   time.Duration
	plan    entry.Plan
	hasPlan bool
}

func (s *swarm) isNewcomer(m *member) bool {
	return s.usesEntrySwaps && m.held.Count() == 0 && !m.entry.isSeedRefused
}

// mayBarter returns the value of demand.Progress.MayBarter.
func (s *swarm) mayBarter(m *member, now time.Duration) bool {
	return s.isNewcomer(m) && (m.entry.start == 0 || now-m.entry.start < entry.FallbackDelay)
}

// awaitsBarter reports whether m is a newcomer before its start, which dials nobody and is not introduced.
func (s *swarm) awaitsBarter(m *member) bool {
	return s.isNewcomer(m) && (m.entry.start == 0 || m.entry.start >= s.now+s.step)
}

func (s *swarm) seeksBarter(m *member) bool {
	return s.isNewcomer(m) && !s.awaitsBarter(m) && m.entry.barter == nil
}

func (o *origin) scheduleSeed(m *member, demand *wire.PackDemand) {
	if s := o.swarm; demand.IsBartering && m.entry.start == 0 {
		m.entry.start = 1 + o.now + o.seedSchedule.ReserveSeed(toTime(o.now), m.plan.ID(), o.superSeeder.CountOwnMembers(), float64(o.rate)/float64(s.scale))
	}
}

// countDials lets a newcomer replace its partners like a member with a piece, until two of them barter.
func (s *swarm) countDials(m *member) int {
	if s.awaitsBarter(m) {
		return 0
	}
	if s.seeksBarter(m) {
		return m.partners.CountDials(toTime(s.now), 1)
	}
	return m.partners.CountDials(toTime(s.now), m.held.Count())
}

func (s *swarm) computeIntroductionFloor() time.Duration {
	if !s.usesEntrySwaps {
		return 0
	}
	return match.ComputeIntroductionFloor(len(s.members)*s.scale, s.parameters.BudgetRate)
}

// runBarters ends the barters that are due within this step, and starts others.
func (s *swarm) runBarters() {
	if !s.usesEntrySwaps {
		return
	}
	s.visitActive(s.planBarter)
	for _, m := range s.active {
		if m.entry.hasPlan {
			s.startBarter(m)
		}
	}
	for _, m := range s.active {
		if b := m.entry.barter; b != nil && b.end < s.now+s.step/2 {
			s.finishBarter(b)
		}
	}
}

func (s *swarm) planBarter(m *member) {
	if m.entry.hasPlan = false; !s.seeksBarter(m) || m.heldOrReserved.Count() > 0 || m.findPrimaryOrigin() == nil {
		return
	}
	holdings := make([]*bitmap.Bitmap, len(m.links))
	for index, l := range m.links {
		holdings[index] = m.held // A partner that would refuse has nothing to offer.
		if l.readyAt < s.now+s.step && !l.isBlocked() && entry.MayAccept(s.countMissing(l.partner), l.partner.entry.newcomerCount) {
			holdings[index] = l.partner.announced
		}
	}
	m.entry.plan, m.entry.hasPlan = entry.ChoosePlan(&s.header, holdings, m.random)
}

func (s *swarm) startBarter(m *member) {
	plan := m.entry.plan
	b := &barter{links: [2]*link{m.links[plan.Partners[0]], m.links[plan.Partners[1]]}, pieces: plan.Pieces}
	for side, l := range b.links {
		if l.partner.heldOrReserved.Has(b.pieces[1-side]) || !entry.MayAccept(s.countMissing(l.partner), l.partner.entry.newcomerCount) {
			return
		}
	}
	o, pieceSize := m.findPrimaryOrigin(), s.parameters.PieceSize/s.pieceScale
	if m.entry.isSeedRefused = !o.superSeeder.GrantSeed(m.plan.ID()); m.entry.isSeedRefused {
		return
	}
	seedBytes := merkle.FragmentSize + merkle.HashSize + merkle.ProofSize(s.pieceCount*s.pieceScale, pieceSize)
	o.controlBytes += s.scale * (superseed.ReconnectBytes + int(float64(seedBytes)/originPayloadShare))
	b.end = s.now + toDuration(float64(o.controlBytes)/float64(o.rate)) + (handshakeRoundTrips+1)*b.links[0].roundTrip
	for side, l := range b.links {
		b.end += time.Duration(pieceSize/merkle.FragmentSize) * (2*l.roundTrip + fragmentSetupDelay + toDuration(merkle.FragmentSize/m.capacity+merkle.FragmentSize/l.partner.capacity))
		m.heldOrReserved.Set(b.pieces[side])
		l.partner.heldOrReserved.Set(b.pieces[1-side])
		l.partner.entry.newcomerCount++
		l.barter = b
	}
	m.entry.barter = b
	s.counters.seeds++
}

// finishBarter delivers the pieces, unless a fault or a defection has kept one of the pairs from swapping them.
func (s *swarm) finishBarter(b *barter) {
	s.cancelBarter(b)
	if index := slices.IndexFunc(b.links[:], func(l *link) bool { return l.isBlocked() || l.byteLimit < s.pieceSize }); index >= 0 {
		b.links[index].stalledFor += s.step
		s.dropPartner(b.links[index])
		return
	}
	for side, l := range b.links {
		l.owner.storeBarteredPiece(b.pieces[side])
		l.partner.storeBarteredPiece(b.pieces[1-side])
	}
}

func (s *swarm) cancelBarter(b *barter) {
	for side, l := range b.links {
		l.owner.heldOrReserved.Clear(b.pieces[side])
		l.partner.heldOrReserved.Clear(b.pieces[1-side])
		l.partner.entry.newcomerCount--
		l.barter, l.owner.entry.barter = nil, nil
	}
}

func (m *member) storeBarteredPiece(piece int) {
	m.heldOrReserved.Set(piece)
	m.held.Set(piece)
	m.announced.Set(piece)
	m.swappedCount++
	m.needsMaintenance = true
}

// addEntryDetails adds to the phase of the first piece its 99th percentile, and the members' waits from their arrival.
func (s *swarm) addEntryDetails(result *report.Measurements) {
	var times, waits []float64
	for index := range s.members {
		if m := &s.members[index]; m.plan.Arrival < s.now && m.plan.Behavior == scenario.Honest {
			admission := cmp.Or(m.timing.Phases[report.PhaseFirstPiece], s.now)
			times, waits = append(times, admission.Seconds()), append(waits, (admission-m.plan.Arrival).Seconds())
		}
	}
	for _, percent := range []int{50, 90, 99} {
		result.AddDetail(fmt.Sprintf("admission_seconds_p%d", percent), float64(statistics.Percentile(times, percent)))
		result.AddDetail(fmt.Sprintf("admission_wait_seconds_p%d", percent), float64(statistics.Percentile(waits, percent)))
	}
	result.AddDetail("seeds_per_member", float64(s.counters.seeds)/float64(len(s.members)))
}
