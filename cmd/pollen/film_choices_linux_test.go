package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"

	"pollen/internal/platform/page/pagetest"
)

func TestGetFirstTakesAFilmOfALaterPackFirst(t *testing.T) {
	if !enterOwnProcess(t) {
		return
	}
	s, browser := joinSlowSwarm(t, "20m")
	browser.WaitUntil(selectCard("Day 1"))
	s.publishSlowPack("Day 2", "30h")
	browser.WaitUntil(selectCard("Day 2") + `?.dataset.state === "queued"`)
	openFilm(browser, "Day 2")
	browser.Click("#film-first")
	browser.Click("#film-close")
	browser.WaitUntil(selectCard("Day 2") + `.dataset.state === "first" && ` + selectCard("Day 1") + `.dataset.state === "queued"`)
}

func TestFilmKeepsItsPositionThroughARenameAndItsPosterThroughRemoveAndGet(t *testing.T) {
	if !enterOwnProcess(t) {
		return
	}
	s, source := createTestSwarm(t, 1e5, 1), t.TempDir()
	writePlayableFilm(t, source, "Moth/Moth.mp4", "blue")
	writeWithFFmpeg(t, source, "Moth/poster.jpg", "testsrc=size=200x300", "-frames:v", "1")
	s.publishNamedPack("Day 1", source)
	requireNoError(t, s.StartServer(t.Context(), "--budget", "20MB/s"))
	browser, outputDirectory := s.joinThroughPage()
	browser.WaitForText("#state", "complete")

	openFilm(browser, "Moth")
	browser.Click("#film-play")
	waitForPlayback(browser, 0)
	pagetest.Evaluate[int](browser, filmVideo+".currentTime = 120")
	waitForPlayback(browser, 120)
	browser.WaitForText("#film-notice", "no sound")
	pagetest.Evaluate[any](browser, "history.back()")
	browser.WaitUntil(`!document.querySelector("#film").open`)

	const card = `document.querySelector(".film-card:last-child")`
	formerID := pagetest.Evaluate[string](browser, card+".value")
	requireNoError(t, os.Rename(filepath.Join(source, "Moth"), filepath.Join(source, "Wasp")))
	s.publishNamedPack("Day 1", source)
	s.waitUntil("the film has moved", func() bool { return !isAbsent(outputDirectory, "Day 1/Wasp/poster.jpg") })
	browser.WaitUntil(fmt.Sprintf(`%s.value !== %q`, card, formerID))
	pagetest.Evaluate[any](browser, card+".click()")
	browser.WaitForText("#film-play", "Resume at 2:")

	runCommand(t, exitSuccess, "files", "remove", outputDirectory, "Day 1/Wasp")
	browser.WaitForText("#film-readiness", "This film is removed")
	s.waitUntil("the poster is deleted", func() bool { return isAbsent(outputDirectory, "Day 1/Wasp/poster.jpg") })
	browser.Click("#film-get")
	s.waitUntil("the poster is back", func() bool { return !isAbsent(outputDirectory, "Day 1/Wasp/poster.jpg") })
}

func TestPageNamesATakenDownFilmAndPlaysTheOthersAfterARevocation(t *testing.T) {
	if !enterOwnProcess(t) {
		return
	}
	s, source := createTestSwarm(t, 1e5, 1), t.TempDir()
	writePlayableFilm(t, source, "Moth.mp4", "blue")
	writePlayableFilm(t, source, "Wasp.mp4", "gray")
	s.publishNamedPack("Day 1", source)
	requireNoError(t, s.StartServer(t.Context(), "--budget", "20MB/s"))
	browser, _ := s.joinThroughPage()
	browser.WaitForText("#state", "complete")
	runCommand(t, exitSuccess, "takedown", s.Operator.Path, "Day 1/Wasp.mp4", "--yes")
	browser.WaitForText("#takedown", "Taken down: Day 1/Wasp.mp4")
	runCommand(t, exitSuccess, "revoke", s.Operator.Path, fmt.Sprint(s.Members[0].ID))
	browser.WaitForText("#outlook", "revoked")
	browser.CheckAcrossReload(func() {
		pagetest.Run(browser, chromedp.Reload())
		openFilm(browser, "Moth")
	})
	browser.Click("#film-play")
	waitForPlayback(browser, 0)
}
