package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestCorrectedSubtitlesCostNoPiece(t *testing.T) {
	t.Parallel()
	swarm := startTestSwarm(t, 6e6, 2)
	swarm.startMembers(swarm.Members)
	swarm.waitForVersion(1)
	countPieces := func() int {
		return swarm.countFetchedPieces(swarm.Members[0]) + swarm.countFetchedPieces(swarm.Members[1])
	}
	expected := countPieces()
	swarm.Members[0].Process.Stop() // It misses one version.
	for index, film := range []string{"Low Tide", "Night Ferry"} {
		requireNoError(t, os.WriteFile(filepath.Join(swarm.sourceDirectory, film, "en.srt"), []byte(strings.Repeat(film, 9000)), 0o644))
		swarm.publishSource()
		// A member that is interrupted while it applies a patch fetches the rest as pieces.
		swarm.waitUntil("the running member has the correction", func() bool {
			status := swarm.Members[1].ReadStatus()
			return status.IsComplete() && status.Version == uint64(2+index)
		})
	}
	swarm.startMembers(swarm.Members[:1])
	swarm.waitForVersion(3)
	if actual := countPieces(); actual != expected {
		t.Errorf("the members fetched %d pieces, expected only patches", actual-expected)
	}
	swarm.checkPromises()
}
