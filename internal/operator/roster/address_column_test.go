package roster_test

import (
	"io"
	"testing"

	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/roster"
)

func TestKeyColumnOfAddressesIsCheckedUnderAnyTitle(t *testing.T) {
	directory := operatortest.InitDirectory(t)
	invite := func(areNewRowsConfirmed bool) error {
		list, err := operatortest.LoadList(t, "Customer Email\na@example.org\nn/a\nb@@example.org\nc@example.org\nD <d@example.org>\n", "Customer Email")
		operatortest.RequireNoError(t, err)
		_, err = roster.InviteList(directory, list, areNewRowsConfirmed, io.Discard)
		return err
	}
	err := invite(false)
	operatortest.AssertErrorContains(t, err, `:3: "n/a" is not an email address`)
	operatortest.AssertErrorContains(t, err, `:4: "b@@example.org" is not an email address`)
	operatortest.RequireNoError(t, invite(true))
	operatortest.RequireNoError(t, invite(false))
}
