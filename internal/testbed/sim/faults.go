package sim

import (
	"cmp"
	"slices"
	"time"

	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/presence"
	"pollen/internal/scenario"
)

// node is the state that faults act on, for any role. Counts allow faults to overlap.
type node struct {
	isRunning     bool
	isPaused      bool
	outageCount   int
	diskFullCount int
	// partition is the sum of the groups of the partitions that the node is in.
	partition   int
	clockOffset time.Duration
	// held is the durable state: a member's pieces, or those that an origin has delivered.
	held *bitmap.Bitmap
	// lostCount is the number of pieces that disk faults removed from held.
	lostCount int
	// history is a member's record of its online hours.
	history presence.History
}

func (n *node) countHeld() int {
	if n.held == nil {
		return 0
	}
	return n.held.Count()
}

func (n *node) replaceDisk(snapshot *bitmap.Bitmap) {
	previousCount := n.countHeld()
	n.held = snapshot
	n.lostCount += previousCount - n.countHeld()
}

func (n *node) isOnline() bool { return n.isRunning && !n.isPaused && n.outageCount == 0 }

func (n *node) canReach(other *node) bool {
	return n.isOnline() && other.isOnline() && n.partition == other.partition
}

// faultTarget binds the role-specific effects of faults to one node.
type faultTarget struct {
	*node
	start, stop func()
	// corrupt and restore are nil for a role on which they have no effect.
	corrupt, restore func()
}

// event is applied at the first step boundary at or after its time.
type event struct {
	time   time.Duration
	target scenario.Node
	apply  func(faultTarget)
}

func (s *swarm) buildEvents() []event {
	var events []event
	for index := range s.plan.Members {
		plan := &s.plan.Members[index]
		events = append(events, event{plan.Arrival, plan.Node(), func(target faultTarget) { target.start() }})
	}
	for _, fault := range s.plan.Faults {
		var snapshot *bitmap.Bitmap // nil is an empty disk
		if fault.Kind == scenario.FaultRollback {
			events = append(events, event{fault.Start - fault.Age, fault.Node, func(target faultTarget) {
				if target.held != nil {
					snapshot = target.held.Clone()
				}
			}})
		}
		events = append(events, event{fault.Start, fault.Node, func(target faultTarget) { target.beginFault(fault, snapshot) }})
		if fault.End != scenario.Never {
			events = append(events, event{fault.End, fault.Node, func(target faultTarget) { target.endFault(fault) }})
		}
	}
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.time, b.time) })
	return events
}

// applyEvents applies the events that are due and rebuilds s.active.
func (s *swarm) applyEvents() {
	previousCount := len(s.events)
	for ; len(s.events) > 0 && s.events[0].time <= s.now; s.events = s.events[1:] {
		if target, isPresent := s.findTarget(s.events[0].target); isPresent {
			s.events[0].apply(target)
		}
	}
	if len(s.events) < previousCount {
		s.listActive()
	}
}

func (s *swarm) listActive() {
	s.active = s.active[:0]
	for index := range s.members {
		if m := &s.members[index]; m.isRunning && !m.isPaused {
			s.active = append(s.active, m)
		}
	}
}

func (s *swarm) findTarget(target scenario.Node) (_ faultTarget, isPresent bool) {
	switch target.Role {
	case scenario.RoleOrigin:
		o := s.origins[target.Index]
		return faultTarget{&o.node, o.start, o.stop, o.corruptPiece, o.restoreSource}, true
	case scenario.RoleCoordinator:
		c := &s.coordination.nodes[target.Index]
		return faultTarget{&c.node, func() { s.startCoordinator(c) }, func() { c.isRunning = false }, nil, nil}, true
	default:
		m := &s.members[target.Index]
		return faultTarget{&m.node, func() { s.startMember(m) }, func() { s.stopMember(m) }, m.corruptPiece, nil}, !m.isComplete
	}
}

func (t faultTarget) beginFault(fault scenario.Fault, snapshot *bitmap.Bitmap) {
	switch {
	case fault.Kind == scenario.FaultWipe || fault.Kind == scenario.FaultRollback:
		t.stop()
		t.replaceDisk(snapshot)
	case fault.Kind.StopsProcess():
		t.stop()
	case fault.Kind == scenario.FaultCorrupt:
		t.corrupt()
	case fault.Kind == scenario.FaultClockStep:
		t.clockOffset += fault.Step
	default:
		t.changeCondition(fault, +1)
	}
}

func (t faultTarget) endFault(fault scenario.Fault) {
	if fault.Kind.StopsProcess() {
		t.start()
	} else if fault.Kind == scenario.FaultCorrupt && t.restore != nil {
		t.restore()
	}
	t.changeCondition(fault, -1)
}

// changeCondition begins (delta +1) or ends (delta -1) a fault that leaves the process running.
func (n *node) changeCondition(fault scenario.Fault, delta int) {
	switch fault.Kind {
	case scenario.FaultPause:
		n.isPaused = delta > 0
	case scenario.FaultOutage:
		n.outageCount += delta
	case scenario.FaultDiskFull:
		n.diskFullCount += delta
	case scenario.FaultPartition:
		n.partition += delta * fault.Group
	default:
	}
}

// corruptPiece withdraws one random piece, as the member does when it next reads it.
func (m *member) corruptPiece() {
	if m.countHeld() == 0 {
		return
	}
	piece := m.held.FindNext(m.random.IntN(m.held.Len()))
	m.held.Clear(piece)
	m.fileOrder.Rewind()
	m.lostCount++
	if m.isRunning {
		m.heldOrReserved.Clear(piece)
		m.announced.Clear(piece)
	}
}
