package filestate

import (
	"slices"
	"testing"
)

func TestTransitionsKeepTheInvariants(t *testing.T) {
	isEntered := map[State]bool{}
	for event := range eventCount {
		for state, next := range transitions[event] {
			isEntered[next] = true
			isEvent := func(events ...Event) bool { return slices.Contains(events, event) }
			for invariant, isViolated := range map[string]bool{
				"only a hashed file is given its final path": !state.IsFinalized() && next.IsFinalized() && !state.AwaitsCommit() && !isEvent(EventFound),
				"only a hashed file is finished":             next == Finished && !state.AwaitsCommit() && !isEvent(EventHashed),
				"no skip or lost piece takes a final path": state.IsFinalized() && !next.IsFinalized() &&
					!isEvent(EventVacated, EventRemoved, EventHandedOver, EventKeptAsEdit, EventSuperseded),
				"only hashing restores trust":            state.IsFinalized() && !state.IsIntact() && next.IsIntact() && !isEvent(EventHashed),
				"a superseded file never becomes active": state >= Retained && next < Retained,
			} {
				if isViolated {
					t.Errorf("event %d leads from state %d to %d, but %s", event, state, next, invariant)
				}
			}
		}
	}
	if len(isEntered) != int(stateCount) {
		t.Errorf("the transitions enter the states %v, expected all %d", isEntered, stateCount)
	}
}

func TestEveryActiveStateCanFinish(t *testing.T) {
	for start := range Retained {
		state := start
		if state == Embargoed {
			state = Partial // Its key causes a load, which starts there.
		}
		for _, event := range []Event{EventSelected, EventPiecesHeld, EventHashed, EventFinalized} {
			state = state.GetNextState(event)
		}
		if state != Finished {
			t.Errorf("state %d ends in %d, expected Finished", start, state)
		}
	}
}
