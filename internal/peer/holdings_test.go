package peer

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/peer/download"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
)

func TestHoldingsDoNotChangeWhileTheEngineDecides(t *testing.T) {
	sourceDirectory := t.TempDir()
	if err := os.WriteFile(filepath.Join(sourceDirectory, "film"), make([]byte, 1<<20), 0o600); err != nil {
		t.Fatal(err)
	}
	source, err := manifest.Build(t.Context(), sourceDirectory, manifest.BuildOptions{Published: time.Now(), Deadline: time.Now().Add(time.Hour)})
	if err != nil {
		t.Fatal(err)
	}
	proof, data, err := source.ReadPiece(0, make([]byte, source.Header().PieceSize))
	if err != nil {
		t.Fatal(err)
	}
	cluster := coordinatortest.StartCluster(t, 1)
	cluster.PublishCatalog(0, catalog.Catalog{Sequence: 2, MemberCount: 1, Budget: 20e6, Manifest: new(source.Header())})
	device := startDevice(t, cluster, t.TempDir())
	var active *download.Download
	coordinatortest.WaitUntil(t, "the download is open", func() bool {
		if _, states := device.getPackStates(); len(states) > 0 {
			active = states[0].download
		}
		return active != nil
	})

	written, heldDuringEvent := make(chan error, 1), make(chan bool)
	device.engine.Submit(func() {
		go func() { written <- active.WritePiece(0, proof, data) }()
		time.Sleep(time.Second) // Many commit intervals. A slow machine can only hide a failure.
		heldDuringEvent <- active.Swarm().Holds(0) || active.CloneHeld().Has(0)
	})
	isHeld := <-heldDuringEvent
	if err := <-written; err != nil || isHeld {
		t.Fatalf("WritePiece = %v and Holds = %t during an engine event, expected nil and false", err, isHeld)
	}
	coordinatortest.WaitUntil(t, "the piece is held", func() bool {
		device.engine.Submit(func() { heldDuringEvent <- active.Swarm().Holds(0) })
		return <-heldDuringEvent
	})
}
