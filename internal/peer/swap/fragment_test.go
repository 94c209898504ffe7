package swap

import (
	"bytes"
	"errors"
	"reflect"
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

// interruptEntrySwap returns the two records after the partner has answered a newcomer's request for a fragment.
func interruptEntrySwap(t *testing.T, upload RetainedFragment, answer Swap) (own, stated Account) {
	first, second := openPair(t, nil, nil)
	first.RequestPiece(fragmentProposal)
	first.RetainFragment(upload)
	own, err := DecodeAccount(deliverControl(t, first, second))
	second.RequestPiece(answer)
	checkpoint, _ := second.TakeCheckpoint()
	stated, statedErr := DecodeAccount(checkpoint.Record)
	if err := errors.Join(err, statedErr); err != nil {
		t.Fatal(err)
	}
	return own, stated
}

var testUpload = RetainedFragment{wire.NewFragmentID(8, 0), merkle.Fragment{Proof: []byte("proof"), Data: bytes.Repeat([]byte{1}, merkle.FragmentSize)}}

func TestEntrySwapThatIsStatedWithAWholePieceIsNotResumed(t *testing.T) {
	own, stated := interruptEntrySwap(t, testUpload, pieceProposal)
	for _, accounts := range [][2]Account{{own, stated}, {stated, own}} {
		resumed, err := Open(Statement{Account: accounts[0]}, Statement{Account: accounts[1]})
		if err != nil {
			t.Fatal(err)
		}
		if position, ok := resumed.NextBlock(); ok || len(resumed.Unsettled()) > 0 || resumed.IsUnused() {
			t.Errorf("the pair has the swaps %+v and sends %+v, expected a settled, used pair", resumed.Unsettled(), position)
		}
	}
}

func TestInterruptedEntrySwapIsResumedFromTheNewcomersRecord(t *testing.T) {
	own, stated := interruptEntrySwap(t, testUpload, Swap{PieceSize: merkle.FragmentSize, DownloadPiece: testUpload.ID})
	resumed, err := Open(Statement{Account: own}, Statement{Account: stated})
	if err != nil || resumed.HasWriteOff() || len(resumed.Unacknowledged()) != 1 {
		t.Fatalf("actual %+v (error %v), expected one open swap and no write-off", resumed, err)
	}
	if actual, _ := resumed.FindRetainedFragment(resumed.Unacknowledged()[0].UploadPiece); !reflect.DeepEqual(actual, testUpload.Fragment) {
		t.Errorf("retained fragment: actual %v, expected %v", actual, testUpload.Fragment)
	}
	record := resumed.Encode()
	if _, sent := SplitRecord(record); len(sent) > 100 {
		t.Errorf("a Handshake would carry %d bytes, expected the record without its fragment", len(sent))
	}
	if _, err := DecodeAccount(record[:100]); err == nil {
		t.Error("a truncated record was accepted")
	}
	resumed.MarkReceived(merkle.FragmentSize, true)
	if resumed.acknowledgeReceipt(1); len(resumed.Encode()) > 100 {
		t.Errorf("the settled record has %d bytes, expected it without the fragment", len(resumed.Encode()))
	}
}
