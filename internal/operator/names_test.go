package operator

import (
	"io"
	"maps"
	"testing"
)

func TestNamesComeFromEveryListAndFollowTheAddress(t *testing.T) {
	directory := initDirectory(t)
	for _, text := range []string{
		"First name;Surname;Film name;Email\nAda;One;Night;ONE@example.org\n",
		"Email,Name\ntwo@example.org,\"Two, \"\"B\"\"\"\nthree@example.org\nfour@example.org,Four\n",
	} {
		revision := directory.ReadRosterRevision()
		list, err := LoadMemberList(writeTemporaryFile(t, "members.csv", text), "")
		requireNoError(t, err)
		_, err = directory.InviteList(list, false, io.Discard)
		if requireNoError(t, err); directory.ReadRosterRevision() == revision {
			t.Errorf("the revision is still %q after inviting %q", revision, text)
		}
	}
	for oldAddress, newAddress := range map[Reference]string{"one@example.org": "New@example.org", "four@example.org": ""} {
		_, err := directory.ChangeAddress(oldAddress, newAddress)
		requireNoError(t, err)
	}
	expected := Names{"new@example.org": "Ada One", "two@example.org": `Two, "B"`}
	if actual, err := directory.LoadNames(); !maps.Equal(actual, expected) || actual.FindName("NEW@example.org (device 2)") != "Ada One" {
		t.Errorf("actual %q, %v, expected %q", actual, err, expected)
	}
}
