package main

import "testing"

func TestScreensPrintsJSONForAStoppedMember(t *testing.T) {
	t.Parallel()
	swarm := startTestSwarm(t, 1e4, 1)
	swarm.completeMembers(swarm.Members)
	assertContains(t, runCommand(t, exitSuccess, "screens", "off", swarm.Members[0].OutputDirectory, "--json"), "{}")
}
