package store

// fileState is the state of one file of one version. It changes only through transitions, and
// is derived from the record and the directories at each load.
type fileState uint32

const (
	// In these states the file is at its partial path, or not yet created.
	statePartial   fileState = iota // It lacks pieces.
	stateOmitted                    // The member skips or removed it, so it gets no final path.
	stateAssembled                  // It is whole, and awaits hashing.
	stateVerified                   // It awaits the commit that sets record.owned.
	stateDuplicate                  // As stateVerified, with an identical file at the final path.
	stateEmbargoed                  // It is whole and hashed, and awaits its key.

	// In these it is at its final path, where it is only read.
	stateUnconfirmed // It lacks pieces, but is not known to be wrong.
	stateUnchecked   // It is whole and not known to be wrong, and awaits hashing.
	stateDamaged     // It lacks pieces, and is probably wrong.
	stateModified    // It is whole with changed metadata, and awaits hashing.
	stateFinished

	// These belong to superseded versions.
	stateRetained // It is at its partial path until it expires.
	stateReleased // The version no longer has it.
	fileStateCount
)

// fileEvent is a cause of a transition.
type fileEvent uint8

const (
	// The download.
	eventPiecesHeld fileEvent = iota
	eventHashed
	eventKeyMissing
	eventDuplicateFound
	eventFinalized

	// Edits and damage.
	eventModified
	eventSharedPieceLost // Another file of the piece may be the wrong one.
	eventOwnPieceLost
	eventVacated // The file at the final path is gone, or was displaced.

	// The member's preferences.
	eventSkipped
	eventSelected
	eventRemoved

	// eventFound means that a load found the file at its final path: after a restart, a
	// move of the output directory, or a correction that left it there.
	eventFound

	// Corrections.
	eventHandedOver
	eventKeptAsEdit
	eventSuperseded
	fileEventCount
)

// transitions maps an event and a state to the next state. Any other pair changes nothing.
var transitions = [fileEventCount]map[fileState]fileState{
	eventPiecesHeld:     {statePartial: stateAssembled, stateUnconfirmed: stateUnchecked, stateDamaged: stateModified},
	eventHashed:         {stateAssembled: stateVerified, stateUnchecked: stateFinished, stateModified: stateFinished},
	eventKeyMissing:     {stateVerified: stateEmbargoed},
	eventDuplicateFound: {stateVerified: stateDuplicate},
	eventFinalized:      {stateVerified: stateFinished, stateDuplicate: stateFinished},

	eventModified: {
		stateVerified: stateAssembled, stateDuplicate: stateAssembled, stateEmbargoed: stateAssembled,
		stateUnconfirmed: stateDamaged, stateUnchecked: stateModified, stateFinished: stateModified,
	},
	eventSharedPieceLost: {
		stateAssembled: statePartial, stateVerified: statePartial, stateDuplicate: statePartial, stateEmbargoed: statePartial,
		stateUnchecked: stateUnconfirmed, stateFinished: stateUnconfirmed, stateModified: stateDamaged,
	},
	eventOwnPieceLost: {
		stateAssembled: statePartial, stateVerified: statePartial, stateDuplicate: statePartial, stateEmbargoed: statePartial,
		stateUnconfirmed: stateDamaged, stateUnchecked: stateDamaged, stateFinished: stateDamaged, stateModified: stateDamaged,
	},
	eventVacated: {
		stateUnconfirmed: statePartial, stateDamaged: statePartial,
		stateUnchecked: stateAssembled, stateModified: stateAssembled, stateFinished: stateAssembled,
	},

	eventSkipped:  {statePartial: stateOmitted, stateAssembled: stateOmitted, stateVerified: stateOmitted, stateEmbargoed: stateOmitted},
	eventSelected: {stateOmitted: statePartial},
	eventRemoved: {
		stateUnconfirmed: stateOmitted, stateUnchecked: stateOmitted, stateFinished: stateOmitted,
		stateDamaged: stateOmitted, stateModified: stateOmitted,
	},

	eventFound: {statePartial: stateUnconfirmed},

	eventHandedOver: {statePartial: stateReleased, stateUnconfirmed: stateReleased, stateRetained: stateReleased},
	eventKeptAsEdit: {stateUnconfirmed: stateReleased},
	eventSuperseded: {statePartial: stateRetained, stateUnconfirmed: stateRetained},
}

func (s fileState) getNextState(event fileEvent) fileState {
	if next, exists := transitions[event][s]; exists {
		return next
	}
	return s
}

// isFinalized reports whether the file is at its final path.
func (s fileState) isFinalized() bool { return s.isIntact() || s == stateDamaged || s == stateModified }

// isIntact reports whether the file is at its final path and not known to be wrong.
func (s fileState) isIntact() bool {
	return s == stateUnconfirmed || s == stateUnchecked || s == stateFinished
}

func (s fileState) awaitsHashing() bool {
	return s == stateAssembled || s == stateUnchecked || s == stateModified
}

func (s fileState) awaitsCommit() bool { return s == stateVerified || s == stateDuplicate }

// isIdle reports whether only a piece or another preference can finish the file.
func (s fileState) isIdle() bool {
	return s != stateFinished && s != stateEmbargoed && !s.awaitsHashing() && !s.awaitsCommit()
}

// getPath returns where a file in state is, or "" for stateReleased.
func (l *layout) getPath(fileIndex int, state fileState) string {
	switch {
	case state == stateReleased:
		return ""
	case state.isFinalized():
		return l.getFinalPath(fileIndex)
	}
	return l.getPartialPath(fileIndex)
}
