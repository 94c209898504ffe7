package peer

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pollen/internal/peer/store"
	"pollen/internal/platform/disk"
)

func TestStatusIsUpdatedWhenNoFileCanBeCreated(t *testing.T) {
	p := &Peer{config: Config{StateDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}}
	p.writeStatusFile(Status{Time: time.Now(), State: "downloading"}, replaceStatusFile)
	// A directory under the temporary name fails the write, as a full disk does.
	if err := os.Mkdir(filepath.Join(p.config.StateDirectory, statusFileName+".new"), 0o700); err != nil {
		t.Fatal(err)
	}
	p.writeStatusFile(Status{Time: time.Now(), State: "paused"}, replaceStatusFile)
	if actual, err := readStatusFile(p.config.StateDirectory); err != nil || actual.State != "paused" {
		t.Errorf("State = %q, %v, expected paused", actual.State, err)
	}
}

func TestShorterStatusOverwritesTheWholeFile(t *testing.T) {
	p := &Peer{config: Config{StateDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}}
	p.writeStatusFile(Status{Time: time.Now(), State: "paused", Cause: "the disk is full"}, replaceStatusFile)
	p.writeStatusFile(Status{Time: time.Now(), State: "paused"}, overwriteStatusFile)
	if actual, err := readStatusFile(p.config.StateDirectory); err != nil || actual.Cause != "" {
		t.Errorf("Cause = %q, %v, expected none", actual.Cause, err)
	}
}

func TestStatusNamesAFullDiskThatRefusesOverwrites(t *testing.T) {
	p := &Peer{config: Config{StateDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}}
	p.writeStatusFile(Status{Time: time.Now(), State: "downloading"}, replaceStatusFile)
	p.writeStatusFile(Status{Time: time.Now(), State: "paused", StorageError: store.ErrNoSpace}, func(disk.FS, string, []byte) error { return disk.ErrFull })
	if actual, err := readStatusFile(p.config.StateDirectory); err != nil || actual.State != "paused" || !strings.Contains(actual.Cause, "disk space") {
		t.Errorf("actual %s (%s) and error %v, expected a pause for disk space", actual.State, actual.Cause, err)
	}
}
