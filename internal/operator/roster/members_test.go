package roster_test

import (
	"testing"

	"pollen/internal/operator"
	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/roster"
	"pollen/internal/operator/state"
)

const memberColumn = "pollen_member"

const listSeparators = ",;\t|"

// putLabels stores labels without any check, as a released program may have left them.
func putLabels(t *testing.T, directory *operator.Directory, labels roster.Labels) {
	t.Helper()
	operatortest.RequireNoError(t, directory.Update(func(next *operator.Transaction) error {
		for member, text := range labels {
			next.SetLabel(state.Label{Member: member, Text: text})
		}
		return nil
	}))
}
