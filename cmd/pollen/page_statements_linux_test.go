package main

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"pollen/internal/platform/page/pagetest"
)

func writeRandomFile(t *testing.T, directory, name string, size int) {
	t.Helper()
	path, contents := filepath.Join(directory, name), make([]byte, size)
	rand.Read(contents)
	requireNoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
	requireNoError(t, os.WriteFile(path, contents, 0o644))
}

// publishSlowPack publishes a pack that takes 200 s at the budget of joinSlowSwarm.
func (s *testSwarm) publishSlowPack(name, deadline string) {
	s.t.Helper()
	sourceDirectory := s.t.TempDir()
	writeRandomFile(s.t, sourceDirectory, name+".mp4", 40e6)
	s.publishNamedPack(name, sourceDirectory, "--deadline", deadline, "--piece-size", "16KiB")
}

func (s *testSwarm) joinThroughPage() (browser *pagetest.Browser, outputDirectory string) {
	s.t.Helper()
	browser = s.openMemberPage()
	outputDirectory = enterInvitation(s.t, browser, s)
	startInLocation(browser, outputDirectory)
	return browser, outputDirectory
}

func joinSlowSwarm(t *testing.T, firstDeadline string) (*testSwarm, *pagetest.Browser) {
	s := startTestSwarm(t, 1e5, 1)
	s.Server.Stop()
	s.publishSlowPack("Day 1", firstDeadline)
	requireNoError(t, s.StartServer(t.Context(), "--budget", "200kB/s"))
	browser, _ := s.joinThroughPage()
	return s, browser
}

// enterHours takes the start and the end of the hours as offsets from now.
func enterHours(browser *pagetest.Browser, start, end time.Duration) {
	hours := time.Now().Add(start).Format("15:04-") + time.Now().Add(end).Format("15:04")
	setInputValue(browser, "#hours", hours)
	browser.Click("#apply-hours")
	browser.WaitForText("#hours-saved", "Saved: "+hours[:5])
}

func waitForTextAcrossReload(browser *pagetest.Browser, selector, text string) {
	browser.CheckAcrossReload(func() { browser.WaitForText(selector, text) })
}

func TestPageReportsAnOverduePackBesideALaterOne(t *testing.T) {
	if !enterOwnProcess(t) {
		return
	}
	s, browser := joinSlowSwarm(t, "5s")
	browser.WaitForText("#outlook", "The deadline has passed")
	s.publishSlowPack("Day 2", "30h")
	browser.CheckAcrossReload(func() {
		browser.WaitForText("#packs", "Day 2")
		browser.WaitForText("#outlook", "The deadline has passed")
	})
}

func TestPageAsksForMoreHoursBesideALaterPack(t *testing.T) {
	if !enterOwnProcess(t) {
		return
	}
	s, browser := joinSlowSwarm(t, "13h")
	enterHours(browser, -5*time.Hour, 3*time.Minute)
	browser.WaitForText("#outlook", "on for more hours")
	s.publishSlowPack("Day 2", "23h") // Without the hours, this deadline needs the higher rate.
	browser.CheckAcrossReload(func() {
		browser.WaitForText("#packs", "Day 2")
		browser.WaitForText("#outlook", "on for more hours")
	})
}

func TestPageNamesTheHoursIfNonePrecedesTheDeadline(t *testing.T) {
	if !enterOwnProcess(t) {
		return
	}
	_, browser := joinSlowSwarm(t, "3h")
	enterHours(browser, 6*time.Hour, 11*time.Hour)
	waitForTextAcrossReload(browser, "#outlook", "None of your hours is before")
	setInputValue(browser, "#limit", "20")
	browser.Click("#apply")
	browser.WaitForText("#limit-saved", "20 Mbit/s")
	waitForTextAcrossReload(browser, "#outlook", "None of your hours is before")
}

func TestPageOpensFilesWithURLCharacters(t *testing.T) {
	if !enterOwnProcess(t) {
		return
	}
	takeArgument, s := stubOpener(t), startTestSwarm(t, 1e5, 1)
	paths := []string{"#Alive.mp4", "100% Wolf.mp4", "Shorts #2/A.mp4"}
	for _, path := range paths {
		writeRandomFile(t, s.sourceDirectory, path, 100)
	}
	s.publishSource()
	browser, output := s.joinThroughPage()
	browser.CheckAcrossReload(func() {
		browser.WaitForText("#state", "complete")
		browser.TypeText("#search", "mp4")
		for _, path := range paths {
			browser.Click(fmt.Sprintf(`[data-path=%q] [value="open"]`, path))
			if actual, expected := takeArgument(), filepath.Join(output, path); actual != expected {
				t.Errorf("argument of xdg-open: actual %q, expected %q", actual, expected)
			}
		}
	})
}

func TestRevokedPageRefusesAMoveAndARemoval(t *testing.T) {
	if !enterOwnProcess(t) {
		return
	}
	s := startTestSwarm(t, 1e5, 2)
	browser, output := s.joinThroughPage()
	browser.WaitForText("#state", "complete")
	runCommand(t, exitSuccess, "revoke", s.Operator.Path, "1")
	browser.CheckAcrossReload(func() {
		browser.WaitForText("#outlook", "revoked")
		browser.WaitForText("#output", output)
		browser.Click(`[data-path="Low Tide"] [value="remove"]`)
		browser.Click("#confirm-removal")
		browser.WaitForText("#error", "changes no file")
		browser.Click("#move")
		browser.WaitUntil(`document.querySelector("#error").textContent === ""`)
		setInputValue(browser, "#directory", t.TempDir())
		browser.Click("#start")
		browser.WaitForText("#error", "changes no file")
	})
	browser.Click("#back")
	browser.Click("#change")
	startInLocation(browser, enterMembersInvitation(t, browser, s.Members[1]))
	waitForTextAcrossReload(browser, "#state", "complete")
	runCommand(t, exitSuccess, "verify", output)
}

