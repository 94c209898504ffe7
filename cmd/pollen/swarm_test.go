package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/trace"
	"pollen/internal/testbed/audit"
)

func TestSmallSwarmCompletes(t *testing.T) {
	t.Parallel()
	for memberCount := 1; memberCount <= 3; memberCount++ {
		t.Run(fmt.Sprintf("members=%d", memberCount), func(t *testing.T) {
			t.Parallel()
			swarm := startTestSwarm(t, 6e6, memberCount)
			swarm.completeMembers(swarm.Members)
			if result := swarm.checkPromises(); result.CompleteCount != memberCount || (result.GivenCount > 0) != (memberCount > 1) {
				t.Errorf("actual %+v, expected %d completions, with trades if there is a partner", result, memberCount)
			}
		})
	}
}

func TestMemberCompletesAfterAllOthersLeft(t *testing.T) {
	t.Parallel()
	swarm := startTestSwarm(t, 2e6, 3)
	swarm.completeMembers(swarm.Members[:2])
	swarm.completeMembers(swarm.Members[2:])
	swarm.checkPromises()
}

func TestKilledMemberKeepsItsPieces(t *testing.T) {
	t.Parallel()
	swarm := startTestSwarm(t, 16e6, 2)
	swarm.startMembers(swarm.Members)
	killed := swarm.Members[0]
	swarm.waitUntil("a member holds pieces", func() bool { return killed.ReadStatus().Progress() > 0.1 })
	killed.Process.Kill()
	runCommand(t, exitFailure, "verify", killed.OutputDirectory)
	swarm.startMembers(swarm.Members[:1])
	swarm.waitForVersion(1)
	runCommand(t, exitSuccess, "verify", killed.OutputDirectory)
	swarm.checkPromises() // A piece that was held but not restored is a violation.
}

func TestInvitationOfAnotherOperatorFails(t *testing.T) {
	t.Parallel()
	swarm := startTestSwarm(t, 1e5, 1)
	member := swarm.Members[0]
	foreign := identitytest.NewAuthority(t).Invite(member.ID, swarm.Operator.Catalog().Coordinators)
	requireNoError(t, os.WriteFile(member.InvitationPath, []byte(foreign.Encode()), 0o600))
	swarm.startMembers(swarm.Members)
	swarm.waitUntil("the member exits", member.Process.HasExited)
	assertContains(t, fmt.Sprint(member.Process.Err()), "different operator")
}

func TestRevocationReachesRunningSwarm(t *testing.T) {
	t.Parallel()
	swarm := startTestSwarm(t, 16e6, 3)
	swarm.startMembers(swarm.Members)
	revoked := swarm.Members[0]
	swarm.waitUntil("the member is downloading", func() bool { return revoked.ReadStatus().Version == 1 })
	runCommand(t, exitSuccess, "revoke", swarm.Operator.Path, "1")
	swarm.waitUntil("the revoked member exits", revoked.Process.HasExited)
	assertContains(t, fmt.Sprint(revoked.Process.Err()), "revoked")

	fetchedCount := swarm.countFetchedPieces(revoked)
	requireNoError(t, os.RemoveAll(revoked.OutputDirectory))
	swarm.startMembers(swarm.Members[:1])
	swarm.waitUntil("its new device exits", revoked.Process.HasExited)
	if actual := swarm.countFetchedPieces(revoked) - fetchedCount; actual != 0 {
		t.Errorf("a new device of the revoked member fetched %d pieces, expected 0", actual)
	}
	swarm.Members = swarm.Members[1:]
	swarm.waitForVersion(1)
}

// swapKey is the same in the traces of both members of a swap.
type swapKey struct {
	lowerMember, higherMember identity.MemberID
	sequence                  uint64
}

func newSwapKey(member identity.MemberID, event trace.Event) swapKey {
	return swapKey{min(member, event.Partner), max(member, event.Partner), event.Sequence}
}

