package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"pollen/internal/peer"
	"pollen/internal/testbed/audit"
	"pollen/internal/testbed/localswarm"
)

func TestStatusChecksItsClaimOfComplete(t *testing.T) {
	t.Parallel()
	swarm := startTestSwarm(t, 1e6, 2)
	swarm.startMembers(swarm.Members)
	swarm.waitForVersion(1)
	killed, damaged := swarm.Members[0], swarm.Members[1]

	killed.Process.Kill()
	assertContains(t, runCommand(t, exitSuccess, "status", "--json", killed.OutputDirectory), `"state":"stopped"`)

	requireNoError(t, damaged.Process.SendSignal(syscall.SIGSTOP)) // The peer cannot notice first.
	requireNoError(t, os.Remove(filepath.Join(damaged.OutputDirectory, "Low Tide", "en.srt")))
	if actual := damaged.ReadStatus(); actual.IsComplete() {
		t.Errorf("actual %+v, expected another state after a file was deleted", actual)
	}
	requireNoError(t, damaged.Process.SendSignal(syscall.SIGCONT))
	swarm.Members = swarm.Members[1:]
	swarm.waitForVersion(1)
}

// startUnfinishedMember returns a swarm whose server is down, and whose first member
// has stopped with heldBytes.
func startUnfinishedMember(t *testing.T, stateDirectory string) (swarm *testSwarm, heldBytes int64) {
	t.Helper()
	swarm = startTestSwarm(t, 16e6, 2)
	swarm.Server.Stop()
	requireNoError(t, swarm.StartServer(t.Context(), "--budget", "500kB/s"))
	swarm.startMembers(swarm.Members[:1], "--state", stateDirectory)
	swarm.waitForStatus(stateDirectory, func(status peer.Status) bool { return status.HeldBytes > 500_000 })
	swarm.Server.Stop()
	swarm.Members[0].Process.Stop()
	status, err := peer.ReadStatus(stateDirectory)
	requireNoError(t, err)
	return swarm, status.HeldBytes
}

// expectHeldBytes starts member and checks what it holds, with the server down.
func (s *testSwarm) expectHeldBytes(member *localswarm.Member, stateDirectory string, expected int64) {
	s.t.Helper()
	requireNoError(s.t, s.Join(member, "--state", stateDirectory))
	actual := s.waitForStatus(stateDirectory, func(status peer.Status) bool { return status.State == "downloading" })
	member.Process.Stop()
	if actual.HeldBytes != expected || actual.Member != member.ID {
		s.t.Fatalf("member %d holds %d bytes, expected member %d and %d", actual.Member, actual.HeldBytes, member.ID, expected)
	}
}

func TestProgressSurvivesAnotherInvitationAndOutputDirectory(t *testing.T) {
	t.Parallel()
	stateDirectory := t.TempDir()
	swarm, heldBytes := startUnfinishedMember(t, stateDirectory)
	replacement := swarm.Members[1]
	swarm.expectHeldBytes(replacement, stateDirectory, heldBytes)

	requireNoError(t, swarm.StartServer(t.Context()))
	requireNoError(t, swarm.Join(replacement, "--state", stateDirectory))
	swarm.waitForStatus(stateDirectory, peer.Status.IsComplete)
	requireNoError(t, audit.CompareOutput(replacement.OutputDirectory, swarm.hashSource()))
}

func TestJoinAsksAboutAnAbsentOutputDirectory(t *testing.T) {
	t.Parallel()
	stateDirectory := t.TempDir()
	swarm, heldBytes := startUnfinishedMember(t, stateDirectory)
	member := swarm.Members[0]
	requireNoError(t, os.Rename(member.OutputDirectory, member.OutputDirectory+"-moved"))
	requireNoError(t, swarm.Join(member, "--state", stateDirectory))
	swarm.waitUntil("join names the choices", func() bool { return strings.Contains(member.Process.ReadLogTail(), "--download-again") })
	assertContains(t, runCommand(t, exitSuccess, "status", stateDirectory), "paused ("+member.OutputDirectory+" is unavailable")
	// The estimate counts a short last piece as a whole one.
	swarm.waitForStatus(stateDirectory, func(status peer.Status) bool {
		return status.HeldBytes >= heldBytes && status.HeldBytes < heldBytes+16<<10
	})
	member.Process.Stop()

	member.OutputDirectory += "-moved"
	swarm.expectHeldBytes(member, stateDirectory, heldBytes)

	requireNoError(t, os.RemoveAll(member.OutputDirectory))
	requireNoError(t, swarm.StartServer(t.Context()))
	requireNoError(t, swarm.Join(member, "--state", stateDirectory, "--download-again"))
	swarm.waitForStatus(stateDirectory, peer.Status.IsComplete)
}

func TestThousandsOfFilesUnderALowDescriptorLimit(t *testing.T) {
	t.Parallel()
	executable, err := os.Executable()
	requireNoError(t, err)
	wrapper := filepath.Join(t.TempDir(), "pollen")
	script := fmt.Sprintf("#!/bin/sh\nulimit -n 40 && GOMAXPROCS=64 exec %q \"$@\"\n", executable)
	syscall.ForkLock.RLock() // A child that inherits the open script would make its execution fail.
	err = os.WriteFile(wrapper, []byte(script), 0o700)
	syscall.ForkLock.RUnlock()
	requireNoError(t, err)
	swarm := &testSwarm{t: t, sourceDirectory: t.TempDir()}
	swarm.Swarm, err = localswarm.New(wrapper, t.TempDir(), "20MB/s")
	requireNoError(t, err)
	t.Cleanup(swarm.Close)
	swarm.Server = new(localswarm.Process) // for waitUntil, before the real one starts
	for index := range 2000 {
		name := fmt.Sprint("file", index)
		requireNoError(t, os.WriteFile(filepath.Join(swarm.sourceDirectory, name), []byte(strings.Repeat(name, 200)), 0o600))
	}
	runLimited := func(arguments ...string) {
		process, err := swarm.Start(arguments[0], arguments...)
		requireNoError(t, err)
		swarm.waitUntil(arguments[0]+" exits", process.HasExited)
		requireNoError(t, process.Err())
	}
	runLimited("publish", swarm.Operator.Path, swarm.sourceDirectory)
	_, err = swarm.AddMembers(2)
	requireNoError(t, err)
	requireNoError(t, swarm.StartServer(t.Context()))
	swarm.completeMembers(swarm.Members)
	runLimited("verify", swarm.Members[0].OutputDirectory)
}

func TestCorrectionKeepsTheProgressOfAnAbsentOutputDirectory(t *testing.T) {
	t.Parallel()
	swarm, stateDirectory := startTestSwarm(t, 1e6, 1), t.TempDir()
	swarm.startMembers(swarm.Members, "--state", stateDirectory)
	before := swarm.waitForStatus(stateDirectory, peer.Status.IsComplete)
	requireNoError(t, os.Rename(swarm.Members[0].OutputDirectory, swarm.Members[0].OutputDirectory+"-moved"))
	requireNoError(t, os.WriteFile(filepath.Join(swarm.sourceDirectory, "added.srt"), []byte("text"), 0o600))
	swarm.publishSource()
	actual := swarm.waitForStatus(stateDirectory, func(status peer.Status) bool { return status.Version == 2 && status.Output.IsUnavailable })
	if actual.Progress() < 0.9 || actual.Progress() >= 1 || actual.FinishedFileCount != before.FileCount {
		t.Errorf("actual %+v, expected nearly all bytes and %d files", actual, before.FileCount)
	}
}
