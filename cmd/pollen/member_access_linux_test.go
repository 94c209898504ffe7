package main

import (
	"os"
	"path/filepath"
	"testing"
)

func TestRevokedMemberAppliesATakedownBeforeItExits(t *testing.T) {
	t.Parallel()
	const film = "Low Tide/film.mp4"
	s := startTestSwarm(t, 1e6, 1)
	member := s.Members[0]
	s.completeMembers(s.Members)
	member.Process.Stop()
	runCommand(t, exitSuccess, "takedown", s.Operator.Path, film, "--yes")
	runCommand(t, exitSuccess, "revoke", s.Operator.Path, "1")
	s.startMembers(s.Members)
	s.waitForLog(member.Process, "has revoked this invitation")
	for _, file := range s.hashSource() {
		if actual, expected := isAbsent(member.OutputDirectory, file.Path), file.Path == film; actual != expected {
			t.Errorf("%s is deleted: actual %t, expected %t", file.Path, actual, expected)
		}
	}
}

func TestOnlyTheOwnerChoosesFiles(t *testing.T) {
	t.Parallel()
	s := startTestSwarm(t, 1e6, 1)
	s.completeMembers(s.Members)
	s.Members[0].Process.Stop()
	directory := s.Members[0].OutputDirectory
	// Only root can give a directory away. For any other user, the root directory is that of another.
	if os.Geteuid() != 0 {
		directory = "/"
	} else if os.Chown(filepath.Join(directory, ".pollen"), 1, -1) != nil {
		t.Skip("this user namespace has only one user")
	}
	assertContains(t, runCommand(t, exitFailure, "files", "remove", directory, "."), "belongs to user")
}
