package main

import (
	"os"
	"strings"
	"testing"

	"pollen/internal/platform/page/pagetest"
)

func TestPageAsksForThePacksSpaceOnlyForANewDownload(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a browser")
	}
	if !enterOwnProcess(t) {
		return
	}
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	swarm := startTestSwarm(t, 1e6, 2)
	_, url := swarm.startPage("page")
	browser := pagetest.Open(t, url)
	const reportFullDisk = `{
		const original = window.fetch;
		window.fetch = async (url, options) => url === "/api/directory" ? Response.json({ free_bytes: 1000 }) : original(url, options);
	} true`
	for index, member := range swarm.Members {
		isNew := index == 0
		if !isNew {
			browser.Click("#start")
			browser.WaitUntil(`document.querySelector("#bar")?.checkVisibility() && bar.value > 0`)
			browser.Click("#change")
		}
		browser.WaitUntil(`document.querySelector("#invitation")?.checkVisibility()`)
		pagetest.Evaluate[bool](browser, reportFullDisk)
		invitation, err := os.ReadFile(member.InvitationPath)
		requireNoError(t, err)
		setInputValue(browser, "#invitation", string(invitation))
		browser.Click("#continue")
		browser.WaitForText("#free-space", "is free there")
		if text := pagetest.Evaluate[string](browser, `document.querySelector("#free-space").textContent`); strings.Contains(text, "Free another") != isNew {
			t.Errorf("isNew %v: the page says %q", isNew, text)
		}
	}
}
