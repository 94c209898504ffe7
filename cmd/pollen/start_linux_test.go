package main

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	"pollen/internal/peer/autostart"
	"pollen/internal/platform/page/pagetest"
	"pollen/internal/platform/wait/waittest"
	"pollen/internal/testbed/audit"
	"pollen/internal/testbed/localswarm"
)

// startPage runs "pollen start" and returns the address of its page.
func (s *testSwarm) startPage(name string) (process *localswarm.Process, url string) {
	s.t.Helper()
	process, err := s.Start(name, "start", "--no-browser", "--no-port-mapping", "--listen", "127.0.0.1:0")
	requireNoError(s.t, err)
	pattern := regexp.MustCompile(`http://\S+#\S+`)
	s.waitUntil("the page's address is printed", func() bool {
		requireNoError(s.t, process.Err())
		url = pattern.FindString(process.ReadLogTail())
		return url != ""
	})
	return process, url
}

func setInputValue(browser *pagetest.Browser, selector, value string) {
	pagetest.Evaluate[string](browser, fmt.Sprintf("document.querySelector(%q).value = %q", selector, value))
}

// deleteLargestFile deletes one finished file of outputDirectory, if there is any.
func deleteLargestFile(t *testing.T, outputDirectory string) {
	largestPath, largestSize := "", int64(0)
	requireNoError(t, filepath.Walk(outputDirectory, func(path string, info fs.FileInfo, err error) error {
		if filepath.Base(path) == ".pollen" {
			return filepath.SkipDir
		}
		if err == nil && info.Mode().IsRegular() && info.Size() > largestSize {
			largestPath, largestSize = path, info.Size()
		}
		return err
	}))
	if largestPath != "" {
		requireNoError(t, os.Remove(largestPath))
	}
}

func TestMemberPage(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a browser")
	}
	if !enterOwnProcess(t) {
		return
	}
	home := t.TempDir()
	t.Setenv("HOME", home)
	t.Setenv("XDG_CONFIG_HOME", filepath.Join(home, ".config"))
	drive := filepath.Join(home, "<b>Drive")
	requireNoError(t, os.Mkdir(drive, 0o755))
	swarm := startTestSwarm(t, 24e6, 4)
	invitation, err := os.ReadFile(swarm.Members[0].InvitationPath)
	requireNoError(t, err)
	process, url := swarm.startPage("first")
	browser := pagetest.Open(t, url)

	t.Log("an incomplete invitation is explained; a whole one shows the cost")
	browser.TypeText("#invitation", string(invitation[:40]))
	browser.Click("#continue")
	browser.WaitForText("#error", "incomplete or mistyped")
	browser.CheckLayouts("member-invitation")
	setInputValue(browser, "#invitation", string(invitation[40:]))
	browser.Click("#continue")
	browser.WaitForText("#error", `starts with "pollen1"`)
	setInputValue(browser, "#invitation", string(invitation))
	browser.Click("#continue")
	browser.WaitForText("#cost-disk", "24.6 MB")
	browser.WaitForText("#free-space", "is free there")
	browser.CheckLayouts("member-setup")

	t.Log("the member chooses a directory and joins")
	browser.Click("#browse")
	browser.Click(`#chooser-links [value$="Drive"]`)
	browser.WaitForText("#chooser-path", drive)
	browser.Click("#choose")
	swarm.startMembers(swarm.Members[1:], "--upload-limit", "12Mbit/s")
	browser.Click("#start")
	browser.WaitUntil(`document.querySelector("#bar")?.value > 0.3`)
	browser.WaitForText("#outlook", "On time")
	browser.WaitForText("#library", "Low Tide") // Nothing is on the drive before the file table has arrived.
	signalSources := func(signal os.Signal) {
		requireNoError(t, swarm.Server.SendSignal(signal))
		for _, partner := range swarm.Members[1:] {
			requireNoError(t, partner.Process.SendSignal(signal))
		}
	}

	t.Log("a drive that is unplugged while pieces arrive pauses the download until it is back")
	requireNoError(t, os.Rename(drive, drive+".unplugged"))
	signalSources(syscall.SIGSTOP) // The download must outlast the steps up to its pause, also with a slow browser.
	browser.WaitForText("#state", "paused")
	browser.CheckLayouts("member-unplugged")
	deleteLargestFile(t, filepath.Join(drive+".unplugged", "Pollen files")) // However far the download has come, it then lacks pieces that nobody sends.
	requireNoError(t, os.Rename(drive+".unplugged", drive))
	browser.WaitForText("#state", "downloading")
	browser.CheckLayouts("member-progress")
	if !autostart.IsEnabled() {
		t.Error("start at login was selected but is not enabled")
	}

	t.Log("a second start finds the first; quit ends it")
	browser.Click("#pause")
	browser.WaitForText("#state", "paused")
	signalSources(syscall.SIGCONT)
	browser.Click("#port-search")
	browser.Click("#donation")
	browser.TypeText("#hours", "invalid")
	browser.TypeText("#limit", "40,5")
	browser.Click("#apply")
	browser.WaitForText("#limit-saved", "40.5 Mbit/s")
	setInputValue(browser, "#hours", "12am to 11:59pm")
	browser.Click("#apply-hours")
	browser.WaitForText("#hours-saved", "00:00-23:59")
	if _, actual := swarm.startPage("second"); actual != url {
		t.Errorf("second start: actual %s, expected %s", actual, url)
	}
	browser.Click("#quit")
	browser.WaitUntil(`!document.querySelector("#stopped-view").hidden`)
	swarm.waitUntil("the program exits", process.HasExited)
	requireNoError(t, process.Err())

	t.Log("a restart needs no invitation, waits for the drive and keeps the settings")
	requireNoError(t, os.Rename(drive, drive+".unplugged"))
	_, url = swarm.startPage("third")
	browser = pagetest.Open(t, url)
	browser.WaitForText("#outlook", "connect its drive")
	requireNoError(t, os.Rename(drive+".unplugged", drive))
	browser.WaitForText("#outlook", "Choose Resume")
	browser.WaitUntil(`document.querySelector("#limit").value === "40.5" && !document.querySelector("#port-search").checked && !document.querySelector("#donation").checked`)
	browser.Click("#pause")
	browser.WaitForText("#state", "complete")
	browser.WaitForText("#finished", "60 of 60")
	browser.WaitUntil(`document.querySelectorAll("#library .tag.good").length === 4`)
	browser.CheckLayouts("member-complete")
	requireNoError(t, audit.CompareOutput(filepath.Join(drive, "Pollen files"), swarm.hashSource()))

	t.Log("the member changes the location; with the server down, only a move can fill it")
	swarm.Server.Stop()
	moved, renamed := filepath.Join(home, "Moved"), filepath.Join(home, "Renamed")
	browser.Click("#move")
	setInputValue(browser, "#directory", "~/Moved")
	browser.CheckLayouts("member-location")
	browser.Click("#start")
	waitForAllFiles := func(directory string) {
		browser.WaitUntil(fmt.Sprintf(`document.querySelector("#output")?.checkVisibility() && output.textContent.endsWith(%q)`, directory))
		browser.WaitForText("#finished", "60 of 60")
		requireNoError(t, audit.CompareOutput(directory, swarm.hashSource()))
	}
	// The state is "complete" only once a server has confirmed the version.
	confirmCompletion := func() {
		requireNoError(t, swarm.StartServer(t.Context(), "--budget", "20MB/s"))
		browser.WaitForText("#state", "complete")
	}
	waitForAllFiles(moved)
	confirmCompletion()

	t.Log("the member renames the directory and finds it again, by one of its subdirectories")
	swarm.Server.Stop()
	requireNoError(t, os.Rename(moved, renamed))
	browser.Click("#locate")
	browser.Click("#browse")
	browser.Click(`#chooser-links [value$="Renamed"]`)
	browser.Click(`#chooser-links [value$="Low Tide"]`)
	browser.WaitForText("#chooser-path", "Low Tide")
	browser.Click("#choose")
	browser.Click("#start")
	waitForAllFiles(renamed)
	confirmCompletion()

	t.Log("the member deletes the directory and chooses to download it again")
	requireNoError(t, os.Rename(renamed, filepath.Join(home, "Trash")))
	browser.Click("#download-again")
	browser.Click("#confirm-reset")
	waitForAllFiles(renamed)
	browser.WaitForText("#state", "complete")
}

