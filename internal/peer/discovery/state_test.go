package discovery

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity/identitytest"
)

const reserveSize = 1 << 10

// reserveOnlyDisk is full while the file at reservePath has reserveSize bytes.
type reserveOnlyDisk struct {
	disk.OS
	reservePath string
}

func (d reserveOnlyDisk) OpenFile(path string, flag int, permissions fs.FileMode) (disk.File, error) {
	if info, _ := d.Lstat(d.reservePath); flag&os.O_CREATE != 0 && info.Size == reserveSize {
		return nil, disk.ErrFull
	}
	return d.OS.OpenFile(path, flag, permissions)
}

func TestNewCatalogIsSavedOnAFullDisk(t *testing.T) {
	t.Parallel()
	cluster, directory := coordinatortest.StartCluster(t, 1), t.TempDir()
	cluster.PublishCatalog(0, catalog.Catalog{Sequence: 5})
	fileSystem := reserveOnlyDisk{reservePath: filepath.Join(directory, "reserve")}
	if err := os.WriteFile(fileSystem.reservePath, make([]byte, reserveSize), 0o600); err != nil {
		t.Fatal(err)
	}
	member := newMember(t, identitytest.NewMember(t, cluster.Authority, 1, cluster.Addresses...), directory)
	member.config.Host.FileSystem = fileSystem
	member.startServices()
	coordinatortest.WaitUntil(t, "the catalog arrives", func() bool { return member.sequence.Load() == 5 })
	member.stop()
	if saved := New(member.config).Catalog(); saved == nil || saved.Sequence != 5 {
		t.Errorf("saved catalog: actual %+v, expected sequence 5", saved)
	}
}

func TestEveryFormerEpochsCatalogSurvivesARestart(t *testing.T) {
	t.Parallel()
	authority := identitytest.NewAuthority(t)
	config := Config{Identity: identitytest.NewMember(t, authority, 1), StateDirectory: t.TempDir()}
	service := New(config)
	for epoch := range uint32(7) {
		next := catalog.Catalog{}
		next.Entry.Position.Epoch = epoch + 1
		next.Sequence = next.Entry.Position.Sequence()
		signed, err := catalog.Sign(authority, next)
		if err != nil {
			t.Fatal(err)
		}
		service.documents.AddCatalog(signed)
	}
	service.saveState()
	restored := New(config).documents.Snapshot()
	if former := restored.FormerCatalogs; len(former) != 6 || former[0].Entry.Position.Epoch != 1 || restored.Catalog.Entry.Position.Epoch != 7 {
		t.Errorf("actual catalog %+v after %+v, expected epoch 7 after all 6 earlier ones", restored.Catalog, former)
	}
}
