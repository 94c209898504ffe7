package main

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"pollen/internal/testbed/audit"
	"pollen/internal/testbed/demo"
	"pollen/internal/testbed/longtest"
)

func TestMembersGetThePacksOfTheirGroups(t *testing.T) {
	t.Parallel()
	swarm := startTestSwarm(t, 2e6, 3)
	swarm.startMembers(swarm.Members)
	runCommand(t, exitSuccess, "group", swarm.Operator.Path, "#1", "--name", "jury")
	sourceDirectory := t.TempDir()
	requireNoError(t, demo.WriteSample(sourceDirectory, 3e6))
	runCommand(t, exitSuccess, "publish", swarm.Operator.Path, sourceDirectory, "--pack", "Day 1", "--deadline", "1h")
	runCommand(t, exitSuccess, "publish", swarm.Operator.Path, swarm.sourceDirectory, "--pack", "Screeners", "--group", "jury")
	waitForPacks := func(counts ...int) {
		for index, member := range swarm.Members {
			swarm.waitUntil("a member has its packs", func() bool {
				status := member.ReadStatus()
				return status.IsComplete() && len(status.Packs) == counts[index]
			})
			runCommand(t, exitSuccess, "verify", member.OutputDirectory)
		}
		requireNoError(t, audit.CompareOutput(filepath.Join(swarm.Members[0].OutputDirectory, "Screeners"), swarm.hashSource()))
	}
	waitForPacks(3, 2, 2)
	assertContains(t, runCommand(t, exitSuccess, "status", swarm.Members[0].OutputDirectory), "Day 1: complete")
	runCommand(t, exitSuccess, "group", swarm.Operator.Path, "#1", "--name", "jury", "--remove")
	waitForPacks(2, 2, 2)
}

func TestPackWithADamagedSourceBlocksNoOther(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	swarm := startTestSwarm(t, 2e6, 1)
	path := filepath.Join(t.TempDir(), "film")
	requireNoError(t, os.WriteFile(path, bytes.Repeat([]byte("film"), 1e5), 0o600))
	runCommand(t, exitSuccess, "publish", swarm.Operator.Path, filepath.Dir(path), "--pack", "Day 1", "--deadline", "1h")
	requireNoError(t, os.Rename(path, path+".lost"))
	member := swarm.Members[0]
	swarm.startMembers(swarm.Members)
	swarm.waitUntil("the member has the later pack", func() bool {
		packs := member.ReadStatus().Packs
		return len(packs) == 2 && packs[1].State == "complete"
	})
	requireNoError(t, os.Rename(path+".lost", path))
	swarm.waitUntil("the member has both packs", func() bool { return member.ReadStatus().IsComplete() })
}
