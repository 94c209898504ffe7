package operator_test

import (
	"io"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"pollen/internal/operator"
	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/roster"
	"pollen/internal/operator/state"
)

func TestNamesComeFromEveryListAndFollowTheAddress(t *testing.T) {
	directory := operatortest.InitDirectory(t)
	for _, text := range []string{
		"First name;Surname;Film name;Email\nAda;One;Night;ONE@example.org\n",
		"Email,Name\ntwo@example.org,\"Two, \"\"B\"\"\"\nthree@example.org\nfour@example.org,Four\n",
	} {
		revision := directory.State().Revisions[state.LabelsRevision]
		list, err := roster.LoadMemberList(operatortest.WriteTemporaryFile(t, "members.csv", text), "")
		operatortest.RequireNoError(t, err)
		_, err = roster.InviteList(directory, list, false, io.Discard)
		if operatortest.RequireNoError(t, err); directory.State().Revisions[state.LabelsRevision] == revision {
			t.Errorf("the revision is still %v after inviting %q", revision, text)
		}
	}
	for oldAddress, newAddress := range map[roster.Reference]string{"one@example.org": "New@example.org", "four@example.org": ""} {
		_, err := operatortest.ChangeAddress(directory, oldAddress, newAddress)
		operatortest.RequireNoError(t, err)
	}
	expected := roster.Names{"new@example.org": "Ada One", "two@example.org": `Two, "B"`}
	if actual := roster.CollectNames(directory.State()); !maps.Equal(actual, expected) || actual.FindName("NEW@example.org (device 2)") != "Ada One" {
		t.Errorf("actual %q, expected %q", actual, expected)
	}
}

func TestDashboardReadsNamesWithoutTheOperatorKey(t *testing.T) {
	directory := operatortest.InitWithTwoMembers(t)
	for _, step := range []struct {
		removedName   string
		expectedCount int
	}{{operator.AuthorityFileName, 2}, {operator.NamesKeyFileName, 0}} {
		operatortest.RequireNoError(t, os.Remove(filepath.Join(directory.Path, operator.PrivateDirectoryName, step.removedName)))
		server, err := operator.Open(directory.Path)
		operatortest.RequireNoError(t, err)
		if actual := roster.CollectNames(server.State()); len(actual) != step.expectedCount {
			t.Errorf("without %s: actual names %q, expected %d", step.removedName, actual, step.expectedCount)
		}
	}
}
