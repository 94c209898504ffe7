package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pollen/internal/testbed/localswarm"
)

func TestDashboardStaysBehindWhileASourceFileIsDamaged(t *testing.T) {
	t.Parallel()
	s := startTestSwarm(t, 1e6, 1)
	requireNoError(t, filepath.WalkDir(s.sourceDirectory, func(path string, entry os.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return os.Truncate(path, 0)
	}))
	s.startMembers(s.Members)
	s.waitForLog(s.Server, "unassigned_pieces=0") // Each piece has failed, and waits for its next attempt.
	s.waitForDashboard("/api/summary", `"cause_counts":{"source file unreadable":1}`)
	s.waitForDashboard("/api/summary", `"verdict":"behind"`)
}

// Member 1 gets the pack and leaves the group, member 2 is in it and never joins, and member 3 is online outside it.
func TestDashboardListsThePresentAndFormerGroupOfATakedown(t *testing.T) {
	t.Parallel()
	s, sourceDirectory := startTestSwarm(t, 1e5, 3), t.TempDir()
	for _, name := range []string{"film.mkv", "notes.txt"} {
		requireNoError(t, os.WriteFile(filepath.Join(sourceDirectory, name), []byte("contents of "+name), 0o644))
	}
	for _, member := range []string{"1", "2"} {
		runCommand(t, exitSuccess, "group", s.Operator.Path, "--name", "jury", member)
	}
	s.publishNamedPack("Screeners", sourceDirectory, "--group", "jury")
	s.startMembers([]*localswarm.Member{s.Members[0], s.Members[2]})
	s.waitForDashboard("/api/summary?pack=Screeners", `"completed_count":1`)
	runCommand(t, exitSuccess, "group", s.Operator.Path, "--name", "jury", "--remove", "1")
	runCommand(t, exitSuccess, "takedown", s.Operator.Path, "Screeners/film.mkv", "--yes")
	s.waitForDashboard("/api/summary", `"confirmed_count":1,"member_count":2,"unseen_count":1`)
	if rows := strings.Split(s.fetchDashboard("/members.csv?unconfirmed=1", ""), "\n"); len(rows) != 3 || !strings.HasPrefix(rows[1], "2,") {
		t.Errorf("actual export %q, expected only member 2", rows)
	}
	if _, err := os.Stat(filepath.Join(s.Members[0].OutputDirectory, "Screeners", "film.mkv")); !os.IsNotExist(err) {
		t.Errorf("actual error %v, expected that member 1 has deleted the film", err)
	}
}
