package main

import (
	"fmt"
	"path/filepath"
	"regexp"
	"testing"

	"pollen/internal/platform/page/pagetest"
)

func TestPageFromAnotherComputer(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("starts a browser")
	}
	s, profile := startTestSwarm(t, 1e5, 1), t.TempDir()
	arguments := []string{"start", "--no-browser", "--no-port-mapping", "--listen", "127.0.0.1:0", "--profile", profile, "--page-listen", "127.0.0.1:0"}
	process, err := s.Start("nas", arguments...)
	requireNoError(t, err)
	s.waitForLog(process, "Its page is")
	printed := regexp.MustCompile(`(?s)listens on ([\d.:]+).*password is (\w+).*page is \S+#(\w+)`).FindStringSubmatch(process.ReadLog())
	address, password, localToken := printed[1], printed[2], printed[3]

	t.Log("the local page's token does not replace the password")
	browser := pagetest.Open(t, "http://"+address+"/#"+localToken)
	logIn := func(password string) {
		browser.WaitUntil(`document.querySelector("#unencrypted")?.checkVisibility()`)
		setInputValue(browser, "#password", password)
		browser.Click("#login")
	}
	logIn("a wrong password")
	browser.WaitForText("#error", "the password is wrong")
	browser.CheckLayouts("member-login")
	logIn(password)

	t.Log("the member joins and watches, without the controls of a desktop")
	browser.WaitUntil(`document.querySelector("#invitation")?.checkVisibility()`)
	enterInvitation(t, browser, s)
	setInputValue(browser, "#directory", filepath.Join(t.TempDir(), "films"))
	browser.Click("#start")
	browser.WaitForText("#state", "complete")
	browser.WaitUntil(`document.querySelector("#film-grid [data-state=ready]")`)
	browser.WaitUntil(`["quit", "open", "autostart"].every((id) => !document.getElementById(id).checkVisibility())`)
	browser.CheckLayouts("member-remote")
	playerURL := pagetest.Evaluate[string](browser, `document.querySelector("#watch").href`)
	expectCode := func(method, url string, expected int) {
		t.Helper()
		actual := pagetest.Evaluate[int](browser, fmt.Sprintf(`{ const request = new XMLHttpRequest(); request.open(%q, %q, false);
			request.setRequestHeader("Authorization", "Bearer " + location.hash.slice(1)); request.send("{}"); request.status }`, method, url))
		if actual != expected {
			t.Errorf("%s %s: actual status %d, expected %d", method, url, actual, expected)
		}
	}
	expectCode("GET", playerURL, 200)
	expectCode("POST", "/api/quit", 403)
	expectCode("POST", "/api/launch-url", 404)
	expectCode("POST", playerURL+"api/launch-url", 403)

	t.Log("a second process cannot silently lack the page")
	assertContains(t, runCommand(t, exitFailure, arguments...), "another process has the profile")

	t.Log("a new password ends the session and the player's address")
	runWithInput(t, exitFailure, "short\n", "password", "--profile", profile)
	runWithInput(t, exitSuccess, "\uFEFFcorrect horse\r\n", "password", "--profile", profile)
	expectCode("GET", playerURL, 404)
	logIn("correct horse")
	browser.WaitUntil(`document.querySelector("#state")?.checkVisibility()`)
}
