package forecast

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/uneven"
	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/scenario"
)

const (
	// termsUpdateCount is how often each sampled member revises its terms before the deadline.
	termsUpdateCount = 256
	// maxUnevenRoundCount bounds the time of a forecast. It covers four weeks.
	maxUnevenRoundCount = 20_160
)

// runUnevenSwaps applies the product's policy to the sample and sets each estimate's extra bytes. It returns
// the coordinators' egress. A sampled piece is m.weight real ones, so that the donors together have as much to give.
func (m *model) runUnevenSwaps() (egressBytes float64) {
	start, nat := time.Unix(0, 0), m.plan.Scenario.NAT
	header := &manifest.Header{TotalSize: m.PackSize, PieceSize: int(math.Ceil(m.weight * float64(m.PieceSize))), Published: start, Deadline: start.Add(m.Deadline)}
	random, content := rand.New(m.plan.Scenario.NewSource("uneven swaps")), wire.ContentID(header.ContentID())
	scheduler, byIndex := uneven.NewScheduler(random), make([]*estimate, len(m.estimates))
	routes := make([]wire.Route, len(m.estimates))
	for index := range m.estimates {
		routes[index] = m.plan.DescribeRoute(&m.plan.Members[index])
		byIndex[m.estimates[index].Index] = &m.estimates[index]
	}
	swapBytes, capBytes := float64(uneven.ExtraPieceCount*header.PieceSize), float64(uneven.ComputeDonationCap(header, m.UnevenSwapsPercent))
	runSwap := func(donorID, recipientID identity.MemberID) {
		donor, recipient := byIndex[donorID-1], byIndex[recipientID-1]
		egressBytes += m.weight * m.weight * uneven.PairBytes
		isConnected := donor.NAT == scenario.NATNone || recipient.NAT == scenario.NATNone || random.Float64() < nat.PunchSuccess
		if isConnected && donor.donatedBytes+swapBytes <= capBytes {
			donor.donatedBytes += swapBytes
			recipient.extraBytes += swapBytes
		}
	}
	interval, pairLimit := uneven.ComputeInterval(header), int(float64(uneven.ComputePairLimit(sampleSize))/m.weight)
	for now, nextUpdate := interval, interval; now < min(m.Deadline, maxUnevenRoundCount*interval); now += interval {
		if now >= nextUpdate {
			nextUpdate = now + m.Deadline/termsUpdateCount
			for _, e := range byIndex {
				terms := e.computeTerms(now, header, capBytes)
				terms.Content, terms.HourlyCount = content, min(terms.HourlyCount, uint32(uneven.MaxHourlyCount/m.weight))
				scheduler.SetTerms(e.ID(), routes[e.Index], terms)
			}
		}
		scheduler.PlanRound(start.Add(now), header, pairLimit, runSwap)
	}
	return egressBytes
}

func (e *estimate) computeTerms(now time.Duration, header *manifest.Header, capBytes float64) wire.UnevenTerms {
	if now < e.firstPiece || e.isOffline(now) {
		return wire.UnevenTerms{}
	}
	tradingTime, pieceSize := e.OnlineTime(now)-e.OnlineTime(e.firstPiece), float64(header.PieceSize)
	missingBytes := float64(header.TotalSize) - e.swapRate*tradingTime.Seconds() - e.extraBytes + e.donatedBytes
	return uneven.Member{
		MissingCount: int(math.Ceil(max(missingBytes, 0) / pieceSize)), DonationRoom: int((capBytes - e.donatedBytes) / pieceSize),
		SwapRate: e.swapRate / pieceSize, MeasuredTime: tradingTime,
	}.ComputeTerms(header.Published.Add(now), header)
}

func (e *estimate) isOffline(now time.Duration) bool {
	return slices.ContainsFunc(e.Downtime, func(downtime scenario.Interval) bool { return downtime.Contains(now) })
}
