package main

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"pollen/internal/operator"
	"pollen/internal/server/dashboard"
	"pollen/internal/testbed/freeport"
)

func TestAnyCoordinatorShowsTheDashboardAndSendsAlerts(t *testing.T) {
	t.Parallel()
	s := newRemoteSwarm(t)
	addresses, err := freeport.FindLoopbackAddresses(2)
	requireNoError(t, err)
	current := s.Operator.Catalog()
	settings := fmt.Sprintf("budget = '400MB/s'\ncoordinators = [%q, %q]\norigins = [{name = 'a', address = %q, share = 1.0}]\n", current.Coordinators[0], addresses[0], current.Origins[0].Address)
	requireNoError(t, os.WriteFile(filepath.Join(s.Operator.Path, operator.ConfigFileName), []byte(settings), 0o644))
	runCommand(t, exitSuccess, "apply", s.Operator.Path)
	var lastMessage atomic.Value
	lastMessage.Store("")
	webhook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		lastMessage.Store(string(body))
	}))
	defer webhook.Close()
	first := s.newRemoteServer("a", "serve", "--dashboard", "off")
	second := s.newRemoteServer("b", "coordinator", "--index", "1", "--dashboard", addresses[1], "--alert-webhook", webhook.URL)
	second.start()
	first.start()
	first.applyUntilSaved()
	s.startMembers(s.Members)
	var summary dashboard.Summary
	waitForSummary := func(description string, state dashboard.ServerState) {
		s.waitUntil(description, func() bool {
			return requestJSON(t, http.MethodGet, "http://"+addresses[1]+"/api/summary", "", &summary) && summary.CompletedCount == len(s.Members) &&
				slices.ContainsFunc(summary.Servers, func(server dashboard.ServerSummary) bool { return server.Role == "origin" && server.State == state })
		})
	}
	waitForSummary("the second coordinator counts every member", dashboard.ServerReady)
	if len(summary.Servers) != 3 || summary.Servers[0].Address != addresses[0] || summary.BudgetRate != 400e6 {
		t.Errorf("actual servers %+v and budget %d, expected three with %s first, and 400 MB/s", summary.Servers, summary.BudgetRate, addresses[0])
	}
	first.Kill()
	waitForSummary("it keeps them without the first server", dashboard.ServerDown)
	s.waitUntil("the webhook gets the alert", func() bool {
		message, _ := lastMessage.Load().(string)
		return strings.Contains(message, current.Origins[0].Address)
	})
}

// applyUntilSaved gives a new server the log.
func (r *remoteServer) applyUntilSaved() {
	r.swarm.t.Helper()
	r.swarm.waitUntil("the server has saved the log", func() bool {
		runCommand(r.swarm.t, exitSuccess, "apply", r.swarm.Operator.Path)
		return r.hasSavedLog(r.swarm.Operator.Path)
	})
}
