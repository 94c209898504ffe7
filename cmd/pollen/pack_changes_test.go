package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestFilmThatMovesToANamedPackIsImported(t *testing.T) {
	t.Parallel()
	const packSize = 32e6 // The origin sends a few pieces before the file table is whole.
	s := startTestSwarm(t, packSize, 1)
	s.startMembers(s.Members)
	s.waitForVersion(1)
	member, source := s.Members[0], filepath.Join(t.TempDir(), "Low Tide")
	requireNoError(t, os.Rename(filepath.Join(s.sourceDirectory, "Low Tide"), source))
	runCommand(t, exitSuccess, "publish", s.Operator.Path, s.sourceDirectory, "--yes")
	s.waitForVersion(2)
	earlierCount := s.countFetchedPieces(member)
	runCommand(t, exitSuccess, "publish", s.Operator.Path, source, "--pack", "Low Tide", "--yes")
	s.waitUntil("the film has returned", func() bool { return !isAbsent(member.OutputDirectory, "Low Tide", "film.mp4") })
	film, err := os.Stat(filepath.Join(source, "film.mp4"))
	requireNoError(t, err)
	if actual, expected := s.countFetchedPieces(member)-earlierCount, int(film.Size())*earlierCount/packSize/2; actual > expected {
		t.Errorf("fetched pieces: actual %d, expected at most %d, half of the film", actual, expected)
	}
}

func TestServerIsReadyWithoutTheSourceOfAnExpiredPack(t *testing.T) {
	t.Parallel()
	s := startTestSwarm(t, 1e6, 1)
	runCommand(t, exitSuccess, "takedown", s.Operator.Path, ".", "--yes")
	s.Server.Stop()
	requireNoError(t, os.RemoveAll(s.sourceDirectory))
	requireNoError(t, s.StartServer(t.Context()))
	runCommand(t, exitSuccess, "publish", s.Operator.Path, writeSource(t, map[string]string{"film": "next"}), "--pack", "Next")
	s.startMembers(s.Members)
	s.waitUntil("the next pack has arrived", func() bool { return !isAbsent(s.Members[0].OutputDirectory, "Next", "film") })
	s.waitForDashboard("/readyz", "ok\n")
	if actual := s.Server.ReadLog(); strings.Contains(actual, "the source") {
		t.Errorf("actual log %q, expected no alert about the source", actual)
	}
}
