package network

import (
	"slices"
	"time"

	"pollen/internal/testbed/scenario"
)

// pathModel decides the delay of a packet, and whether a fault drops it. It is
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
	hasDelay := slices.ContainsFunc(p.plan.Members, func(member scenario.Member) bool { return member.Delay > 0 })
	return !hasDelay && p.plan.ServerDelay() == 0 && len(p.faults) == 0
}

func (p *pathModel) getDelay(sender scenario.Node) time.Duration {
	if sender.Role == scenario.RoleMember {
		return p.plan.Members[sender.Index].Delay
	}
	return p.plan.ServerDelay()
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
