package main

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"pollen/internal/operator/builds"
)

// linkedKey is in the test's executable file, as a release key is in a program.
const linkedKey = "5e1f0c7d5e1f0c7d5e1f0c7d5e1f0c7d5e1f0c7d5e1f0c7d5e1f0c7d5e1f0c7d"

func TestSignRefusesAProgramThatWouldStrandMembers(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	keyPath, platform := filepath.Join(directory, "release.key"), runtime.GOOS+"-"+runtime.GOARCH
	publicKey := strings.TrimSpace(runCommand(t, exitSuccess, "update", "create-key", keyPath))
	assertContains(t, runCommand(t, exitSuccess, "update", "public-key", keyPath), publicKey)
	program, err := os.Executable()
	requireNoError(t, err)
	for expected, arguments := range map[string][]string{
		"lacks the release key " + publicKey: {"1.1.0", platform, program},
		`not for "plan9-386"`:                {"1.1.0", "plan9-386", program},
		"is no executable file of Pollen":    {"1.1.0", platform, keyPath},
		`the version is "latest"`:            {"latest", platform, program, "--next-key", linkedKey},
	} {
		assertContains(t, runCommand(t, exitFailure, append([]string{"update", "sign", keyPath, directory}, arguments...)...), expected)
	}
}

func TestOperatorChangesTheShareOfARelease(t *testing.T) {
	t.Parallel()
	directory, releaseDirectory := filepath.Join(t.TempDir(), "operator"), t.TempDir()
	keyPath := filepath.Join(releaseDirectory, "release.key")
	key, err := builds.CreateKey(keyPath)
	requireNoError(t, err)
	_, err = builds.SignFile(key, "1.1.0", "linux-arm", keyPath, releaseDirectory)
	requireNoError(t, err)
	runCommand(t, exitSuccess, "init", directory, "--address", "127.0.0.1:1")
	assertContains(t, runCommand(t, exitFailure, "update", "share", directory, "5"), "no release is published")
	publish := []string{"update", "publish", directory, releaseDirectory, "--share", " 5%"}
	assertContains(t, runCommand(t, exitFailure, publish...), "built without a release key")
	assertContains(t, runCommand(t, exitFailure, append(publish, "--release-key", linkedKey)...), "not signed by the release key")
	assertContains(t, runCommand(t, exitSuccess, append(publish, "--release-key", fmt.Sprintf("%x", key.Public()))...), "Version 1.1.0 is offered to 5%")
	assertContains(t, runCommand(t, exitFailure, "update", "share", directory, "0.5"), "a whole percentage")
	runCommand(t, exitSuccess, "update", "share", directory, "100", "--ignore-failures", "4")
	runCommand(t, exitSuccess, "update", "share", directory, "0")
	shown := runCommand(t, exitSuccess, "update", "show", directory)
	assertContains(t, shown, "offered to 0%")
	assertContains(t, shown, "for each platform: 4")
	_, err = builds.SignFile(key, "1.0.0", "linux-arm", keyPath, releaseDirectory)
	requireNoError(t, err)
	assertContains(t, runCommand(t, exitSuccess, append(publish, "--release-key", fmt.Sprintf("%x", key.Public()))...), "precedes version 1.1.0")
}
