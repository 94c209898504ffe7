package roster_test

import (
	"encoding/csv"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"

	"pollen/internal/operator"
	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/roster"
	"pollen/internal/operator/state"
)

func TestInviteRefusesTheInvitationOfAnotherAddress(t *testing.T) {
	original := operatortest.InitWithTwoMembers(t)
	backup := operatortest.CopyDirectory(t, original)
	_, err := operatortest.ChangeAddress(original, "a@example.org", "new@example.org")
	operatortest.RequireNoError(t, err)
	mailed := operatortest.WriteMailMerge(t, original, "new@example.org", (*roster.Editor).FindMembers)
	operatortest.RecoverFrom(t, backup, original)
	operatortest.AssertErrorContains(t, operatortest.TryInvite(t, backup, mailed), `has the invitation of member 1 ("a@example.org")`)
	_, err = operatortest.ChangeAddress(backup, "a@example.org", "new@example.org")
	operatortest.RequireNoError(t, err)
	operatortest.InviteText(t, backup, mailed, roster.InviteResult{ExistingCount: 1})
	operatortest.ExpectMembers(t, 1)(roster.Revoke(backup, "new@example.org"))
}

func TestCopiedRowOfAMailMergeInvitesAnotherPerson(t *testing.T) {
	directory := operatortest.InitWithTwoMembers(t)
	mailed := operatortest.WriteMailMerge(t, directory, "a@example.org", (*roster.Editor).FindMembers)
	_, row, _ := strings.Cut(mailed, "\n")
	operatortest.AssertErrorContains(t, operatortest.TryInvite(t, directory, mailed+row), "duplicates line 2")
	operatortest.InviteText(t, directory, mailed+strings.Replace(row, "a@", "c@", 1), roster.InviteResult{ExistingCount: 1, NewCount: 1})
}

func TestEveryDeviceSurvivesRecovery(t *testing.T) {
	const address = "a@example.org"
	original := operatortest.InitWithTwoMembers(t)
	operatortest.ExpectMembers(t, 3)(operatortest.AddDevices(original, roster.Reference(address)))
	backup := operatortest.CopyDirectory(t, original)
	replacements := operatortest.WriteMailMerge(t, original, address, func(editor *roster.Editor, list roster.Selection) ([]identity.MemberID, error) {
		return editor.ReplaceMembers(list, false)
	})
	added := operatortest.WriteMailMerge(t, original, address, (*roster.Editor).AddDevices)
	operatortest.RecoverFrom(t, backup, original)
	operatortest.RequireNoError(t, operatortest.TryInvite(t, backup, replacements))
	operatortest.RequireNoError(t, operatortest.TryInvite(t, backup, added))
	operatortest.ExpectMembers(t, 4, 5, 6)(roster.FindMembers(backup, roster.Reference(address)))
	operatortest.ExpectMembers(t, 1, 4, 3, 5, 6)(roster.Revoke(backup, address))
}

func TestReplacedNumberChangesNobody(t *testing.T) {
	withoutLabels := operatortest.InitDirectory(t)
	operatortest.ExpectMembers(t, 1, 2)(roster.AddMembers(withoutLabels, 2))
	for _, directory := range []*operator.Directory{operatortest.InitWithTwoMembers(t), withoutLabels} {
		operatortest.ExpectMembers(t, 1)(roster.SetGroup(directory, "jury", roster.Reference("#1"), true))
		operatortest.ExpectMembers(t, 3)(operatortest.ReplaceMembers(directory, roster.Reference("#1"), false))
		operatortest.ExpectMembers(t, 4)(operatortest.ReplaceMembers(directory, roster.Reference("#3"), false))
		_, err := roster.Revoke(directory, "#1")
		operatortest.AssertErrorContains(t, err, "replaced by member 4")
		_, err = roster.SetGroup(directory, "jury", roster.Reference("#1"), false)
		operatortest.AssertErrorContains(t, err, "replaced by member 4")
		operatortest.ExpectMembers(t, 4)(operatortest.ReplaceMembers(directory, roster.Reference("#1"), false))
		operatortest.ExpectMembers(t, 4)(roster.Revoke(directory, "#4"))
		operatortest.ExpectMembers(t, 1)(roster.Revoke(directory, "#1"))
	}
}

func TestAddressWithARevokedFirstDeviceGetsAnother(t *testing.T) {
	directory, address := operatortest.InitWithTwoMembers(t), roster.Reference("a@example.org")
	operatortest.ExpectMembers(t, 3)(operatortest.AddDevices(directory, address))
	operatortest.ExpectMembers(t, 1)(roster.Revoke(directory, "#1"))
	operatortest.ExpectMembers(t, 4)(operatortest.AddDevices(directory, address))
}

