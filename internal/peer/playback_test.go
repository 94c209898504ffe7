package peer

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"pollen/internal/protocol/identity/identitytest"
)

func TestFirstStartReservesTheSpaceOfTheLiveCounts(t *testing.T) {
	config := Config{
		Invitation: identitytest.NewAuthority(t).Invite(1, []string{"127.0.0.1:1"}), StateDirectory: t.TempDir(), OutputDirectory: t.TempDir(), ListenAddress: "127.0.0.1:0",
	}
	p, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	record, err := os.ReadFile(filepath.Join(config.StateDirectory, "playback"))
	if err = errors.Join(err, p.closeResources()); err != nil || len(record) == 0 {
		t.Errorf("before Run, the record has %d bytes; error: %v", len(record), err)
	}
}
