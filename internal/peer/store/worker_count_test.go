package store

import (
	"testing"

	"pollen/internal/peer/store/layout"
	"pollen/internal/protocol/manifest"
)

func TestWorkerCountForMoreBytesThan32BitsHold(t *testing.T) {
	large := &pack{Layout: &layout.Layout{Version: &layout.Version{Header: manifest.Header{PieceSize: 1 << 20}}}, workerCount: 1}
	if actual := large.countWorkersFor(3000); actual != 1 {
		t.Errorf("actual %d, expected 1", actual)
	}
}
