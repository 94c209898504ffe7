package filestate

// State is the state of one file of one version. It changes only through transitions, and
// is derived from the record and the directories at each load.
type State uint32

const (
	// In these states the file is at its partial path, or not yet created.
	Partial   State = iota // It lacks pieces.
	Omitted                // The member skips or removed it, so it gets no final path.
	Assembled              // It is whole, and awaits hashing.
	Verified               // It awaits the commit that sets Record.Owned.
	Duplicate              // As Verified, with an identical file at the final path.
	Embargoed              // It is whole and hashed, and awaits its key.

	// In these it is at its final path, where it is only read.
	Unconfirmed // It lacks pieces, but is not known to be wrong.
	Unchecked   // It is whole and not known to be wrong, and awaits hashing.
	Damaged     // It lacks pieces, and is probably wrong.
	Modified    // It is whole with changed metadata, and awaits hashing.
	Finished

	// These belong to superseded versions.
	Retained // It is at its partial path until it expires.
	Released // The version no longer has it.
	stateCount
)

// Event is a cause of a transition.
type Event uint8

const (
	// The download.
	EventPiecesHeld Event = iota
	EventHashed
	EventKeyMissing
	EventDuplicateFound
	EventFinalized

	// Edits and damage.
	EventModified
	EventSharedPieceLost // Another file of the piece may be the wrong one.
	EventOwnPieceLost
	EventVacated // The file at the final path is gone, or was displaced.

	// The member's preferences.
	EventSkipped
	EventSelected
	EventRemoved

	// EventFound means that a load found the file at its final path: after a restart, a
	// move of the output directory, or a correction that left it there.
	EventFound

	// Corrections.
	EventHandedOver
	EventKeptAsEdit
	EventSuperseded
	eventCount
)

// transitions maps an event and a state to the next state. Any other pair changes nothing.
var transitions = [eventCount]map[State]State{
	EventPiecesHeld:     {Partial: Assembled, Unconfirmed: Unchecked, Damaged: Modified},
	EventHashed:         {Assembled: Verified, Unchecked: Finished, Modified: Finished},
	EventKeyMissing:     {Verified: Embargoed},
	EventDuplicateFound: {Verified: Duplicate},
	EventFinalized:      {Verified: Finished, Duplicate: Finished},

	EventModified: {
		Verified: Assembled, Duplicate: Assembled, Embargoed: Assembled,
		Unconfirmed: Damaged, Unchecked: Modified, Finished: Modified,
	},
	EventSharedPieceLost: {
		Assembled: Partial, Verified: Partial, Duplicate: Partial, Embargoed: Partial,
		Unchecked: Unconfirmed, Finished: Unconfirmed, Modified: Damaged,
	},
	EventOwnPieceLost: {
		Assembled: Partial, Verified: Partial, Duplicate: Partial, Embargoed: Partial,
		Unconfirmed: Damaged, Unchecked: Damaged, Finished: Damaged, Modified: Damaged,
	},
	EventVacated: {
		Unconfirmed: Partial, Damaged: Partial,
		Unchecked: Assembled, Modified: Assembled, Finished: Assembled,
	},

	EventSkipped:  {Partial: Omitted, Assembled: Omitted, Verified: Omitted, Embargoed: Omitted},
	EventSelected: {Omitted: Partial},
	EventRemoved: {
		Unconfirmed: Omitted, Unchecked: Omitted, Finished: Omitted,
		Damaged: Omitted, Modified: Omitted,
	},

	EventFound: {Partial: Unconfirmed},

	EventHandedOver: {Partial: Released, Unconfirmed: Released, Retained: Released},
	EventKeptAsEdit: {Unconfirmed: Released},
	EventSuperseded: {Partial: Retained, Unconfirmed: Retained},
}

// GetNextState returns the state after event, which is s if event does not apply.
func (s State) GetNextState(event Event) State {
	if next, exists := transitions[event][s]; exists {
		return next
	}
	return s
}

// IsFinalized reports whether the file is at its final path.
func (s State) IsFinalized() bool { return s.IsIntact() || s == Damaged || s == Modified }

// IsIntact reports whether the file is at its final path and not known to be wrong.
func (s State) IsIntact() bool {
	return s == Unconfirmed || s == Unchecked || s == Finished
}

// AwaitsHashing reports whether the file is whole and must be read back.
func (s State) AwaitsHashing() bool {
	return s == Assembled || s == Unchecked || s == Modified
}

// AwaitsCommit reports whether the file is hashed, and gets its final path after the next commit.
func (s State) AwaitsCommit() bool { return s == Verified || s == Duplicate }

// IsIdle reports whether only a piece or another preference can finish the file.
func (s State) IsIdle() bool {
	isInProgress := s.AwaitsHashing() || s.AwaitsCommit()
	return s != Finished && s != Embargoed && !isInProgress
}
