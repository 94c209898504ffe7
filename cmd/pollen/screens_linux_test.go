package main

import (
	"context"
	"encoding/json"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/huin/goupnp/dcps/av1"

	"pollen/internal/peer/ui"
	"pollen/internal/platform/page/pagetest"
	"pollen/internal/testbed/namespacetest"
)

const cafeRouterMAC = "02:00:00:00:00:02"

// testHome is a swarm on one computer. The test is that computer's router, and every other device.
type testHome struct {
	*testSwarm
	computer *namespacetest.Neighbor
}

// startTestHome returns nil in the process outside the namespace. publish runs before the member starts.
func startTestHome(t *testing.T, publish func(s *testSwarm)) *testHome {
	t.Helper()
	if testing.Short() {
		t.Skip("starts players")
	}
	if t.Parallel(); !namespacetest.Enter(t) {
		return nil
	}
	h := &testHome{testSwarm: createTestSwarm(t, 1e5, 1), computer: namespacetest.AddNeighbor(t)}
	publish(h.testSwarm)
	h.computer.Run(func() {
		requireNoError(t, h.StartServer(t.Context(), "--budget", "20MB/s"))
		h.startMembers(h.Members)
	})
	h.waitUntil("the member has every pack", func() bool {
		status := h.Members[0].ReadStatus()
		return status.IsComplete() || status.State == "preloaded"
	})
	return h
}

// runOnComputer returns the standard output of a command.
func (h *testHome) runOnComputer(arguments ...string) (output []byte) {
	h.t.Helper()
	h.computer.Run(func() {
		var stderr strings.Builder
		command := exec.CommandContext(h.t.Context(), os.Args[0], arguments...)
		command.Stderr = &stderr
		var err error
		if output, err = command.Output(); err != nil {
			h.t.Fatalf("pollen %q: %v: %s", arguments, err, &stderr)
		}
	})
	return output
}

func (h *testHome) changeScreens(arguments ...string) (status ui.ScreensStatus) {
	h.t.Helper()
	requireNoError(h.t, json.Unmarshal(h.runOnComputer(slices.Concat([]string{"screens"}, arguments, []string{"--json", h.Members[0].OutputDirectory})...), &status))
	return status
}

// requestFromDevice returns status 0 without an answer. The body is open until the test ends.
func requestFromDevice(t *testing.T, method, location string, header http.Header) (statusCode int, body io.Reader) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, location, nil)
	requireNoError(t, err)
	request.Close, request.Host, request.Header = true, header.Get("Host"), header
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, strings.NewReader("")
	}
	t.Cleanup(func() { response.Body.Close() })
	return response.StatusCode, response.Body
}

// expectStatus returns the body.
func expectStatus(t *testing.T, expected int, method, location string, header http.Header) io.Reader {
	t.Helper()
	actual, body := requestFromDevice(t, method, location, header)
	if actual != expected {
		t.Fatalf("%s %s: actual status %d, expected %d", method, location, actual, expected)
	}
	return body
}

func readBody(t *testing.T, body io.Reader) string {
	t.Helper()
	text, err := io.ReadAll(body)
	requireNoError(t, err)
	return string(text)
}

// longFilmSize exceeds the buffers of both sockets, so that a response stays open while nobody reads it.
const longFilmSize = 16e6

func expectAbortedResponse(t *testing.T, body io.Reader) {
	t.Helper()
	if size, err := io.Copy(io.Discard, body); err == nil {
		t.Errorf("the running response delivered all of its %d bytes", size)
	}
}

// runPlayer returns the output of a program, or skips that check if it is not installed.
func runPlayer(t *testing.T, program string, arguments ...string) (output string, isInstalled bool) {
	t.Helper()
	if _, err := exec.LookPath(program); err != nil {
		t.Logf("%s is not on PATH", program)
		return "", false
	}
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	text, err := exec.CommandContext(ctx, program, arguments...).CombinedOutput()
	if err != nil {
		t.Errorf("%s %q: %v: %s", program, arguments, err, text)
	}
	return string(text), true
}

