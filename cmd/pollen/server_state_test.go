package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

func TestServerStartsWithEveryStateFileTruncated(t *testing.T) {
	t.Parallel()
	swarm := startTestSwarm(t, 1e6, 2)
	swarm.completeMembers(swarm.Members[:1])
	swarm.Server.Stop()
	requireNoError(t, filepath.Walk(filepath.Join(swarm.Operator.Path, "state"), func(path string, info fs.FileInfo, err error) error {
		if err != nil || info.IsDir() {
			return err
		}
		return os.Truncate(path, info.Size()/2)
	}))
	requireNoError(t, swarm.StartServer(t.Context()))
	swarm.completeMembers(swarm.Members[1:])
}

func TestServerDeliversACorrectionWithoutAStateDirectory(t *testing.T) {
	t.Parallel()
	swarm := startTestSwarm(t, 1e6, 1)
	swarm.Server.Stop()
	path := filepath.Join(swarm.Operator.Path, "state")
	requireNoError(t, os.RemoveAll(path))
	requireNoError(t, os.WriteFile(path, nil, 0o600)) // Permissions would not stop root.
	requireNoError(t, swarm.StartServer(t.Context()))
	requireNoError(t, os.WriteFile(filepath.Join(swarm.sourceDirectory, "Programme.txt"), []byte("added"), 0o644))
	swarm.publishSource()
	swarm.startMembers(swarm.Members)
	swarm.waitForVersion(2)
}
