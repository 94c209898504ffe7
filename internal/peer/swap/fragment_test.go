package swap

import (
	"errors"
	"testing"

	"pollen/internal/protocol/merkle"
	"pollen/internal/protocol/wire"
)

var (
	fragmentProposal = Swap{PieceSize: merkle.FragmentSize, DownloadPiece: wire.NewFragmentID(7, 0)}
	pieceProposal    = Swap{PieceSize: testPieceSize, DownloadPiece: 7}
)

func TestFragmentIsSwappedOnlyForAFragment(t *testing.T) {
	for _, proposals := range [][2]Swap{{fragmentProposal, pieceProposal}, {pieceProposal, fragmentProposal}} {
		session, _ := openPair(t, nil, nil)
		session.RequestPiece(proposals[0])
		if _, isAgreed, err := session.HandleRequest(&wire.Request{Sequence: 1, Piece: proposals[1].DownloadPiece}); isAgreed || !errors.Is(err, ErrProtocol) {
			t.Errorf("%+v: agreed %v with error %v, expected ErrProtocol", proposals, isAgreed, err)
		}
	}
}

// A partner could otherwise state in its next Handshake that it had answered with a whole piece.
func TestInterruptedEntrySwapIsNotResumed(t *testing.T) {
	for _, answer := range []Swap{fragmentProposal, pieceProposal} {
		first, second := openPair(t, nil, nil)
		first.RequestPiece(fragmentProposal)
		firstRecord := deliverControl(t, first, second)
		second.RequestPiece(answer)
		checkpoint, _ := second.TakeCheckpoint()
		own, _ := DecodeAccount(firstRecord)
		stated, _ := DecodeAccount(checkpoint.Record)
		resumed, err := Open(Statement{Account: own}, Statement{Account: stated})
		if err != nil {
			t.Fatal(err)
		}
		if position, ok := resumed.NextBlock(); ok || len(resumed.Unsettled()) > 0 || resumed.IsUnused() {
			t.Errorf("answer %+v: the pair has the swaps %+v and sends %+v, expected a settled, used pair", answer, resumed.Unsettled(), position)
		}
	}
}
