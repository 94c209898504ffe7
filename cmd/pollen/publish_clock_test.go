package main

import (
	"strings"
	"testing"
	"time"

	"pollen/internal/operator"
)

// See journal/bugs/correction-dated-by-unchecked-clock.md.
func TestKnownIssueCorrectionIsDatedByTheOperatorsClockIfNoServerAnswers(t *testing.T) {
	t.Parallel()
	path := initUnservedDirectory(t)
	runCommand(t, exitSuccess, "publish", path, writeSource(t, map[string]string{"Moth": "film"}))
	start := time.Now().Truncate(time.Second)
	output := runCommand(t, exitSuccess, "publish", path, writeSource(t, map[string]string{"Moth": "film", "trailer": "trailer"}))
	directory, err := operator.Open(path)
	requireNoError(t, err)
	header := directory.Catalog().Manifest
	if header.Version != 2 || header.Published.Before(start) || header.Published.After(time.Now()) || strings.Contains(output, "clock") {
		t.Errorf("version %d is dated %v, with the output %q; remove this test and its line in README.md", header.Version, header.Published, output)
	}
}
