package peer

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/protocol/catalog"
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

func TestStatusOfAStoppedPeerNamesItsFailure(t *testing.T) {
	cluster, stateDirectory := coordinatortest.StartCluster(t, 1), t.TempDir()
	expectCause := func(expected string) {
		t.Helper()
		if actual, err := ReadStatus(stateDirectory); err != nil || actual.State != StateStopped || actual.Cause != expected {
			t.Errorf("actual state %q, cause %q and error %v, expected a stop with cause %q", actual.State, actual.Cause, err, expected)
		}
	}
	startRegisteredDevice(t, cluster, stateDirectory).stop()
	expectCause("")
	device := startRegisteredDevice(t, cluster, stateDirectory)
	cluster.PublishCatalog(0, catalog.Catalog{Sequence: 2, MemberCount: 1, Revoked: catalog.MemberSet{1}})
	_ = device.awaitExit()
	expectCause(ErrRevoked.Error())
}