func TestNewInvitationDownloadsADeletedDirectoryAgain(t *testing.T) {
	if !enterOwnProcess(t) {
		return
	}
	s := startTestSwarm(t, 1e5, 2)
	browser, output := s.joinThroughPage()
	browser.WaitForText("#state", "complete")
	requireNoError(t, os.Rename(output, filepath.Join(t.TempDir(), "deleted")))
	browser.Click("#change")
	enterMembersInvitation(t, browser, s.Members[1])
	setInputValue(browser, "#directory", output+" new")
	browser.Click("#start")
	browser.Click("#download-again") // The directory may as well be on an unplugged drive.
	browser.Click("#confirm-reset")
	waitForTextAcrossReload(browser, "#state", "complete")
	runCommand(t, exitSuccess, "verify", output+" new")
}

func TestPageFollowsEmbargoedFilesAndCorrectionsOfTwoPacks(t *testing.T) {
	if !enterOwnProcess(t) {
		return
	}
	s, source := startTestSwarm(t, 1e5, 1), t.TempDir()
	writeRandomFile(t, source, "Premiere/cut.mp4", 1e5)
	writeRandomFile(t, source, "Premiere/cut.srt", 100)
	s.publishNamedPack("Day 1", source, "--embargo", "Premiere")
	browser, _ := s.joinThroughPage()
	browser.WaitForText("#state", "preloaded")
	writeRandomFile(t, source, "Premiere/cut.srt", 200)
	s.publishNamedPack("Day 1", source, "--into-embargo", "1")
	waitForTextAcrossReload(browser, "#correction-message", "packs replaced 1 file.")
	writeRandomFile(t, s.sourceDirectory, "Low Tide/en.srt", 300)
	s.publishSource()
	waitForTextAcrossReload(browser, "#correction-message", "packs replaced 2 files.")

	browser.WaitForText("#state", "preloaded")
	runCommand(t, exitSuccess, "release", s.Operator.Path, "1", "--yes")
	browser.CheckAcrossReload(func() {
		browser.Click("#changes")
		browser.WaitForText(`[data-path="Day 1/Premiere/cut.srt"] .change`, "replaced")
		browser.WaitUntil(`library.children.length === 2`)
		browser.WaitForText("#correction-message", "packs replaced 2 files.")
	})
}

func TestPageListsAReleaseWhilePaused(t *testing.T) {
	if !enterOwnProcess(t) {
		return
	}
	s, source := startTestSwarm(t, 1e5, 1), t.TempDir()
	s.Server.Stop()
	writeRandomFile(t, source, "premiere.mp4", 40e6)
	s.publishNamedPack("Day 1", source, "--embargo", "*", "--deadline", "1h", "--piece-size", "16KiB")
	requireNoError(t, s.StartServer(t.Context(), "--budget", "200kB/s"))
	browser, _ := s.joinThroughPage()
	browser.WaitForText("#embargo", "1 file under embargo")
	browser.Click("#pause")
	browser.WaitForText("#state", "paused")
	runCommand(t, exitSuccess, "release", s.Operator.Path, "1", "--yes")
	waitForTextAcrossReload(browser, "#library", "Day 1")
}

func TestPageExplainsAListThatACorrectionHasEmptied(t *testing.T) {
	if !enterOwnProcess(t) {
		return
	}
	s := startTestSwarm(t, 1e5, 1)
	browser, _ := s.joinThroughPage()
	browser.WaitForText("#state", "complete")
	browser.Click(`[data-path="Low Tide"] .directory-name`)
	browser.WaitForText("#library", "film.mp4")
	requireNoError(t, os.Rename(filepath.Join(s.sourceDirectory, "Low Tide"), filepath.Join(s.sourceDirectory, "High Tide")))
	s.publishSource()
	browser.WaitUntil(`document.body.innerText.includes("renamed or withdrawn this directory")`)
	pagetest.Run(browser, chromedp.Reload())
	browser.WaitForText("#library", "High Tide")

	requireNoError(t, os.Remove(filepath.Join(s.sourceDirectory, "High Tide", "en.srt")))
	s.publishSource()
	browser.CheckAcrossReload(func() {
		browser.WaitForText("#correction-message", "correction withdrew 1 file.")
		browser.Click("#changes")
		browser.WaitForText(`[data-path="High Tide/en.srt"] .tag`, "withdrawn")
		browser.WaitUntil(`document.querySelectorAll("#library li").length === 1`)
	})
}

func TestSecondTabFollowsTheSettings(t *testing.T) {
	if !enterOwnProcess(t) {
		return
	}
	s := startTestSwarm(t, 1e5, 1)
	first, output := s.joinThroughPage()
	second := pagetest.Open(t, pagetest.Evaluate[string](first, "location.href"))
	second.WaitForText("#state", "complete")
	setInputValue(first, "#limit", "20")
	first.Click("#apply")
	first.WaitForText("#limit-saved", "Saved")
	setInputValue(first, "#hours", "6pm-11pm")
	first.Click("#apply-hours")
	first.WaitForText("#hours-saved", "Saved")
	first.Click("#move")
	expected := output + " moved"
	setInputValue(first, "#directory", expected)
	startInLocation(first, expected)
	second.CheckAcrossReload(func() {
		second.WaitForText("#output", expected)
		second.WaitUntil(`limit.value === "20" && hours.value === "18:00-23:00"`)
		second.Click("#change")
		if actual := enterInvitation(t, second, s); actual != expected {
			t.Errorf("suggested location: actual %s, expected %s", actual, expected)
		}
	})
}
