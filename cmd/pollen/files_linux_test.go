package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pollen/internal/operator"
	"pollen/internal/peer/store/inventory"
	"pollen/internal/peer/store/layout"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/page/pagetest"
	"pollen/internal/protocol/trace"
	"pollen/internal/testbed/localswarm"
)

func (s *testSwarm) waitForFileTable(member *localswarm.Member) {
	s.t.Helper()
	s.waitUntil("the member lists its files", func() bool {
		_, err := inventory.ListFiles(disk.OS{}, filepath.Join(member.OutputDirectory, layout.DefaultStateName))
		return err == nil
	})
}

func TestMembersSkipAndRemoveFilesWhileTrading(t *testing.T) {
	const film = "Low Tide/film.mp4"
	t.Parallel()
	swarm := startTestSwarm(t, 16e6, 4)
	skipper, remover := swarm.Members[0], swarm.Members[1]
	skipper.RemovesFiles, remover.RemovesFiles = true, true
	swarm.startMembers(swarm.Members, "--upload-limit", "16Mbit/s")
	swarm.waitForFileTable(skipper)
	expectCommandOutput(t, exitFailure, "no file at or below", "files", "skip", skipper.OutputDirectory, "Night")
	runCommand(t, exitSuccess, "files", "remove", skipper.OutputDirectory, "night ferry")
	swarm.waitUntil("a member has half of the pack", func() bool { return remover.ReadStatus().Progress() > 0.5 })
	runCommand(t, exitSuccess, "files", "remove", remover.OutputDirectory, ".")
	swarm.waitUntil("it has removed every file", func() bool { return remover.ReadStatus().SkippedFileCount == 60 })
	runCommand(t, exitSuccess, "files", "get", remover.OutputDirectory, ".")
	swarm.waitUntil("both have their files", func() bool {
		return remover.ReadStatus().IsComplete() && skipper.ReadStatus().IsPartial()
	})
	expectCommandOutput(t, exitFailure, "15 of 60 files are skipped or removed, and all others are right", "verify", skipper.OutputDirectory)

	t.Log("a stopped member applies a removal when it starts, and fetches nothing")
	remover.Process.Stop()
	fetchedCount, removedCount := swarm.countFetchedPieces(remover), swarm.countEvents(remover, trace.PieceRemoved)
	runCommand(t, exitSuccess, "files", "remove", remover.OutputDirectory, film)
	swarm.startMembers([]*localswarm.Member{remover}, "--exit-on-complete")
	swarm.waitUntil("it exits", remover.Process.HasExited)
	if err := remover.Process.Err(); err == nil || !strings.Contains(err.Error(), "the pack is not complete") {
		t.Errorf("join --exit-on-complete: actual %v, expected a failure", err)
	}
	if actual := swarm.countFetchedPieces(remover); actual != fetchedCount || !isAbsent(remover.OutputDirectory, film) {
		t.Errorf("fetched %d more pieces, expected none and no %s", actual-fetchedCount, film)
	}
	expectCommandOutput(t, exitSuccess, "59 of 60 files, 1 skipped or removed after completion", "status", remover.OutputDirectory)
	expectCommandOutput(t, exitSuccess, "0%        remove", "files", "list", remover.OutputDirectory)

	t.Log("if a partner kept it from deleting the pieces before its exit, the next start does")
	swarm.startMembers([]*localswarm.Member{remover})
	swarm.waitUntil("it has deleted pieces", func() bool { return swarm.countEvents(remover, trace.PieceRemoved) > removedCount })
	swarm.checkPromises()
}

func TestOriginFollowsThePreferencesOfALoneMember(t *testing.T) {
	t.Parallel()
	swarm := startTestSwarm(t, 64e6, 1)
	member := swarm.Members[0]
	swarm.Server.Stop()
	requireNoError(t, swarm.StartServer(t.Context(), "--budget", "1MB/s"))
	swarm.startMembers(swarm.Members)
	swarm.waitForFileTable(member)
	runCommand(t, exitSuccess, "files", "first", member.OutputDirectory, "港の灯/stills/01.jpg")
	swarm.waitUntil("the member has that file", func() bool { return !isAbsent(member.OutputDirectory, "港の灯/stills/01.jpg") })
	runCommand(t, exitSuccess, "files", "skip", member.OutputDirectory, ".")
	runCommand(t, exitSuccess, "files", "get", member.OutputDirectory, "港の灯/stills/12.jpg")
	swarm.startMembers(swarm.Members)
	swarm.waitUntil("the member has the last file", func() bool {
		return !isAbsent(member.OutputDirectory, "港の灯/stills/12.jpg") && member.ReadStatus().IsPartial()
	})
	if status := member.ReadStatus(); status.Progress() > 0.5 {
		t.Errorf("actual status %+v, expected far less than half of the pack", status)
	}
}

