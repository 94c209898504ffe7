package sim

import (
	"fmt"
	"slices"
	"time"

	"pollen/internal/origin/budget"
	"pollen/internal/origin/loan"
)

// heldFactor is what coordinators hold divided by what they use. Package loan measures 1.1 for a steady demand and 1.3 for bursts.
const heldFactor = 1.25

// coordinatorBudget models the loans of package loan, each of which lasts one step. Every coordinator has a process of its own.
type coordinatorBudget struct {
	// paidBytes is the part of the coordinators' egress in the full job that has had budget.
	paidBytes float64
	// stepBytes is what they were given in this step, and maxStepBytes the most that they could have had.
	stepBytes, maxStepBytes float64
	// firstCopyTime is the end of the last step in which an origin was assigning its first copy.
	firstCopyTime time.Duration
}

func (s *swarm) computeCoordinatorBacklog() float64 {
	return float64(s.measurements.CoordinatorBytes)*float64(s.scale) - s.coordinatorBudget.paidBytes
}

// areCoordinatorsSaturated reports whether a further registration would get no budget in this step.
func (s *swarm) areCoordinatorsSaturated() bool {
	return s.coordinatorBudget.maxStepBytes > 0 && s.computeCoordinatorBacklog() > s.coordinatorBudget.maxStepBytes
}

// divideBudget pays for what the coordinators have sent, and leaves each origin the rest of its rate.
func (s *swarm) divideBudget() {
	state, nodes := &s.coordinatorBudget, s.coordination.nodes
	pairBytes := s.parameters.BudgetRate * s.step.Seconds() / float64(len(s.origins)*len(nodes))
	linkCounts, linkCount, unlinkedBytes := make([]int, len(s.origins)), 0, 0.0
	for index := range nodes {
		for _, o := range s.origins {
			if nodes[index].canReach(&o.node) {
				linkCounts[o.index]++
				linkCount++
			} else if nodes[index].isOnline() {
				unlinkedBytes += loan.BaseFraction * pairBytes
			}
		}
	}
	maxLinkFraction := loan.MaxFraction
	if maxLinkCount := float64(slices.Max(linkCounts)); maxLinkCount > 0 { // The linked coordinators also borrow the parts of the others.
		maxLinkFraction = min(loan.MaxFraction+(loan.MaxFraction-loan.BaseFraction)*(float64(len(nodes))/maxLinkCount-1), loan.MaxPartCount*loan.MaxFraction)
	}
	backlogBytes := s.computeCoordinatorBacklog()
	linkFraction := min(max((heldFactor*backlogBytes-unlinkedBytes)/(pairBytes*float64(max(linkCount, 1))), loan.MinFraction), maxLinkFraction)
	refillShare := budget.ComputeLimits(s.origins[0].rate).RefillRate / float64(max(s.origins[0].rate, 1))
	state.maxStepBytes = refillShare * (unlinkedBytes + maxLinkFraction*pairBytes*float64(linkCount))
	state.stepBytes = min(backlogBytes, state.maxStepBytes)
	state.paidBytes += state.stepBytes
	for _, o := range s.origins {
		withheld := (linkFraction*float64(linkCounts[o.index]) + loan.BaseFraction*float64(len(nodes)-linkCounts[o.index])) / float64(len(nodes))
		o.bucket.SetPortion(toTime(s.now), budget.Portion{Budget: o.rate, Rate: int64((1 - withheld) * float64(o.rate)), BurstRate: o.rate})
		if o.isSeeding {
			state.firstCopyTime = s.now + s.step
		}
	}
}

// checkServerSum allows each origin what its own check does: the bucket's burst and one piece.
func (s *swarm) checkServerSum() {
	sentBytes, limit := s.coordinatorBudget.stepBytes, s.parameters.BudgetRate*s.step.Seconds()
	for _, o := range s.origins {
		sentBytes += float64(o.stepBytes)
		limit += o.computeExcessLimit()
	}
	if sentBytes > limit {
		s.measurements.AddViolation(fmt.Sprintf("all servers sent %.0f bytes in the step at %v, over their limit of %.0f", sentBytes, s.now, limit))
	}
}
