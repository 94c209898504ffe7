package operator

import (
	"io"
	"maps"
	"os"
	"testing"

	"pollen/internal/operator/roster"
)

func TestNamesComeFromEveryListAndFollowTheAddress(t *testing.T) {
	directory := initDirectory(t)
	for _, text := range []string{
		"First name;Surname;Film name;Email\nAda;One;Night;ONE@example.org\n",
		"Email,Name\ntwo@example.org,\"Two, \"\"B\"\"\"\nthree@example.org\nfour@example.org,Four\n",
	} {
		revision := directory.ReadRosterRevision()
		list, err := roster.LoadMemberList(writeTemporaryFile(t, "members.csv", text), "")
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

func TestDashboardReadsNamesWithoutTheOperatorKey(t *testing.T) {
	directory := initWithTwoMembers(t)
	for _, step := range []struct {
		removedName   string
		expectedCount int
	}{{authorityFileName, 2}, {namesKeyFileName, 0}} {
		requireNoError(t, os.Remove(directory.getPath(PrivateDirectoryName, step.removedName)))
		server, err := Open(directory.Path)
		requireNoError(t, err)
		if actual, _ := server.LoadNames(); len(actual) != step.expectedCount {
			t.Errorf("without %s: actual names %q, expected %d", step.removedName, actual, step.expectedCount)
		}
	}
}
