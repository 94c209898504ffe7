package main

import (
	"os"
	"path/filepath"
	"testing"
)

func TestCommandsReadTheStateThatLastUsedTheOutputDirectory(t *testing.T) {
	t.Parallel()
	swarm := startTestSwarm(t, 1e6, 1)
	member, addedPath := swarm.Members[0], filepath.Join(swarm.sourceDirectory, "added")
	joinSwarm := func(flags ...string) {
		process, err := swarm.Start("join", append([]string{
			"join", member.InvitationPath, "--output", member.OutputDirectory, "--listen", "127.0.0.1:0", "--no-port-mapping", "--exit-on-complete",
		}, flags...)...)
		requireNoError(t, err)
		swarm.waitUntil("the member exits", process.HasExited)
		requireNoError(t, process.Err())
	}
	joinSwarm()
	requireNoError(t, os.WriteFile(addedPath, []byte("added"), 0o600))
	swarm.publishSource()
	swarm.Server.Stop()
	requireNoError(t, swarm.StartServer(t.Context()))
	joinSwarm("--state", t.TempDir())
	requireNoError(t, os.Remove(filepath.Join(member.OutputDirectory, "added")))
	assertContains(t, runCommand(t, exitFailure, "verify", member.OutputDirectory), `"added"`)
	assertContains(t, runCommand(t, exitSuccess, "status", member.OutputDirectory, "--json"), `"version":2`)
}
