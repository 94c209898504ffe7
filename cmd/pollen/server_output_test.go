package main

import (
	"os"
	"os/exec"
	"testing"

	"pollen/internal/platform/wait/waittest"
)

func TestServerRefusesABudgetOfZero(t *testing.T) {
	t.Parallel()
	assertContains(t, runCommand(t, exitFailure, "serve", t.TempDir(), "--budget", "0B/s"), "--budget is 0")
}

func TestServerRunsWithoutAReaderOfItsLog(t *testing.T) {
	t.Parallel()
	s := startTestSwarm(t, 1e5, 1)
	s.Server.Stop()
	executable, err := os.Executable()
	requireNoError(t, err)
	reader, writer, err := os.Pipe()
	requireNoError(t, err)
	defer writer.Close()
	requireNoError(t, reader.Close())
	server := exec.CommandContext(t.Context(), executable, "serve", s.Operator.Path, "--dashboard", "off")
	server.Stderr = writer
	requireNoError(t, server.Start())
	defer func() { _, _ = server.Process.Kill(), server.Wait() }()
	s.startMembers(s.Members)
	waittest.Until(t, "the member is complete", func() bool { return s.Members[0].ReadStatus().IsComplete() })
}
