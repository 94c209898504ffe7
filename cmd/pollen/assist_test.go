package main

import (
	"path/filepath"
	"testing"
)

func TestAssistCommand(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "operator")
	runCommand(t, exitSuccess, "init", directory, "--address", findServerAddresses(t)[0])
	runCommand(t, exitSuccess, "invite", directory, "--count", "7")
	runCommand(t, exitSuccess, "assist", directory, "5")
	assertContains(t, runCommand(t, exitSuccess, "assist", directory, "2"), "[2 5]")
	assertContains(t, runCommand(t, exitFailure, "assist", directory, "jury@example.org"), `no member matches "jury@example.org"`)
	runCommand(t, exitSuccess, "replace", directory, "5")
	assertContains(t, runCommand(t, exitSuccess, "assist", directory, "--remove", "2"), "[8]")
}
