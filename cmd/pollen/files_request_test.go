package main

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"pollen/internal/testbed/localswarm"
)

func TestFilesCommandsTakeAFilmOfAQueuedPack(t *testing.T) {
	t.Parallel()
	swarm := createTestSwarm(t, 1e5, 1)
	member, lostPath := swarm.Members[0], filepath.Join(swarm.sourceDirectory, "Lost.mkv")
	requireNoError(t, os.WriteFile(lostPath, make([]byte, 30e6), 0o600))
	runCommand(t, exitSuccess, "publish", swarm.Operator.Path, swarm.sourceDirectory, "--deadline", "1h")
	swarm.publishNamedPack("Day 2", writeSource(t, map[string]string{"Salt.mp4": "salt", "Reed.mp4": "reed"}), "--deadline", "20h")
	requireNoError(t, swarm.StartServer(t.Context(), "--budget", "100kB/s")) // The first pack takes minutes.
	swarm.startMembers([]*localswarm.Member{member})
	swarm.waitUntil("the member has pieces of the first pack", func() bool { return member.ReadStatus().HeldBytes > 1e5 })
	runCommand(t, exitSuccess, "files", "skip", member.OutputDirectory, "Day 2/Salt.mp4")
	expectCommandOutput(t, exitSuccess, "Day 2/Reed.mp4", "files", "list", member.OutputDirectory)
}

func TestFilesCommandsTakeEachPathAsItIsListed(t *testing.T) {
	t.Parallel()
	swarm := startTestSwarm(t, 1e5, 1)
	member := swarm.Members[0]
	requireNoError(t, os.WriteFile(filepath.Join(swarm.sourceDirectory, "Au secours\u00a0! \u200c.mp4"), []byte("film"), 0o600))
	swarm.publishSource()
	swarm.startMembers(swarm.Members)
	swarm.waitForVersion(2)
	listed := regexp.MustCompile(`"(Au secours.*)"`).FindStringSubmatch(runCommand(t, exitSuccess, "files", "list", member.OutputDirectory))
	runCommand(t, exitSuccess, "files", "first", member.OutputDirectory, listed[1])
	runCommand(t, exitSuccess, "files", "url", member.OutputDirectory, listed[1])
}