func TestMembersFollowThePublishedOrder(t *testing.T) {
	t.Parallel()
	swarm := startTestSwarm(t, 8e6, 4)
	configPath := filepath.Join(swarm.Operator.Path, operator.ConfigFileName)
	text, err := os.ReadFile(configPath)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(configPath, append([]byte(`order = ["/Low Tide", "typo"]`+"\n"), text...), 0o644))
	expectCommandOutput(t, exitSuccess, `"typo" selects no file`, "apply", swarm.Operator.Path)
	swarm.Server.Stop()
	requireNoError(t, swarm.StartServer(t.Context()))
	member := swarm.Members[0]
	swarm.completeMembers([]*localswarm.Member{member})
	films, err := filepath.Glob(filepath.Join(member.OutputDirectory, "*", "film.mp4"))
	requireNoError(t, err)
	first := slices.MinFunc(films, func(left, right string) int {
		leftInfo, leftErr := os.Stat(left)
		rightInfo, rightErr := os.Stat(right)
		requireNoError(t, errors.Join(leftErr, rightErr))
		return leftInfo.ModTime().Compare(rightInfo.ModTime())
	})
	if !strings.Contains(first, "Low Tide") {
		t.Errorf("the first whole film is %s, expected that of Low Tide", first)
	}
}

func TestLibraryPage(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a browser")
	}
	if !enterOwnProcess(t) {
		return
	}
	home := t.TempDir()
	t.Setenv("HOME", home)
	t.Setenv("XDG_CONFIG_HOME", filepath.Join(home, ".config"))
	swarm := startTestSwarm(t, 8e6, 1)
	requireNoError(t, os.Mkdir(filepath.Join(swarm.sourceDirectory, "Press &amp; TV"), 0o755))
	for index := range 5940 {
		requireNoError(t, os.WriteFile(filepath.Join(swarm.sourceDirectory, "Press &amp; TV", fmt.Sprintf("%04d.txt", index)), []byte(strings.Repeat("text", 100)), 0o644))
	}
	swarm.publishSource()
	swarm.Server.Stop()
	requireNoError(t, swarm.StartServer(t.Context(), "--budget", "100kB/s"))
	invitation, err := os.ReadFile(swarm.Members[0].InvitationPath)
	requireNoError(t, err)
	_, url := swarm.startPage("page")
	browser := pagetest.Open(t, url)
	setInputValue(browser, "#invitation", string(invitation))
	browser.Click("#continue")
	browser.WaitForText("#free-space", "is free there")
	setInputValue(browser, "#directory", "~/Films")
	browser.Click("#start")
	selectInRow := func(path, selector string) string { return fmt.Sprintf(`[data-path="%s"] %s`, path, selector) }

	t.Log("the member skips two directories and moves one to the front")
	for _, path := range []string{"Night Ferry", "Press &amp; TV"} {
		browser.Click(selectInRow(path, `[value="skip"]`))
		browser.WaitUntil(fmt.Sprintf("document.querySelector(%q).hidden", selectInRow(path, `[value="skip"]`)))
	}
	browser.Click(selectInRow("Low Tide", `[value="first"]`))
	browser.WaitForText(selectInRow("Low Tide", ".tag"), "first")
	browser.CheckLayouts("member-library")
	swarm.Server.Stop()
	requireNoError(t, swarm.StartServer(t.Context()))
	browser.WaitForText("#outlook", "The files that you chose are here")
	browser.WaitForText("#state", "partial")

	t.Log("a large directory has pages, and a search finds one file of 6,000")
	browser.Click(selectInRow("Press &amp; TV", ".directory-name"))
	browser.Click("#library-next")
	browser.WaitForText("#library-page", "Page 2 of 60")
	browser.WaitForText("#library .file-name", "0100.txt")
	browser.TypeText("#search", "5939 press")
	browser.WaitUntil(`library.children.length === 1 && library.textContent.includes("Press &amp; TV/5939.txt")`)
	browser.Click(`#library [value="normal"]`)
	browser.WaitForText("#library .tag", "ready")

	t.Log("a removal needs confirmation")
	setInputValue(browser, "#search", "")
	browser.TypeText("#search", "film.mp4")
	browser.Click(selectInRow("港の灯/film.mp4", `[value="remove"]`))
	browser.Click("#cancel-removal")
	browser.Click(selectInRow("Low Tide/film.mp4", `[value="remove"]`))
	browser.CheckLayouts("member-removal")
	browser.Click("#confirm-removal")
	browser.WaitForText(selectInRow("Low Tide/film.mp4", ".tag"), "removed")
	browser.WaitForText(selectInRow("Night Ferry/film.mp4", ".tag"), "skipped")
	for directory, expected := range map[string]bool{"Low Tide": true, "Night Ferry": true, "港の灯": false} {
		if actual := isAbsent(home, "Films", directory, "film.mp4"); actual != expected {
			t.Errorf("the film of %s is absent: actual %t, expected %t", directory, actual, expected)
		}
	}

	t.Log("a correction is announced, and the commands accept the output directory")
	requireNoError(t, os.WriteFile(filepath.Join(swarm.sourceDirectory, "港の灯", "film.mp4"), []byte("corrected"), 0o644))
	swarm.publishSource()
	browser.WaitForText("#correction", "replaced 1 file")
	browser.Click("#changes")
	browser.WaitUntil(`library.children.length === 1 && library.querySelector('[value="open"]').checkVisibility()`)
	browser.WaitForText(selectInRow("港の灯/film.mp4", ".change"), "replaced")
	expectCommandOutput(t, exitSuccess, "Low Tide/film.mp4", "files", "list", filepath.Join(home, "Films"))
	expectCommandOutput(t, exitSuccess, "skipped or removed", "status", filepath.Join(home, "Films"))
}
