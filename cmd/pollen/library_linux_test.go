package main

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"pollen/internal/peer/ui"
	"pollen/internal/platform/page/pagetest"
)

// hostileTitle would run or break the markup if a page or an XML document did not treat it as text.
const hostileTitle = `<img src=x onerror="throw 1">Tide & "Co"`

// writeWithFFmpeg creates the file name in directory from the source of the lavfi device.
func writeWithFFmpeg(t *testing.T, directory, name, source string, options ...string) {
	t.Helper()
	if _, err := exec.LookPath("ffmpeg"); err != nil || testing.Short() {
		t.Skip("needs ffmpeg, and does not run with -short")
	}
	path := filepath.Join(directory, name)
	requireNoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
	arguments := append(append([]string{"-v", "error", "-y", "-f", "lavfi", "-i", source}, options...), path)
	if output, err := exec.CommandContext(t.Context(), "ffmpeg", arguments...).CombinedOutput(); err != nil {
		t.Fatalf("ffmpeg %q: %v: %s", arguments, err, output)
	}
}

// writePlayableFilm writes 10 minutes, so that no test reaches its end. Each colour gives other contents.
func writePlayableFilm(t *testing.T, directory, name, colour string) {
	t.Helper()
	writeWithFFmpeg(t, directory, name, "color="+colour+":size=160x90:rate=2:duration=600", "-c:v", "libx264", "-preset", "ultrafast", "-g", "4", "-pix_fmt", "yuv420p")
}

// writeFestival returns a directory with the films hostileTitle, which has every kind of sidecar file, and "Moth".
func writeFestival(t *testing.T) (directory string) {
	t.Helper()
	directory = t.TempDir()
	writePlayableFilm(t, directory, "Low Tide (2024)/Low Tide.mp4", "blue")
	writeWithFFmpeg(t, directory, "Low Tide (2024)/poster.jpg", "testsrc=size=200x300", "-frames:v", "1")
	writePlayableFilm(t, directory, "Moth.mkv", "gray")
	for name, text := range map[string]string{
		"Low Tide (2024)/movie.nfo":               "<movie><title><![CDATA[" + hostileTitle + "]]></title><plot>A &lt;b&gt;harbour&lt;/b&gt;.</plot><director>Ann</director></movie>",
		"Low Tide (2024)/Low Tide.fr.default.srt": "1\r\n00:00:00,000 --> 00:10:00,000\r\nMar\xe9e basse\r\n",
		"Low Tide (2024)/Low Tide.de.srt":         "not subtitles",
		"Moth.nfo":                                "<movie><title>",
	} {
		requireNoError(t, os.WriteFile(filepath.Join(directory, name), []byte(text), 0o644))
	}
	return directory
}

func selectCard(title string) string {
	return fmt.Sprintf(`[...document.querySelectorAll(".film-card")].find((card) => card.children[1].textContent === %q)`, title)
}

func openFilm(browser *pagetest.Browser, title string) {
	browser.WaitUntil(`!document.querySelector("#film").open || (document.querySelector("#film").close(), false)`)
	browser.WaitUntil(selectCard(title) + "?.checkVisibility()")
	pagetest.Evaluate[any](browser, selectCard(title)+".click()")
	browser.WaitUntil(`document.querySelector("#film").open`)
	browser.WaitForText("#film-title", title)
}

const filmVideo = `document.querySelector("#film-video")`

// waitForPlayback waits until the picture moves on from a position of at least minSeconds.
func waitForPlayback(browser *pagetest.Browser, minSeconds int) {
	browser.WaitUntil(fmt.Sprintf("%s.readyState >= 2 && %[1]s.videoWidth > 0 && %[1]s.currentTime >= %d", filmVideo, minSeconds))
	browser.WaitUntil(fmt.Sprintf("%s.currentTime > %f", filmVideo, pagetest.Evaluate[float64](browser, filmVideo+".currentTime")+0.2))
}

func waitForStoppedFilm(browser *pagetest.Browser, cause string) {
	browser.WaitForText("#film-error", cause)
	browser.WaitUntil(fmt.Sprintf("%s.hidden && %[1]s.buffered.length === 0", filmVideo))
}

