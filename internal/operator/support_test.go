package operator

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"pollen/internal/protocol/identity"
)

// expectMembers returns a function that checks the results of a call.
func expectMembers(t *testing.T, expected ...identity.MemberID) func([]identity.MemberID, error) {
	return func(actual []identity.MemberID, err error) {
		t.Helper()
		if err != nil || !slices.Equal(actual, expected) {
			t.Fatalf("actual members %v, %v, expected %v", actual, err, expected)
		}
	}
}

func initWithTwoMembers(t *testing.T) *Directory {
	t.Helper()
	directory := initDirectory(t)
	inviteText(t, directory, validList, InviteResult{NewCount: 2})
	return directory
}

func TestRevokeCoversEveryStoredSpelling(t *testing.T) {
	directory := initWithTwoMembers(t)
	putLabels(t, directory, Roster{1: "\u200ba@example.org", 2: "A@example.org"})
	expectMembers(t, 1)(directory.RegisterLabels([]string{"a@example.org"}))
	expectMembers(t, 1)(directory.FindMembers(Reference("One <a@example.org>")))
	expectMembers(t, 1, 2)(directory.Revoke("a@example.org"))
}

func TestRevokeListChangesNothingUnlessEveryRowMatches(t *testing.T) {
	directory := initWithTwoMembers(t)
	list, err := loadList(t, "card\na@example.org\n2\n", "card")
	requireNoError(t, err)
	_, err = directory.RevokeMembers(list)
	assertErrorContains(t, err, `members.csv:3: no member matches "2"`)
	expectMembers(t)(directory.Catalog().Revoked, nil)
	list, err = loadList(t, "pollen_member\n2\n", memberColumn)
	requireNoError(t, err)
	expectMembers(t, 2)(directory.RevokeMembers(list))
}

func TestReplaceKeepsTheLabel(t *testing.T) {
	const address = Reference("a@example.org")
	directory := initWithTwoMembers(t)
	for range 2 {
		expectMembers(t, 3)(directory.ReplaceMembers(Reference("#1"), false))
	}
	expectMembers(t, 4)(directory.ReplaceMembers(address, false))
	expectMembers(t, 1, 3)(directory.Catalog().Revoked, nil)
	expectMembers(t, 4)(directory.FindMembers(address))
	expectMembers(t, 4)(directory.RegisterLabels([]string{string(address)}))
	expectMembers(t, 1, 3, 4)(directory.RevokeMembers(address))
	_, err := directory.ReplaceMembers(address, false)
	assertErrorContains(t, err, "--readmit")
	expectMembers(t, 5)(directory.ReplaceMembers(address, true))
}

func TestReplaceRevokesAnEighthOfAMillionMembers(t *testing.T) {
	t.Parallel()
	directory := initDirectory(t)
	_, err := directory.AddMembers(MaxMemberCount / 2)
	requireNoError(t, err)
	text := []byte(memberColumn + "\n")
	for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(MaxMemberCount / 2)[:120_000] {
		text = fmt.Appendf(text, "%d\n", index+1)
	}
	list, err := loadList(t, string(text), memberColumn)
	requireNoError(t, err)
	first, err := directory.FindMembers(Reference(list.Labels()[0]))
	requireNoError(t, err)
	putLabels(t, directory, Roster{first[0]: "a@example.org"}) // Its successor would be in the roster.
	successors, err := directory.ReplaceMembers(list, false)
	if current := directory.Catalog().Published(); err != nil || len(successors) != 120_000 || len(current.Revoked) != len(successors) || !current.IsRevoked(first[0]) {
		t.Errorf("actual %d successors and %s, %v, expected 120000 of both", len(successors), current.Describe(), err)
	}
}

func TestReplacementSurvivesRecovery(t *testing.T) {
	original := initWithTwoMembers(t)
	backup := copyDirectory(t, original)
	list, err := loadList(t, "a@example.org", "")
	requireNoError(t, err)
	members, err := original.ReplaceMembers(list, false)
	requireNoError(t, err)
	var mailed strings.Builder
	requireNoError(t, original.WriteMailMerge(list, members, &mailed))
	for _, isKnownToServers := range []bool{true, false} {
		restored := copyDirectory(t, backup)
		if isKnownToServers {
			restored.Catalogs.Add(original.Catalog())
		}
		_, err = restored.ReplaceMembers(list, false)
		assertErrorContains(t, err, "pollen recover")
		requireNoError(t, restored.recoverAt(time.Now()))
		inviteText(t, restored, mailed.String(), InviteResult{ExistingCount: 1})
		expectMembers(t, restored.Catalog().LaterRanges[0].First)(restored.ReplaceMembers(list, false))
		expectMembers(t, 1, 3)(restored.Catalog().Revoked, nil)
	}
}

func TestNumberOfTheFestivalSelectsNobodyElse(t *testing.T) {
	directory := initDirectory(t)
	_, err := directory.RegisterLabels([]string{"a@example.org", "b@example.org", "0001", "#3"})
	requireNoError(t, err)
	for reference, expected := range map[Reference]string{
		"2": `write "#2" if you mean member 2 ("b@example.org")`, "0002": "no member matches", "#02": "no member matches", "+2": "no member matches",
		"#3": "both a member number and the label of member 4",
	} {
		_, err := directory.RevokeMembers(reference)
		assertErrorContains(t, err, expected)
		_, err = directory.FindMembers(reference)
		assertErrorContains(t, err, expected)
	}
	expectMembers(t)(directory.Catalog().Revoked, nil)
	expectMembers(t, 3)(directory.FindMembers(Reference("0001")))
}
