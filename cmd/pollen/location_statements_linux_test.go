package main

import (
	"os"
	"path/filepath"
	"testing"

	"pollen/internal/platform/page/pagetest"
)

func TestChangeOfLocationNamesAMissingDirectoryAndKeepsTheUploadCount(t *testing.T) {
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

	browser.Click("#move")
	browser.WaitForText("#free-space", "is free there")
	setInputValue(browser, "#directory", filepath.Join(t.TempDir(), "unplugged", "films"))
	pagetest.Evaluate[bool](browser, `document.querySelector("#directory").dispatchEvent(new Event("change"))`)
	browser.WaitForText("#free-space", "There is no directory")
	setInputValue(browser, "#directory", output+" moved")
	startInLocation(browser, output+" moved")
	if !pagetest.Evaluate[bool](browser, hasUploaded) {
		t.Error("the uploaded bytes are zero after the move, expected those since the start")
	}
}

func TestKnownIssueFilesMoveToAWrongDirectoryOfFindTheFiles(t *testing.T) {
	s := startTestSwarm(t, 1e6, 1)
	browser := s.openMemberPage()
	output, wrongDirectory := enterInvitation(t, browser, s), t.TempDir()
	startInLocation(browser, output)
	browser.WaitForText("#state", "complete")
	requireNoError(t, os.Rename(output, output+" away"))
	browser.WaitForText("#outlook", "cannot find the directory")
	browser.Click("#locate")
	setInputValue(browser, "#directory", wrongDirectory)
	browser.Click("#start")
	browser.WaitUntil(`document.querySelector("#locate")?.checkVisibility()`)
	requireNoError(t, os.Rename(output+" away", output))
	browser.WaitForText("#state", "complete")
	if isAbsent(wrongDirectory, "Low Tide", "film.mp4") {
		t.Error("the film has stayed in its directory, expected the known issue's move")
	}
}
