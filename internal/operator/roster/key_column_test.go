package roster_test

import (
	"io"
	"testing"

	"pollen/internal/operator"
	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/roster"
)

// inviteByNumber invites one member for each key.
func inviteByNumber(t *testing.T, directory *operator.Directory, areNewRowsConfirmed bool, keys ...string) error {
	t.Helper()
	text := "Number;Name\n"
	for _, key := range keys {
		text += key + ";Member\n"
	}
	list, err := operatortest.LoadList(t, text, "number")
	operatortest.RequireNoError(t, err)
	_, err = roster.InviteList(directory, list, areNewRowsConfirmed, io.Discard)
	return err
}

func TestInviteListRefusesKeysThatASpreadsheetHasReformatted(t *testing.T) {
	t.Parallel()
	for original, reformatted := range map[string]string{
		"00417": "417", "417": "00417", "418": "418.00", "1417": "1,417", "1418": "1 418", "+447700900123": "447700900123",
		"123456789012": "1.23457E+11", "1234567890123456": "1234567890123450", "1234567890123457": "1234567890123460",
		"3-12": "12-Mar", "3/12/2027": "03/12/2027", "12E3": "1.20E+04", "4.10": "4.1", "00419": `'00419`,
	} {
		directory := operatortest.InitDirectory(t)
		operatortest.RequireNoError(t, inviteByNumber(t, directory, true, original, "5"))
		err := inviteByNumber(t, directory, false, reformatted, "5")
		if count := directory.Catalog().MemberCount; err == nil || count != 2 {
			t.Fatalf("%q as %q: actual error %v and %d members, expected a refusal", original, reformatted, err, count)
		}
		operatortest.AssertErrorContains(t, err, "members.csv:2")
		operatortest.AssertErrorContains(t, err, "spreadsheet")
		operatortest.RequireNoError(t, inviteByNumber(t, directory, true, reformatted, "5"))
	}
}

func TestInviteListAcceptsNewKeysOfTheSameSeries(t *testing.T) {
	for _, keys := range [][]string{
		{"00417", "00418", "04170"}, {"98", "99", "100"}, {"A-7", "A-8", "BC-70"}, {"ann", "Bob Lee", "c.d"}, {"4.1", "4.2", "4.10"},
		{"1234567890123448", "1234567890123449", "1234567890123450"},
	} {
		directory := operatortest.InitDirectory(t)
		operatortest.RequireNoError(t, inviteByNumber(t, directory, false, keys[:2]...))
		operatortest.RequireNoError(t, inviteByNumber(t, directory, false, keys...))
	}
	directory := operatortest.InitDirectory(t)
	operatortest.RequireNoError(t, inviteByNumber(t, directory, false, "00417"))
	operatortest.RequireNoError(t, inviteByNumber(t, directory, false, "00418"))
}

func TestInviteListRefusesAFooter(t *testing.T) {
	for _, rows := range []string{
		"417,Ann\n418,Bob\nTotal,2\n", "417,Ann\n418,Bob\nSumme,2\nMittel,1\n", "M417,Ann\nM418,Bob\n2 members,paid\n",
		"417,Ann\n418,Bob\n835\n", "ann,Ann\nbob,Bob\nGrand total:,2\n", "417,Ann\n418,Bob\nJury Subtotal,2\n419,Cy\n",
	} {
		directory := operatortest.InitDirectory(t)
		list, err := operatortest.LoadList(t, "Number,Name\n"+rows, "number")
		operatortest.RequireNoError(t, err)
		_, err = roster.InviteList(directory, list, false, io.Discard)
		operatortest.AssertErrorContains(t, err, "seems to be a total or a footer")
		// A row that the operator has confirmed is a known member from then on.
		for _, isConfirmed := range []bool{true, false} {
			_, err = roster.InviteList(directory, list, isConfirmed, io.Discard)
			operatortest.RequireNoError(t, err)
		}
	}
}
