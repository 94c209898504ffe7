package main

import (
	"fmt"
	"os"
	"strings"
	"testing"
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