func TestLibraryPlaysThroughCrashCorrectionAndTakedown(t *testing.T) {
	t.Parallel()
	source := writeFestival(t)
	writeRandomFile(t, source, "Damaged.mp4", 1e5)
	writePlayableFilm(t, source, "Premiere.mp4", "red")
	s := startTestSwarm(t, 1e5, 1)
	s.publishNamedPack("Day 1", source, "--embargo", "Premiere*")
	s.startMembers(s.Members)
	s.waitUntil("the member has the pack", func() bool { return s.Members[0].ReadStatus().State == "preloaded" })
	playerURL := s.Members[0].ReadStatus().Live.PlayerURL
	expectStatus(t, http.StatusForbidden, "POST", playerURL+"api/screens", nil) // The player's token controls nothing.
	browser := pagetest.Open(t, playerURL+ui.LibraryPath)
	browser.WaitUntil(selectCard(hostileTitle) + `?.querySelector("img").naturalWidth === 200`)
	browser.WaitUntil("!" + selectCard("Premiere"))
	browser.CheckLayouts("library")

	t.Log("a malformed .nfo and a damaged film are explained")
	openFilm(browser, "Moth")
	browser.WaitForText("#film-problem", "Moth.nfo is not shown, because it is not valid XML")
	openFilm(browser, "Damaged")
	browser.Click("#film-play")
	waitForStoppedFilm(browser, "another player")
	browser.WaitUntil(`document.querySelector("#film-address").checkVisibility()`)

	t.Log("the film has its description and subtitles, and resumes after a reload")
	openFilm(browser, hostileTitle)
	browser.WaitForText("#film-synopsis", "A <b>harbour</b>.")
	browser.CheckLayouts("library-film")
	browser.Click("#film-play")
	waitForPlayback(browser, 0)
	browser.WaitUntil("[..." + filmVideo + `.textTracks].some((track) => track.mode === "showing" && track.activeCues[0]?.text === "Marée basse")`)
	pagetest.Evaluate[any](browser, filmVideo+".currentTime = 125")
	waitForPlayback(browser, 125)
	browser.CheckLayouts("library-playing")
	pagetest.Evaluate[any](browser, `Object.assign(document.querySelector("#film-subtitles"), { value: "German" }).dispatchEvent(new Event("change"))`)
	browser.WaitForText("#film-error", "Low Tide.de.srt cannot be shown")
	pagetest.Run(browser, chromedp.Reload())
	openFilm(browser, hostileTitle)
	browser.WaitForText("#film-play", "Resume at 2:")
	browser.Click("#film-play")
	waitForPlayback(browser, 125)

	t.Log("a film that fails during a crash continues after the restart")
	s.Members[0].Process.Kill()
	pagetest.Evaluate[any](browser, filmVideo+".src += '?unbuffered'")
	browser.WaitUntil(filmVideo + ".error")
	browser.WaitForText("#film-readiness", "does not answer")
	s.startMembers(s.Members)
	waitForPlayback(browser, 125)

	t.Log("a correction stops the former contents, and the new ones resume there")
	writePlayableFilm(t, source, "Low Tide (2024)/Low Tide.mp4", "green")
	s.publishNamedPack("Day 1", source, "--outside-embargo", "*")
	waitForStoppedFilm(browser, "replaced or withdrawn the file.") // without the advice for other players
	browser.Click("#film-play")
	waitForPlayback(browser, 125)

	t.Log("a takedown stops the film and unlists it, and a release lists the premiere")
	runCommand(t, exitSuccess, "takedown", s.Operator.Path, "Day 1/Low Tide (2024)/Low Tide.mp4", "--yes")
	waitForStoppedFilm(browser, "taken the file down")
	runCommand(t, exitSuccess, "release", s.Operator.Path, "1", "--yes")
	openFilm(browser, "Premiere")
	browser.WaitUntil("!" + selectCard(hostileTitle))
	browser.Click("#film-play")
	waitForPlayback(browser, 0)
}

func TestPageListsAQueuedPackAndChoosesFilmsThatFit(t *testing.T) {
	if !enterOwnProcess(t) {
		return
	}
	s, browser := joinSlowSwarm(t, "20m")
	browser.WaitUntil(selectCard("Day 1"))
	pagetest.Evaluate[bool](browser, `{
		const original = window.fetch;
		window.fetch = async (url, options) => {
			const response = await original(url, options);
			return url === "/api/film-choices" ? Response.json({ ...await response.json(), available_bytes: 60e6 }) : response;
		};
	} true`)
	s.publishSlowPack("Day 2", "30h")
	browser.WaitUntil(selectCard("Day 2") + `?.dataset.state === "queued"`)
	browser.WaitUntil(`document.querySelector("#fit").checkVisibility()`)
	browser.CheckLayouts("library-choice")
	const listChosen = `[...document.querySelectorAll("#fit-list label:has(:checked) .grow")].map((title) => title.textContent).join()`
	if actual := pagetest.Evaluate[string](browser, listChosen); !strings.Contains(actual, "Day 1") || strings.Contains(actual, "Day 2") {
		t.Errorf("actual choice %q, expected Day 1 without Day 2", actual)
	}
	browser.Click("#fit-list input:not(:checked)")
	browser.WaitForText("#fit-total", "too much")
	pagetest.Evaluate[any](browser, `[...document.querySelectorAll("#fit-list label")].find((row) => row.textContent.startsWith("Day 1")).click()`)
	browser.Click("#fit-apply")
	browser.WaitUntil(selectCard("Day 1") + `.dataset.state === "skipped" && ` + selectCard("Day 2") + `.dataset.state === "downloading"`)
	openFilm(browser, "Day 1")
	browser.Click("#film-get")
	browser.WaitUntil(`document.querySelector("#film-play").checkVisibility()`)
}
