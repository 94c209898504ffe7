package operator_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"pollen/internal/operator"
	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/roster"
	"pollen/internal/protocol/identity"
)

func TestAddressSelectsInvitationsIssuedSinceTheBackup(t *testing.T) {
	const address = roster.Reference("a@example.org")
	original := operatortest.InitWithTwoMembers(t)
	operatortest.ExpectMembers(t, 1)(roster.SetGroup(original, "jury", address, true))
	backup := operatortest.CopyDirectory(t, original)
	operatortest.ExpectMembers(t, 3)(operatortest.AddDevices(original, address))
	operatortest.ExpectMembers(t, 4, 5)(operatortest.ReplaceMembers(original, address, false))
	operatortest.RecoverWithLog(t, backup, original)
	operatortest.ExpectMembers(t, 4, 5)(roster.FindMembers(backup, address))
	operatortest.ExpectMembers(t, 1, 4, 3, 5)(roster.SetGroup(backup, "jury", address, false))
	operatortest.ExpectMembers(t, 1, 4, 3, 5)(operatortest.RevokeMembers(backup, address))
}

func TestInviteRestoresTheReplacementOfAnAddressThatTheBackupLacks(t *testing.T) {
	const address = roster.Reference("c@example.org")
	original := operatortest.InitWithTwoMembers(t)
	backup := operatortest.CopyDirectory(t, original)
	operatortest.RequireNoError(t, operatortest.TryInvite(t, original, string(address)))
	mailed := operatortest.WriteMailMerge(t, original, string(address), (*roster.Editor).FindMembers)
	operatortest.ExpectMembers(t, 4)(operatortest.ReplaceMembers(original, address, false))
	operatortest.RecoverWithLog(t, backup, original)
	operatortest.RequireNoError(t, operatortest.TryInvite(t, backup, mailed))
	operatortest.ExpectMembers(t, 3, 4)(operatortest.RevokeMembers(backup, address))
}

func TestSecondRecoveryRevokesTheReplacementOfARevokedAddress(t *testing.T) {
	original := operatortest.InitWithTwoMembers(t)
	backup := operatortest.CopyDirectory(t, original)
	operatortest.ExpectMembers(t, 3)(operatortest.ReplaceMembers(original, roster.Reference("a@example.org"), false))
	operatortest.ExpectMembers(t, 4)(operatortest.ReplaceMembers(original, roster.Reference("#2"), false))
	operatortest.RequireNoError(t, operatortest.RecoverAt(backup, time.Now()))
	operatortest.ExpectMembers(t, 1)(roster.Revoke(backup, "a@example.org"))
	operatortest.RecoverWithLog(t, backup, original)
	if current := backup.Catalog(); !current.IsRevoked(3) || current.IsRevoked(4) {
		t.Errorf("actual revoked members %v, expected 1, 2 and 3", current.Revoked)
	}
}

func TestRecoveryGivesNoReplacementToAFormerAddress(t *testing.T) {
	original := operatortest.InitWithTwoMembers(t)
	backup := operatortest.CopyDirectory(t, original)
	operatortest.ExpectMembers(t, 3)(operatortest.ReplaceMembers(original, roster.Reference("#1"), false))
	for reference, address := range map[roster.Reference]string{"#2": "c@example.org", "#3": "d@example.org"} {
		_, err := operatortest.ChangeAddress(original, reference, address)
		operatortest.RequireNoError(t, err)
	}
	operatortest.ExpectMembers(t, 4)(operatortest.ReplaceMembers(original, roster.Reference("#2"), false))
	operatortest.RecoverWithLog(t, backup, original)
	operatortest.ExpectMembers(t, 4)(roster.FindMembers(backup, roster.Reference("c@example.org")))
	operatortest.ExpectMembers(t, 3)(roster.FindMembers(backup, roster.Reference("d@example.org")))
}

func TestAddressesSelectEveryReplacementSinceTheBackup(t *testing.T) {
	text := []byte("email\n")
	for index := range 501 {
		text = fmt.Appendf(text, "m%d@example.org\n", index)
	}
	original := operatortest.InitDirectory(t)
	list, err := operatortest.LoadList(t, string(text), "")
	operatortest.RequireNoError(t, err)
	_, err = operatortest.RegisterLabels(original, list.Labels())
	operatortest.RequireNoError(t, err)
	backup := operatortest.CopyDirectory(t, original)
	_, err = operatortest.ReplaceMembers(original, list, false)
	operatortest.RequireNoError(t, err)
	operatortest.RecoverWithLog(t, backup, original)
	_, err = operatortest.RevokeMembers(backup, list)
	operatortest.RequireNoError(t, err)
	if current := backup.Catalog(); len(current.Revoked) != current.MemberCount || current.MemberCount != 1002 {
		t.Errorf("actual %s, expected 1002 revoked members", current.Describe())
	}
}

