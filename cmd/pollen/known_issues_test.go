package main

import (
	"strings"
	"testing"
)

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
