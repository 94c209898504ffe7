package scenario

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"pollen/internal/platform/units"
)

func (p *Plan) buildTimeline() {
	p.addCrashes()
	for index, offline := range p.Scenario.Offline {
		p.addOfflineHours(fmt.Sprint("offline/", index), offline)
	}
	group := 0
	for index, rule := range p.Scenario.Faults {
		random := rand.New(p.Scenario.NewSource(fmt.Sprint("faults/", index)))
		candidates := p.listCandidates(rule)
		for range rule.Repeat {
			group++
			p.addRepetition(rule, group, drawSubset(rule, candidates, random), random)
			rule.Start += rule.Period
		}
	}
	slices.SortStableFunc(p.Faults, compareStart)
	p.removeImpossibleFaults()
	for _, fault := range p.Faults {
		if fault.Node.Role == RoleMember && fault.Kind.IsDowntime() {
			member := &p.Members[fault.Node.Index]
			member.Downtime = append(member.Downtime, fault.Interval)
		}
	}
}

func (p *Plan) addCrashes() {
	crashes := p.Scenario.Crashes
	if crashes.PerMember == 0 {
		return
	}
	random := rand.New(p.Scenario.NewSource("crashes"))
	meanGap := float64(p.Deadline()) / crashes.PerMember
	for index := range p.Members {
		for start := random.ExpFloat64() * meanGap; start < float64(p.Deadline()); start += random.ExpFloat64() * meanGap {
			interval := Interval{Start: time.Duration(start)}
			interval.End = interval.Start + drawTime(random, crashes.Downtime/2, crashes.Downtime)
			if random.Float64() < crashes.PermanentShare {
				interval.End = Never
			}
			p.Faults = append(p.Faults, Fault{Interval: interval, Kind: FaultCrash, Node: p.Members[index].Node()})
		}
	}
}

func (p *Plan) addOfflineHours(purpose string, offline Offline) {
	p.partitionMembers(purpose, []float64{offline.Share}, func(member *Member, _ int, random *rand.Rand) {
		first := drawTime(random, offline.Start, offline.Over)
		member.OfflineHours = append(member.OfflineHours, Offline{Start: units.Duration(first), Duration: offline.Duration, Period: offline.Period})
		for start := first; start < p.Deadline(); start += time.Duration(offline.Period) {
			interval := Interval{Start: start, End: start + time.Duration(offline.Duration)}
			p.Faults = append(p.Faults, Fault{Interval: interval, Kind: FaultShutdown, Node: member.Node()})
			if interval.Contains(member.Arrival) {
				member.Arrival = interval.End
			}
		}
	})
}

func (p *Plan) addRepetition(rule FaultRule, group int, indexes []int, random *rand.Rand) {
	for _, index := range indexes {
		fault := Fault{
			Kind: rule.Kind, Node: Node{Role: rule.Role, Index: index}, Group: group,
			Age: time.Duration(rule.Age), Step: time.Duration(rule.Step), Factor: rule.Factor,
		}
		fault.Start = drawTime(random, rule.Start, rule.Over)
		fault.End = fault.Start + time.Duration(rule.Duration)
		if rule.Permanent {
			fault.End = Never
		}
		p.Faults = append(p.Faults, fault)
	}
}

// listCandidates returns the node indexes that the rule's Indexes or Region allow.
func (p *Plan) listCandidates(rule FaultRule) []int {
	if len(rule.Indexes) > 0 {
		return slices.Clone(rule.Indexes)
	}
	var indexes []int
	for index := range p.Scenario.NodeCount(rule.Role) {
		if rule.Region == 0 || p.Members[index].Region == rule.Region {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// drawSubset applies the rule's Share or Count with a partial shuffle of candidates.
func drawSubset(rule FaultRule, candidates []int, random *rand.Rand) []int {
	count := rule.countSelected(len(candidates))
	for position := range count {
		other := position + random.IntN(len(candidates)-position)
		candidates[position], candidates[other] = candidates[other], candidates[position]
	}
	return candidates[:count]
}

func (r FaultRule) countSelected(candidateCount int) int {
	if r.Share > 0 {
		return countShare(r.Share, candidateCount)
	}
	return min(cmp.Or(r.Count, candidateCount), candidateCount)
}

// removeImpossibleFaults drops faults that begin after the deadline or before
// the member's arrival, and those that would stop or pause a process that is
// not running. A network fault in progress at the arrival begins then.
func (p *Plan) removeImpossibleFaults() {
	runningFrom := make(map[Node]time.Duration)
	kept := p.Faults[:0]
	for _, fault := range p.Faults {
		var arrival time.Duration
		if fault.Node.Role == RoleMember {
			arrival = p.Members[fault.Node.Index].Arrival
		}
		if (fault.Kind.AffectsNetwork() || fault.Kind == FaultSlowUpload) && fault.Contains(arrival) {
			fault.Start = arrival
		}
		if fault.Start < arrival || fault.Start >= p.Deadline() {
			continue
		}
		if fault.Kind.StopsProcess() || fault.Kind == FaultPause {
			if fault.Start < runningFrom[fault.Node] {
				continue
			}
			runningFrom[fault.Node] = fault.End
		}
		kept = append(kept, fault)
	}
	slices.SortStableFunc(kept, compareStart)
	p.Faults = kept
}

// drawTime returns a uniform time in [start, start+width].
func drawTime(random *rand.Rand, start, width units.Duration) time.Duration {
	return time.Duration(start) + time.Duration(random.Float64()*float64(width))
}

func compareStart(a, b Fault) int { return cmp.Compare(a.Start, b.Start) }
