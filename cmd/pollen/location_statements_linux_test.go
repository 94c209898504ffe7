package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"

	"pollen/internal/platform/page/pagetest"
	"pollen/internal/testbed/audit"
)

func TestChangeOfLocationNamesAMissingDirectoryAndKeepsTheUploadCount(t *testing.T) {
	if !enterOwnProcess(t) {
		return
	}
	s := startTestSwarm(t, 8e6, 2)
	s.Server.Stop()
	requireNoError(t, s.StartServer(t.Context(), "--budget", "200kB/s"))
	browser := s.openMemberPage()
	output := enterInvitation(t, browser, s)
	startInLocation(browser, output)
	s.startMembers(s.Members[1:])
	const hasUploaded = `parseFloat(document.querySelector("#sent").textContent) > 0`
	browser.WaitUntil(hasUploaded)
	s.Members[1].Process.Stop()

	browser.CheckAcrossReload(func() {
		browser.Click("#move")
		browser.WaitForText("#free-space", "is free there")
		setInputValue(browser, "#directory", filepath.Join(t.TempDir(), "unplugged", "films"))
		pagetest.Evaluate[bool](browser, `document.querySelector("#directory").dispatchEvent(new Event("input"))`)
		browser.WaitForText("#free-space", "There is no directory")
	})
	setInputValue(browser, "#directory", output+" moved")
	startInLocation(browser, output+" moved")
	browser.CheckAcrossReload(func() {
		browser.WaitForText("#output", output+" moved")
		if !pagetest.Evaluate[bool](browser, hasUploaded) {
			t.Error("the uploaded bytes are zero after the move, expected those since the start")
		}
	})
}

func TestFindTheFilesRefusesADirectoryWithoutThem(t *testing.T) {
	if !enterOwnProcess(t) {
		return
	}
	s := startTestSwarm(t, 1e6, 1)
	browser := s.openMemberPage()
	output, partialCopy := enterInvitation(t, browser, s), t.TempDir()
	startInLocation(browser, output)
	browser.WaitForText("#state", "complete")
	requireNoError(t, os.CopyFS(filepath.Join(partialCopy, "Night Ferry"), os.DirFS(filepath.Join(output, "Night Ferry"))))
	requireNoError(t, os.Rename(output, output+" away"))
	wrongDirectories := []string{t.TempDir(), filepath.Join(t.TempDir(), "absent"), partialCopy}
	for _, directory := range wrongDirectories {
		browser.Click("#locate")
		browser.WaitForText("#free-space", "is free there")
		setInputValue(browser, "#directory", directory)
		browser.Click("#start")
		browser.WaitForText("#error", directory+" does not have all")
		pagetest.Run(browser, chromedp.Reload())
	}
	requireNoError(t, os.Rename(output+" away", output))
	browser.CheckAcrossReload(func() {
		browser.WaitForText("#state", "complete")
		browser.WaitForText("#output", output)
	})
	for _, directory := range wrongDirectories {
		if !isAbsent(directory, "Low Tide") || !isAbsent(directory, ".pollen") {
			t.Errorf("%s has new files, expected none", directory)
		}
	}

	t.Log("files that were moved without the hidden directory are found")
	requireNoError(t, os.Rename(output, output+" moved"))
	requireNoError(t, os.RemoveAll(filepath.Join(output+" moved", ".pollen")))
	browser.Click("#locate")
	setInputValue(browser, "#directory", output+" moved")
	startInLocation(browser, output+" moved")
	browser.WaitForText("#state", "complete")

	t.Log("lost files are downloaded again in another location")
	requireNoError(t, os.Rename(output+" moved", output+" lost"))
	browser.WaitForText("#outlook", "cannot find the directory")
	browser.Click("#move")
	setInputValue(browser, "#directory", partialCopy)
	browser.Click("#start")
	browser.Click("#download-again")
	browser.Click("#confirm-reset")
	browser.WaitForText("#state", "complete")
	requireNoError(t, audit.CompareOutput(partialCopy, s.hashSource()))
}
