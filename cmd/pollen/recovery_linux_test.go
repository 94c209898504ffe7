package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"pollen/internal/peer/store/layout"
	"pollen/internal/protocol/trace"
	"pollen/internal/testbed/audit"
	"pollen/internal/testbed/demo"
	"pollen/internal/testbed/localswarm"
)

func TestMemberKeepsItsFilesAfterLosingItsState(t *testing.T) {
	t.Parallel()
	swarm := startTestSwarm(t, 6e6, 1)
	member := swarm.Members[0]
	swarm.completeMembers(swarm.Members)
	pieceCount := swarm.countFetchedPieces(member)
	requireNoError(t, os.RemoveAll(filepath.Join(member.OutputDirectory, layout.DefaultStateName)))
	swarm.Server.Stop()
	requireNoError(t, swarm.StartServer(t.Context(), "--budget", "100kB/s")) // Fetching continues during the import.
	swarm.completeMembers(swarm.Members)
	if actual := swarm.countFetchedPieces(member) - pieceCount; actual > pieceCount/2 {
		t.Errorf("fetched %d of %d pieces again, expected at most half", actual, pieceCount)
	}
}

// countTradedVersions returns the number of contents of which a partner sent member a piece.
func (s *testSwarm) countTradedVersions(member *localswarm.Member) int {
	contents := map[uint64]bool{}
	requireNoError(s.t, trace.ReadDirectory(audit.MemberDirectory(s.TraceDirectory(), member.ID), func(event trace.Event) {
		if event.Kind == trace.PieceReceived {
			contents[event.Content] = true
		}
	}))
	return len(contents)
}

func TestPairWithOpenSwapsOfASupersededVersionTradesAgain(t *testing.T) {
	t.Parallel()
	swarm, running, killed := startTradingPair(t)
	requireNoError(t, killed.Process.SendSignal(syscall.SIGSTOP))
	running.Process.Stop()
	killed.Process.Kill()

	swarm.sourceDirectory = t.TempDir()
	requireNoError(t, demo.WriteSample(filepath.Join(swarm.sourceDirectory, "corrected"), 12e6))
	runCommand(t, exitSuccess, "publish", swarm.Operator.Path, swarm.sourceDirectory, "--yes")
	swarm.Server.Stop()
	requireNoError(t, swarm.StartServer(t.Context(), "--budget", "400kB/s"))
	for index, member := range swarm.Members { // They must not meet before both have left version 1.
		swarm.startMembers(swarm.Members[index : index+1])
		swarm.waitUntil("the member has version 2", func() bool { return member.ReadStatus().Version == 2 })
		member.Process.Stop()
	}
	// At the full budget, the origin could complete one member before it meets the other.
	swarm.startMembers(swarm.Members)
	swarm.waitUntil("the pair has traded both versions", func() bool { return swarm.countTradedVersions(running) >= 2 })
	swarm.Server.Stop()
	requireNoError(t, swarm.StartServer(t.Context()))
	swarm.waitForVersion(2)
	if actual := swarm.countTradedVersions(running); actual != 2 {
		t.Errorf("the pair traded %d versions, expected 2", actual)
	}
	swarm.checkPromises()
}

// newFullDiskCommand runs arguments in a mount namespace in which directory is a
// volume of 8 MiB, filled by the file "filler".
func newFullDiskCommand(t *testing.T, directory string, arguments ...string) *exec.Cmd {
	const script = `mount -t tmpfs -o size=8m tmpfs "$0" && head -c 8M /dev/zero >"$0/filler" && exec "$@"`
	return exec.CommandContext(t.Context(), "unshare", append([]string{"-rm", "sh", "-c", script, directory}, arguments...)...)
}

func TestFirstStartOnAFullDiskPausesAndResumes(t *testing.T) {
	t.Parallel()
	volume := t.TempDir()
	if output, err := newFullDiskCommand(t, volume, "true").CombinedOutput(); err != nil {
		t.Skipf("no tmpfs in a user namespace: %v: %s", err, output)
	}
	swarm := startTestSwarm(t, 4e6, 1)
	member := swarm.Members[0]
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	requireNoError(t, err)
	defer log.Close()
	command := newFullDiskCommand(t, volume, os.Args[0], "join", member.InvitationPath,
		"--output", filepath.Join(volume, "output"), "--listen", "127.0.0.1:0", "--no-port-mapping")
	command.Stderr, command.Env = log, append(os.Environ(), "XDG_CONFIG_HOME="+volume)
	requireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The test's context has killed it.
	volume = filepath.Join("/proc", strconv.Itoa(command.Process.Pid), "root", volume)
	member.OutputDirectory = filepath.Join(volume, "output")

	swarm.waitUntil("the log names the remedy", func() bool {
		text, _ := os.ReadFile(log.Name())
		return strings.Contains(string(text), "free some space")
	})
	swarm.waitUntil("the status is paused", func() bool {
		status := member.ReadStatus()
		return status.State == "paused" && strings.Contains(status.Cause, "disk space")
	})
	assertContains(t, runCommand(t, exitFailure, "status", filepath.Join(volume, "absent")), "not enough disk space")
	requireNoError(t, os.Truncate(filepath.Join(volume, "filler"), 7<<20))
	swarm.waitUntil("the status names the missing space", func() bool { return strings.Contains(member.ReadStatus().Cause, "the pack needs") })
	requireNoError(t, os.Remove(filepath.Join(volume, "filler")))
	swarm.waitUntil("the member is complete", func() bool { return member.ReadStatus().IsComplete() })
	requireNoError(t, audit.CompareOutput(member.OutputDirectory, swarm.hashSource()))
}
