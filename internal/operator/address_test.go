package operator

import (
	"io"
	"maps"
	"strings"
	"testing"
)

func TestAddressCoversEveryDevice(t *testing.T) {
	const address = Reference("A@example.org")
	directory := initWithTwoMembers(t)
	expectMembers(t, 3)(directory.AddDevices(address))
	expectMembers(t, 4)(directory.AddDevices(Reference("#3")))
	expectMembers(t, 5)(directory.ReplaceMembers(Reference("#3"), false))
	expectMembers(t, 4)(directory.RevokeMembers(Reference("#4")))
	expectMembers(t, 1, 5)(directory.FindMembers(address))
	inviteText(t, directory, validList, InviteResult{ExistingCount: 2})

	list, err := loadList(t, validList, "")
	requireNoError(t, err)
	members, err := directory.ReplaceMembers(list, false)
	expectMembers(t, 6, 7, 8)(members, err)
	var output strings.Builder
	requireNoError(t, directory.WriteMailMerge(list, members, &output))
	for _, expected := range []string{"a@example.org,6,", "a@example.org,7,", "b@example.org,8,"} {
		if !strings.Contains(output.String(), expected) {
			t.Errorf("actual mail merge %q, expected it to contain %q", &output, expected)
		}
	}
	expectMembers(t, 1, 6, 3, 5, 7)(directory.RevokeMembers(address))
	_, err = directory.AddDevices(address)
	assertErrorContains(t, err, "is revoked")
}

func TestChangeAndEraseAnAddress(t *testing.T) {
	directory := initWithTwoMembers(t)
	expectMembers(t, 3)(directory.ReplaceMembers(Reference("#1"), false))
	expectMembers(t, 4)(directory.AddDevices(Reference("#3")))
	for newAddress, expected := range map[string]string{"B@example.org": "belongs to member 2", "new at example.org": "not an email address"} {
		_, err := directory.ChangeAddress("a@example.org", newAddress)
		assertErrorContains(t, err, expected)
	}
	_, err := directory.ChangeAddress("#4", "New <new@example.org>")
	requireNoError(t, err)
	expectMembers(t, 3, 4)(directory.FindMembers(Reference("new@example.org")))
	_, err = directory.ChangeAddress("new@example.org", "")
	requireNoError(t, err)
	if actual, err := directory.LoadRoster(); !maps.Equal(actual, Roster{2: "b@example.org"}) {
		t.Errorf("actual roster %v, %v, expected only member 2", actual, err)
	}
	expectMembers(t, 4)(directory.FindMembers(Reference("#4")))
	for _, address := range []string{"A@example.org", "new@example.org"} {
		list, err := loadList(t, address, "")
		requireNoError(t, err)
		_, err = directory.InviteList(list, false, io.Discard)
		assertErrorContains(t, err, "was changed or erased")
	}
}
