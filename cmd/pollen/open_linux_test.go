package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/chromedp"

	"pollen/internal/peer/ui"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/page/pagetest"
)

// serveDownloadPage hosts what packaging/release would, with an archive for Linux only. listRequests returns all that the server has received.
func serveDownloadPage(t *testing.T) (url string, listRequests func() string) {
	directory := t.TempDir()
	requireNoError(t, os.WriteFile(filepath.Join(directory, "pollen-1.2.3-linux-amd64.tar.gz"), nil, 0o600))
	if output, err := exec.Command("../../packaging/write-download-page", "1.2.3", directory).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	var mutex sync.Mutex
	var requests strings.Builder
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		fmt.Fprintln(&requests, request.RequestURI, request.Header)
		mutex.Unlock()
		http.FileServer(http.Dir(directory)).ServeHTTP(response, request)
	}))
	t.Cleanup(server.Close)
	return server.URL + "/", func() string {
		mutex.Lock()
		defer mutex.Unlock()
		return requests.String()
	}
}

// quitProfile ends the process that has the default profile, which is no child of the test.
func (s *testSwarm) quitProfile() {
	directory, err := ui.FindProfileDirectory()
	requireNoError(s.t, err)
	s.waitUntil("the profile is free", func() bool {
		lock, err := disk.LockDirectory(disk.OS{}, directory)
		if err == nil {
			return lock.Close() == nil
		}
		text, _ := os.ReadFile(filepath.Join(directory, "url"))
		url, token, _ := strings.Cut(string(text), "#")
		request, err := http.NewRequestWithContext(s.t.Context(), http.MethodPost, url+"api/quit", strings.NewReader("{}"))
		requireNoError(s.t, err)
		request.Header.Set("Authorization", "Bearer "+token)
		if response, err := http.DefaultClient.Do(request); err == nil {
			response.Body.Close()
		}
		return false
	})
}

func TestLinkOpensTheProgramAndAsks(t *testing.T) {
	if !enterOwnProcess(t) {
		return
	}
	opener, err := exec.LookPath("xdg-open")
	if err != nil {
		t.Skip("xdg-open is not on PATH")
	}
	browser := pagetest.Open(t, "about:blank")
	takeArgument := stubOpener(t)
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	festival, stranger := startTestSwarm(t, 1e5, 2), startTestSwarm(t, 2e5, 1)
	defer festival.quitProfile()
	pageURL, listRequests := serveDownloadPage(t)
	readInvitation := func(s *testSwarm, index int) string {
		text, err := os.ReadFile(s.Members[index].InvitationPath)
		requireNoError(t, err)
		return strings.TrimSpace(string(text))
	}
	followLink := func(fragment string) {
		t.Helper()
		pagetest.Run(browser, chromedp.Navigate(pageURL+"#"+fragment))
		browser.WaitUntil(`document.querySelector("#open")?.checkVisibility()`)
		command := exec.Command(opener, pagetest.Evaluate[string](browser, `document.querySelector("#open").href`))
		command.Env = append(os.Environ(), "XDG_CURRENT_DESKTOP=X-Generic", "DISPLAY=none", "BROWSER=false")
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("xdg-open: %v: %s", err, output)
		}
		pagetest.Run(browser, chromedp.Navigate(takeArgument()))
	}
	expectMember := func(expected string) {
		t.Helper()
		if actual, _ := ui.FindStateDirectory(); actual != expected {
			t.Fatalf("actual state directory %s, expected %s", actual, expected)
		}
	}

	t.Log("the download page lists what was built, and the first start registers the program")
	invitation := readInvitation(festival, 0)
	pagetest.Run(browser, chromedp.Navigate(pageURL+"#"+invitation))
	browser.WaitUntil(`[...document.querySelectorAll("li a")].map((link) => link.className + link.pathname).join() === "button primary/pollen-1.2.3-linux-amd64.tar.gz"`)
	browser.CheckLayouts("download-page")
	_, err = festival.Start("first", "start", "--no-port-mapping", "--listen", "127.0.0.1:0")
	requireNoError(t, err)
	takeArgument()
	festival.waitUntil("the program is registered", func() bool {
		output, _ := exec.Command("xdg-mime", "query", "default", "x-scheme-handler/pollen").Output()
		return len(output) > 0
	})
	festival.quitProfile()
	nobody, _ := ui.FindStateDirectory()

	t.Log("a link starts the program; one that a mail program has cut is explained")
	followLink(invitation[:50])
	browser.WaitForText("#error", "incomplete or mistyped")

	t.Log("a link reaches the running program, which joins only when asked to")
	followLink(invitation[:50] + " " + invitation[50:] + ">.")
	browser.WaitForText("#organizer", "what the sender claims")
	browser.WaitForText("#title", festival.Operator.Catalog().Name)
	browser.WaitForText("#free-space", "is free there")
	expectMember(nobody)
	browser.Click("#start")
	browser.WaitForText("#state", "complete")
	member, err := ui.FindStateDirectory()
	requireNoError(t, err)

	t.Log("the same link then shows the download")
	followLink(invitation)
	browser.WaitForText("#state", "complete")

	t.Log("no link replaces it with one click")
	for fragment, expected := range map[string]string{readInvitation(festival, 1): "signed by the organizer of", readInvitation(stranger, 0): "This is not the organizer of"} {
		followLink(fragment)
		browser.WaitForText("#setup-view", expected)
		browser.WaitUntil(`document.querySelector("#replacement-consent")?.checkVisibility() && !document.querySelector("#setup-view").checkValidity()`)
		browser.Click("#back")
		browser.WaitForText("#state", "complete")
		expectMember(member)
	}
	followLink(readInvitation(stranger, 0))
	browser.Click("#replacement-consent")
	browser.CheckLayouts("member-link")
	directory := filepath.Join(t.TempDir(), "other")
	setInputValue(browser, "#directory", directory)
	startInLocation(browser, directory)
	browser.WaitForText("#state", "complete")

	for name, log := range map[string]string{"web server": listRequests(), "festival's server": festival.Server.ReadLog(), "other server": stranger.Server.ReadLog()} {
		if strings.Contains(log, "pollen1") {
			t.Errorf("the log of the %s has an invitation:\n%s", name, log)
		}
	}
}