func TestPageKeepsPartialFilesForAReplacementInvitation(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a browser")
	}
	if !enterOwnProcess(t) {
		return
	}
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	swarm := startTestSwarm(t, 24e6, 2)
	_, url := swarm.startPage("page")
	browser := pagetest.Open(t, url)
	previewInvitation := func(member *localswarm.Member) {
		invitation, err := os.ReadFile(member.InvitationPath)
		requireNoError(t, err)
		setInputValue(browser, "#invitation", string(invitation))
		browser.Click("#continue")
		browser.WaitForText("#free-space", "is free there")
	}
	previewInvitation(swarm.Members[0])
	swarm.Server.Stop()
	requireNoError(t, swarm.StartServer(t.Context(), "--budget", "500kB/s"))
	browser.Click("#start")
	const hasProgress = `document.querySelector("#bar")?.checkVisibility() && bar.value > 0.03`
	browser.WaitUntil(hasProgress)
	runCommand(t, exitSuccess, "revoke", swarm.Operator.Path, "1")
	browser.WaitForText("#outlook", "revoked")
	browser.Click("#move")
	setInputValue(browser, "#directory", "~/Moved")
	browser.Click("#start")
	browser.WaitForText("#error", "changes no file")
	browser.Click("#back")

	browser.Click("#change")
	previewInvitation(swarm.Members[1])
	swarm.Server.Stop()
	browser.Click("#start")
	browser.WaitUntil(hasProgress)
	browser.WaitForText("#state", "downloading")
}

func TestOpenPassesAPathWithURLCharactersUnchanged(t *testing.T) {
	directory := t.TempDir()
	requireNoError(t, os.WriteFile(filepath.Join(directory, "xdg-open"), []byte("#!/bin/sh\nprintf %s \"$1\" >\"$0.argument\"\n"), 0o700))
	t.Setenv("PATH", directory)
	path := filepath.Join(directory, "Shorts #2", "100% Wolf.mp4")
	requireNoError(t, openPath(path))
	waittest.Within(t, time.Minute, "xdg-open has got the path", func() bool {
		actual, _ := os.ReadFile(filepath.Join(directory, "xdg-open.argument"))
		return string(actual) == path
	})
}
