package peer

import (
	"log/slog"
	"os"
	"testing"

	"pollen/internal/peer/download"
	"pollen/internal/platform/host"
	"pollen/internal/protocol/wire"
)

// This is an expected failure: it passes only while the known issue of the README shows.
func TestKnownIssueCopiedCompletionLogKeepsItsTimes(t *testing.T) {
	original, copied, logger := t.TempDir(), t.TempDir(), slog.New(slog.DiscardHandler)
	pack := recordStatus(openCompletionLog(host.Host{}, original, logger), 10, download.Status{State: wire.StateComplete})
	if err := os.CopyFS(copied, os.DirFS(original)); err != nil {
		t.Fatal(err)
	}
	if actual := openCompletionLog(host.Host{}, copied, logger).describePack(pack.Pack).CompletionTime; actual == 0 {
		t.Error("the copy has no CompletionTime, expected the known adoption of the original's")
	}
}
