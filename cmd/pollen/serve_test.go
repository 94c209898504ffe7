package main

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// fetchDashboard returns the body at path on the server's latest dashboard, or "" if it does not answer.
func (s *testSwarm) fetchDashboard(path, password string) string {
	addresses := regexp.MustCompile(`url=http://(\S+)/`).FindAllStringSubmatch(s.Server.ReadLog(), -1)
	if len(addresses) == 0 {
		return ""
	}
	response, err := http.Get("http://operator:" + password + "@" + addresses[len(addresses)-1][1] + path)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	requireNoError(s.t, err)
	return string(body)
}

func TestDashboardKeepsCompletionsAcrossRestart(t *testing.T) {
	t.Parallel()
	s := startTestSwarm(t, 1<<20, 3)
	s.completeMembers(s.Members[:2])
	s.waitUntil("the dashboard counts the members that exited", func() bool {
		return strings.Contains(s.fetchDashboard("/metrics", ""), `pollen_members{status="complete"} 2`)
	})
	s.Server.Stop()

	const password = "correct-horse-battery"
	passwordPath := filepath.Join(t.TempDir(), "password")
	requireNoError(t, os.WriteFile(passwordPath, []byte("\ufeff"+password+"\r\n"), 0o600))
	requireNoError(t, s.StartServer(t.Context(), "--dashboard-password-file", passwordPath))
	s.waitUntil("the dashboard is ready", func() bool { return s.fetchDashboard("/readyz", "") == "ok\n" })
	assertContains(t, s.fetchDashboard("/members.csv", ""), "password is missing or wrong")
	assertContains(t, s.fetchDashboard("/members.csv", password), "\n2,,complete,")
	assertContains(t, s.fetchDashboard("/members.csv", password), "\n3,,not joined,")
}

// Otherwise a later "serve" would count the members that it has never seen as late.
func TestSeparateCoordinatorCountsAsTheFirstServer(t *testing.T) {
	t.Parallel()
	s := createTestSwarm(t, 1<<20, 1)
	coordinator, err := s.Start("coordinator", "coordinator", s.Operator.Path, "--state", t.TempDir())
	requireNoError(t, err)
	s.Server = coordinator
	s.waitUntil("the coordinator listens", func() bool { return strings.Contains(coordinator.ReadLog(), "coordinator listening") })
	if coordinator.Stop(); s.Operator.ClaimFirstStart(s.Operator.Catalog().Coordinators[0]) {
		t.Error("ClaimFirstStart is true, although members may have joined")
	}
}

func TestServersRefuseInvalidFlags(t *testing.T) {
	t.Parallel()
	s := startTestSwarm(t, 1<<20, 1)
	for _, role := range []string{"origin", "coordinator"} {
		assertContains(t, runCommand(t, exitFailure, role, s.Operator.Path), "another Pollen process")
	}
	s.Server.Stop()
	assertContains(t, runCommand(t, exitFailure, "serve", s.Operator.Path, "--listen", "127.0.0.1:http"), "expected 1 to 65534")
	assertContains(t, runCommand(t, exitFailure, "serve", s.Operator.Path, "--dashboard", ":0"), "needs --dashboard-password-file")
	assertContains(t, runCommand(t, exitFailure, "serve", s.Operator.Path, "--dashboard-password-file", os.DevNull), "expected at least 12")
	assertContains(t, runCommand(t, exitFailure, "serve", s.Operator.Path, "--dashboard", "7480"), "or HOST:PORT")
	assertContains(t, runCommand(t, exitFailure, "coordinator", s.Operator.Path, "--index", "1"), "numbered 0 to 0")
	assertContains(t, runCommand(t, exitFailure, "coordinator", s.Operator.Path, "--matching", "best"), "expected grouped or random")
}

func TestDashboardCountsACorrectionCompletedJustBeforeExit(t *testing.T) {
	t.Parallel()
	s := startTestSwarm(t, 1<<20, 1)
	for version := 1; version <= 3; version++ {
		s.waitUntil("the server has the version", func() bool {
			return strings.Contains(s.fetchDashboard("/api/summary", ""), fmt.Sprintf(`"version":%d`, version))
		})
		s.completeMembers(s.Members)
		s.waitUntil("the dashboard counts the completion", func() bool { return strings.Contains(s.fetchDashboard("/members.csv", ""), "\n1,,complete,") })
		requireNoError(t, os.WriteFile(filepath.Join(s.sourceDirectory, "subtitles.srt"), fmt.Append(nil, version), 0o644))
		s.publishSource()
	}
}
