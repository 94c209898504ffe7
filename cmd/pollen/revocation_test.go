package main

import "testing"

func TestOriginNotifiesARevokedMember(t *testing.T) {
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
	s.waitUntil("the revoked member exits", s.Members[0].Process.HasExited)
	assertContains(t, s.Members[0].Process.ReadLog(), "the operator has revoked this invitation")
}
