package main

import (
	"slices"
	"testing"

	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/trace"
	"pollen/internal/testbed/localswarm"
)

// Two complete members have no other reason to meet, and would wait for purge.SettlementTimeout.
func TestTakedownSettlesTheOpenSwapsOfCompleteMembers(t *testing.T) {
	t.Parallel()
	swarm := startTestSwarm(t, 2e6, 2)
	swarm.startMembers(swarm.Members, "--upload-limit", "400kbit/s")
	swarm.waitUntil("both have a partner and pieces", func() bool {
		return !slices.ContainsFunc(swarm.Members, func(member *localswarm.Member) bool {
			status := member.ReadStatus()
			return status.PartnerCount == 0 || status.HeldBytes < 500e3
		})
	})
	swarm.Server.Stop() // While a slow disk delays their swaps, it would rescue both.
	swarm.waitUntil("the members trade", func() bool { return swarm.Members[0].ReadStatus().ReceivedBytes > 100e3 })
	for _, member := range swarm.Members { // An orderly exit saves the partner's address.
		member.Process.Stop()
	}
	swarm.startMembers(swarm.Members, "--upload-limit", "400kbit/s")
	initialCount := swarm.countEvents(swarm.Members[0], trace.PieceReceived)
	swarm.waitUntil("they trade again", func() bool { return swarm.countEvents(swarm.Members[0], trace.PieceReceived) > initialCount+2 })
	for _, member := range swarm.Members {
		member.Process.Kill()
	}
	requireNoError(t, swarm.StartServer(t.Context()))
	for index := range swarm.Members {
		swarm.completeMembers(swarm.Members[index : index+1])
	}
	swarm.startMembers(swarm.Members)
	runCommand(t, exitSuccess, "takedown", swarm.Operator.Path, "Low Tide", "Night Ferry", "La Dernière Traversée", "港の灯", "--yes")
	for _, member := range swarm.Members {
		swarm.waitUntil("a member has applied the takedown", func() bool { return member.ReadStatus().AppliedTakedowns == bitmap.NewMask(0) })
	}
}
