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
	"pollen/internal/testbed/scenario"
)

// maxUnevenRoundCount bounds the time of a forecast. It covers four weeks.
const maxUnevenRoundCount = 20_160

// unevenRun applies the product's policy and its model of hours to the sample.
type unevenRun struct {
	*model
	// A piece of header is model.weight real ones, so that the donors together have as much to give.
	header      *manifest.Header
	capBytes    float64
	census      presence.Census
	random      *rand.Rand
	byIndex     []*estimate
	egressBytes float64
}

// runUnevenSwaps sets each estimate's extra bytes. It returns the coordinators' egress.
func (m *model) runUnevenSwaps() (egressBytes float64) {
	start := time.Unix(0, 0)
	run := unevenRun{
		model: m, header: &manifest.Header{TotalSize: m.PackSize, PieceSize: int(math.Ceil(m.weight * float64(m.PieceSize))), Published: start, Deadline: start.Add(m.Deadline)},
		census: presence.Census{Day: presence.Day(m.plan.Scenario.Day)}, random: rand.New(m.plan.Scenario.NewSource("uneven swaps")), byIndex: make([]*estimate, len(m.estimates)),
	}
	run.capBytes = float64(uneven.ComputeDonationCap(run.header, m.UnevenSwapsPercent))
	scheduler, content := uneven.NewScheduler(run.random), wire.ContentID(run.header.ContentID())
	routes := make([]wire.Route, len(m.estimates))
	for index := range m.estimates {
		routes[index] = m.plan.DescribeRoute(&m.plan.Members[index])
		run.byIndex[m.estimates[index].Index] = &m.estimates[index]
	}
	interval, pairLimit := uneven.ComputeInterval(run.header), int(float64(uneven.ComputePairLimit(len(m.estimates)))/m.weight)
	updateInterval := max(min(run.census.Day.SlotLength(), m.Deadline/presence.SlotCount).Truncate(interval), interval)
	for now := interval; now < min(m.Deadline, maxUnevenRoundCount*interval); now += interval {
		if now%updateInterval == 0 {
			for _, e := range run.byIndex {
				terms := run.computeTerms(e, now)
				terms.Content, terms.HourlyCount = content, min(terms.HourlyCount, uint32(uneven.MaxHourlyCount/m.weight))
				scheduler.SetTerms(e.ID(), routes[e.Index], terms)
			}
		}
		scheduler.PlanRound(start.Add(now), run.header, pairLimit, run.runSwap)
	}
	return run.egressBytes
}

func (r *unevenRun) runSwap(donorID, recipientID identity.MemberID) {
	donor, recipient, swapBytes := r.byIndex[donorID-1], r.byIndex[recipientID-1], float64(uneven.ExtraPieceCount*r.header.PieceSize)
	r.egressBytes += r.weight * r.weight * uneven.PairBytes
	isConnected := donor.NAT == scenario.NATNone || recipient.NAT == scenario.NATNone || r.random.Float64() < r.plan.Scenario.NAT.PunchSuccess
	if isConnected && donor.donatedBytes+swapBytes <= r.capBytes {
		donor.donatedBytes += swapBytes
		recipient.extraBytes += swapBytes
	}
}

func (r *unevenRun) computeTerms(e *estimate, now time.Duration) wire.UnevenTerms {
	if e.isFinished || now < e.firstPiece || e.swapRate == 0 || e.isOffline(now) {
		return wire.UnevenTerms{}
	}
	tradingTime, pieceSize, instant := e.OnlineTime(now)-e.OnlineTime(e.firstPiece), float64(r.header.PieceSize), r.header.Published.Add(now)
	missingBytes := float64(r.PackSize) - e.swapRate*tradingTime.Seconds() - e.extraBytes + e.donatedBytes
	if e.isFinished = missingBytes <= 0; e.isFinished {
		r.census.EndDownload(e.ID())
		return wire.UnevenTerms{}
	}
	r.census.RecordOnline(instant, e.ID(), time.Duration(min(missingBytes/e.swapRate, r.Deadline.Seconds())*float64(time.Second)))
	member := uneven.Member{
		MissingCount: int(math.Ceil(missingBytes / pieceSize)), SwapRate: e.swapRate / pieceSize, MeasuredTime: tradingTime, Hours: r.census.DescribeMember(instant, e.ID()),
	}
	if !e.DeclinesDonation {
		member.DonationRoom = int((r.capBytes - e.donatedBytes) / pieceSize)
	}
	return member.ComputeTerms(instant, r.header)
}

func (e *estimate) isOffline(now time.Duration) bool {
	return slices.ContainsFunc(e.Downtime, func(downtime scenario.Interval) bool { return downtime.Contains(now) })
}