func TestPhoneWatchesOnlyAtHomeAndWithTheLink(t *testing.T) {
	h := startTestHome(t, func(s *testSwarm) {
		source := writeFestival(t)
		writeRandomFile(t, source, "Long.mp4", longFilmSize)
		s.publishNamedPack("Day 1", source)
	})
	if h == nil {
		return
	}
	if status := h.changeScreens("status"); status[ui.BrowserSwitch].IsOn || status[ui.TelevisionSwitch].IsOn {
		t.Fatalf("before any change: actual %+v, expected both off", status)
	}
	link := h.changeScreens("on")[ui.BrowserSwitch].Link
	phone := pagetest.Open(t, link)
	pagetest.Run(phone, chromedp.EmulateViewport(pagetest.PhoneWidth, 800))
	openFilm(phone, "Long")
	const readAddress = `document.querySelector("#film-address").value`
	longURL := pagetest.Evaluate[string](phone, readAddress)
	openFilm(phone, "Moth")
	runPlayer(t, "ffmpeg", "-v", "error", "-xerror", "-ss", "590", "-i", pagetest.Evaluate[string](phone, readAddress), "-f", "null", "-")
	playlist := readBody(t, expectStatus(t, http.StatusOK, "GET", pagetest.Evaluate[string](phone, `document.querySelector("#film-playlist").href`), nil))
	assertContains(t, playlist, ",Moth\n"+pagetest.Evaluate[string](phone, readAddress)+"\n")
	phone.Click("#film-play")
	waitForPlayback(phone, 0)

	t.Log("the link reaches nothing but the library and the live player")
	root := strings.TrimSuffix(link, ui.LibraryPath)
	for _, path := range []string{"api/screens", "api/launch-url", "uplink-test"} {
		expectStatus(t, http.StatusForbidden, "POST", root+path, nil)
	}
	expectStatus(t, http.StatusNotFound, "GET", root+"readiness/Day 1/Moth.nfo", nil)
	expectStatus(t, http.StatusForbidden, "GET", root[:len(root)-2]+"/"+ui.LibraryPath, nil)
	expectStatus(t, http.StatusRequestedRangeNotSatisfiable, "GET", longURL, http.Header{"Range": {"bytes=99999999-"}})
	if text := readBody(t, expectStatus(t, http.StatusOK, "GET", root+"status.json", nil)); strings.Contains(text, "127.0.0.1") {
		t.Errorf("the live status names the player of the computer: %s", text)
	}

	t.Log("a network with the same addresses gets nothing, also after a crash; the link works again at home")
	running := expectStatus(t, http.StatusOK, "GET", longURL, nil)
	h.computer.SetRouterMAC(cafeRouterMAC)
	expectStatus(t, 0, "GET", link, nil)
	h.waitUntil("the switch names the network", func() bool { return h.changeScreens("status")[ui.BrowserSwitch].Problem != "" })
	expectAbortedResponse(t, running)
	h.Members[0].Process.Kill()
	h.computer.Run(func() { h.startMembers(h.Members) })
	h.waitUntil("the member is back", func() bool { return h.Members[0].ReadStatus().IsComplete() })
	expectStatus(t, 0, "GET", link, nil)
	h.computer.SetRouterMAC(namespacetest.FirstRouterMAC)
	h.waitUntil("the link works", func() bool {
		statusCode, _ := requestFromDevice(t, "HEAD", longURL, nil)
		return statusCode == http.StatusOK
	})

	t.Log("revoking the link ends a running response and the playing film")
	running = expectStatus(t, http.StatusOK, "GET", longURL, nil)
	link = h.changeScreens("revoke")[ui.BrowserSwitch].Link
	expectAbortedResponse(t, running)
	waitForStoppedFilm(phone, "revoked")

	t.Log("so does turning the switch off, if the phone polls before the port closes, which a busy browser can miss")
	h.waitUntil("the film stops", func() bool {
		pagetest.Run(phone, chromedp.Navigate(link))
		openFilm(phone, "Moth")
		phone.Click("#film-play")
		waitForPlayback(phone, 0)
		h.changeScreens("off")
		hasStopped := pagetest.Evaluate[bool](phone, `document.querySelector("#film-error").textContent.includes("revoked")`)
		link = h.changeScreens("on")[ui.BrowserSwitch].Link
		return hasStopped
	})

	t.Log("with the new link, the phone plays the live stream")
	pagetest.Run(phone, chromedp.Navigate(link))
	h.computer.Run(func() { h.startBroadcaster("broadcaster", h.Operator.Path, "--test-pattern", "1h", "--pre-roll", "1s") })
	phone.WaitForText("#watch", "Watch live")
	phone.Click("#watch")
	phone.WaitUntil(`document.querySelector("#state")?.textContent === "Live" && video.currentTime > 0`)
	pagetest.Evaluate[any](phone, `void fetch("skipped", { method: "POST", body: new URLSearchParams({ first: 0, last: 0 }) }).then(({ status }) => { window.skipStatus = status; })`)
	phone.WaitUntil("window.skipStatus === 204") // The phone's missed segments are counted.
	h.changeScreens("off")
	expectStatus(t, 0, "GET", link, nil)
}