func TestGroupsLeaveRoomForRevocationsAndTakedowns(t *testing.T) {
	if testing.Short() {
		t.Skip("it has one goroutine, and is slow under the race detector")
	}
	t.Parallel()
	const memberCount = 120_000
	directory, random := operatortest.InitDirectory(t), rand.New(rand.NewPCG(1, 1))
	_, err := roster.AddMembers(directory, memberCount)
	operatortest.RequireNoError(t, err)
	drawHalf := func() *roster.MemberList {
		text := []byte(memberColumn + "\n")
		for _, index := range random.Perm(memberCount)[:memberCount/2] {
			text = fmt.Appendf(text, "%d\n", index+1)
		}
		list, err := operatortest.LoadList(t, string(text), memberColumn)
		operatortest.RequireNoError(t, err)
		return list
	}
	operatortest.RequireNoError(t, directory.UpdateCatalog(func(next *catalog.Catalog) error {
		next.Groups = map[string]catalog.MemberSet{"filler": operatortest.DrawSparseGroup(random, 5<<19-20_000)}
		return nil
	}))
	_, err = roster.SetGroup(directory, "drama", drawHalf(), true)
	operatortest.RequireNoError(t, err)
	_, err = roster.SetGroup(directory, "animation", drawHalf(), true)
	operatortest.AssertErrorContains(t, err, "reserved for revocations")
	operatortest.RequireNoError(t, directory.UpdateCatalog(func(next *catalog.Catalog) error {
		next.Takedowns = make([]catalog.Takedown, catalog.MaxTakedownCount)
		for index := range catalog.MaxTakedownDigestCount {
			takedown := &next.Takedowns[index%catalog.MaxTakedownCount]
			takedown.ID, takedown.Digests, takedown.Sizes = random.Uint32(), append(takedown.Digests, manifest.Digest(random.Uint64())), append(takedown.Sizes, 1<<40)
		}
		return nil
	}))
	_, err = operatortest.RevokeMembers(directory, drawHalf())
	operatortest.RequireNoError(t, err)
	if actual, needed := catalog.MaxSize-len(directory.Catalog().Signed()), 2*state.MaxMemberCount/8*104/100; actual < needed {
		t.Errorf("actual %d free bytes, expected %d for the revocations of the largest audience", actual, needed)
	}
}

func TestRevokedAddressLosesAReplacementThatIsRestoredLater(t *testing.T) {
	const address = "a@example.org"
	for name, test := range map[string]struct {
		command   func(*operator.Directory) ([]identity.MemberID, error)
		isRevoked bool
	}{
		"revoke": {func(d *operator.Directory) ([]identity.MemberID, error) { return roster.Revoke(d, address) }, true},
		"replace": {func(d *operator.Directory) ([]identity.MemberID, error) {
			return operatortest.ReplaceMembers(d, roster.Reference(address), true)
		}, true},
		"revoke by number": {func(d *operator.Directory) ([]identity.MemberID, error) { return roster.Revoke(d, "#1") }, false},
	} {
		for _, isReplacementKnown := range []bool{false, true} {
			original := operatortest.InitWithTwoMembers(t)
			backup := operatortest.CopyDirectory(t, original)
			mailed := operatortest.WriteMailMerge(t, original, address, func(editor *roster.Editor, list roster.Selection) ([]identity.MemberID, error) {
				return editor.ReplaceMembers(list, false)
			})
			if isReplacementKnown {
				backup.Catalogs.Add(original.Catalog())
			}
			operatortest.RequireNoError(t, operatortest.RecoverAt(backup, time.Now()))
			_, err := test.command(backup)
			operatortest.RequireNoError(t, err)
			operatortest.RequireNoError(t, operatortest.TryInvite(t, backup, mailed))
			if actual := backup.Catalog().IsRevoked(3); actual != test.isRevoked {
				t.Errorf("%s, isReplacementKnown %t: actual IsRevoked(3) %t, expected %t", name, isReplacementKnown, actual, test.isRevoked)
			}
		}
	}
}

func TestUnknownReplacementIsNoDeviceAfterLaterMembers(t *testing.T) {
	const address = "a@example.org"
	original := operatortest.InitWithTwoMembers(t)
	backup := operatortest.CopyDirectory(t, original)
	replacements := operatortest.WriteMailMerge(t, original, address, func(editor *roster.Editor, list roster.Selection) ([]identity.MemberID, error) {
		return editor.ReplaceMembers(list, false)
	})
	operatortest.RequireNoError(t, operatortest.TryInvite(t, original, "c@example.org"))
	later := operatortest.WriteMailMerge(t, original, "c@example.org", (*roster.Editor).FindMembers)
	operatortest.RequireNoError(t, operatortest.RecoverAt(backup, time.Now()))
	operatortest.RequireNoError(t, operatortest.TryInvite(t, backup, later))
	operatortest.RequireNoError(t, operatortest.TryInvite(t, backup, replacements))
	operatortest.ExpectMembers(t, backup.Catalog().NextMember())(operatortest.ReplaceMembers(backup, roster.Reference(address), false))
}

func TestMailMergeHasNoFormulaUnderAnySeparator(t *testing.T) {
	directory := operatortest.InitWithTwoMembers(t)
	for _, name := range []string{"x;=A1;", "x,+A1,", "x\t@A1", "x|-A1", "x\n=A1", `x;"=A1";`, "=A1;=A1"} {
		mailed := operatortest.WriteMailMerge(t, directory, "email,name\na@example.org,\""+strings.ReplaceAll(name, `"`, `""`)+"\"", (*roster.Editor).FindMembers)
		for _, separator := range listSeparators {
			reader := csv.NewReader(strings.NewReader(mailed))
			reader.Comma, reader.FieldsPerRecord, reader.LazyQuotes = separator, -1, true
			records, err := reader.ReadAll()
			operatortest.RequireNoError(t, err)
			for _, cell := range slices.Concat(records...) {
				if strings.IndexAny(strings.TrimLeft(cell, `"`), "=+-@") == 0 {
					t.Errorf("separator %q: the name %q gives the cell %q", separator, name, cell)
				}
			}
		}
	}
}
