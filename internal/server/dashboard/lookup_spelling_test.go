package dashboard

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"pollen/internal/operator"
	"pollen/internal/operator/roster"
)

func TestFindMembersInAnySpelling(t *testing.T) {
	f := newFixture(t, 2)
	f.roster = roster.Labels{1: "o\u200bne@example.org", 2: "two@example.org"}
	for _, text := range []string{"one@", "Member One <ONE@example.org>"} {
		if actual, err := f.findMembers(memberQuery{text: text, rowLimit: 2}); len(actual.Rows) != 1 || actual.Rows[0].Member != 1 {
			t.Errorf("%q: actual %+v, %v, expected member 1", text, actual, err)
		}
	}
}

func TestFindMembersByAnyColumn(t *testing.T) {
	directory, err := operator.Init(filepath.Join(t.TempDir(), "festival"), operator.InitOptions{})
	list, listErr := roster.ReadMemberList("list", strings.NewReader("Email,Name,Order\na@example.org,Ann,A-17\nb@example.org,Bo,A-18\n"), "", roster.StatusColumn{})
	if err == nil && listErr == nil {
		_, _, err = roster.RegisterList(directory, list, false)
	}
	if err := errors.Join(err, listErr); err != nil {
		t.Fatal(err)
	}
	f := newFixture(t, 2)
	f.config.LoadPeople = (&peopleCache{directory: directory}).loadPeople
	if actual, err := f.findMembers(memberQuery{text: "bo a-1", rowLimit: 2}); len(actual.Rows) != 1 || actual.Rows[0].Member != 2 {
		t.Errorf("actual rows %v (%v), expected member 2", actual.Rows, err)
	}
}