// televisionEntry is a container or an item of a listing.
type televisionEntry struct {
	ID        string   `xml:"id,attr"`
	Title     string   `xml:"title"`
	PosterURL string   `xml:"albumArtURI"`
	URLs      []string `xml:"res"`
}

// browseTelevision returns everything below parentID by title, and requests two entries at a time.
func browseTelevision(t *testing.T, client *av1.ContentDirectory1, parentID string) map[string]televisionEntry {
	t.Helper()
	entries := map[string]televisionEntry{}
	for start, total := uint32(0), uint32(1); start < total; start += 2 {
		var result string
		var err error
		result, _, total, _, err = client.BrowseCtx(t.Context(), parentID, "BrowseDirectChildren", "*", start, 2, "")
		if parentID != "0" && err != nil && strings.Contains(err.Error(), "No such object") {
			return nil // It was unlisted after its parent was read.
		}
		requireNoError(t, err)
		var listing struct {
			Entries []televisionEntry `xml:",any"`
		}
		requireNoError(t, xml.Unmarshal([]byte(result), &listing))
		if strings.Contains(result, `xmlns=""`) {
			t.Fatalf("an element is outside the namespace of DIDL-Lite: %s", result)
		}
		for _, entry := range listing.Entries {
			entries[entry.Title] = entry
			maps.Copy(entries, browseTelevision(t, client, entry.ID))
		}
	}
	return entries
}

func TestTelevisionGetsOnlyPublicFilms(t *testing.T) {
	var laterSource string
	h := startTestHome(t, func(s *testSwarm) {
		source, jurySource := writeFestival(t), t.TempDir()
		writeRandomFile(t, source, "Long.mp4", longFilmSize)
		writeRandomFile(t, source, "Premiere.mp4", 1e5)
		writeRandomFile(t, jurySource, "Screener.mp4", 1e5)
		runCommand(t, exitSuccess, "group", s.Operator.Path, fmt.Sprint("#", s.Members[0].ID), "--name", "jury")
		s.publishNamedPack("Jury", jurySource, "--group", "jury")
		laterSource = t.TempDir()
		writeRandomFile(t, laterSource, "Later.mp4", longFilmSize)
		s.publishNamedPack("Day 2", laterSource)
		s.publishNamedPack("Day 1", source, "--embargo", "Premiere*")
	})
	if h == nil {
		return
	}
	h.changeScreens("on", "--dlna")
	clients, _, err := av1.NewContentDirectory1ClientsCtx(t.Context())
	if err != nil || len(clients) != 1 {
		t.Fatalf("the search found %d servers, expected 1; error: %v", len(clients), err)
	}
	television, location := clients[0], clients[0].Location
	entries := browseTelevision(t, television, "0")
	for title, expected := range map[string]bool{hostileTitle: true, "Moth": true, "Long": true, "Later": true, "Premiere": false, "Jury": false, "Screener": false} {
		if _, actual := entries[title]; actual != expected {
			t.Fatalf("%q is listed: actual %t, expected %t, in %+v", title, actual, expected, entries)
		}
	}
	film := entries[hostileTitle]
	runPlayer(t, "ffmpeg", "-v", "error", "-xerror", "-ss", "590", "-i", film.URLs[0], "-i", film.PosterURL, "-map", "0", "-map", "1", "-f", "null", "-")
	if _, err := exec.LookPath("cvlc"); err == nil { // VLC does not run as root.
		const options = "--user --map-user=1000 cvlc -vv --no-dbus --no-media-library --no-metadata-network-access --vout dummy --aout dummy --start-time 599 --play-and-exit"
		output, _ := runPlayer(t, "unshare", append(strings.Fields(options), film.URLs[0])...)
		assertContains(t, output, "Received first picture")
	}
	assertContains(t, readBody(t, expectStatus(t, http.StatusOK, "GET", film.URLs[2], nil)), "Marée basse")
	request, err := http.NewRequestWithContext(t.Context(), http.MethodHead, film.URLs[0], nil)
	requireNoError(t, err)
	request.Close, request.Header["getCaptionInfo.sec"] = true, []string{"1"}
	head, err := http.DefaultClient.Do(request)
	requireNoError(t, err)
	if head.Body.Close(); !slices.Contains(film.URLs[1:], head.Header.Get("CaptionInfo.sec")) {
		t.Errorf("actual headers %v, expected a CaptionInfo.sec among %v", head.Header, film.URLs[1:])
	}
	if _, _, _, _, err := television.BrowseCtx(t.Context(), "absent", "BrowseMetadata", "*", 0, 0, ""); err == nil || !strings.Contains(err.Error(), "No such object") {
		t.Errorf("an unknown object: actual %v, expected error 701", err)
	}
	if description := readBody(t, expectStatus(t, http.StatusOK, "GET", location.String(), nil)); strings.Contains(description, `xmlns=""`) {
		t.Errorf("an element is outside the namespace of the device: %s", description)
	}
	expectStatus(t, http.StatusForbidden, "GET", location.String(), http.Header{"Host": {"other.example"}})

	t.Log("the address that the link gives for a restricted film does not work without the token")
	link := h.changeScreens("on")[ui.BrowserSwitch].Link
	var listing struct{ Films []struct{ ID string } }
	var screener struct {
		VideoURL string `json:"video_url"`
	}
	requireNoError(t, json.NewDecoder(expectStatus(t, http.StatusOK, "GET", link+"films?search=screener", nil)).Decode(&listing))
	requireNoError(t, json.NewDecoder(expectStatus(t, http.StatusOK, "GET", link+"films/"+listing.Films[0].ID, nil)).Decode(&screener))
	expectStatus(t, http.StatusOK, "HEAD", link+screener.VideoURL, nil)
	for _, path := range []string{screener.VideoURL, strings.Replace(screener.VideoURL, listing.Films[0].ID, film.ID, 1), "films"} {
		expectStatus(t, http.StatusNotFound, "GET", location.ResolveReference(&url.URL{Path: "/library/" + path}).String(), nil)
	}

	t.Log("a takedown and a restriction to a group each end a running response")
	for title, command := range map[string][]string{
		"Long":  {"takedown", h.Operator.Path, "Day 1/Long.mp4", "--yes"},
		"Later": {"publish", h.Operator.Path, laterSource, "--pack", "Day 2", "--group", "jury", "--yes"},
	} {
		running := expectStatus(t, http.StatusOK, "GET", entries[title].URLs[0], nil)
		h.runOnComputer(command...)
		h.waitUntil(title+" is unlisted", func() bool { return browseTelevision(t, television, "0")[title].ID == "" })
		expectAbortedResponse(t, running)
	}

	t.Log("another network finds no server")
	h.computer.SetRouterMAC(cafeRouterMAC)
	if clients, failures, _ := av1.NewContentDirectory1ClientsCtx(t.Context()); len(clients)+len(failures) > 0 {
		t.Errorf("the search found %v, %v", clients, failures)
	}
	expectStatus(t, 0, "GET", film.URLs[0], nil)
}

