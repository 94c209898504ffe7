package main

import (
	"path/filepath"
	"testing"

	"pollen/internal/platform/page/pagetest"
)

func TestStartButtonStaysWhileItTakesTheFocusFromACorrectedLocation(t *testing.T) {
	if !enterOwnProcess(t) {
		return
	}
	s := startTestSwarm(t, 1e5, 1)
	browser := s.openMemberPage()
	enterInvitation(t, browser, s)
	browser.WaitUntil(`document.body.innerText.includes("If this one is in use on another, Pollen stops there")`)
	setInputValue(browser, "#directory", filepath.Join(t.TempDir(), "missing", "films"))
	browser.Click("#start")
	browser.WaitForText("#error", "check its spelling")
	setInputValue(browser, "#directory", "")
	browser.TypeText("#directory", t.TempDir())
	browser.WaitForText("#free-space", "is free there")
	const measure = `document.querySelector("#start").getBoundingClientRect().top`
	if shift := pagetest.Evaluate[float64](browser, `{ const before = `+measure+`; document.querySelector("#start").focus(); `+measure+` - before }`); shift != 0 {
		t.Errorf("the button has moved by %.0f pixels between its press and its release", shift)
	}
}
