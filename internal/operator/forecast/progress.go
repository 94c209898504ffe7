package forecast

import (
	"cmp"
	"math/rand/v2"
	"time"

	"pollen/internal/protocol/completion"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/presence"
	"pollen/internal/protocol/uneven"
	"pollen/internal/protocol/wire"
	"pollen/internal/scenario"
)

const (
	// progressSampleSize is the most members on which EstimateUnevenGain runs the policy.
	progressSampleSize = 2500
	// assumedPunchSuccess stands in for a share that no server observes.
	assumedPunchSuccess = 0.75
)

// Progress is the state of a release at Now.
type Progress struct {
	// Header needs the sizes and the times.
	Header             manifest.Header
	Now                time.Time
	Day                presence.Day
	MemberCount        int
	UnevenSwapsPercent int
	// Pending is a sample of the incomplete members, each of which stands for Weight.
	Pending []PendingMember
	Weight  float64
}

// PendingMember has Download left at Progress.Now, or at Arrival if that is later.
type PendingMember struct {
	completion.Download
	Arrival      time.Time
	Reachability wire.Reachability
}

// EstimateUnevenGain returns how many more members finish if there are uneven swaps from p.Now on: at
// p.UnevenSwapsPercent, or at SuggestedUnevenSwapsPercent if they are off. It takes up to a second.
func (p *Progress) EstimateUnevenGain() (memberCount float64) {
	published, window := p.Header.Published, p.Header.Deadline.Sub(p.Header.Published)
	if p.Header.Deadline.Sub(p.Now) > time.Duration(scenario.MaxDuration) || p.Header.PieceSize == 0 {
		return 0
	}
	now, stride := p.Now.Sub(published), (len(p.Pending)+progressSampleSize-1)/progressSampleSize
	first, capBytes := max(now-p.Day.Length(), 0), float64(uneven.ComputeDonationCap(&p.Header, cmp.Or(p.UnevenSwapsPercent, SuggestedUnevenSwapsPercent)))
	run := unevenRun{
		header: p.Header, memberCount: p.MemberCount, weight: p.Weight * float64(stride), punchSuccess: assumedPunchSuccess,
		census: presence.Census{Day: p.Day}, random: rand.New(rand.NewPCG(0, 0)),
	}
	lateCount := 0
	for index := 0; index < len(p.Pending); index += stride {
		pending := &p.Pending[index]
		t := pending.buildTrader(&p.Header, first, len(run.traders))
		if t.initialBytes, t.capBytes = pending.Missing+t.swapRate*t.computeTradingTime(now).Seconds(), capBytes; p.UnevenSwapsPercent > 0 {
			t.capBytes *= min(pending.Missing/float64(p.Header.TotalSize), 1) // A donor spreads its cap over the download.
		}
		if run.traders = append(run.traders, t); t.computeMissingBytes(window) > 0 {
			lateCount++
		}
	}
	if lateCount == 0 {
		return 0
	}
	run.runRounds(first, now)
	for _, t := range run.traders {
		if t.computeMissingBytes(window) > 0 {
			lateCount--
		}
	}
	return max(float64(lateCount)*run.weight, 0)
}

// buildTrader leaves out the time before first.
func (m *PendingMember) buildTrader(header *manifest.Header, first time.Duration, index int) *trader {
	member := &scenario.Member{Index: index, Arrival: max(m.Arrival.Sub(header.Published), first)}
	cursor := member.Arrival
	for start, length := range m.Schedule.IterateOnline(header.Published.Add(cursor), header.Deadline) {
		member.Downtime = append(member.Downtime, scenario.Interval{Start: cursor, End: start.Sub(header.Published)})
		cursor = start.Sub(header.Published) + length
	}
	member.Downtime = append(member.Downtime, scenario.Interval{Start: cursor, End: scenario.Never})
	route := wire.Route{Reachability: m.Reachability}
	if route.Reachability >= wire.ReachabilityCount { // A later release may have more.
		route.Reachability = wire.Restricted
	}
	return &trader{Member: member, route: route, firstPiece: member.Arrival, swapRate: m.Rate}
}
