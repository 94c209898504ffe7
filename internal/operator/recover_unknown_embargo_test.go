package operator

import (
	"testing"
	"time"
)

// This is an expected failure: journal/bug-publish-before-the-missed-embargo-arrives.md.
func TestKnownIssuePublishBeforeAMissedEmbargoArrivesIsClear(t *testing.T) {
	original, files := initDirectory(t), sourceFiles{"Moth.mkv": "A", "notes": "B"}
	backup := copyDirectory(t, original)
	publishFiles(t, original, PackOptions{Embargoes: []string{"Moth*"}}, files)
	requireNoError(t, backup.Recover(time.Now()))
	publishFiles(t, backup, PackOptions{}, files)
	backup.Catalogs.Add(original.Catalog())
	requireNoError(t, backup.Recover(time.Now()))
	if len(backup.ListExposedFiles()) == 0 {
		t.Error("no file is exposed, expected the known issue's clear film")
	}
}
