package operator

import "testing"

func TestReadmittedMemberIsInNoGroup(t *testing.T) {
	const address = Reference("a@example.org")
	directory := initWithTwoMembers(t)
	expectMembers(t, 1)(directory.SetGroup("jury", address, true))
	expectMembers(t, 3)(directory.ReplaceMembers(address, true))
	expectMembers(t, 3)(directory.Catalog().Groups["jury"], nil)

	expectMembers(t, 1, 3)(directory.RevokeMembers(address))
	expectMembers(t, 4)(directory.ReplaceMembers(address, true))
	expectMembers(t)(directory.Catalog().Groups["jury"], nil)
}
