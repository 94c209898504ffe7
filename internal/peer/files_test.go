package peer

import (
	"slices"
	"testing"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/peer/swap"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

// encodeAgreedSwap returns the ledger record of a member that owes uploadPiece.
func encodeAgreedSwap(t *testing.T, header manifest.Header, uploadPiece wire.PieceID) []byte {
	session, err := swap.Open(swap.Statement{}, swap.Statement{})
	if err != nil {
		t.Fatal(err)
	}
	session.RequestPiece(swap.Swap{Content: wire.ContentID(header.ContentID()), PieceSize: header.PieceSize, DownloadPiece: 1})
	if _, _, err = session.HandleRequest(&wire.Request{Sequence: 1, Piece: uploadPiece}); err != nil {
		t.Fatal(err)
	}
	return session.Encode()
}

func TestPiecesOfOpenSwapsAreProtectedFromRemoval(t *testing.T) {
	cluster, stateDirectory := coordinatortest.StartCluster(t, 1), t.TempDir()
	device := startDevice(t, cluster, stateDirectory)
	first := manifest.Header{Version: 1, PieceSize: wire.BlockSize, TotalSize: 10 * wire.BlockSize}
	second := first
	second.Version++
	device.ledger.Put(2, encodeAgreedSwap(t, first, 5))
	device.ledger.Put(3, encodeAgreedSwap(t, second, 7))
	device.stop()
	device = startDevice(t, cluster, stateDirectory)
	for header, expected := range map[manifest.Header][]int{first: {5}, second: {7}} {
		owed, _ := device.findOwedPieces(header)
		if actual := slices.Collect(owed.All()); !slices.Equal(actual, expected) {
			t.Errorf("owed pieces of version %d: actual %v, expected %v", header.Version, actual, expected)
		}
	}
}
