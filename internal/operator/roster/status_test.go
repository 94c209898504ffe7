package roster_test

import (
	"slices"
	"strings"
	"testing"

	"pollen/internal/operator"
	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/roster"
)

func registerExport(directory *operator.Directory, rows, keyColumn string) error {
	status := roster.StatusColumn{Title: "Status", Valid: []string{"paid"}, Refunded: []string{"refunded"}, AreRefundsConfirmed: true}
	list, err := roster.ReadMemberList("export.csv", strings.NewReader("Ticket,Order,Status\n"+rows), keyColumn, status)
	if err == nil {
		_, _, err = roster.RegisterList(directory, list, false)
	}
	return err
}

func TestUnmatchedRefundIsRefusedOnlyIfItMayMeanAValidMember(t *testing.T) {
	directory := operatortest.InitDirectory(t)
	operatortest.RequireNoError(t, registerExport(directory, "0417,9001,paid\n1418,9002,paid\n1419,9003,paid\n", "Ticket"))
	const validRows = "1418,9002,paid\n1419,9003,paid\n"
	operatortest.AssertErrorContains(t, registerExport(directory, "417,9001,refunded\n"+validRows, "Ticket"), `such as "0417"`)
	operatortest.AssertErrorContains(t, registerExport(directory, "4.17E+02,9001,refunded\n"+validRows, "Ticket"), `such as "0417"`)
	operatortest.AssertErrorContains(t, registerExport(directory, "0417,9001,refunded\n", "Order"), `its column "Ticket" names member 1`)

	operatortest.RequireNoError(t, registerExport(directory, "2000,9004,refunded\n", "Ticket"))
	operatortest.RequireNoError(t, registerExport(directory, "0417,9001,refunded\nA-7,9005,refunded\n"+validRows, "Ticket"))
	operatortest.RequireNoError(t, registerExport(directory, "417,9001,refunded\n"+validRows, "Ticket"))
	if actual := directory.Catalog().Revoked; len(actual) != 1 || !slices.Contains(actual, 1) {
		t.Errorf("actual revoked members %v, expected 1", actual)
	}
}

func TestRefundOfAFormerKeyWithoutAKnownOwnerIsRefused(t *testing.T) {
	directory := operatortest.InitDirectory(t)
	operatortest.RequireNoError(t, registerExport(directory, "1417,9001,paid\n1418,9002,paid\n", "Ticket"))
	_, err := operatortest.ChangeAddress(directory, "1417", "2417")
	operatortest.RequireNoError(t, err)
	operatortest.RequireNoError(t, directory.Update(func(next *operator.Transaction) error { // as the migration of 0.4.0 records it
		for hash := range next.Base.FormerAddresses {
			next.AddFormerAddress(hash, 0)
		}
		return nil
	}))
	operatortest.AssertErrorContains(t, registerExport(directory, "1417,9001,refunded\n1418,9002,paid\n", "Ticket"), "was changed or erased")
	operatortest.RequireNoError(t, registerExport(directory, "1417,9001,refunded\n2417,9003,paid\n1418,9002,paid\n", "Ticket"))
}

func TestListedBuyerWhoseFirstDeviceIsRevokedGetsTheValidOne(t *testing.T) {
	directory := operatortest.InitWithTwoMembers(t)
	operatortest.ExpectMembers(t, 3)(operatortest.AddDevices(directory, roster.Reference("a@example.org")))
	operatortest.ExpectMembers(t, 1)(roster.Revoke(directory, "#1"))
	if rows := operatortest.InviteText(t, directory, operatortest.ValidList, roster.InviteResult{ExistingCount: 2}); len(rows) != 2 || !slices.Contains(rows[0], "3") {
		t.Errorf("actual rows %q, expected member 3 in the first of two", rows)
	}
}
