package uneven

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

const (
	// PairBytes is the usual egress for introducing one pair: two contacts, and their part of the packets.
	PairBytes = 25
	// memberBytes is the egress for introductions, per member. It is half of all control traffic's allowance.
	memberBytes = 100_000
)

// ComputePairLimit returns how many pairs the coordinators may introduce among memberCount members.
func ComputePairLimit(memberCount int) int { return memberCount * (memberBytes / PairBytes) }

// Scheduler pairs the donors and recipients at one coordinator. Like the donors' ledgers, it
// remembers the pairs across packs and versions.
type Scheduler struct {
	random *rand.Rand
	// entries keeps a member that has left, and with it the donors that it has met.
	entries  []*entry
	byMember map[identity.MemberID]*entry
	donors   donorPool
	// pairCredit is the number of pairs that the egress allowance covers at present.
	pairCredit float64
}

// entry is a Scheduler's record of one member.
type entry struct {
	member identity.MemberID
	class  pathClass
	terms  wire.UnevenTerms
	// credit is the number of introductions that the member may get in this round.
	credit float64
	// donorIndex is the member's position in donorPool.entries, or -1 if it has never offered.
	donorIndex int
	// metDonors has a bit for the donorIndex of each of the member's donors.
	metDonors []uint64
}

// NewScheduler returns a Scheduler without members.
func NewScheduler(random *rand.Rand) *Scheduler {
	return &Scheduler{random: random, byMember: map[identity.MemberID]*entry{}}
}

// SetTerms replaces the terms and the route of member. Zero terms withdraw it.
func (s *Scheduler) SetTerms(member identity.MemberID, route wire.Route, terms wire.UnevenTerms) {
	e := s.byMember[member]
	if e == nil {
		e = &entry{member: member, donorIndex: -1, credit: s.random.Float64()}
		s.entries, s.byMember[member] = append(s.entries, e), e
	}
	terms.HourlyCount = min(terms.HourlyCount, MaxHourlyCount)
	e.class, e.terms = classifyRoute(route), terms
}

// PlanRound calls introduce for each pair of the next ComputeInterval. No pair is introduced twice, and
// all rounds from publication to the deadline introduce at most pairLimit. The highest priorities come first.
func (s *Scheduler) PlanRound(now time.Time, header *manifest.Header, pairLimit int, introduce func(donor, recipient identity.MemberID)) {
	interval, timeLeft := ComputeInterval(header), header.Deadline.Sub(now)
	if timeLeft <= 0 {
		return
	}
	s.pairCredit += float64(pairLimit) * (computeReservedShare(header, timeLeft) - computeReservedShare(header, timeLeft-interval))
	var recipients []*entry
	content := wire.ContentID(header.ContentID())
	s.donors.clear()
	for _, e := range s.entries {
		if e.terms.Content != content {
			continue
		}
		count := float64(e.terms.HourlyCount) * interval.Hours()
		if e.terms.Shortfall > 0 {
			count = min(count, math.Ceil(float64(e.terms.Shortfall)/ExtraPieceCount))
		}
		switch e.credit = min(e.credit-math.Floor(e.credit)+count, wire.MaxUnevenIntroductionCount); {
		case e.credit < 1:
		case e.terms.Shortfall > 0:
			recipients = append(recipients, e)
		default:
			s.donors.addDonor(e)
		}
	}
	slices.SortFunc(recipients, func(a, b *entry) int { return cmp.Compare(b.terms.Priority, a.terms.Priority) })
	start := s.random.IntN(len(s.donors.entries) + 1)
	for _, recipient := range recipients {
		s.donors.takeDonors(recipient, int(min(recipient.credit, s.pairCredit)), start, func(donor *entry) {
			s.pairCredit--
			introduce(donor.member, recipient.member)
		})
	}
}

// computeReservedShare returns the part of the pair limit that is kept for the last timeLeft. It falls
// with the square, as the number of donors roughly does.
func computeReservedShare(header *manifest.Header, timeLeft time.Duration) float64 {
	share := float64(max(timeLeft, 0)) / float64(max(header.Deadline.Sub(header.Published), timeLeft, 1))
	return share * share
}
