package roster_test

import (
	"io"
	"maps"
	"strings"
	"testing"

	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/roster"
)

func TestAddressCoversEveryDevice(t *testing.T) {
	const address = roster.Reference("A@example.org")
	directory := operatortest.InitWithTwoMembers(t)
	operatortest.ExpectMembers(t, 3)(operatortest.AddDevices(directory, address))
	operatortest.ExpectMembers(t, 4)(operatortest.AddDevices(directory, roster.Reference("#3")))
	operatortest.ExpectMembers(t, 5)(operatortest.ReplaceMembers(directory, roster.Reference("#3"), false))
	operatortest.ExpectMembers(t, 4)(operatortest.RevokeMembers(directory, roster.Reference("#4")))
	operatortest.ExpectMembers(t, 1, 5)(roster.FindMembers(directory, address))
	operatortest.InviteText(t, directory, operatortest.ValidList, roster.InviteResult{ExistingCount: 2})

	list, err := operatortest.LoadList(t, operatortest.ValidList, "")
	operatortest.RequireNoError(t, err)
	members, err := operatortest.ReplaceMembers(directory, list, false)
	operatortest.ExpectMembers(t, 6, 7, 8)(members, err)
	var output strings.Builder
	operatortest.RequireNoError(t, roster.WriteMailMerge(directory, list, members, &output))
	for _, expected := range []string{"a@example.org,6,", "a@example.org,7,", "b@example.org,8,"} {
		if !strings.Contains(output.String(), expected) {
			t.Errorf("actual mail merge %q, expected it to contain %q", &output, expected)
		}
	}
	operatortest.ExpectMembers(t, 1, 6, 3, 5, 7)(operatortest.RevokeMembers(directory, address))
	_, err = operatortest.AddDevices(directory, address)
	operatortest.AssertErrorContains(t, err, "is revoked")
}

func TestChangeAndEraseAnAddress(t *testing.T) {
	directory := operatortest.InitWithTwoMembers(t)
	operatortest.ExpectMembers(t, 3)(operatortest.ReplaceMembers(directory, roster.Reference("#1"), false))
	operatortest.ExpectMembers(t, 4)(operatortest.AddDevices(directory, roster.Reference("#3")))
	for newAddress, expected := range map[string]string{"B@example.org": "belongs to member 2", "new at example.org": "not an email address"} {
		_, err := operatortest.ChangeAddress(directory, "a@example.org", newAddress)
		operatortest.AssertErrorContains(t, err, expected)
	}
	_, err := operatortest.ChangeAddress(directory, "#4", "New <new@example.org>")
	operatortest.RequireNoError(t, err)
	operatortest.ExpectMembers(t, 3, 4)(roster.FindMembers(directory, roster.Reference("new@example.org")))
	_, err = operatortest.ChangeAddress(directory, "new@example.org", "")
	operatortest.RequireNoError(t, err)
	if actual := roster.CollectLabels(directory.State()); !maps.Equal(actual, roster.Labels{2: "b@example.org"}) {
		t.Errorf("actual roster %v, expected only member 2", actual)
	}
	operatortest.ExpectMembers(t, 4)(roster.FindMembers(directory, roster.Reference("#4")))
	for _, address := range []string{"A@example.org", "new@example.org"} {
		list, err := operatortest.LoadList(t, address, "")
		operatortest.RequireNoError(t, err)
		_, err = roster.InviteList(directory, list, false, io.Discard)
		operatortest.AssertErrorContains(t, err, "was changed or erased")
	}
}
