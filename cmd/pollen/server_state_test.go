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
