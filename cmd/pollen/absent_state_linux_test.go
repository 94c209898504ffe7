package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"pollen/internal/peer"
	"pollen/internal/testbed/localswarm"
)

// A copy of the directory has other files at the paths of the locks, as a drive has after it was mounted again.
func TestMemberLocksItsStateAgainAfterItsDriveReturns(t *testing.T) {
	t.Parallel()
	swarm := startTestSwarm(t, 1e6, 1)
	swarm.startMembers(swarm.Members)
	swarm.checkReplug(swarm.Members[0].Process, swarm.Members[0].OutputDirectory)
}

func TestMemberWithARelativeOutputLocksItsStateAgain(t *testing.T) {
	if !enterOwnProcess(t) {
		return
	}
	swarm, drive := startTestSwarm(t, 1e6, 1), filepath.Join(t.TempDir(), "drive")
	requireNoError(t, os.Mkdir(drive, 0o700))
	t.Chdir(drive)
	swarm.Members[0].OutputDirectory = "."
	swarm.startMembers(swarm.Members)
	swarm.checkReplug(swarm.Members[0].Process, drive)
}

func (s *testSwarm) checkReplug(process *localswarm.Process, outputDirectory string) {
	stateDirectory, drive := filepath.Join(outputDirectory, ".pollen"), outputDirectory+"-drive"
	s.waitForStatus(stateDirectory, peer.Status.IsComplete)
	requireNoError(s.t, os.Rename(outputDirectory, drive))
	s.waitUntil("the member waits for its state", func() bool { return strings.Contains(process.ReadLogTail(), stateDirectory+" is unavailable") })
	if _, err := os.Lstat(outputDirectory); err == nil {
		s.t.Fatal("the output directory was created in the empty mount point")
	}
	requireNoError(s.t, exec.Command("cp", "-a", drive, drive+"-copy").Run())
	requireNoError(s.t, os.Rename(drive+"-copy", outputDirectory))
	s.waitForStatus(stateDirectory, peer.Status.IsComplete)
	expectCommandOutput(s.t, exitFailure, "in use by another Pollen process", "join", "--output", outputDirectory, "--no-port-mapping", "--listen", "127.0.0.1:0")
}

func TestVerifyFailsForAPackThatTheMemberCouldNotStore(t *testing.T) {
	t.Parallel()
	swarm, source := startTestSwarm(t, 1e6, 1), t.TempDir()
	member := swarm.Members[0]
	requireNoError(t, os.WriteFile(filepath.Join(source, "film"), []byte("second day"), 0o600))
	swarm.publishNamedPack("Day 2", source)
	swarm.startMembers(swarm.Members)
	stateDirectory := filepath.Join(member.OutputDirectory, ".pollen")
	swarm.waitForStatus(stateDirectory, func(status peer.Status) bool { return status.IsComplete() && len(status.Packs) == 2 })
	member.Process.Stop()
	requireNoError(t, os.RemoveAll(filepath.Join(stateDirectory, "packs"))) // A full disk keeps it from being created.
	for _, name := range []string{"status.json", "mesh"} {                  // Either may be outdated on that disk.
		path := filepath.Join(stateDirectory, name)
		requireNoError(t, os.Rename(path, path+"-hidden"))
		expectCommandOutput(t, exitFailure, `"Day 2": the download of version`, "verify", member.OutputDirectory)
		requireNoError(t, os.Rename(path+"-hidden", path))
	}
}
