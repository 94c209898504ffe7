package main

import (
	"strings"
	"testing"
)

func TestRepeatedTakedownWithATimeFromNowAddsNoOther(t *testing.T) {
	t.Parallel()
	path := initUnservedDirectory(t)
	runCommand(t, exitSuccess, "publish", path, writeSource(t, map[string]string{"Moth": "first", "Tide": "second"}))
	runCommand(t, exitSuccess, "takedown", path, "Moth", "--at", "119min", "--yes") // So does "2h", a minute earlier.
	assertContains(t, runCommand(t, exitFailure, "takedown", path, "Moth/", "--at", "2h", "--yes"), "takedown 1 already deletes")
	if output := runCommand(t, exitSuccess, "takedown", path, "--cancel", "1"); strings.Contains(output, "in effect") {
		t.Errorf("actual output %q, expected no takedown in effect", output)
	}
	for _, arguments := range [][]string{{"Moth", "2h"}, {"Tide", "3h"}, {"Moth", "1h"}, {"Moth", "2099-01-01T12:00Z"}} {
		runCommand(t, exitSuccess, "takedown", path, arguments[0], "--at", arguments[1], "--yes")
	}
}
