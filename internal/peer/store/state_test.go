package store

import (
	"slices"
	"testing"
)

func TestTransitionsKeepTheInvariants(t *testing.T) {
	isEntered := map[fileState]bool{}
	for event := range fileEventCount {
		for state, next := range transitions[event] {
			isEntered[next] = true
			isEvent := func(events ...fileEvent) bool { return slices.Contains(events, event) }
			for invariant, isViolated := range map[string]bool{
				"only a hashed file is given its final path": !state.isFinalized() && next.isFinalized() && !state.awaitsCommit() && !isEvent(eventFound),
				"only a hashed file is finished":             next == stateFinished && !state.awaitsCommit() && !isEvent(eventHashed),
				"no skip or lost piece takes a final path": state.isFinalized() && !next.isFinalized() &&
					!isEvent(eventVacated, eventRemoved, eventHandedOver, eventKeptAsEdit, eventSuperseded),
				"only hashing restores trust":            state.isFinalized() && !state.isIntact() && next.isIntact() && !isEvent(eventHashed),
				"a superseded file never becomes active": state >= stateRetained && next < stateRetained,
			} {
				if isViolated {
					t.Errorf("event %d leads from state %d to %d, but %s", event, state, next, invariant)
				}
			}
		}
	}
	if len(isEntered) != int(fileStateCount) {
		t.Errorf("the transitions enter the states %v, expected all %d", isEntered, fileStateCount)
	}
}

func TestEveryActiveStateCanFinish(t *testing.T) {
	for start := range stateRetained {
		state := start
		if state == stateEmbargoed {
			state = statePartial // Its key causes a load, which starts there.
		}
		for _, event := range []fileEvent{eventSelected, eventPiecesHeld, eventHashed, eventFinalized} {
			state = state.getNextState(event)
		}
		if state != stateFinished {
			t.Errorf("state %d ends in %d, expected stateFinished", start, state)
		}
	}
}
