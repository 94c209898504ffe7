package main

import (
	"os"
	"path/filepath"
	"testing"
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