func expectUnlabelledCount(t *testing.T, directory *operator.Directory, expected int) {
	t.Helper()
	if count := roster.CountUnlabelledMembers(directory.State()); count != expected {
		t.Errorf("actual count of valid unlabelled members %d, expected %d", count, expected)
	}
}

func TestMembersThatOnlyAnOrphanKnowsAreCounted(t *testing.T) {
	original := operatortest.InitWithTwoMembers(t)
	operatortest.ExpectMembers(t, 3)(roster.AddMembers(original, 1)) // The log shows that it never had a label.
	backup := operatortest.CopyDirectory(t, original)
	mailed := operatortest.WriteMailMerge(t, original, "a@example.org", (*roster.Editor).AddDevices)
	operatortest.RecoverFrom(t, backup, original)
	expectUnlabelledCount(t, backup, 1)
	operatortest.RequireNoError(t, operatortest.TryInvite(t, backup, mailed))
	expectUnlabelledCount(t, backup, 0)
	operatortest.ExpectMembers(t, 1, 4)(roster.Revoke(backup, "a@example.org"))
}

func TestAddressThatBothBranchesInvitedHasTwoDevices(t *testing.T) {
	original := operatortest.InitWithTwoMembers(t)
	recovered := operatortest.RecoverCopy(t, original, 0)
	first := recovered.Catalog().NextMember()
	operatortest.ExpectMembers(t, 3)(operatortest.RegisterLabels(original, []string{"c@example.org"}))
	operatortest.ExpectMembers(t, first)(operatortest.RegisterLabels(recovered, []string{"C@example.org"}))
	operatortest.RecoverWithLog(t, recovered, original)
	operatortest.ExpectMembers(t, first, 3)(roster.FindMembers(recovered, roster.Reference("c@example.org")))
}

func TestMailedInvitationOfAnUnknownRangeIsRecorded(t *testing.T) {
	original := operatortest.InitWithTwoMembers(t)
	backup := operatortest.CopyDirectory(t, original)
	operatortest.RequireNoError(t, operatortest.RecoverAt(original, time.Now()))
	member := original.Catalog().NextMember()
	mailed := operatortest.WriteMailMerge(t, original, "a@example.org", (*roster.Editor).AddDevices)
	operatortest.RequireNoError(t, operatortest.RecoverAt(backup, time.Now()))
	operatortest.RequireNoError(t, operatortest.TryInvite(t, backup, mailed))
	operatortest.RecoverWithLog(t, backup, original)
	if operatortest.ExpectMembers(t, 1, member)(roster.FindMembers(backup, roster.Reference("a@example.org"))); backup.Catalog().MemberCount != 3 {
		t.Errorf("actual %s, expected 3 members", backup.Catalog().Describe())
	}
}

// This is an expected failure: journal/limits-audit.md. No copy of the log has the replacement, so nothing links its number to the address.
func TestKnownIssueAddressMissesAnInvitationThatNoCopyOfTheLogHas(t *testing.T) {
	original := operatortest.InitWithTwoMembers(t)
	backup := operatortest.CopyDirectory(t, original)
	mailed := operatortest.WriteMailMerge(t, original, "a@example.org", func(editor *roster.Editor, list roster.Selection) ([]identity.MemberID, error) {
		return editor.ReplaceMembers(list, false)
	})
	operatortest.RequireNoError(t, operatortest.RecoverAt(backup, time.Now()))
	operatortest.ExpectMembers(t, 1)(roster.Revoke(backup, "a@example.org"))
	if operatortest.RequireNoError(t, operatortest.TryInvite(t, backup, mailed)); !backup.Catalog().IsRevoked(3) {
		t.Error("the mailed replacement is valid, expected the revocation of its address to cover it")
	}
}

func TestRecoveryReplacesALostLogByAServersCopy(t *testing.T) {
	for _, hasSnapshot := range []bool{false, true} {
		original := operatortest.InitWithTwoMembers(t)
		if hasSnapshot {
			_, err := operatortest.ChangeAddress(original, "b@example.org", "")
			operatortest.RequireNoError(t, err)
		}
		operatortest.RequireNoError(t, os.RemoveAll(filepath.Join(original.Path, operator.LogDirectoryName)))
		damaged, err := operator.Open(original.Path)
		operatortest.RequireNoError(t, err)
		operatortest.AssertErrorContains(t, operatortest.RecoverAt(damaged, time.Now()), "has no entry")
		operatortest.RecoverWithLog(t, damaged, original)
		reopened, err := operator.Open(original.Path)
		operatortest.RequireNoError(t, err)
		operatortest.ExpectMembers(t, 1)(roster.Revoke(reopened, "a@example.org"))
	}
}
