//go:build unix

package install

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"pollen/internal/protocol/release"
)

func TestProgramOfAnotherUserIsNeverRun(t *testing.T) {
	root := t.TempDir()
	otherPath, markerPath := filepath.Join(root, "other"), filepath.Join(root, "marker")
	writeTestProgram(t, otherPath, []byte("#!/bin/sh\ntouch '"+markerPath+"'\n"))
	for _, test := range []struct {
		owners     trustedOwners
		expectsRun bool
	}{{trustedOwners{"54321"}, false}, {findTrustedOwners(otherPath), true}} {
		config := Config{Program: release.Program{Key: releaseKey, Version: "1.0.0"}, ProfileDirectory: root, Logger: slog.Default()}
		installer := newInstaller(config, newMachine(filepath.Join(root, "pollen"), test.owners))
		requireNoError(t, installer.writeRecord(filepath.Join(root, profileRecordsName), updatedProgramFileName, otherPath))
		requireNoError(t, installer.StartUpdatedCopy(t.Context()))
		installer.programPath = otherPath // as if the program had been deleted, and its path taken
		installer.refreshState(t.Context())
		if _, err := os.Stat(markerPath); (err == nil) != test.expectsRun {
			t.Errorf("owners %v: actual marker %v, expected a run: %t", test.owners, err, test.expectsRun)
		}
	}
}
