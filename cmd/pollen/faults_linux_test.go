package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"pollen/internal/operator"
	"pollen/internal/protocol/trace"
	"pollen/internal/testbed/audit"
	"pollen/internal/testbed/localswarm"
)

// startTradingPair returns once first has received data from second. Their upload
// limit keeps swaps in flight from then on.
func startTradingPair(t *testing.T) (swarm *testSwarm, first, second *localswarm.Member) {
	t.Helper()
	swarm = startTestSwarm(t, 6e6, 2)
	first, second = swarm.Members[0], swarm.Members[1]
	swarm.applyBudget("200kB/s") // At the full budget, the origin could complete both before they meet.
	swarm.startMembers(swarm.Members, "--upload-limit", "200kB/s")
	swarm.waitUntil("the members trade", func() bool { return first.ReadStatus().ReceivedBytes > 0 })
	swarm.applyBudget(testBudget)
	hasOpenSwaps := func(member *localswarm.Member) bool {
		return swarm.countEvents(member, trace.SwapAgreed)-swarm.countEvents(member, trace.PieceReceived) >= 3
	}
	swarm.waitUntil("both have 3 open swaps, or one can agree to no more", func() bool {
		return hasOpenSwaps(first) && hasOpenSwaps(second) || first.ReadStatus().IsComplete() || second.ReadStatus().IsComplete()
	})
	return swarm, first, second
}

func (s *testSwarm) applyBudget(budget string) {
	s.t.Helper()
	path := filepath.Join(s.Operator.Path, operator.ConfigFileName)
	text, err := os.ReadFile(path)
	requireNoError(s.t, err)
	requireNoError(s.t, os.WriteFile(path, regexp.MustCompile(`(?m)^budget = .*$`).ReplaceAll(text, []byte("budget = '"+budget+"'")), 0o644))
	runCommand(s.t, exitSuccess, "apply", s.Operator.Path)
}

func TestMemberCompletesWhileItsOnlyPartnerIsSuspended(t *testing.T) {
	t.Parallel()
	swarm, running, suspended := startTradingPair(t)
	requireNoError(t, suspended.Process.SendSignal(syscall.SIGSTOP))
	swarm.waitUntil("the running member is complete", func() bool { return running.ReadStatus().IsComplete() })
	requireNoError(t, audit.CompareOutput(running.OutputDirectory, swarm.hashSource()))
	requireNoError(t, suspended.Process.SendSignal(syscall.SIGCONT))
	swarm.waitForVersion(1)
	swarm.checkPromises()
}

func TestStatusNamesTheCauseOfAWait(t *testing.T) {
	t.Parallel()
	swarm := startTestSwarm(t, 6e6, 1)
	member := swarm.Members[0]
	swarm.Server.Stop()
	swarm.startMembers(swarm.Members)
	swarm.waitUntil("the cause is the coordinator", func() bool { return strings.Contains(member.ReadStatus().Cause, "coordinator") })

	requireNoError(t, swarm.StartServer(t.Context(), "--budget", "200kB/s"))
	swarm.waitUntil("the member holds a piece", func() bool { return member.ReadStatus().HeldBytes > 0 })
	swarm.Server.Stop()
	swarm.waitUntil("the cause is the lack of partners", func() bool { return strings.Contains(member.ReadStatus().Cause, "partners") })

	requireNoError(t, swarm.StartServer(t.Context()))
	swarm.waitForVersion(1)
}

func TestDecomposedAndLongNamesArriveUnchanged(t *testing.T) {
	t.Parallel()
	swarm := startTestSwarm(t, 1e5, 1)
	member := swarm.Members[0]
	member.OutputDirectory = filepath.Join(member.OutputDirectory, strings.Repeat("nested/", 20))
	names := []string{"Ame\u0301lie.srt", strings.Repeat("n", 255), strings.Repeat("directory/", 30) + "file"}
	for _, name := range names {
		path := filepath.Join(swarm.sourceDirectory, name)
		requireNoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
		requireNoError(t, os.WriteFile(path, []byte(name), 0o644))
	}
	expected := swarm.hashSource()
	swarm.publishSource()
	swarm.startMembers(swarm.Members)
	swarm.waitForVersion(2)
	requireNoError(t, audit.CompareOutput(swarm.sourceDirectory, expected))
}
