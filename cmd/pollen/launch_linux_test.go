package main

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"pollen/internal/peer"
	"pollen/internal/peer/ui"
	"pollen/internal/platform/page/pagetest"
	"pollen/internal/platform/wait/waittest"
)

// stubOpener replaces xdg-open for the processes that start afterwards. takeArgument waits for its next call.
func stubOpener(t *testing.T) (takeArgument func() string) {
	directory := t.TempDir()
	const script = "#!/bin/sh\nprintf %s \"$1\" >\"$0.new\" && mv \"$0.new\" \"$0.argument\"\n"
	requireNoError(t, os.WriteFile(filepath.Join(directory, "xdg-open"), []byte(script), 0o700))
	t.Setenv("PATH", directory+":"+os.Getenv("PATH"))
	t.Setenv("XDG_DATA_HOME", t.TempDir()) // A start with a browser registers for links.
	return func() string {
		t.Helper()
		waittest.Within(t, time.Minute, "xdg-open has run", func() bool { return !isAbsent(directory, "xdg-open.argument") })
		path := filepath.Join(directory, "xdg-open.argument")
		argument, err := os.ReadFile(path)
		requireNoError(t, err)
		requireNoError(t, os.Remove(path))
		return string(argument)
	}
}

func TestBrowserArgumentsHaveNoTokenAndWorkOnce(t *testing.T) {
	if !enterOwnProcess(t) {
		return
	}
	takeArgument := stubOpener(t)
	s := startTestSwarm(t, 1e5, 1)
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	browser := pagetest.Open(t, "about:blank")
	checkLaunch := func(name string, arguments ...string) {
		process, err := s.Start(name, arguments...)
		requireNoError(t, err)
		argument := takeArgument()
		s.waitForLog(process, "http://")
		printed := regexp.MustCompile(`http://[\d.:]+/#?(\w+)/?`).FindStringSubmatch(process.ReadLog())
		if strings.Contains(argument, printed[1]) {
			t.Fatalf("%s: the argument of xdg-open, %s, has the token", name, argument)
		}
		pagetest.Run(browser, chromedp.Navigate(argument))
		browser.CheckAcrossReload(func() { browser.WaitUntil(fmt.Sprintf("location.href === %q", printed[0])) })
		if actual := pagetest.Evaluate[int](browser, fmt.Sprintf(
			`{ const request = new XMLHttpRequest(); request.open("GET", %q, false); request.send(); request.status }`, argument)); actual != http.StatusForbidden {
			t.Errorf("%s: actual status %d for a second use, expected %d", name, actual, http.StatusForbidden)
		}
	}
	for _, name := range []string{"first", "second"} {
		checkLaunch(name, "start", "--no-port-mapping", "--listen", "127.0.0.1:0")
	}
	browser.WaitUntil(`document.querySelector("#invitation").checkVisibility()`)
	startInLocation(browser, enterInvitation(t, browser, s))
	browser.WaitForText("#state", "complete")
	stateDirectory, err := ui.FindStateDirectory()
	requireNoError(t, err)
	s.waitForStatus(stateDirectory, peer.Status.IsComplete)
	checkLaunch("player", "watch")
}
