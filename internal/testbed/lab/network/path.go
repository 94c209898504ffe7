package network

import (
	"cmp"
	"slices"
	"time"

	"pollen/internal/scenario"
)

// pathModel decides the delay and loss rate of a path, and whether a fault cuts it. It is
// a pure function of the plan, so all machines agree without communicating.
type pathModel struct {
	plan   *scenario.Plan
	faults map[scenario.Node][]scenario.Fault
}

func newPathModel(plan *scenario.Plan) *pathModel {
	model := &pathModel{plan: plan, faults: make(map[scenario.Node][]scenario.Fault)}
	for _, fault := range plan.Faults {
		if fault.Kind.AffectsNetwork() {
			model.faults[fault.Node] = append(model.faults[fault.Node], fault)
		}
	}
	return model
}

// isIdeal reports whether every packet is delivered at once.
func (p *pathModel) isIdeal() bool {
	s := p.plan.Scenario
	hasDelay := slices.ContainsFunc(s.Links, func(link scenario.Link) bool { return link.RoundTrip+link.Jitter > 0 }) ||
		s.Network.RoundTrip+s.Network.Jitter+s.Broadcaster.RoundTrip+s.Broadcaster.Jitter > 0
	return !hasDelay && !s.HasLoss() && len(p.faults) == 0
}

// newPathState returns the state of the direction from sender to receiver, whose first packet arrives now.
func (p *pathModel) newPathState(sender, receiver scenario.Node, now time.Duration) *pathState {
	if sender.Role == RoleFeed || receiver.Role == RoleFeed {
		// The broadcaster's values describe the whole path.
		sender, receiver = scenario.Node{Role: RoleFeed}, scenario.Node{Role: RoleFeed}
	}
	path := &pathState{correlationEnd: now, lastDue: now}
	path.delay, path.Impairment = p.describeLink(sender)
	if _, remote := p.describeLink(receiver); cmp.Or(cmp.Compare(remote.Loss, path.Loss), cmp.Compare(remote.LossBurst, path.LossBurst)) > 0 {
		path.Loss, path.LossBurst = remote.Loss, remote.LossBurst
	}
	return path
}

// describeLink returns the delay of the packets that node sends, and the impairment of its link.
func (p *pathModel) describeLink(node scenario.Node) (time.Duration, scenario.Impairment) {
	s := p.plan.Scenario
	switch node.Role {
	case scenario.RoleMember:
		member := &p.plan.Members[node.Index]
		return member.Delay, s.Links[member.Class].ApplyDefaults(s.Network.Impairment)
	case RoleFeed:
		return cmp.Or(time.Duration(s.Broadcaster.RoundTrip)/2, p.plan.ServerDelay()), s.Broadcaster.ApplyDefaults(s.Network.Impairment)
	default:
		return p.plan.ServerDelay(), s.Network.Impairment
	}
}

func (p *pathModel) isConnected(a, b scenario.Node, instant time.Duration) bool {
	return p.canReach(a, b, instant) && p.canReach(b, a, instant)
}

// canReach reports whether each active fault of node is a partition that has
// other on the same side.
func (p *pathModel) canReach(node, other scenario.Node, instant time.Duration) bool {
	for _, fault := range p.faults[node] {
		isSameSide := func(candidate scenario.Fault) bool {
			return candidate.Group == fault.Group && candidate.Contains(instant)
		}
		if fault.Contains(instant) && (fault.Kind == scenario.FaultOutage || !slices.ContainsFunc(p.faults[other], isSameSide)) {
			return false
		}
	}
	return true
}