func TestCorrectionTransfersOnlyTheChange(t *testing.T) {
	t.Parallel()
	swarm := startTestSwarm(t, 6e6, 3)
	swarm.startMembers(swarm.Members)
	swarm.waitForVersion(1)
	swarm.Members[0].Process.Stop() // It learns of the correction after a restart.
	stopTime := time.Now().UnixNano()

	source, err := os.OpenRoot(swarm.sourceDirectory)
	requireNoError(t, err)
	defer source.Close()
	requireNoError(t, source.WriteFile("La Dernière Traversée/en.srt", []byte("corrected"), 0o644))
	requireNoError(t, source.WriteFile("Programme.txt", []byte("added"), 0o644))
	requireNoError(t, source.Rename("Night Ferry/film.mp4", "Night Ferry/film-final.mp4"))
	requireNoError(t, source.RemoveAll("Low Tide"))
	swarm.publishSource()
	swarm.startMembers(swarm.Members[:1])
	swarm.waitForVersion(2)

	isEarlier := map[swapKey]bool{} // A stall can leave such a swap open, and the pair settles it when it next meets.
	for _, member := range swarm.Members {
		requireNoError(t, trace.ReadDirectory(audit.MemberDirectory(swarm.TraceDirectory(), member.ID), func(event trace.Event) {
			if event.Time <= stopTime {
				isEarlier[newSwapKey(member.ID, event)] = true
			}
		}))
	}
	for _, member := range swarm.Members {
		const maxPieceCount = 33 // a tenth of the pack
		actual := 0
		requireNoError(t, trace.ReadDirectory(audit.MemberDirectory(swarm.TraceDirectory(), member.ID), func(event trace.Event) {
			isNewSwap := event.Kind == trace.PieceReceived && !isEarlier[newSwapKey(member.ID, event)]
			if isNewSwap || event.Kind == trace.PieceGranted && event.Time > stopTime {
				actual++
			}
		}))
		if actual > maxPieceCount {
			t.Errorf("member %d fetched %d pieces for the correction, expected at most %d", member.ID, actual, maxPieceCount)
		}
	}
	swarm.checkPromises()
}

// The saved catalog stays behind the store if the disk was full when a correction arrived.
func TestMemberRestartsWithACatalogOlderThanItsPack(t *testing.T) {
	t.Parallel()
	swarm := startTestSwarm(t, 1e6, 1)
	swarm.completeMembers(swarm.Members)
	discoveryPath := filepath.Join(swarm.Members[0].OutputDirectory, ".pollen", "mesh")
	olderState, err := os.ReadFile(discoveryPath)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(filepath.Join(swarm.sourceDirectory, "Programme.txt"), []byte("added"), 0o644))
	swarm.publishSource()
	swarm.startMembers(swarm.Members)
	swarm.waitForVersion(2)
	swarm.Members[0].Process.Stop()

	requireNoError(t, os.WriteFile(discoveryPath, olderState, 0o600))
	swarm.startMembers(swarm.Members)
	swarm.waitForVersion(2)
	swarm.checkPromises()
}

func TestMemberRepairsFilesWithoutInvitation(t *testing.T) {
	t.Parallel()
	swarm := startTestSwarm(t, 1e6, 1)
	swarm.completeMembers(swarm.Members)
	output := swarm.Members[0].OutputDirectory
	requireNoError(t, os.Remove(filepath.Join(output, "Low Tide", "en.srt")))
	requireNoError(t, os.Truncate(filepath.Join(output, "Night Ferry", "film.mp4"), 1000))
	assertContains(t, runCommand(t, exitFailure, "verify", output), "en.srt")

	process, err := swarm.Start("repair", "join", "--output", output, "--listen", "127.0.0.1:0", "--no-port-mapping", "--exit-on-complete")
	requireNoError(t, err)
	swarm.waitUntil("the member exits", process.HasExited)
	requireNoError(t, process.Err())
	requireNoError(t, os.Remove(filepath.Join(output, "Night Ferry", "film (edited).mp4"))) // the truncated file
	requireNoError(t, audit.CompareOutput(output, swarm.hashSource()))
}
