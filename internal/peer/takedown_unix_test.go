//go:build unix

package peer

import (
	"io/fs"
	"log/slog"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/manifest"
)

// badSectorDisk fails to open the file at path until another file replaces it.
type badSectorDisk struct {
	disk.OS
	path string
}

func (d *badSectorDisk) OpenFile(path string, flag int, permissions fs.FileMode) (disk.File, error) {
	if path == d.path {
		return nil, syscall.EIO
	}
	return d.OS.OpenFile(path, flag, permissions)
}

func (d *badSectorDisk) Rename(oldPath, newPath string) error {
	if newPath == d.path {
		d.path = ""
	}
	return d.OS.Rename(oldPath, newPath)
}

func TestBadSectorInTheStoredTakedownsHidesNoNewOne(t *testing.T) {
	current, fileSystem := &catalog.Catalog{Takedowns: []catalog.Takedown{{ID: 1, Digests: []manifest.Digest{1}}}}, new(badSectorDisk)
	p := &Peer{
		config:   Config{StateDirectory: t.TempDir(), OutputDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)},
		identity: identitytest.NewMember(t, identitytest.NewAuthority(t), 1), catalog: current, statusChanged: wait.NewSignal(),
	}
	p.config.Host.FileSystem = fileSystem
	p.saveTakedowns(current, time.NewTimer(0))
	fileSystem.path = filepath.Join(p.config.StateDirectory, "takedowns.json")
	current.Takedowns = append(current.Takedowns, catalog.Takedown{ID: 2, Digests: []manifest.Digest{2}})
	p.saveTakedowns(current, time.NewTimer(0))
	if mask, saved := p.findAppliedTakedowns(current), p.takedowns.Load().saved; mask != bitmap.NewMask(0, 1) || len(saved) != 2 {
		t.Errorf("actual mask %v after saving %v, expected 11 after two distinct IDs", mask, saved)
	}
}
