package discovery

import (
	"log/slog"
	"testing"

	"pollen/internal/platform/disk/disktest"
	"pollen/internal/platform/host"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity/identitytest"
)

func TestFailedSaveOfANewCatalogIsRepeatedSoon(t *testing.T) {
	t.Parallel()
	authority, fileSystem := identitytest.NewAuthority(t), disktest.New()
	service := New(Config{Identity: identitytest.NewMember(t, authority, 1), StateDirectory: "/", Host: host.Host{FileSystem: fileSystem}, Logger: slog.New(slog.DiscardHandler)})
	service.started = service.started.Add(-maximumSaveInterval)
	next := catalog.Catalog{}
	next.Entry.Position.Epoch = 1
	next.Sequence = next.Entry.Position.Sequence()
	signed, err := catalog.Sign(authority, next)
	if err != nil {
		t.Fatal(err)
	}
	service.documents.AddCatalog(signed)
	for _, isFull := range []bool{true, false} {
		fileSystem.SetFull(isFull)
		service.saveState()
		if actual := service.computeSaveDelay(); (actual < maximumSaveInterval) != isFull {
			t.Errorf("full disk %v: the next save is in %v, expected less than %v only after a failure", isFull, actual, maximumSaveInterval)
		}
	}
}
