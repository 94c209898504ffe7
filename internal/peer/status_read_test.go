package peer

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestReadStatusFollowsAPeerThatCannotReplaceItsStatusFile(t *testing.T) {
	p := &Peer{config: Config{StateDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}}
	expectState := func(expected string) {
		t.Helper()
		if actual, err := ReadStatus(p.config.StateDirectory); err != nil || actual.State != expected {
			t.Errorf("State = %q, %v, expected %q", actual.State, err, expected)
		}
	}
	lock := p.lockStatusFile()
	if err := os.Mkdir(filepath.Join(p.config.StateDirectory, statusFileName+".new"), 0o700); err != nil {
		t.Fatal(err)
	}
	p.writeStatusFile(Status{Time: time.Now(), State: "paused"}, replaceStatusFile)
	expectState("paused")
	if err := lock.Close(); err != nil {
		t.Fatal(err)
	}
	expectState(StateStopped)
}
