package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pollen/internal/peer/install"
	"pollen/internal/platform/disk"
)

func TestResumedProbationTakesTheInvitationFromItsParent(t *testing.T) {
	directory := t.TempDir()
	runCommand(t, exitSuccess, "init", directory, "--address", "127.0.0.1:1", "--budget", "1MB/s")
	expected := strings.Fields(runCommand(t, exitSuccess, "invite", directory, "--count", "1"))[0]
	t.Setenv("POLLEN_PROBATION", fmt.Sprint(os.Getppid(), " 1.0.0"))
	for _, drainedPath := range []string{"-", os.DevNull} {
		t.Setenv(invitationVariable, expected)
		actual, err := readInvitation(strings.NewReader(""), drainedPath)
		requireNoError(t, err)
		if actual.Encode() != expected || os.Getenv(invitationVariable) != "" {
			t.Errorf("%s: actual %q and variable %q, expected %q and none", drainedPath, actual.Encode(), os.Getenv(invitationVariable), expected)
		}
	}
}

func TestLockedStateIsNoFailureOfAProbation(t *testing.T) {
	directory, stateDirectory := t.TempDir(), t.TempDir()
	runCommand(t, exitSuccess, "init", directory, "--address", "127.0.0.1:1", "--budget", "1MB/s")
	invitationPath := filepath.Join(t.TempDir(), "invitation")
	requireNoError(t, os.WriteFile(invitationPath, []byte(strings.Fields(runCommand(t, exitSuccess, "invite", directory, "--count", "1"))[0]), 0o600))
	lock, err := disk.LockExistingDirectory(disk.OS{}, stateDirectory)
	requireNoError(t, err)
	defer lock.Close()
	t.Setenv("POLLEN_PROBATION", fmt.Sprint(os.Getppid(), " 1.0.0"))
	output := runCommand(t, install.ExitNotAtFault, "join", invitationPath, "--output", t.TempDir(), "--state", stateDirectory,
		"--listen", "127.0.0.1:0", "--no-port-mapping", "--no-port-443")
	assertContains(t, output, disk.ErrLocked.Error())
}
