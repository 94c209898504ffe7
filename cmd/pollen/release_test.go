package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"pollen/internal/operator"
	"pollen/internal/operator/keyrelease"
	"pollen/internal/operator/publish"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/audit"
	"pollen/internal/testbed/demo"
	"pollen/internal/testbed/localswarm"
)

func TestMembersReadFilmsOnlyAfterTheirRelease(t *testing.T) {
	t.Parallel()
	swarm, source := startTestSwarm(t, 1e5, 3), t.TempDir()
	path, online, offline := swarm.Operator.Path, swarm.Members[:2], swarm.Members[2:]
	requireNoError(t, demo.WriteSample(source, 4e6))
	publish := func(expectedCode int, flags ...string) string {
		return runCommand(t, expectedCode, append([]string{"publish", path, source, "--pack", "Day 3"}, flags...)...)
	}
	waitForFilms := func(members []*localswarm.Member, expected map[string]bool) {
		for _, member := range members {
			for name, isReleased := range expected {
				swarm.waitUntil("a member is preloaded, and has only the released films", func() bool {
					_, err := os.Stat(filepath.Join(member.OutputDirectory, "Day 3", name))
					return member.ReadStatus().IsPreloaded() && (err == nil) == isReleased
				})
			}
		}
	}
	assertContains(t, publish(exitFailure, "--release-at", "1h"), "needs --embargo")
	assertContains(t, publish(exitFailure, "--embargo", ""), "not a pattern")
	assertContains(t, publish(exitSuccess, "--embargo", "low tide", "--embargo", "Night Ferry", "--release-at", "1h"), "Embargo 2: to be released at")
	swarm.startMembers(swarm.Members)
	waitForFilms(swarm.Members, map[string]bool{"La Dernière Traversée/film.mp4": true, "Low Tide": false, "Night Ferry": false})
	assertContains(t, runCommand(t, exitSuccess, "status", online[0].OutputDirectory), "under embargo (next release")
	assertContains(t, runCommand(t, exitFailure, "verify", online[0].OutputDirectory), "everything stored is right")
	offline[0].Process.Stop()

	assertContains(t, runCommand(t, exitFailure, "release", path, "3", "--yes"), "there is no embargo 3")
	assertContains(t, runCommand(t, exitFailure, "release", path, "1"), "repeat the command with --yes")
	assertContains(t, runCommand(t, exitSuccess, "release", path, "2", "--hold"), "Embargo 2: held")
	assertContains(t, runCommand(t, exitSuccess, "release", path, "1", "--yes"), "Embargo 1: released")
	assertContains(t, runCommand(t, exitFailure, "release", path, "1", "--hold"), "cannot be recalled")
	waitForFilms(online, map[string]bool{"Low Tide/film.mp4": true, "Night Ferry": false})

	requireNoError(t, os.WriteFile(filepath.Join(source, "Night Ferry", "en.srt"), []byte("corrected"), 0o644))
	assertContains(t, publish(exitSuccess, "--into-embargo", "2"), `"Day 3/Night Ferry/en.srt"`)
	runCommand(t, exitSuccess, "release", path, "2", "--at", "3s")
	for _, member := range swarm.Members {
		if member == offline[0] {
			swarm.startMembers(offline)
		}
		swarm.waitUntil("a member is complete", func() bool { return member.ReadStatus().IsComplete() })
		expected, err := audit.HashDirectory(source)
		requireNoError(t, errors.Join(err, audit.CompareOutput(filepath.Join(member.OutputDirectory, "Day 3"), expected)))
		runCommand(t, exitSuccess, "verify", member.OutputDirectory)
	}
}

