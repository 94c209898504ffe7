package dashboard

import (
	"testing"

	"pollen/internal/operator"
)

func TestFindMembersInAnySpelling(t *testing.T) {
	f := newFixture(t, 2)
	f.roster = operator.Roster{1: "o\u200bne@example.org", 2: "two@example.org"}
	for _, text := range []string{"one@", "Member One <ONE@example.org>"} {
		if actual, err := f.findMembers(memberQuery{text: text, rowLimit: 2}); len(actual.Rows) != 1 || actual.Rows[0].Member != 1 {
			t.Errorf("%q: actual %+v, %v, expected member 1", text, actual, err)
		}
	}
}
