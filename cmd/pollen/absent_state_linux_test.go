package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"pollen/internal/peer"
)

// A copy of the directory has other files at the paths of the locks, as a drive has after it was mounted again.
func TestMemberLocksItsStateAgainAfterItsDriveReturns(t *testing.T) {
	t.Parallel()
	swarm := startTestSwarm(t, 1e6, 1)
	member := swarm.Members[0]
	swarm.startMembers(swarm.Members)
	stateDirectory, drive := filepath.Join(member.OutputDirectory, ".pollen"), member.OutputDirectory+"-drive"
	swarm.waitForStatus(stateDirectory, peer.Status.IsComplete)
	requireNoError(t, os.Rename(member.OutputDirectory, drive))
	swarm.waitUntil("the member waits for its state", func() bool {
		return strings.Contains(member.Process.ReadLogTail(), stateDirectory+" is unavailable")
	})
	if _, err := os.Lstat(member.OutputDirectory); err == nil {
		t.Fatal("the output directory was created in the empty mount point")
	}
	requireNoError(t, exec.Command("cp", "-a", drive, drive+"-copy").Run())
	requireNoError(t, os.Rename(drive+"-copy", member.OutputDirectory))
	swarm.waitForStatus(stateDirectory, peer.Status.IsComplete)
	expectCommandOutput(t, exitFailure, "in use by another Pollen process", "join", "--output", member.OutputDirectory, "--no-port-mapping", "--listen", "127.0.0.1:0")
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
