package swap

import (
	"testing"

	"pollen/internal/protocol/wire"
)

func TestPairSwapsLargerPiecesAfterAnUnevenSwap(t *testing.T) {
	donor, recipient := openPair(t, nil, nil)
	small := Swap{Content: 2, PieceSize: wire.BlockSize / 4, DownloadPiece: 1}
	donor.RequestUnevenSwap(small, NewPackKey(0))
	deliverControl(t, donor, recipient)
	for range 1 + ExtraPieceCount {
		small.DownloadPiece++
		recipient.RequestPiece(small)
	}
	deliverControl(t, recipient, donor)
	deliverControl(t, donor, recipient)
	for _, pair := range [][2]*Session{{donor, recipient}, {recipient, donor}, {donor, recipient}, {donor, recipient}} {
		if _, ok := pair[0].NextBlock(); !ok {
			t.Fatalf("no block of the uneven swap may be sent: %+v", pair[0])
		}
		pair[0].MarkSent(true)
		pair[1].MarkReceived(small.PieceSize, true)
	}
	closePair(t, donor, recipient)

	donor, recipient = openPair(t, donor.Encode(), recipient.Encode())
	agreeSwaps(t, donor, recipient, 3)
	expectBlockCount(t, donor, 0)
	if actual, expected := sendBlocks(t, recipient, donor), testPieceSize/wire.BlockSize; actual < expected || actual > expected+1 {
		t.Fatalf("the recipient sent %d blocks first, expected a piece of %d and at most one more", actual, expected)
	}
	closePair(t, donor, recipient)
}
