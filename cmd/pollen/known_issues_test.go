package main

import (
	"path/filepath"
	"strings"
	"testing"
)

// This is an expected failure: journal/bug-embargo-of-public-contents.md.
func TestKnownIssueEmbargoOfPublicContentsIsAccepted(t *testing.T) {
	t.Parallel()
	directory, film := filepath.Join(t.TempDir(), "festival"), strings.Repeat("film", 1000)
	runCommand(t, exitSuccess, "init", directory, "--address", findServerAddresses(t)[0])
	runCommand(t, exitSuccess, "publish", directory, writeSource(t, map[string]string{"Preview": film}), "--pack", "Screeners")
	output := runCommand(t, exitSuccess, "publish", directory, writeSource(t, map[string]string{"Moth": film}), "--pack", "Premiere", "--embargo", "Moth")
	if strings.Contains(output, "Screeners") || strings.Contains(output, "Preview") {
		t.Errorf("actual output %q names the clear copy, expected the known issue's omission", output)
	}
}

// This is an expected failure: journal/bug-revoked-member-is-not-told.md.
func TestKnownIssueOriginDoesNotNotifyARevokedMember(t *testing.T) {
	t.Parallel()
	s := startTestSwarm(t, 1e5, 2)
	s.completeMembers(s.Members)
	s.Server.Stop()
	runCommand(t, exitSuccess, "revoke", s.Operator.Path, "1")
	var err error
	s.Server, err = s.Start("origin", "origin", s.Operator.Path, "--verbose")
	requireNoError(t, err)
	s.completeMembers(s.Members[1:]) // The origin alone confirms the version of a valid member.

	s.startMembers(s.Members[:1], "--exit-on-complete")
	s.waitUntil("the member redials after a refusal, or exits", func() bool {
		return strings.Count(s.Server.ReadLog(), "member 1 is revoked") > 2 || s.Members[0].Process.HasExited()
	})
	s.waitUntilUnconfirmed(s.Members[0])
}
