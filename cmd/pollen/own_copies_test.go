package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"pollen/internal/peer"
	"pollen/internal/protocol/bitmap"
)

func TestOwnCopyOfATakenDownFilmStaysUntilTheMemberDeletesIt(t *testing.T) {
	t.Parallel()
	const film, backup = "Low Tide/film.mp4", "saved/favourite.mp4"
	swarm := startTestSwarm(t, 1e6, 1)
	member := swarm.Members[0]
	contents, err := os.ReadFile(filepath.Join(swarm.sourceDirectory, film))
	requireNoError(t, err)
	for _, name := range []string{film, backup} {
		requireNoError(t, os.MkdirAll(filepath.Dir(filepath.Join(member.OutputDirectory, name)), 0o755))
		requireNoError(t, os.WriteFile(filepath.Join(member.OutputDirectory, name), contents, 0o644))
	}
	swarm.startMembers(swarm.Members)
	swarm.waitUntil("the member is complete", func() bool { return member.ReadStatus().IsComplete() })
	runCommand(t, exitSuccess, "takedown", swarm.Operator.Path, film, "--yes")
	swarm.waitUntil("the status names both copies", func() bool {
		status := member.ReadStatus()
		return status.IsPartial() && slices.Equal(status.TakenDownCopies, []string{film, backup})
	})
	if status := member.ReadStatus(); !status.AppliedTakedowns.IsZero() || !status.IsTakedownPending {
		t.Errorf("actual status %+v, expected a pending takedown", status)
	}
	assertContains(t, runCommand(t, exitSuccess, "status", member.OutputDirectory), "delete-copies")
	assertContains(t, runCommand(t, exitFailure, "files", "delete-copies", member.OutputDirectory, "Night Ferry/film.mp4"), "not a copy")
	assertContains(t, runCommand(t, exitFailure, "files", "forget", member.OutputDirectory, member.OutputDirectory), "not a former output directory")
	assertContains(t, runCommand(t, exitSuccess, "files", "delete-copies", member.OutputDirectory, backup), backup)
	if isAbsent(member.OutputDirectory, film) || !isAbsent(member.OutputDirectory, backup) {
		t.Fatalf("expected only %s to be deleted", backup)
	}
	assertContains(t, runCommand(t, exitSuccess, "files", "delete-copies", member.OutputDirectory), film)
	swarm.waitUntil("the takedown is confirmed", func() bool {
		return member.ReadStatus().AppliedTakedowns == bitmap.NewMask(0) && !member.ReadStatus().IsTakedownPending
	})
}

func TestDownloadOfAReplacedInvitationIsDeletedAfterALossOfTheState(t *testing.T) {
	t.Parallel()
	const film = "Low Tide/film.mp4"
	swarm := startTestSwarm(t, 1e6, 1)
	member := swarm.Members[0]
	completeWithNewState := func() (stateDirectory string) {
		stateDirectory = filepath.Join(t.TempDir(), "state")
		swarm.startMembers(swarm.Members, "--state", stateDirectory)
		swarm.waitForStatus(stateDirectory, func(status peer.Status) bool { return status.IsComplete() })
		return stateDirectory
	}
	lostDirectory := completeWithNewState()
	member.Process.Kill()
	invitation := regexp.MustCompile(`pollen1\w+`).FindString(runCommand(t, exitSuccess, "replace", swarm.Operator.Path, fmt.Sprint("#", member.ID)))
	requireNoError(t, errors.Join(os.RemoveAll(lostDirectory), os.WriteFile(member.InvitationPath, []byte(invitation), 0o600)))
	stateDirectory := completeWithNewState()
	runCommand(t, exitSuccess, "takedown", swarm.Operator.Path, film, "--yes")
	status := swarm.waitForStatus(stateDirectory, func(status peer.Status) bool {
		return status.AppliedTakedowns == bitmap.NewMask(0) || len(status.TakenDownCopies) > 0
	})
	if len(status.TakenDownCopies) > 0 || !isAbsent(member.OutputDirectory, film) {
		t.Errorf("actual copies %q, expected that %s is deleted", status.TakenDownCopies, film)
	}
}
