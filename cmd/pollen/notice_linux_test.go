package main

import (
	"os"
	"path/filepath"
	"testing"

	"pollen/internal/operator"
	"pollen/internal/peer/autostart"
)

func TestPageFollowsTheOperatorsNotice(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a browser")
	}
	if !enterOwnProcess(t) {
		return
	}
	swarm := startTestSwarm(t, 1e6, 1)
	configPath := filepath.Join(swarm.Operator.Path, operator.ConfigFileName)
	original, err := os.ReadFile(configPath)
	requireNoError(t, err)
	applySettings := func(settings string) {
		requireNoError(t, os.WriteFile(configPath, append([]byte(settings+"\n"), original...), 0o644))
		runCommand(t, exitSuccess, "apply", swarm.Operator.Path)
	}
	applySettings(`message = "<b>Welcome</b>"
support = "help@example.org"
min_client_version = "1.10.0"
client_download_url = "https://example.org/pollen"`)
	t.Setenv(versionVariable, "1.9.0")
	browser := swarm.pasteInvitation(swarm.Members[0])
	browser.WaitForText("#free-space", "is free there")
	browser.Click("#start")
	browser.WaitForText("#organizer-message", "<b>Welcome</b>")
	browser.WaitForText("#support", "help@example.org")
	browser.WaitForText("#upgrade", "1.10.0 or later from https://example.org/pollen")
	browser.WaitForText("#state", "aused")
	swarm.waitForDashboard("/api/summary", `"cause_counts":{"outdated program":1}`)

	applySettings("")
	browser.WaitForText("#state", "omplete")
	if !autostart.IsEnabled() {
		t.Error("start at login is off by default")
	}
	applySettings("release_end = 2020-01-01T00:00:00Z")
	browser.WaitUntil(`!document.querySelector("#release-end").hidden`)
	swarm.waitUntil("start at login is off", func() bool { return !autostart.IsEnabled() })
}
