package main

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pollen/internal/operator"
	"pollen/internal/peer"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/trace"
	"pollen/internal/server/dashboard"
	"pollen/internal/testbed/audit"
	"pollen/internal/testbed/localswarm"
	"pollen/internal/testbed/namespacetest"
)

// Properties of the archive that testdata/0.1.0/README.md describes.
const (
	storedPieceSize   = 4096
	storedPieceCount  = 231
	storedHeldCount   = 140
	storedEgressBytes = 945_236 // of the last server process alone
	// Member 1 awaits storedOpenPiece from member 2 in swap storedOpenSwap.
	storedOpenSwap, storedOpenPiece = 37, 103
)

// extractStoredRelease makes the archive's contents the working directory, and
// returns them as a swarm in which nothing runs.
func extractStoredRelease(t *testing.T, release string) *testSwarm {
	t.Helper()
	directory := t.TempDir()
	if output, err := exec.Command("tar", "-xzf", filepath.Join("testdata", release, "release.tar.gz"), "-C", directory).CombinedOutput(); err != nil {
		t.Fatalf("extract the archive: %v: %s", err, output)
	}
	executable, err := os.Executable()
	requireNoError(t, err)
	t.Chdir(directory)
	s := &testSwarm{t: t, sourceDirectory: "source"}
	s.Swarm, err = localswarm.New(executable, t.TempDir(), "")
	requireNoError(t, err)
	t.Cleanup(s.Close)
	s.Server = new(localswarm.Process) // not started, so waitUntil finds no failure in it
	s.Operator, err = operator.Open("operator")
	requireNoError(t, err)
	for id := identity.MemberID(1); id <= 5; id++ {
		output := filepath.Join(directory, fmt.Sprint("member-", id))
		s.Members = append(s.Members, &localswarm.Member{ID: id, InvitationPath: output + ".invitation", OutputDirectory: output})
	}
	return s
}

// enterNamespace is needed because the stored addresses have fixed ports.
func enterNamespace(t *testing.T) bool {
	return enterOwnProcess(t) && namespacetest.Enter(t)
}

func TestUpgradeKeepsTheTotalOfAReleaseOfVersion0_2(t *testing.T) {
	const spentBytes, maxPackEgressBytes = 873298, 1_300_000 // The pack has 1 MB.
	if !enterNamespace(t) {
		return
	}
	swarm := extractStoredRelease(t, "0.2.0")
	// The former server has stopped during this boot. An older count may be that of a restored image.
	requireNoError(t, os.Chtimes("operator/state/origin/0/egress", time.Time{}, time.Now()))
	requireNoError(t, swarm.StartServer(t.Context(), "--dashboard", defaultDashboardAddress))
	var summary dashboard.Summary
	readSummary := func() bool {
		return requestJSON(t, http.MethodGet, "http://"+defaultDashboardAddress+"/api/summary", "", &summary)
	}
	swarm.waitUntil("the dashboard answers", readSummary)
	if summary.EgressBytes < spentBytes || summary.EgressLimit != 3e6 || summary.StatusCounts[dashboard.StatusRevoked] != 1 {
		t.Errorf("actual %+v, expected at least %d of 3,000,000 bytes spent and one revoked member", summary, spentBytes)
	}
	swarm.Members = swarm.Members[:1]
	swarm.startMembers(swarm.Members)
	swarm.waitForVersion(1)
	swarm.waitUntil("the dashboard has counted the pack", func() bool { return readSummary() && summary.CompletedCount == 1 && summary.EgressBytes > 1e6 })
	if summary.EgressBytes > maxPackEgressBytes {
		t.Errorf("egress is %d bytes, expected at most %d because member 1 kept its pieces", summary.EgressBytes, maxPackEgressBytes)
	}
}

