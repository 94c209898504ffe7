package main

import (
	"context"
	"encoding/json"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"pollen/internal/peer"
	"pollen/internal/protocol/trace"
	"pollen/internal/testbed/audit"
	"pollen/internal/testbed/demo"
	"pollen/internal/testbed/localswarm"
)

// testTimeout only detects a hang; it is far above any expected duration.
const testTimeout = 2 * time.Minute

const testBudget = "4MB/s"

// testSwarm is a served pack and its members, all real processes on loopback.
type testSwarm struct {
	*localswarm.Swarm
	t               *testing.T
	sourceDirectory string
}

func startTestSwarm(t *testing.T, packSize, memberCount int) *testSwarm {
	t.Helper()
	s := createTestSwarm(t, packSize, memberCount)
	requireNoError(t, s.StartServer(t.Context()))
	return s
}

// createTestSwarm publishes a pack and invites the members, but starts no process.
func createTestSwarm(t *testing.T, packSize, memberCount int) *testSwarm {
	t.Helper()
	executable, err := os.Executable()
	requireNoError(t, err)
	s := &testSwarm{t: t, sourceDirectory: t.TempDir()}
	s.Swarm, err = localswarm.New(executable, t.TempDir(), testBudget)
	requireNoError(t, err)
	t.Cleanup(s.Close)
	requireNoError(t, demo.WriteSample(s.sourceDirectory, packSize))
	s.publishSource()
	_, err = s.AddMembers(memberCount)
	requireNoError(t, err)
	return s
}

func (s *testSwarm) publishSource() {
	s.t.Helper()
	runCommand(s.t, exitSuccess, "publish", s.Operator.Path, s.sourceDirectory, "--outside-embargo", "*")
}

func expectCommandOutput(t *testing.T, exitCode int, expected string, arguments ...string) {
	t.Helper()
	if actual := runCommand(t, exitCode, arguments...); !strings.Contains(actual, expected) {
		t.Errorf("pollen %q: actual output %q, expected it to contain %q", arguments, actual, expected)
	}
}

func (s *testSwarm) startMembers(members []*localswarm.Member, flags ...string) {
	s.t.Helper()
	for _, member := range members {
		requireNoError(s.t, s.Join(member, flags...))
	}
}

func (s *testSwarm) waitForStatus(stateDirectory string, condition func(peer.Status) bool) (status peer.Status) {
	s.t.Helper()
	s.waitUntil("the status has the expected value", func() bool {
		status, _ = peer.ReadStatus(stateDirectory)
		return condition(status)
	})
	return status
}

func (s *testSwarm) waitUntil(description string, condition func() bool) {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), testTimeout)
	defer cancel()
	if err := localswarm.WaitUntil(ctx, func() (bool, error) { return condition(), s.Server.Err() }); err != nil {
		for _, member := range s.Members {
			if member.Process != nil {
				s.t.Logf("member %d: %+v\n%s", member.ID, member.ReadStatus(), member.Process.ReadLogTail())
			}
		}
		s.t.Fatalf("wait until %s: %v\nserver: %s", description, err, s.Server.ReadLogTail())
	}
}

// completeMembers runs members until they exit, and checks their outputs.
func (s *testSwarm) completeMembers(members []*localswarm.Member) {
	s.t.Helper()
	s.startMembers(members, "--exit-on-complete")
	for _, member := range members {
		s.waitUntil("every member exits", member.Process.HasExited)
		requireNoError(s.t, member.Process.Err())
		requireNoError(s.t, audit.CompareOutput(member.OutputDirectory, s.hashSource()))
	}
}

// waitForVersion waits until every member reports version complete, and checks
// that the report is true.
func (s *testSwarm) waitForVersion(version uint64) {
	s.t.Helper()
	for _, member := range s.Members {
		s.waitUntil("every member is complete", func() bool {
			requireNoError(s.t, member.Process.Err())
			status := member.ReadStatus()
			return status.IsComplete() && status.Version == version
		})
		requireNoError(s.t, audit.CompareOutput(member.OutputDirectory, s.hashSource()))
	}
}

func (s *testSwarm) hashSource() []audit.File {
	s.t.Helper()
	files, err := audit.HashDirectory(s.sourceDirectory)
	requireNoError(s.t, err)
	return files
}

// countFetchedPieces returns the pieces that member has received from anybody.
func (s *testSwarm) countFetchedPieces(member *localswarm.Member) int {
	s.t.Helper()
	return s.countEvents(member, trace.PieceReceived, trace.PieceGranted)
}

func (s *testSwarm) countEvents(member *localswarm.Member, kinds ...trace.Kind) (count int) {
	s.t.Helper()
	requireNoError(s.t, trace.ReadDirectory(audit.MemberDirectory(s.TraceDirectory(), member.ID), func(event trace.Event) {
		if slices.Contains(kinds, event.Kind) {
			count++
		}
	}))
	return count
}

// checkPromises stops the swarm and audits its traces.
func (s *testSwarm) checkPromises() audit.Result {
	s.t.Helper()
	requireNoError(s.t, s.Server.Err())
	s.Close()
	result, err := s.Audit(s.hashSource())
	if err != nil || result.ViolationCount() > 0 || result.EventCount == 0 {
		s.t.Errorf("audit: actual %+v, %v, expected events and no violation", result, err)
	}
	return result
}

func (s *testSwarm) publishNamedPack(name, sourceDirectory string, flags ...string) {
	s.t.Helper()
	runCommand(s.t, exitSuccess, append([]string{"publish", s.Operator.Path, sourceDirectory, "--pack", name, "--yes"}, flags...)...)
}

// requestJSON decodes the response into result, and reports whether it could.
func requestJSON(t *testing.T, method, url, token string, result any) bool {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader("{}"))
	requireNoError(t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return json.NewDecoder(response.Body).Decode(result) == nil
}
