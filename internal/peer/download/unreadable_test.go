package download

import (
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/host"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

// deniedDisk refuses to open the file at path while isDenied is set.
type deniedDisk struct {
	disk.OS
	path     string
	isDenied atomic.Bool
}

func (d *deniedDisk) OpenFile(path string, flag int, permissions fs.FileMode) (disk.File, error) {
	if path == d.path && d.isDenied.Load() {
		return nil, fs.ErrPermission
	}
	return d.OS.OpenFile(path, flag, permissions)
}

func TestPiecesOfAnUnreadableFileAreNotOfferedAndFetchedOnlyIfOwed(t *testing.T) {
	requireSuccess := func(t *testing.T, err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	sourceDirectory, stateDirectory, outputDirectory := t.TempDir(), t.TempDir(), t.TempDir()
	for _, name := range []string{"film", "other"} {
		requireSuccess(t, os.WriteFile(filepath.Join(sourceDirectory, name), append(make([]byte, 4*wire.BlockSize), name...), 0o600))
	}
	source, err := manifest.Build(t.Context(), sourceDirectory, manifest.BuildOptions{})
	requireSuccess(t, err)
	filmPiece, _ := source.Header().PieceRange(source.Table().Files[0])
	synctest.Test(t, func(t *testing.T) {
		fileSystem := &deniedDisk{path: filepath.Join(outputDirectory, "film")}
		config := Config{
			Header: source.Header(), StateDirectory: stateDirectory, OutputDirectory: outputDirectory, Host: host.Host{FileSystem: fileSystem},
			BudgetRate: 20e6, Uplink: fixedUplink(25e3), Topology: publicSwarm{}, Engine: inlineEngine{}, Random: rand.New(rand.NewPCG(1, 2)), OnStatusChange: func() {},
		}
		owed := bitmap.New(source.Header().PieceCount())
		config.FindOwedPieces = func(manifest.Header) (*bitmap.Bitmap, bool) { return owed.Clone(), false }
		download, err := Open(config)
		requireSuccess(t, err)
		for piece := range source.Header().PieceCount() - 1 {
			writePieces(t, download.swarm, source, piece)
		}
		runScans := func() {
			defer wait.StartTask(t.Context(), download.Run)()
			time.Sleep(5 * time.Second)
		}
		runScans()
		heldBytes := download.Status().HeldBytes
		expectOffered := func(stage string, expected bool) {
			t.Helper()
			actual, status, missingCount := download.swarm.Holds(wire.PieceID(filmPiece)), download.Status(), download.Demand().MissingCount
			if actual != expected || status.HeldBytes != heldBytes || status.SkippedBytes != 0 || missingCount != 1 || (len(status.LockedFiles) == 0) != expected {
				t.Errorf("%s: actual offered %t with %d missing pieces and status %+v, expected %t", stage, actual, missingCount, status, expected)
			}
		}
		_, _, err = download.swarm.ReadPiece(wire.PieceID(filmPiece), nil)
		requireSuccess(t, err)
		fileSystem.isDenied.Store(true)
		requireSuccess(t, os.Chtimes(fileSystem.path, time.Time{}, time.Now()))
		runScans()
		expectOffered("denied", false)
		if _, _, err := download.swarm.ReadPiece(wire.PieceID(filmPiece), nil); err != nil {
			t.Errorf("the read for an open swap failed: %v", err)
		}
		requireSuccess(t, download.Close())
		download, err = Open(config)
		requireSuccess(t, err)
		expectOffered("restarted", false)

		owed.Set(filmPiece)
		runScans()
		if actual := download.Demand().MissingCount; actual != 2 {
			t.Errorf("missing pieces while one of the film is owed: actual %d, expected 2", actual)
		}
		writePieces(t, download.swarm, source, filmPiece)
		runScans()
		if _, _, err := download.swarm.ReadPiece(wire.PieceID(filmPiece), nil); err != nil {
			t.Errorf("the read of the owed piece failed after it was fetched again: %v", err)
		}
		fileSystem.isDenied.Store(false)
		runScans()
		expectOffered("readable", true)
		requireSuccess(t, download.Close())
	})
}
