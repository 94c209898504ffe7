package operator_test

import (
	"testing"

	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/roster"
)

func TestJoinGivesAnAddressThatOneBranchChangedAndTheOtherInvitedTwoDevices(t *testing.T) {
	for _, isChangedByWinner := range []bool{false, true} {
		original := operatortest.InitWithTwoMembers(t)
		recovered := operatortest.RecoverCopy(t, original, 0)
		changer, inviter := original, recovered
		if isChangedByWinner {
			changer, inviter = recovered, original
		}
		_, err := operatortest.ChangeAddress(changer, "a@example.org", "new@example.org")
		operatortest.RequireNoError(t, err)
		_, err = operatortest.RegisterLabels(inviter, []string{"new@example.org"})
		operatortest.RequireNoError(t, err)
		operatortest.RecoverWithLog(t, recovered, original)
		if members, err := roster.FindMembers(recovered, roster.Reference("new@example.org")); err != nil || len(members) != 2 {
			t.Errorf("isChangedByWinner %t: actual members %v, %v, expected two devices", isChangedByWinner, members, err)
		}
	}
}
