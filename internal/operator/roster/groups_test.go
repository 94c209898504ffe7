package roster_test

import (
	"testing"

	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/roster"
)

func TestReadmittedMemberIsInNoGroup(t *testing.T) {
	const address = roster.Reference("a@example.org")
	directory := operatortest.InitWithTwoMembers(t)
	operatortest.ExpectMembers(t, 1)(roster.SetGroup(directory, "jury", address, true))
	operatortest.ExpectMembers(t, 3)(operatortest.ReplaceMembers(directory, address, true))
	operatortest.ExpectMembers(t, 3)(directory.Catalog().Groups["jury"], nil)

	operatortest.ExpectMembers(t, 1, 3)(operatortest.RevokeMembers(directory, address))
	operatortest.ExpectMembers(t, 4)(operatortest.ReplaceMembers(directory, address, true))
	operatortest.ExpectMembers(t)(directory.Catalog().Groups["jury"], nil)
}
