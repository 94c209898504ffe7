package operator

import (
	"io"
	"strings"
	"testing"

	"pollen/internal/operator/roster"
)

func TestInviteNamesTheKeyColumnOfAMailedList(t *testing.T) {
	directory := initDirectory(t)
	inviteByNumber := func(text string, output io.Writer) {
		list, err := roster.LoadMemberList(writeTemporaryFile(t, "members.csv", text), "Number")
		requireNoError(t, err)
		_, err = directory.InviteList(list, false, output)
		requireNoError(t, err)
	}
	var mailed strings.Builder
	inviteByNumber("Number,Email\nM-7,a@example.org\n", &mailed)
	assertErrorContains(t, tryInvite(t, directory, mailed.String()), `--key-column "Number"`)
	inviteByNumber(mailed.String(), io.Discard)
}
