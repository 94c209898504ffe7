package operator_test

import (
	"slices"
	"testing"
	"time"

	"pollen/internal/operator"
	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/roster"
	"pollen/internal/protocol/identity"
)

func sellTicket(t *testing.T, directory *operator.Directory, address string) identity.MemberID {
	t.Helper()
	sold, err := operatortest.RegisterLabels(directory, []string{address})
	operatortest.RequireNoError(t, err)
	return sold[0]
}

func expectRevoked(t *testing.T, directory *operator.Directory, expected ...identity.MemberID) {
	t.Helper()
	if actual := directory.Catalog().Revoked; !slices.Equal(actual, expected) {
		t.Errorf("actual revoked members %v, expected %v", actual, expected)
	}
}

func TestExportsRefundCoversASaleThatNoJoinedBranchHas(t *testing.T) {
	t.Parallel()
	original := operatortest.InitWithTwoMembers(t)
	operatortest.RequireNoError(t, registerRefund(original, "c@example.org", false)) // That of an earlier order.
	recovered := operatortest.RecoverCopy(t, original, 0)
	missed := sellTicket(t, original, "C@example.org")
	sellTicket(t, original, "d@example.org")
	operatortest.RequireNoError(t, registerRefund(recovered, "c@example.org", false))
	_, err := operatortest.ChangeAddress(recovered, "b@example.org", "") // The refund must outlast this snapshot.
	operatortest.RequireNoError(t, err)
	sellTicket(t, recovered, "c@example.org")
	if notes := operatortest.RecoverWithLog(t, recovered, original); len(notes) != 1 {
		t.Errorf("actual notes %q, expected one for the revocation", notes)
	}
	expectRevoked(t, recovered, missed)
}

func TestExportsRefundCoversAnAddressThatOnlyAMissingBranchHasChanged(t *testing.T) {
	t.Parallel()
	original := operatortest.InitWithTwoMembers(t)
	recovered := operatortest.RecoverCopy(t, original, 0)
	_, err := operatortest.ChangeAddress(original, "a@example.org", "new@example.org")
	operatortest.RequireNoError(t, err)
	operatortest.RequireNoError(t, registerRefund(recovered, "new@example.org", false))
	operatortest.RecoverWithLog(t, recovered, original)
	expectRevoked(t, recovered, 1)
}

func TestExportsRefundSparesASaleThatFollowsIt(t *testing.T) {
	t.Parallel()
	original := operatortest.InitWithTwoMembers(t)
	operatortest.RequireNoError(t, registerRefund(original, "c@example.org", false))
	recovered := operatortest.RecoverCopy(t, original, 0)
	sellTicket(t, original, "c@example.org")
	operatortest.RecoverWithLog(t, recovered, original)
	expectRevoked(t, recovered)
}

func TestExportsRefundInALostBranchSparesASaleAfterTheRecovery(t *testing.T) {
	t.Parallel()
	for _, isInBackup := range []bool{false, true} {
		original := operatortest.InitWithTwoMembers(t)
		if isInBackup {
			operatortest.RequireNoError(t, registerRefund(original, "c@example.org", false))
		}
		recovered := operatortest.RecoverCopy(t, original, 0)
		sellTicket(t, original, "d@example.org")
		operatortest.RequireNoError(t, registerRefund(original, "c@example.org", false))
		head := original.Log.Highest().Head().ID
		if operatortest.RequireNoError(t, registerRefund(original, "c@example.org", false)); original.Log.Highest().Head().ID != head {
			t.Error("the repeated export has an entry, expected none")
		}
		sellTicket(t, recovered, "c@example.org")
		if notes := operatortest.RecoverWithLog(t, recovered, original); (len(notes) == 0) != isInBackup {
			t.Errorf("isInBackup %t: actual notes %q, expected one only for a refund that the backup lacks", isInBackup, notes)
		}
		expectRevoked(t, recovered)
	}
}

func TestExportsRefundOfARevokedAddressNeedsNoConfirmation(t *testing.T) {
	t.Parallel()
	for _, refunded := range []string{"a@example.org", "new@example.org"} {
		original := operatortest.InitWithTwoMembers(t)
		_, err := operatortest.ChangeAddress(original, "a@example.org", "new@example.org")
		operatortest.RequireNoError(t, err)
		operatortest.ExpectMembers(t, 1)(roster.Revoke(original, "new@example.org"))
		recovered := operatortest.RecoverCopy(t, original, 0)
		operatortest.ExpectMembers(t, 3)(operatortest.ReplaceMembers(original, roster.Reference("new@example.org"), true))
		operatortest.RequireNoError(t, registerRefund(recovered, refunded, false))
		operatortest.RecoverWithLog(t, recovered, original)
		expectRevoked(t, recovered, 1, 3)
	}
}

func TestExportsRefundCoversAMailedSaleThatNoCopyOfTheLogHas(t *testing.T) {
	t.Parallel()
	original := operatortest.InitWithTwoMembers(t)
	backup := operatortest.CopyDirectory(t, original)
	mailed := operatortest.WriteMailMerge(t, original, "c@example.org", func(editor *roster.Editor, _ roster.Selection) ([]identity.MemberID, error) {
		return editor.RegisterLabels([]string{"c@example.org"})
	})
	operatortest.RequireNoError(t, operatortest.RecoverAt(backup, time.Now()))
	operatortest.RequireNoError(t, registerRefund(backup, "c@example.org", false))
	operatortest.RequireNoError(t, operatortest.TryInvite(t, backup, mailed))
	expectRevoked(t, backup, 3)
}

// startRange issues a member in a range of its own, as after a reboot.
func startRange(t *testing.T, directory *operator.Directory) {
	directory.GetRangeMarker(directory.State()).Claim()
	_, err := roster.AddMembers(directory, 1)
	operatortest.RequireNoError(t, err)
}

func TestRefundInTheBackupSparesALaterMailedSale(t *testing.T) {
	t.Parallel()
	for _, address := range []string{"a@example.org", "never-invited@example.org"} {
		original := operatortest.InitWithTwoMembers(t)
		startRange(t, original)
		operatortest.RequireNoError(t, registerRefund(original, address, true))
		backup := operatortest.CopyDirectory(t, original)
		startRange(t, original)
		mailed := operatortest.WriteMailMerge(t, original, address, func(editor *roster.Editor, list roster.Selection) ([]identity.MemberID, error) {
			if address == "a@example.org" {
				return editor.ReplaceMembers(list, true)
			}
			return editor.RegisterLabels([]string{address})
		})
		operatortest.RequireNoError(t, operatortest.RecoverAt(backup, time.Now()))
		operatortest.RequireNoError(t, operatortest.TryInvite(t, backup, mailed))
		expectRevoked(t, backup, original.Catalog().Revoked...)
	}
}

func TestRepeatedExportInALostBranchSparesAReadmission(t *testing.T) {
	t.Parallel()
	for _, isConfirmed := range []bool{false, true} {
		original := operatortest.InitWithTwoMembers(t)
		operatortest.RequireNoError(t, registerRefund(original, "a@example.org", true))
		recovered := operatortest.RecoverCopy(t, original, 0)
		operatortest.RequireNoError(t, registerRefund(original, "a@example.org", isConfirmed))
		_, err := operatortest.ReplaceMembers(recovered, roster.Reference("a@example.org"), true)
		operatortest.RequireNoError(t, err)
		operatortest.RecoverWithLog(t, recovered, original)
		expectRevoked(t, recovered, 1)
	}
}
