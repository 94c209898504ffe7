package main

import (
	"os"
	"path/filepath"
	"testing"
)

func TestStatusSaysThatTheReleaseHasEnded(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	requireNoError(t, os.WriteFile(filepath.Join(directory, "status.json"), []byte(`{"format":1,"state":"downloading","notice":{"ended":true}}`), 0o600))
	expectCommandOutput(t, exitSuccess, "The release has ended", "status", directory)
}
