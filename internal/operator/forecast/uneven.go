package forecast

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/presence"
	"pollen/internal/protocol/uneven"
	"pollen/internal/protocol/wire"
	"pollen/internal/scenario"
)

const (
	// maxUnevenRoundCount bounds the time of a forecast. It covers four weeks.
	maxUnevenRoundCount = 20_160
	// A member revises its terms at most maxRevisionCount times, and whenever it comes online.
	maxRevisionCount = 100
)

// trader is a sampled member's download. Times are offsets from the publication.
type trader struct {
	*scenario.Member
	route      wire.Route
	firstPiece time.Duration
	// initialBytes are missing at firstPiece.
	initialBytes, swapRate float64
	// What the member gives and takes in uneven swaps beyond one for one, and what it may give in all.
	donatedBytes, extraBytes, capBytes float64
	// isFinished is set once the rounds of uneven swaps have seen the member complete.
	isFinished   bool
	nextRevision time.Duration
}

func (t *trader) computeTradingTime(now time.Duration) time.Duration {
	return t.OnlineTime(now) - t.OnlineTime(t.firstPiece)
}

func (t *trader) computeMissingBytes(now time.Duration) float64 {
	return t.initialBytes + t.donatedBytes - t.extraBytes - t.swapRate*t.computeTradingTime(now).Seconds()
}

func (t *trader) isOffline(now time.Duration) bool {
	return slices.ContainsFunc(t.Downtime, func(downtime scenario.Interval) bool { return downtime.Contains(now) })
}

// unevenRun applies the product's policy and its model of hours to a sample of members.
type unevenRun struct {
	// header has the real piece size until runRounds.
	header manifest.Header
	// traders is by Index, and each stands for weight members.
	traders      []*trader
	weight       float64
	memberCount  int
	punchSuccess float64
	census       presence.Census
	random       *rand.Rand
	egressBytes  float64
}

// runUnevenSwaps sets each estimate's extra bytes. It returns the coordinators' egress.
func (m *model) runUnevenSwaps() (egressBytes float64) {
	published := time.Unix(0, 0)
	run := unevenRun{
		header:  manifest.Header{TotalSize: m.PackSize, PieceSize: m.PieceSize, Published: published, Deadline: published.Add(m.Deadline)},
		traders: make([]*trader, len(m.estimates)), weight: m.weight, memberCount: m.MemberCount, punchSuccess: m.plan.Scenario.NAT.PunchSuccess,
		census: presence.Census{Day: presence.Day(m.plan.Scenario.Day)}, random: rand.New(m.plan.Scenario.NewSource("uneven swaps")),
	}
	for index := range m.estimates {
		t := &m.estimates[index].trader
		run.traders[t.Index], t.route, t.initialBytes = t, m.plan.DescribeRoute(t.Member), float64(m.PackSize)
		if !t.DeclinesDonation {
			t.capBytes = float64(uneven.ComputeDonationCap(&run.header, m.UnevenSwapsPercent))
		}
	}
	run.runRounds(0, 0)
	return run.egressBytes
}

// runRounds records the members' hours from first on, and arranges uneven swaps from start on.
func (r *unevenRun) runRounds(first, start time.Duration) {
	// With pieces as many times larger as the members are fewer, the donors together have as much to give.
	r.header.PieceSize = int(math.Ceil(r.weight * float64(r.header.PieceSize)))
	scheduler, content, window := uneven.NewScheduler(r.random), wire.ContentID(r.header.ContentID()), r.header.Deadline.Sub(r.header.Published)
	interval, pairLimit := uneven.ComputeInterval(&r.header), int(float64(uneven.ComputePairLimit(r.memberCount))/r.weight/r.weight)
	roundsPerUpdate := int(max(min(r.census.Day.SlotLength(), window/presence.SlotCount)/interval, 1))
	for round, now := 0, first+interval; round < maxUnevenRoundCount && now < window; round, now = round+1, now+interval {
		if round%roundsPerUpdate == 0 {
			for _, t := range r.traders {
				var terms wire.UnevenTerms
				switch isTrading := r.recordHours(t, now) && now >= start; {
				case isTrading && now >= t.nextRevision:
					terms, t.nextRevision = r.computeTerms(t, now), now+(window-start)/maxRevisionCount
				case !isTrading && t.nextRevision > 0:
					t.nextRevision = 0
				default:
					continue
				}
				terms.Content, terms.HourlyCount = content, min(terms.HourlyCount, uint32(uneven.MaxHourlyCount/r.weight))
				scheduler.SetTerms(t.ID(), t.route, terms)
			}
		}
		if now >= start { // As at a coordinator, earlier rounds add nothing to the allowance of pairs.
			scheduler.PlanRound(r.header.Published.Add(now), &r.header, pairLimit, r.runSwap)
		}
	}
}

func (r *unevenRun) runSwap(donorID, recipientID identity.MemberID) {
	donor, recipient, swapBytes := r.traders[donorID-1], r.traders[recipientID-1], float64(uneven.ExtraPieceCount*r.header.PieceSize)
	r.egressBytes += r.weight * r.weight * uneven.PairBytes
	isConnected := donor.route.Reachability == wire.Public || recipient.route.Reachability == wire.Public || r.random.Float64() < r.punchSuccess
	if isConnected && donor.donatedBytes+swapBytes <= donor.capBytes {
		donor.donatedBytes += swapBytes
		recipient.extraBytes += swapBytes
	}
}

// recordHours reports whether t is trading at now.
func (r *unevenRun) recordHours(t *trader, now time.Duration) bool {
	if t.isFinished || now < t.firstPiece || t.swapRate == 0 || t.isOffline(now) {
		return false
	}
	seconds := min(t.computeMissingBytes(now)/t.swapRate, time.Duration(scenario.MaxDuration).Seconds())
	if t.isFinished = seconds <= 0; t.isFinished {
		r.census.EndDownload(t.ID())
	} else {
		r.census.RecordOnline(r.header.Published.Add(now), t.ID(), time.Duration(seconds*float64(time.Second)))
	}
	return !t.isFinished
}

func (r *unevenRun) computeTerms(t *trader, now time.Duration) wire.UnevenTerms {
	pieceSize, instant := float64(r.header.PieceSize), r.header.Published.Add(now)
	member := uneven.Member{
		MissingCount: int(math.Ceil(t.computeMissingBytes(now) / pieceSize)), DonationRoom: int((t.capBytes - t.donatedBytes) / pieceSize),
		SwapRate: t.swapRate / pieceSize, MeasuredTime: t.computeTradingTime(now), Hours: r.census.DescribeMember(instant, t.ID()),
	}
	return member.ComputeTerms(instant, &r.header)
}
