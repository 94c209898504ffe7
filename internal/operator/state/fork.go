package state

import (
	"bytes"

	"pollen/internal/protocol/changelog"
)

// Fork describes a branch of the log that has lost to the Base of a Transaction.
type Fork struct {
	// Lost has no Revisions if only its catalog is known.
	Lost *State
	// IsMissedByWinner and IsMissedByLost report whether that branch lacks the entry with a revision.
	IsMissedByWinner, IsMissedByLost func(revision changelog.ID) bool
}

// KeepAdoptedRevisions gives each value that only fork.Lost has changed, and that t has taken unchanged, the revision that it
// has there. A longer copy of that branch can then change it again without a conflict. It must be the last change of t.
func (t *Transaction) KeepAdoptedRevisions(fork Fork) {
	isAdopted, lostValues := map[string]bool{}, listValues(fork.Lost.Catalog, false)
	for key, value := range listValues(t.Catalog, false) {
		lostValue, exists := lostValues[key]
		isAdopted[key] = exists && value == lostValue
	}
	for name, data := range fork.Lost.Records {
		isAdopted[FormatRecordRevision(name)] = bytes.Equal(t.FindRecord(name), data)
	}
	for _, key := range []string{BudgetRevision, AssistLimitRevision, TotalRevision} {
		isAdopted[key] = isAdopted[FormatRecordRevision(SettingsRecord)]
	}
	for key, revision := range fork.Lost.Revisions {
		if isAdopted[key] && fork.IsMissedByWinner(revision) && !fork.IsMissedByLost(t.Base.Revisions[key]) {
			t.change.Public.Revisions = putValue(t.change.Public.Revisions, key, revision)
		}
	}
}
