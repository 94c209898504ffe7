package scenario

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"time"
)

// Plan is a Scenario with every random choice made.
type Plan struct {
	Scenario *Scenario
	Members  []Member
	// Faults is ordered by Start. It includes crashes and offline hours.
	Faults []Fault
}

// Expand derives the Plan of a valid scenario from its seed.
func (s *Scenario) Expand() *Plan {
	plan := &Plan{Scenario: s, Members: make([]Member, s.Members)}
	for index := range plan.Members {
		plan.Members[index] = Member{Index: index, Region: 1 + index*s.Regions/s.Members}
	}
	plan.assignLinks()
	plan.assignArrivals()
	plan.assignRouters()
	plan.assignBehaviors()
	plan.assignViewers()
	plan.buildTimeline()
	return plan
}

// NewSource returns the seeded random stream for one purpose. Streams are
// independent, so changing one part of a scenario leaves the random choices
// of the other parts unchanged.
func (s *Scenario) NewSource(purpose string) *rand.ChaCha8 {
	return rand.NewChaCha8(sha256.Sum256(fmt.Appendf(nil, "%d/%s", s.Seed, purpose)))
}

// NodeCount returns the number of nodes with the role.
func (s *Scenario) NodeCount(role Role) int {
	return map[Role]int{RoleMember: s.Members, RoleOrigin: s.Origin.Count, RoleCoordinator: s.Coordinators}[role]
}

// Deadline returns the time at which the run ends.
func (p *Plan) Deadline() time.Duration { return time.Duration(p.Scenario.Deadline) }

// ServerDelay is the counterpart of Member.Delay for origins and coordinators.
func (p *Plan) ServerDelay() time.Duration { return time.Duration(p.Scenario.Network.RoundTrip) / 2 }

// ComputeUploadFactor returns the share of its upload rate that a node's faults leave it at
// the instant: the lowest Factor of those in progress.
func ComputeUploadFactor(faults []Fault, instant time.Duration) float64 {
	factor := 1.0
	for _, fault := range faults {
		if fault.Kind == FaultSlowUpload && fault.Contains(instant) {
			factor = min(factor, fault.Factor)
		}
	}
	return factor
}

// Bound returns the least online time in which the member can complete: the
// pack at its nominal link rate, or one copy at the budget if that is longer.
func (p *Plan) Bound(member *Member) time.Duration {
	rate := min(member.Upload, member.Download, p.Scenario.BudgetRate())
	return time.Duration(float64(p.Scenario.Pack.Size) / rate * float64(time.Second))
}

// partitionMembers divides a random permutation of the members into consecutive
// groups with exactly the given shares, and calls assign for each member of
// each group. Members beyond the sum of the shares are in no group.
func (p *Plan) partitionMembers(purpose string, shares []float64, assign func(member *Member, group int, random *rand.Rand)) {
	random := rand.New(p.Scenario.NewSource(purpose))
	order := random.Perm(len(p.Members))
	position, cumulativeShare := 0, 0.0
	for group, share := range shares {
		cumulativeShare += share
		for end := countShare(cumulativeShare, len(order)); position < end; position++ {
			assign(&p.Members[order[position]], group, random)
		}
	}
}

func (p *Plan) assignLinks() {
	s := p.Scenario
	p.partitionMembers("links", s.listLinkShares(), func(member *Member, class int, random *rand.Rand) {
		link := s.Links[class]
		scale := s.Network.RateScale * (1 + link.Spread*(2*random.Float64()-1))
		member.Class = class
		member.Upload = float64(link.Upload) * scale
		member.Download = cmp.Or(float64(link.Download)*scale, math.Inf(1))
		member.Delay = time.Duration(cmp.Or(link.RoundTrip, s.Network.RoundTrip)) / 2
	})
}

func (p *Plan) assignArrivals() {
	p.partitionMembers("arrivals", p.Scenario.listArrivalShares(), func(member *Member, wave int, random *rand.Rand) {
		arrival := p.Scenario.Arrivals[wave]
		member.Arrival = drawTime(random, arrival.Start, arrival.Over)
	})
}

func (p *Plan) assignBehaviors() {
	p.partitionMembers("misbehavior", p.Scenario.listMisbehaviorShares(), func(member *Member, group int, _ *rand.Rand) {
		member.Behavior = p.Scenario.Misbehavior[group].Kind
	})
	p.partitionMembers("declining", []float64{p.Scenario.DecliningShare}, func(member *Member, _ int, _ *rand.Rand) { member.DeclinesDonation = true })
}

func (p *Plan) assignViewers() {
	p.partitionMembers("viewers", []float64{p.Scenario.Live.ViewerShare}, func(member *Member, _ int, _ *rand.Rand) {
		member.Viewer = p.Scenario.HasLive()
	})
}

func (s *Scenario) listLinkShares() []float64 {
	return collectShares(s.Links, func(link Link) float64 { return link.Share })
}

func (s *Scenario) listArrivalShares() []float64 {
	return collectShares(s.Arrivals, func(arrival Arrival) float64 { return arrival.Share })
}

func (s *Scenario) listMisbehaviorShares() []float64 {
	return collectShares(s.Misbehavior, func(misbehavior Misbehavior) float64 { return misbehavior.Share })
}

func collectShares[T any](items []T, getShare func(T) float64) []float64 {
	shares := make([]float64, len(items))
	for index, item := range items {
		shares[index] = getShare(item)
	}
	return shares
}

func countShare(share float64, total int) int {
	return min(total, int(math.Round(share*float64(total))))
}
