package state

import "pollen/internal/protocol/changelog"

// Fork describes a branch of the log that has lost to the Base of a Transaction.
type Fork struct {
	// Lost has no Revisions if only its catalog is known.
	Lost *State
	// IsMissedByWinner and IsMissedByLost report whether that branch lacks the entry with a revision.
	IsMissedByWinner, IsMissedByLost func(revision changelog.ID) bool
}
