package roster_test

import (
	"io"
	"strings"
	"testing"

	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/roster"
)

func TestInviteNamesTheKeyColumnOfAMailedList(t *testing.T) {
	directory := operatortest.InitDirectory(t)
	inviteByNumber := func(text string, output io.Writer) {
		list, err := roster.LoadMemberList(operatortest.WriteTemporaryFile(t, "members.csv", text), "Number")
		operatortest.RequireNoError(t, err)
		_, err = roster.InviteList(directory, list, false, output)
		operatortest.RequireNoError(t, err)
	}
	var mailed strings.Builder
	inviteByNumber("Number,Email\nM-7,a@example.org\n", &mailed)
	operatortest.AssertErrorContains(t, operatortest.TryInvite(t, directory, mailed.String()), `--key-column "Number"`)
	inviteByNumber(mailed.String(), io.Discard)
}
