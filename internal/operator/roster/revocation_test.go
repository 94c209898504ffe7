package roster_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/roster"
	"pollen/internal/operator/state"
)

func TestRevokeCoversEveryStoredSpelling(t *testing.T) {
	directory := operatortest.InitWithTwoMembers(t)
	putLabels(t, directory, roster.Labels{1: "\u200ba@example.org", 2: "A@example.org"})
	operatortest.ExpectMembers(t, 1)(operatortest.RegisterLabels(directory, []string{"a@example.org"}))
	operatortest.ExpectMembers(t, 1)(roster.FindMembers(directory, roster.Reference("One <a@example.org>")))
	operatortest.ExpectMembers(t, 1, 2)(roster.Revoke(directory, "a@example.org"))
}

func TestRevokeListChangesNothingUnlessEveryRowMatches(t *testing.T) {
	directory := operatortest.InitWithTwoMembers(t)
	list, err := operatortest.LoadList(t, "card\na@example.org\n2\n", "card")
	operatortest.RequireNoError(t, err)
	_, err = operatortest.RevokeMembers(directory, list)
	operatortest.AssertErrorContains(t, err, `members.csv:3: no member matches "2"`)
	operatortest.ExpectMembers(t)(directory.Catalog().Revoked, nil)
	list, err = operatortest.LoadList(t, "pollen_member\n2\n", memberColumn)
	operatortest.RequireNoError(t, err)
	operatortest.ExpectMembers(t, 2)(operatortest.RevokeMembers(directory, list))
}

func TestReplaceKeepsTheLabel(t *testing.T) {
	const address = roster.Reference("a@example.org")
	directory := operatortest.InitWithTwoMembers(t)
	for range 2 {
		operatortest.ExpectMembers(t, 3)(operatortest.ReplaceMembers(directory, roster.Reference("#1"), false))
	}
	operatortest.ExpectMembers(t, 4)(operatortest.ReplaceMembers(directory, address, false))
	operatortest.ExpectMembers(t, 1, 3)(directory.Catalog().Revoked, nil)
	operatortest.ExpectMembers(t, 4)(roster.FindMembers(directory, address))
	operatortest.ExpectMembers(t, 4)(operatortest.RegisterLabels(directory, []string{string(address)}))
	operatortest.ExpectMembers(t, 1, 3, 4)(operatortest.RevokeMembers(directory, address))
	_, err := operatortest.ReplaceMembers(directory, address, false)
	operatortest.AssertErrorContains(t, err, "--readmit")
	operatortest.ExpectMembers(t, 5)(operatortest.ReplaceMembers(directory, address, true))
}

func TestReplaceRevokesAnEighthOfAMillionMembers(t *testing.T) {
	t.Parallel()
	directory := operatortest.InitDirectory(t)
	_, err := roster.AddMembers(directory, state.MaxMemberCount/2)
	operatortest.RequireNoError(t, err)
	text := []byte(memberColumn + "\n")
	for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(state.MaxMemberCount / 2)[:120_000] {
		text = fmt.Appendf(text, "%d\n", index+1)
	}
	list, err := operatortest.LoadList(t, string(text), memberColumn)
	operatortest.RequireNoError(t, err)
	first, err := roster.FindMembers(directory, roster.Reference(list.Labels()[0]))
	operatortest.RequireNoError(t, err)
	putLabels(t, directory, roster.Labels{first[0]: "a@example.org"}) // Its successor would be in the roster.
	successors, err := operatortest.ReplaceMembers(directory, list, false)
	if current := directory.Catalog().Published(); err != nil || len(successors) != 120_000 || len(current.Revoked) != len(successors) || !current.IsRevoked(first[0]) {
		t.Errorf("actual %d successors and %s, %v, expected 120000 of both", len(successors), current.Describe(), err)
	}
}

func TestReplacementSurvivesRecovery(t *testing.T) {
	original := operatortest.InitWithTwoMembers(t)
	backup := operatortest.CopyDirectory(t, original)
	list, err := operatortest.LoadList(t, "a@example.org", "")
	operatortest.RequireNoError(t, err)
	members, err := operatortest.ReplaceMembers(original, list, false)
	operatortest.RequireNoError(t, err)
	var mailed strings.Builder
	operatortest.RequireNoError(t, roster.WriteMailMerge(original, list, members, &mailed))
	for _, isKnownToServers := range []bool{true, false} {
		restored := operatortest.CopyDirectory(t, backup)
		if isKnownToServers {
			restored.Catalogs.Add(original.Catalog())
		}
		_, err = operatortest.ReplaceMembers(restored, list, false)
		operatortest.AssertErrorContains(t, err, "pollen recover")
		operatortest.RequireNoError(t, operatortest.RecoverAt(restored, time.Now()))
		operatortest.InviteText(t, restored, mailed.String(), roster.InviteResult{ExistingCount: 1})
		operatortest.ExpectMembers(t, restored.Catalog().LaterRanges[0].First)(operatortest.ReplaceMembers(restored, list, false))
		operatortest.ExpectMembers(t, 1, 3)(restored.Catalog().Revoked, nil)
	}
}

func TestNumberOfTheFestivalSelectsNobodyElse(t *testing.T) {
	directory := operatortest.InitDirectory(t)
	_, err := operatortest.RegisterLabels(directory, []string{"a@example.org", "b@example.org", "0001", "#3"})
	operatortest.RequireNoError(t, err)
	for reference, expected := range map[roster.Reference]string{
		"2": `write "#2" if you mean member 2 ("b@example.org")`, "0002": "no member matches", "#02": "no member matches", "+2": "no member matches",
		"#3": "both a member number and the label of member 4",
	} {
		_, err := operatortest.RevokeMembers(directory, reference)
		operatortest.AssertErrorContains(t, err, expected)
		_, err = roster.FindMembers(directory, reference)
		operatortest.AssertErrorContains(t, err, expected)
	}
	operatortest.ExpectMembers(t)(directory.Catalog().Revoked, nil)
	operatortest.ExpectMembers(t, 3)(roster.FindMembers(directory, roster.Reference("0001")))
}
