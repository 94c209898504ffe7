package main

import (
	"bytes"
	"crypto/rand"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

// mayContainText reports whether a file under directory contains text, or a concurrent change interrupted the search.
func mayContainText(directory, text string) (isFound bool) {
	tree := os.DirFS(directory)
	err := fs.WalkDir(tree, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		data, err := fs.ReadFile(tree, path)
		isFound = isFound || bytes.Contains(data, []byte(text))
		return err
	})
	return isFound || err != nil
}

func TestRepeatedTakedownIsConfirmedWithoutAWithdrawnMissedCut(t *testing.T) {
	t.Parallel()
	const film = "Low Tide/film.mp4"
	s, marker := startTestSwarm(t, 1e6, 1), rand.Text()
	backup, member, path := s.backUpDirectory(), s.Members[0], s.Operator.Path
	cut := make([]byte, 2e6)
	copy(cut[len(cut)/2:], marker) // No other file shares this piece.
	requireNoError(t, os.WriteFile(filepath.Join(s.sourceDirectory, film), cut, 0o644))
	runCommand(t, exitSuccess, "publish", path, s.sourceDirectory, "--yes")
	s.startMembers(s.Members)
	s.waitForVersion(2)
	member.Process.Stop()

	s.restoreDirectory(backup)
	runCommand(t, exitSuccess, "recover", path)
	runCommand(t, exitSuccess, "takedown", path, film, "--yes")
	s.startMembers(s.Members)
	s.waitForDashboard("/readyz", "outdated")
	runCommand(t, exitSuccess, "recover", path)
	requireNoError(t, os.Remove(filepath.Join(s.sourceDirectory, film)))
	s.waitUntil("the member has stored the first takedown", func() bool { return !isAbsent(member.OutputDirectory, ".pollen", "takedowns.json") })
	runCommand(t, exitSuccess, "publish", path, s.sourceDirectory, "--yes")
	s.waitForVersion(s.publishProgramme("third"))
	if !mayContainText(member.OutputDirectory, marker) {
		t.Fatal("expected the member to retain the withdrawn cut until the repetition")
	}
	runCommand(t, exitSuccess, "takedown", path, film, "--yes")
	runCommand(t, exitSuccess, "takedown", path, "--cancel", "1", "--yes")
	s.waitForDashboard("/api/summary", `"confirmed_count":1`)
	member.Process.Stop()
	if mayContainText(member.OutputDirectory, marker) {
		t.Error("the member has confirmed the takedown but retains the cut")
	}
}
