package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"pollen/internal/peer"
	"pollen/internal/peer/autostart"
	"pollen/internal/peer/ui"
	"pollen/internal/platform/page/pagetest"
	"pollen/internal/testbed/localswarm"
)

// enterInvitation pastes the invitation of the first member of swarm, and waits for the suggested location.
func enterInvitation(t *testing.T, browser *pagetest.Browser, swarm *testSwarm) (suggestion string) {
	t.Helper()
	return enterMembersInvitation(t, browser, swarm.Members[0])
}

func enterMembersInvitation(t *testing.T, browser *pagetest.Browser, member *localswarm.Member) (suggestion string) {
	t.Helper()
	invitation, err := os.ReadFile(member.InvitationPath)
	requireNoError(t, err)
	setInputValue(browser, "#invitation", string(invitation))
	browser.Click("#continue")
	browser.WaitForText("#free-space", "is free there")
	return pagetest.Evaluate[string](browser, `document.querySelector("#directory").value`)
}

// openMemberPage starts the page with a new profile.
func (s *testSwarm) openMemberPage() *pagetest.Browser {
	if testing.Short() {
		s.t.Skip("starts a browser")
	}
	home := s.t.TempDir()
	s.t.Setenv("HOME", home)
	s.t.Setenv("XDG_CONFIG_HOME", filepath.Join(home, ".config"))
	_, url := s.startPage("page")
	return pagetest.Open(s.t, url)
}

func startInLocation(browser *pagetest.Browser, directory string) {
	browser.Click("#start")
	browser.WaitUntil(fmt.Sprintf(`document.querySelector("#output")?.checkVisibility() && output.textContent.endsWith(%q)`, directory))
}

func TestInvitationOfAnotherOrganizerKeepsTheUnfinishedDownload(t *testing.T) {
	if !enterOwnProcess(t) {
		return
	}
	first, second := startTestSwarm(t, 16e6, 1), startTestSwarm(t, 2e6, 1)
	first.Server.Stop()
	requireNoError(t, first.StartServer(t.Context(), "--budget", "100kB/s"))
	browser := first.openMemberPage()
	firstOutput := enterInvitation(t, browser, first)
	startInLocation(browser, firstOutput)
	stateDirectory, err := ui.FindStateDirectory()
	requireNoError(t, err)
	expected := first.waitForStatus(stateDirectory, func(status peer.Status) bool { return status.HeldBytes > 500_000 }).HeldBytes

	first.waitUntil("start at login is on", autostart.IsEnabled)
	requireNoError(t, autostart.Disable())
	browser.WaitUntil(`!document.querySelector("#autostart").checked`)
	defer func() {
		if autostart.IsEnabled() {
			t.Error("a change of the invitation enabled start at login")
		}
	}()

	t.Log("the page suggests another location, and refuses the current one")
	browser.Click("#change")
	secondOutput := enterInvitation(t, browser, second)
	if secondOutput == firstOutput {
		t.Errorf("suggested location: actual %s, expected another", secondOutput)
	}
	setInputValue(browser, "#directory", firstOutput)
	browser.Click("#start")
	browser.WaitForText("#error", "another invitation is using that location")
	setInputValue(browser, "#directory", secondOutput)
	startInLocation(browser, secondOutput)
	browser.CheckAcrossReload(func() {
		browser.WaitForText("#state", "complete")
		browser.WaitUntil(`document.querySelector("#program-version").textContent && !document.querySelector("#autostart").checked`)
	})

	t.Log("the first invitation continues in its own location")
	browser.Click("#change")
	if actual := enterInvitation(t, browser, first); actual != firstOutput {
		t.Errorf("suggested location: actual %s, expected %s", actual, firstOutput)
	}
	first.Server.Stop()
	startInLocation(browser, firstOutput)
	if actual := first.waitForStatus(stateDirectory, func(status peer.Status) bool { return status.State == "downloading" }); actual.HeldBytes < expected {
		t.Errorf("held bytes: actual %d, expected at least %d", actual.HeldBytes, expected)
	}
}

func TestVerifyChecksTheNamedDirectoryWhileAMoveWaits(t *testing.T) {
	if !enterOwnProcess(t) {
		return
	}
	swarm := startTestSwarm(t, 1e6, 1)
	browser := swarm.openMemberPage()
	startInLocation(browser, enterInvitation(t, browser, swarm))
	browser.WaitForText("#state", "complete")
	target := t.TempDir()
	requireNoError(t, os.MkdirAll(filepath.Join(target, "Low Tide", "en.srt"), 0o700))
	browser.Click("#move")
	setInputValue(browser, "#directory", target)
	browser.Click("#start")
	browser.WaitForText("#outlook", "cannot be moved")
	assertContains(t, runCommand(t, exitFailure, "verify", target), "missing")
}

func TestStorageFaultAtAStartPausesAMemberThatHasPieces(t *testing.T) {
	t.Parallel()
	swarm, stateDirectory := startTestSwarm(t, 1e6, 1), t.TempDir()
	swarm.startMembers(swarm.Members, "--state", stateDirectory)
	swarm.waitForStatus(stateDirectory, peer.Status.IsComplete)
	swarm.Members[0].Process.Stop()
	obstacle := filepath.Join(swarm.Members[0].OutputDirectory, ".pollen", "partial-1")
	requireNoError(t, os.WriteFile(obstacle, nil, 0o600))
	swarm.startMembers(swarm.Members, "--state", stateDirectory)
	paused := swarm.waitForStatus(stateDirectory, func(status peer.Status) bool {
		requireNoError(t, swarm.Members[0].Process.Err())
		return status.State == "paused"
	})
	assertContains(t, paused.Cause, obstacle)
	requireNoError(t, os.Remove(obstacle))
	swarm.waitForStatus(stateDirectory, peer.Status.IsComplete)
}

func TestMoveContinuesWhenItsDeletedTargetIsChosenAgain(t *testing.T) {
	if !enterOwnProcess(t) {
		return
	}
	swarm := startTestSwarm(t, 1e6, 1)
	browser := swarm.openMemberPage()
	startInLocation(browser, enterInvitation(t, browser, swarm))
	browser.WaitForText("#state", "complete")
	target := t.TempDir()
	requireNoError(t, os.MkdirAll(filepath.Join(target, "Low Tide", "en.srt"), 0o700))
	chooseTarget := func() {
		browser.Click("#move")
		setInputValue(browser, "#directory", target)
		browser.Click("#start")
	}
	chooseTarget()
	browser.WaitForText("#outlook", "cannot be moved")
	requireNoError(t, os.Rename(target, filepath.Join(t.TempDir(), "deleted")))
	requireNoError(t, os.Mkdir(target, 0o700))
	chooseTarget()
	browser.WaitForText("#state", "complete")
}