func TestPageShowsACodeForOtherDevices(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a browser")
	}
	if !enterOwnProcess(t) {
		return
	}
	if !namespacetest.Enter(t) {
		return
	}
	browser, _ := startTestSwarm(t, 1e5, 1).joinThroughPage()
	browser.Click("#share summary")
	browser.Click("#share-browser")
	browser.WaitForText("#share-error", "not connected to a network")
	browser.WaitUntil(`!document.querySelector("#share-browser").checked`)
	namespacetest.AddNeighbor(t)
	browser.Click("#share-browser")
	browser.WaitForText("#share-link", "http://"+namespacetest.OwnAddress)
	browser.WaitUntil(`document.querySelector("#share summary #share-state").checkVisibility()`)
	browser.Click("#share-dlna")
	browser.WaitForText("#share-dlna-name", "(Pollen)")
	browser.CheckLayouts("library-sharing")
	link, imagePath := pagetest.Evaluate[string](browser, `document.querySelector("#share-link").textContent`), filepath.Join(t.TempDir(), "page.png")
	requireNoError(t, os.WriteFile(imagePath, pagetest.Run(browser, chromedp.FullScreenshot(100)), 0o600))
	if actual, isInstalled := runPlayer(t, "zbarimg", "--quiet", "--raw", "--nodbus", imagePath); isInstalled && actual != link+"\n" {
		t.Errorf("the code reads %q, expected %q", actual, link)
	}
	expectStatus(t, http.StatusOK, "GET", link, nil)
	browser.Click("#share-revoke")
	browser.WaitUntil(fmt.Sprintf(`document.querySelector("#share-link").textContent !== %q`, link))
	expectStatus(t, http.StatusForbidden, "GET", link, nil)
}