func TestUpgradeContinuesAReleaseOfVersion0_1(t *testing.T) {
	if !enterNamespace(t) {
		return
	}
	swarm := extractStoredRelease(t, "0.1.0")
	halfway, pageMember, outdated, revoked, unused := swarm.Members[0], swarm.Members[1], swarm.Members[2], swarm.Members[3], swarm.Members[4]

	t.Log("with no server up, the members have their pieces and the page has its settings")
	requireNoError(t, swarm.Join(halfway))
	const minHeldBytes = (storedHeldCount-1)*storedPieceSize + 1 // The last piece is short.
	swarm.waitUntil("member 1 has its pieces", func() bool { return halfway.ReadStatus().State == "downloading" })
	halfway.Process.Stop()
	if actual := halfway.ReadStatus().HeldBytes; actual < minHeldBytes {
		t.Errorf("member 1 holds %d bytes, expected at least %d", actual, minHeldBytes)
	}
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	requireNoError(t, os.Rename("profile", filepath.Join(os.Getenv("XDG_CONFIG_HOME"), "pollen")))
	_, pageURL := swarm.startPage("page")
	pageURL, token, _ := strings.Cut(pageURL, "#")
	var page struct {
		Peer     peer.Status
		Settings map[string]any
	}
	readPage := func() bool { return requestJSON(t, http.MethodPost, pageURL+"api/status", token, &page) }
	swarm.waitUntil("member 2 has its pieces", func() bool { return readPage() && page.Peer.HeldBytes >= minHeldBytes })
	if actual := page.Settings["upload_limit"]; actual != 62500.0 || page.Peer.Member != pageMember.ID {
		t.Errorf("the page has member %d and upload_limit %v, expected 2 and 62500", page.Peer.Member, actual)
	}

	t.Log("the operator has the member list, the revocation and the pack")
	invitations, err := os.ReadFile("invitations.csv")
	requireNoError(t, err)
	output := runCommand(t, exitSuccess, "invite", "operator", "members.csv")
	assertContains(t, output, "0 new and 4 existing members; left out 1 revoked")
	for row := range strings.Lines(string(invitations)) {
		if !strings.HasPrefix(row, "revoked@") {
			assertContains(t, output, row)
		}
	}
	assertContains(t, runCommand(t, exitSuccess, "status", "operator"), "version 2: 11 files")

	t.Log("the server has its delivery log and the dashboard its state")
	const dashboardURL = "http://" + defaultDashboardAddress
	// At the full budget, the origin could complete one member before it meets the other.
	requireNoError(t, swarm.StartServer(t.Context(), "--dashboard", defaultDashboardAddress, "--budget", "20kB/s"))
	assertContains(t, swarm.Server.ReadLogTail(), "unassigned_pieces=0")
	var summary dashboard.Summary
	swarm.waitUntil("the dashboard answers", func() bool { return requestJSON(t, http.MethodGet, dashboardURL+"/api/summary", "", &summary) })
	if summary.StatusCounts[dashboard.StatusNotJoined] > 2 || summary.EgressBytes < storedEgressBytes || summary.Alert != "" {
		t.Errorf("actual %+v, expected 3 joined members, at least %d bytes of egress and no alert", summary, storedEgressBytes)
	}

	t.Log("the pair resumes its open swaps and fetches only what it lacks")
	requireNoError(t, swarm.Join(halfway))
	swarm.waitUntil("the pair has swapped a piece", func() bool { return swarm.countTradedVersions(halfway) > 0 })
	swarm.Server.Stop()
	requireNoError(t, swarm.StartServer(t.Context()))
	swarm.Members = []*localswarm.Member{halfway}
	swarm.waitForVersion(2)
	swarm.checkResumedDownload(halfway)
	swarm.waitUntil("member 2 is complete", func() bool { return readPage() && page.Peer.IsComplete() })
	requireNoError(t, audit.CompareOutput(pageMember.OutputDirectory, swarm.hashSource()))

	t.Log("the revoked invitation is refused; the unused one and every download get a correction")
	requireNoError(t, swarm.Join(revoked))
	swarm.waitUntil("the revoked member exits", revoked.Process.HasExited)
	assertContains(t, fmt.Sprint(revoked.Process.Err()), "revoked")
	assertContains(t, runCommand(t, exitSuccess, "publish", "operator", "source"), "No file changed")
	requireNoError(t, os.WriteFile("source/subtitle9.srt", []byte("added"), 0o644))
	swarm.publishSource()
	swarm.Members = append(swarm.Members, outdated, unused)
	swarm.startMembers(swarm.Members[1:])
	swarm.waitForVersion(3)
}

// checkResumedDownload checks the trace of member 1 against its stored record and ledger.
func (s *testSwarm) checkResumedDownload(member *localswarm.Member) {
	s.t.Helper()
	var firstSwap trace.Event
	fetchedPieces := map[uint64]bool{}
	requireNoError(s.t, trace.ReadDirectory(audit.MemberDirectory(s.TraceDirectory(), member.ID), func(event trace.Event) {
		if event.Kind == trace.PieceReceived && firstSwap.Kind == 0 {
			firstSwap = event
		}
		if event.Kind == trace.PieceReceived || event.Kind == trace.PieceGranted {
			fetchedPieces[event.Piece] = true
		}
	}))
	if firstSwap.Sequence != storedOpenSwap || firstSwap.Piece != storedOpenPiece {
		s.t.Errorf("first swap received: actual %+v, expected piece %d in swap %d", firstSwap, storedOpenPiece, storedOpenSwap)
	}
	if actual, expected := len(fetchedPieces), storedPieceCount-storedHeldCount; actual != expected {
		s.t.Errorf("member %d fetched %d distinct pieces, expected %d", member.ID, actual, expected)
	}
}