func TestReleaseSucceedsIfItsTimePassesWhileItRuns(t *testing.T) {
	t.Parallel()
	swarm, source := startTestSwarm(t, 1e5, 1), t.TempDir()
	requireNoError(t, os.WriteFile(filepath.Join(source, "film.mp4"), []byte("premiere"), 0o644))
	runCommand(t, exitSuccess, "publish", swarm.Operator.Path, source, "--pack", "Day 3", "--embargo", "*")
	swarm.startMembers(swarm.Members)
	member := swarm.Members[0]
	swarm.waitUntil("the member is preloaded", func() bool { return member.ReadStatus().IsPreloaded() })
	command := &cobra.Command{}
	command.SetContext(t.Context())
	command.SetOut(t.Output())
	directory, err := operator.Open(swarm.Operator.Path)
	requireNoError(t, err)
	requireNoError(t, beginSession(command, directory)) // A later exchange could already bring the key.
	server, err := operator.Open(swarm.Operator.Path)
	requireNoError(t, err)
	requireNoError(t, keyrelease.EndEmbargo(server, 1))
	// The key arrives as soon as the time is signed, as it does from a server that releases it before answering.
	defer wait.StartTask(t.Context(), func(ctx context.Context) {
		directory.Catalogs.Follow(ctx, 0, func(current *catalog.Catalog) error {
			if current.Embargoes[0].Time != 0 && directory.Catalogs.ReleasedKeys().Len() == 0 {
				directory.Catalogs.ReleaseKeys(server.Catalogs.ReleasedKeys(), nil)
			}
			return nil
		})
	})()
	requireNoError(t, scheduleRelease(command, directory, 1, time.Now().Add(-2*time.Second)))
	swarm.waitUntil("the member is complete", func() bool { return member.ReadStatus().IsComplete() })
}

func TestReleaseListsEmbargoesWithoutAPackRecord(t *testing.T) {
	t.Parallel()
	path, listener := initWithSilentServer(t)
	listener.Close()
	for _, name := range []string{"Day 5", "Day 3"} {
		source := t.TempDir()
		requireNoError(t, os.WriteFile(filepath.Join(source, "film.mp4"), []byte(name), 0o644))
		runCommand(t, exitSuccess, "publish", path, source, "--pack", name, "--embargo", "*")
	}
	loseLastEntries(t, path, 1)
	output := runCommand(t, exitSuccess, "release", path)
	for _, expected := range []string{"Embargo 2: held", "Day 5/film.mp4", "record is lost"} {
		assertContains(t, output, expected)
	}
}

func TestReleaseDuringARenameKeepsARemoval(t *testing.T) {
	t.Parallel()
	swarm, source := startTestSwarm(t, 1e5, 1), t.TempDir()
	path, member := swarm.Operator.Path, swarm.Members[0]
	waitForFile := func(name string, isExpected bool) {
		swarm.waitUntil(fmt.Sprintf("the existence of %q is %t", name, isExpected), func() bool {
			_, err := os.Stat(filepath.Join(member.OutputDirectory, "Day 3", name))
			return (err == nil) == isExpected
		})
	}
	for _, name := range []string{"A", "B"} {
		requireNoError(t, os.WriteFile(filepath.Join(source, name), []byte("film "+name), 0o644))
	}
	runCommand(t, exitSuccess, "publish", path, source, "--pack", "Day 3", "--embargo", "A*", "--embargo", "B*")
	swarm.startMembers(swarm.Members)
	swarm.waitUntil("the member is preloaded", func() bool { return member.ReadStatus().IsPreloaded() })
	requireNoError(t, os.Rename(filepath.Join(source, "A"), filepath.Join(source, "B2")))
	directory, err := operator.Open(path)
	requireNoError(t, err)
	releaseAndRemove := func(*manifest.Report) error {
		server, err := operator.Open(path) // Like a server at a scheduled time, it appends no entry.
		requireNoError(t, err)
		requireNoError(t, keyrelease.EndEmbargo(server, 1))
		waitForFile("A", true)
		runCommand(t, exitSuccess, "files", "remove", member.OutputDirectory, "Day 3/A")
		waitForFile("A", false)
		return nil
	}
	options := manifest.BuildOptions{Published: time.Now(), Deadline: time.Now().Add(time.Hour), Review: releaseAndRemove}
	_, err = publish.Pack(t.Context(), directory, publish.PackOptions{Name: "Day 3", OutsidePaths: []string{"B2"}}, source, options)
	requireNoError(t, err)
	swarm.waitUntil("the member has preloaded the correction", func() bool {
		status := member.ReadStatus()
		return status.Version == directory.Catalog().NewestVersion() && status.IsPreloaded()
	})
	runCommand(t, exitSuccess, "release", path, "2", "--yes")
	waitForFile("B", true)
	swarm.waitUntil("the member has finished", func() bool { return member.ReadStatus().State == wire.StatePartial.String() })
	waitForFile("B2", false)
}
