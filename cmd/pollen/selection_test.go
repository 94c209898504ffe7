package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestSupportCommands(t *testing.T) {
	root := t.TempDir()
	directory, list, badRows := filepath.Join(root, "festival"), filepath.Join(root, "members.csv"), filepath.Join(root, "bad.csv")
	runCommand(t, exitSuccess, "init", directory, "--address", findServerAddresses(t)[0])

	requireNoError(t, os.WriteFile(list, []byte("email\n"+strings.Repeat("=bad\n", 500)), 0o644))
	assertContains(t, runCommand(t, exitFailure, "invite", directory, list, "--bad-rows", list), "would overwrite")
	runCommand(t, exitFailure, "invite", directory, list, "--bad-rows", badRows)
	exported, err := os.ReadFile(badRows)
	if actual := strings.Count(string(exported), ",'=bad\n"); actual != 500 {
		t.Errorf("actual %d exported rows, %v, expected 500", actual, err)
	}

	requireNoError(t, os.WriteFile(list, []byte("One <a@example.org>\n\u200bb@example.org\n"), 0o644))
	invited := runCommand(t, exitSuccess, "invite", directory, list)
	invitation, _, _ := strings.Cut(runCommand(t, exitSuccess, "lookup", directory, "B@example.org"), "\n")
	assertContains(t, invited, "\nb@example.org,2,"+invitation+"\n")
	assertContains(t, runCommand(t, exitSuccess, "replace", directory, "--file", list), "b@example.org,4,pollen1")
	assertContains(t, runCommand(t, exitFailure, "lookup", directory, "#2"), "replaced by member 4")
	runCommand(t, exitUsage, "revoke", directory, "1", "--file", list)
	assertContains(t, runCommand(t, exitSuccess, "revoke", directory, "--file", list), `Revoked member 4 ("b@example.org")`)
	assertContains(t, runCommand(t, exitFailure, "lookup", directory, "--file", list), `members.csv:2: member 2 ("b@example.org") is revoked`)
	assertContains(t, runCommand(t, exitSuccess, "replace", directory, "a@example.org", "--readmit"), `member 5 ("a@example.org")`)
}
