package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

func TestPageKeepsTheNeighboursOfADeletedFilmReady(t *testing.T) {
	if !enterOwnProcess(t) {
		return
	}
	s, source := startTestSwarm(t, 1e5, 1), t.TempDir()
	for _, name := range []string{"a.mp4", "b.mp4", "c.mp4"} {
		writeRandomFile(t, source, name, 5000) // They share a piece at any piece size.
	}
	s.publishNamedPack("Shorts", source)
	browser, output := s.joinThroughPage()
	browser.WaitForText("#state", "complete")
	s.Server.Stop()
	requireNoError(t, os.Remove(filepath.Join(output, "Shorts", "b.mp4")))
	browser.CheckAcrossReload(func() {
		browser.TypeText("#search", ".mp4")
		browser.WaitForText(`[data-path$="b.mp4"] .tag`, "%")
		for _, name := range []string{"Shorts/a.mp4", "Shorts/c.mp4"} {
			browser.WaitForText(fmt.Sprintf(`[data-path=%q] .tag`, name), "ready")
			browser.WaitUntil(fmt.Sprintf(`document.querySelector('[data-path=%q] [value="open"]').checkVisibility()`, name))
		}
	})
}

func TestPageListsAQueuedPackExceptForItsEmbargo(t *testing.T) {
	if !enterOwnProcess(t) {
		return
	}
	s, browser := joinSlowSwarm(t, "20m")
	s.publishSlowPack("Day 2", "30h")
	source := t.TempDir()
	writeRandomFile(t, source, "Day 2 Premiere.mp4", 1e5) // The second search matches this name.
	s.publishNamedPack("Day 3", source, "--deadline", "31h", "--embargo", "*")
	browser.CheckAcrossReload(func() {
		browser.WaitForText("#packs", "queued")
		browser.TypeText("#search", "Day 2")
		browser.WaitForText(`[data-path="Day 2/Day 2.mp4"] .tag`, "%")
		browser.TypeText("#search", " Premiere")
		browser.WaitUntil(`document.querySelector("#unlisted-hint").checkVisibility()`)
		browser.WaitForText("#library-empty", "listed so far")
		browser.WaitForText("#deadline", "for all packs")
	})
}

func TestPageNamesFilesThatTheOrganizerHasRemoved(t *testing.T) {
	if !enterOwnProcess(t) {
		return
	}
	s, source := startTestSwarm(t, 1e5, 1), t.TempDir()
	for _, name := range []string{"kept.mp4", "taken.mp4", "withdrawn.mp4"} {
		writeRandomFile(t, source, name, 1e6)
	}
	s.publishNamedPack("Day 1", source)
	browser, _ := s.joinThroughPage()
	browser.WaitForText("#state", "complete")
	requireNoError(t, os.Remove(filepath.Join(source, "withdrawn.mp4")))
	s.publishNamedPack("Day 1", source)
	browser.CheckAcrossReload(func() {
		browser.WaitForText("#correction-message", "withdrew 1 file")
		browser.Click("#changes")
		browser.WaitForText(`[data-path="Day 1/withdrawn.mp4"] .tag`, "withdrawn")
	})
	runCommand(t, exitSuccess, "takedown", s.Operator.Path, "Day 1/taken.mp4", "--yes")
	browser.WaitForText("#takedown", "taken down 1 file")
	browser.WaitUntil(`/^[^,]+, [^,]+ taken down$/.test(document.querySelector("#amount").textContent)`)
}

func TestPageReadsSettingsAsMembersTypeThem(t *testing.T) {
	if !enterOwnProcess(t) {
		return
	}
	browser, _ := startTestSwarm(t, 1e5, 1).joinThroughPage()
	browser.WaitForText("#state", "complete")
	for _, test := range []struct{ field, button, text, selector, expected string }{
		{"#hours", "#apply-hours", "6-11", "#hours-error", "06:00-11:00 or 18:00-23:00"},
		{"#hours", "#apply-hours", "6-11pm", "#hours-saved", "Saved: 18:00-23:00"},
		{"#limit", "#apply", "5 Mbit/s", "#limit-saved", "Saved: 5 Mbit/s"},
		{"#limit", "#apply", "1,5MBit", "#limit-saved", "Saved: 1.5 Mbit/s"},
		{"#limit", "#apply", "800 kbps", "#limit-saved", "Saved: 0.8 Mbit/s"},
		{"#limit", "#apply", "2 MB/s", "#limit-saved", "Saved: 16 Mbit/s"},
		{"#limit", "#apply", "3 mb/s", "#limit-error", "3 Mbit/s or 3 MB/s"},
		{"#limit", "#apply", "1,000 kbit/s", "#limit-error", "at most two decimals"},
		{"#limit", "#apply", "No limit", "#limit-saved", "Saved: no limit"},
	} {
		setInputValue(browser, test.field, test.text)
		browser.Click(test.button)
		browser.WaitForText(test.selector, test.expected)
	}
}
