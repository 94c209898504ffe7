package main

import (
	"bytes"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pollen/internal/operator"
	"pollen/internal/protocol/identity"
	"pollen/internal/testbed/freeport"
)

// runWithInput is runCommand with standard input. It returns stdout and stderr apart.
func runWithInput(t *testing.T, expectedCode int, input string, arguments ...string) (stdout, stderr string) {
	t.Helper()
	var output, messages bytes.Buffer
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetIn(strings.NewReader(input))
	root.SetOut(&output)
	root.SetErr(&messages)
	if actual := executeCommand(t.Context(), root); actual != expectedCode {
		t.Fatalf("pollen %q: exit code %d, expected %d\n%s%s", arguments, actual, expectedCode, &output, &messages)
	}
	return output.String(), messages.String()
}

// initUnservedDirectory names a server address at which nothing listens.
func initUnservedDirectory(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "festival")
	addresses, err := freeport.FindLoopbackAddresses(2)
	requireNoError(t, err)
	_, err = operator.Init(path, operator.InitOptions{Coordinators: addresses[:1], Origins: addresses[1:]})
	requireNoError(t, err)
	return path
}

func TestInviteTakesOneAddressOrStandardInput(t *testing.T) {
	t.Parallel()
	path := initUnservedDirectory(t)
	first, _ := runWithInput(t, exitSuccess, "", "invite", path, " Ann <Ann@example.org>", "--name", "Ann Lee")
	if invitation, err := identity.ParseInvitation(first); err != nil || invitation.Member != 1 || strings.Count(first, "\n") != 1 {
		t.Fatalf("actual output %q, %v, expected one line with the invitation of member 1", first, err)
	}
	list, _ := runWithInput(t, exitSuccess, "ann@example.org\r\nbo@example.org\r\n", "invite", path, "-")
	assertContains(t, list, "ann@example.org,1,"+first+"bo@example.org,2,")
	runWithInput(t, exitSuccess, "bo@example.org\n", "revoke", path, "--file", "-")
	assertContains(t, runCommand(t, exitFailure, "invite", path, "bo@example.org"), "--readmit")
	assertContains(t, runCommand(t, exitFailure, "invite", path, "a@example.org,b@example.org"), "neither one email address")
	assertContains(t, runCommand(t, exitFailure, "invite", path, "list@2030.csv"), "open list@2030.csv")
	assertContains(t, runCommand(t, exitUsage, "invite", path, "-", "--name", "Ann"), "--name needs")
	_, messages := runWithInput(t, exitFailure, "email\nnobody\n", "invite", path, "-")
	assertContains(t, messages, "standard input:2:")
	assertContains(t, runCommand(t, exitSuccess, "search", path, "lee"), "1,valid,Ann@example.org,Ann Lee\n")
}

func TestInviteFollowsATicketExport(t *testing.T) {
	t.Parallel()
	path := initUnservedDirectory(t)
	const header = "\uFEFFOrder;E-mail;Status;Buyer\r\n"
	follow := func(expectedCode int, rows string, flags ...string) (stdout, stderr string) {
		t.Helper()
		arguments := []string{"invite", path, "-", "--status-column", "status", "--valid", "paid", "--refunded", "Refunded,cancelled", "--ignored", `pending,""`}
		return runWithInput(t, expectedCode, header+rows, append(arguments, flags...)...)
	}
	expectRevoked := func(expected ...identity.MemberID) {
		t.Helper()
		directory, err := operator.Open(path)
		if requireNoError(t, err); !slices.Equal(directory.Catalog().Revoked, expected) {
			t.Fatalf("actual revoked members %v, expected %v", directory.Catalog().Revoked, expected)
		}
	}
	output, _ := follow(exitSuccess, "1;a@example.org;Paid\n2;b@example.org;paid\n3;A@example.org;paid\n4;c@example.org;refunded\n5;;pending\n6;d@example.org\n7;e@example.org;paid\n")
	if strings.Count(output, "pollen1") != 3 || strings.Contains(output, "c@") {
		t.Errorf("actual output %q, expected a, b and e once each", output)
	}
	runCommand(t, exitSuccess, "add-device", path, "b@example.org")
	const later = "1;a@example.org;refunded\n2;b@example.org;CANCELLED\n3;a@example.org;paid\n8;f@example.org;paid;b@example.org\n"
	output, messages := follow(exitFailure, later)
	assertContains(t, messages, "Would revoke member 2 (\"b@example.org\")\nWould revoke member 4 (\"b@example.org (device 2)\")\npollen: ")
	assertContains(t, messages+output+"$", "revoke these 2 members and invite 1 new ones\n$")
	_, messages = follow(exitFailure, later+"9;g@example.org;chargeback\n", "--yes")
	assertContains(t, messages, `standard input:6: the status "chargeback" is not declared`)
	expectRevoked()
	output, _ = follow(exitSuccess, later, "--yes")
	assertContains(t, output, "8;f@example.org;paid;b@example.org;5;pollen1")
	expectRevoked(2, 4)
	_, messages = follow(exitSuccess, later+"10;b@example.org;paid\n")
	assertContains(t, messages, "stay revoked until \"pollen replace --readmit\":\n  member 2")

	runCommand(t, exitSuccess, "address", path, "e@example.org", "new@example.org")
	_, messages = follow(exitFailure, "7;e@example.org;refunded\n", "--yes")
	assertContains(t, messages, `or revoke member 3 ("new@example.org")`)
	follow(exitSuccess, "7;new@example.org;refunded\n", "--yes")
	expectRevoked(2, 3, 4)
	_, messages = runWithInput(t, exitFailure, header+later, "invite", path, "-", "--status-column", "State", "--valid", "paid")
	assertContains(t, messages, `one status column named "State"`)
}

func TestSearchFindsMembersByAnyColumnUntilTheirErasure(t *testing.T) {
	t.Parallel()
	path := initUnservedDirectory(t)
	runWithInput(t, exitSuccess, "First name,Surname,Email,Order,Town\nZoë,Lee,z@example.org,A-17,=Porthaven\nBo,Stone,b@example.org,A-18,Leeds\n", "invite", path, "-")
	runWithInput(t, exitSuccess, "Email,Seat\nz@example.org,\"4\x1b[2J\"\n", "invite", path, "-")
	runCommand(t, exitSuccess, "replace", path, "b@example.org")
	const header, zoe = "pollen_member,pollen_status,pollen_address,name,First name,Surname,Order,Town,Seat\n", "1,valid,z@example.org,Zoë Lee,Zoë,Lee,A-17,'=Porthaven,4[2J\n"
	for _, arguments := range [][]string{{"a-17"}, {"PORTHAVEN zoe"}, {"z@example"}, {"lee", "--column", "surname"}} {
		if actual, _ := runWithInput(t, exitSuccess, "", append([]string{"search", path}, arguments...)...); actual != header+zoe {
			t.Errorf("search %q: actual %q, expected %q", arguments, actual, header+zoe)
		}
	}
	assertContains(t, runCommand(t, exitSuccess, "search", path, "A-18"), "2,replaced,b@example.org,Bo Stone,Bo,Stone,A-18,Leeds\n3,valid,")
	assertContains(t, runCommand(t, exitFailure, "search", path, "lee", "--column", "city"), `no member has a column "city"`)
	runCommand(t, exitSuccess, "address", path, "z@example.org", "--erase")
	assertContains(t, runCommand(t, exitFailure, "search", path, "A-17"), "no member matches")
}
