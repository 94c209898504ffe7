package peer

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"pollen/internal/peer/download"
	"pollen/internal/platform/wait"
	"pollen/internal/platform/wait/waittest"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/completion"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

func TestHeldBytesOfACorrectionExcludeThePreviousVersion(t *testing.T) {
	var source *manifest.Source
	buildPack := func(directory, contents string) catalog.Pack {
		writeErr := os.WriteFile(filepath.Join(directory, "film"), bytes.Repeat([]byte(contents), wire.BlockSize), 0o600)
		var err error
		source, err = manifest.Build(t.Context(), directory, manifest.BuildOptions{})
		if err := errors.Join(writeErr, err); err != nil {
			t.Fatal(err)
		}
		return catalog.Pack{Manifest: source.Header()}
	}
	config, environment := Config{StateDirectory: t.TempDir(), OutputDirectory: t.TempDir()}, new(idleEnvironment)
	pack := &memberPack{peer: &Peer{config: config, packsChanged: wait.NewSignal(), statusChanged: wait.NewSignal()}, changed: wait.NewSignal()}
	openDownload := func() *download.Download {
		opened, err := download.Open(download.Config{
			Header: pack.published.Manifest, StateDirectory: config.StateDirectory, OutputDirectory: config.OutputDirectory, BudgetRate: 1e6,
			Uplink: environment, Topology: environment, Engine: environment, Random: rand.New(rand.NewPCG(1, 2)), OnStatusChange: func() {},
		})
		if err != nil {
			t.Fatal(err)
		}
		pack.download = opened
		return opened
	}
	expectBytes := func(step string, held, carried int64) {
		var status Status
		status.addPacks([]packProgress{{Pack: catalog.Pack{Name: "listed"}, Status: pack.readProgress((*download.Download).Status)}}, true, completion.Hours{})
		if actual := status.Packs[0]; actual.HeldBytes != held || actual.CarriedBytes != carried {
			t.Errorf("%s: actual %d held and %d carried bytes, expected %d and %d", step, actual.HeldBytes, actual.CarriedBytes, held, carried)
		}
	}
	pack.setPublishedLocked(buildPack(config.OutputDirectory, "old"))
	original, totalSize := openDownload(), pack.published.Manifest.TotalSize
	proof, data, err := source.ReadPiece(0, make([]byte, wire.BlockSize))
	if err := errors.Join(err, original.Store().WritePiece(0, proof, data)); err != nil {
		t.Fatal(err)
	}
	stopDownload := wait.StartTask(t.Context(), original.Run)
	waittest.Until(t, "the film is imported", func() bool { return original.Status().HeldBytes == totalSize })
	stopDownload()
	expectBytes("before the correction", totalSize, 0)

	const filmSize = 3 * wire.BlockSize
	pack.setPublishedLocked(buildPack(t.TempDir(), "new"))
	expectBytes("before the store opens", 0, filmSize)
	closeErr, header := original.Close(), pack.published.Manifest
	corrected := openDownload()
	expectBytes("before the file table", 0, header.TotalSize-header.TableSize)
	if err := errors.Join(closeErr, corrected.Close()); err != nil {
		t.Fatal(err)
	}
	for _, step := range []string{"while paused", "while paused after a restart"} {
		pack.setOpenError(os.ErrPermission, header)
		expectBytes(step, 0, header.TotalSize-header.TableSize)
		pack.openStatus = download.Status{}
	}
}
